package protocol

import (
	"encoding/binary"
	"math"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/envelope"
)

// Data is a frame's messages, by type. They count only within their Epoch, and
// take effect in the order of these fields.
type Data struct {
	Epoch circle.Epoch
	// Table comes once on each lane, before the first envelope.
	Table  []byte
	Chunks [][]byte

	// Digests opens the exchange of reports. Ask answers it, and News answers that.
	Digests *copies.Digests
	Ask     *copies.Ask
	News    *News
	// Claim, if not nil, replaces what the sender has said that it lacks.
	Claim *catchup.Claim
	// Carried, if not nil, has all the members' questions that the sender carries.
	Carried []catchup.Question
	// Former has the members whose disk is now the sender's.
	Former []circle.DeviceID

	// Checkpoint is the next part of one. A frame that has it has no Envelopes.
	Checkpoint *CheckpointPart
	Envelopes  []Noted
	// Pulled says that the receiver's Pull has been answered in full.
	Pulled bool
	Pull   *Pull

	// Served says that this many more of the requests for this lane have been
	// answered, in order, with whatever the sender had.
	Served uint64
	// Requests are to be answered on the bulk lane, and Demands on the urgent one.
	Requests, Demands []content.ChunkID

	// Pressing says why the Requests are made.
	Pressing Pressing

	// Route has the members to which the Chunks, the Envelopes and Shipped are to be
	// passed on, each by the one before.
	Route []circle.DeviceID
	// Coming has those of the Envelopes whose content will come unasked. Shipped has
	// versions of which no more will.
	Coming, Shipped causal.Set
	// Declined has versions whose content the sender has no room to be sent unasked.
	Declined causal.Set
	// Stranded, if not nil, has all the content that the sender wants and nobody in its reach offers.
	Stranded *causal.Set
	// Query and Statement, if not nil, are the sender's own, to be passed on, or ones that it passes on.
	Query     *copies.Query
	Statement *copies.Statement

	// Greeting is sent in a circle that has hubs, as a flow starts and whenever it changes.
	Greeting *Greeting

	// A Ping is answered by an equal Pong, once all that the sender had by then is
	// durable and in its report.
	Ping, Pong uint64

	// A Question asks which of some versions the receiver has, as the sender means to
	// drop them. The Answer has those that are durable, just read back, and staying.
	Question, Answer *Copies

	// Compare asks for the Sum of some versions that a checkpoint covers.
	Compare causal.Set
	Sum     *Sum

	Lookups []Lookup
	Found   []Found
}

// Pressing is how soon some requests should be answered.
type Pressing uint8

// The reasons for a request.
const (
	ForFurtherCopy Pressing = iota
	ForSecondCopy
	ForReader
)

// Sum has those of some versions that the sender keeps, and the hash of their ids.
type Sum struct {
	Versions causal.Set
	Digest   [32]byte
}

// Copies is a Question or an Answer, which has the same Number.
type Copies struct {
	Number   uint64
	Versions causal.Set
}

func (c *Copies) append(b []byte) []byte {
	return causal.AppendSet(binary.AppendUvarint(b, c.Number), c.Versions)
}

// News is a change to the sender's report of what it durably holds.
type News struct {
	copies.News
	// Checkpoints, if not nil, names all of the sender's checkpoints.
	Checkpoints []causal.ID
	// Complete says that the report now answers the receiver's Ask in full.
	Complete bool
	// More says that the sender has new files, which it will report once it has the receiver's ignore rules.
	More bool
}

// Noted is an envelope in transit.
type Noted struct {
	Envelope []byte
	Notes
}

// Notes are what a sender says of a version.
type Notes struct {
	// Synced says that it is firm.
	Synced bool
	// Held says that the sender has its content, if not yet durably.
	Held bool
	// Pushed says that it is fresh from its author, so someone may be waiting.
	Pushed bool
	// Loose says that the sender lacks a header that it names.
	Loose bool
}

// Pull asks for all the headers that the sender lacks.
type Pull struct {
	// Have is what the sender has admitted beyond its report.
	Have causal.Set
	// Want asks for these versions as well.
	Want causal.Set
	// Checkpoints names those that the sender needs no copy of.
	Checkpoints []causal.ID
	// Bare asks that no content be sent along.
	Bare bool
	// Again says that what was sent before did not all arrive.
	Again bool
}

// CheckpointPart is some bytes of an encoded checkpoint.
type CheckpointPart struct {
	Bytes []byte
	Last  bool
	// Proposal asks the receiver to compute the checkpoint too, and sign it.
	Proposal bool
}

// A message is a type, a length of three bytes, and a body. A reader skips the
// types that it does not know.
const (
	typeTable = 1 + iota
	typeChunk
	typeEnvelope
	typeServed
	typeRequests
	typeDemands
	typeDigests
	typeAsk
	typeNews
	typePull
	typePulled
	typeCheckpoint
	typePing
	typePong
	typeQuestion
	typeAnswer
	typeCompare
	typeSum
	typeStranded
	typeClaim
	typeCarried
	typeQuery
	typeStatement
	typeFormer
	typeGreeting
)

// The messages that steer the uplink. No result depends on them.
const (
	typeRoute = 40 + iota
	typeComing
	typeShipped
	typePressing
	typeDeclined
)

// MaxEnvelope leaves room for the largest Meta and header.
const MaxEnvelope = 320 << 10

// BeginData starts a data frame, which goes on with the Append functions and
// then needs its Counts.
func BeginData(b []byte, epoch circle.Epoch) []byte { return append(begin(b, kindData), epoch[:]...) }

func message(b []byte, kind byte, fill func([]byte) []byte) []byte {
	start := len(b)
	b = fill(append(b, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(b[start:], uint32(kind)<<24|uint32(len(b)-start-4))
	return b
}

func number(b []byte, kind byte, n uint64) []byte {
	return message(b, kind, func(b []byte) []byte { return binary.AppendUvarint(b, n) })
}

// AppendTable appends a signed wrap table.
func AppendTable(b, table []byte) []byte {
	return message(b, typeTable, func(b []byte) []byte { return append(b, table...) })
}

// AppendChunk appends the chunk that fill appends, or nothing if fill fails.
func AppendChunk(b []byte, fill func([]byte) ([]byte, error)) (_ []byte, err error) {
	start := len(b)
	b = message(b, typeChunk, func(b []byte) []byte {
		b, err = fill(b)
		return b
	})
	if err != nil {
		return b[:start], err
	}
	return b, nil
}

// AppendEnvelope appends an envelope that is wrapped under the lane's table.
func AppendEnvelope(b []byte, e envelope.Envelope, n Notes) []byte {
	return message(b, typeEnvelope, func(b []byte) []byte {
		return e.Append(compact.AppendFlags(b, n.Synced, n.Held, n.Pushed, n.Loose))
	})
}

// AppendServed appends a count of answered requests.
func AppendServed(b []byte, n int) []byte { return number(b, typeServed, uint64(n)) }

// AppendRequests appends requests or, if urgent, demands.
func AppendRequests(b []byte, ids []content.ChunkID, urgent bool) []byte {
	if len(ids) == 0 {
		return b
	}
	kind := byte(typeRequests)
	if urgent {
		kind = typeDemands
	}
	return message(b, kind, func(b []byte) []byte { return compact.AppendList(b, ids, appendID) })
}

// AppendPressing appends the reason for the frame's requests.
func AppendPressing(b []byte, p Pressing) []byte { return number(b, typePressing, uint64(p)) }

// AppendDeclined appends the versions that the sender declines.
func AppendDeclined(b []byte, dots causal.Set) []byte {
	return message(b, typeDeclined, func(b []byte) []byte { return causal.AppendSet(b, dots) })
}

// AppendStranded appends Stranded, which may be empty.
func AppendStranded(b []byte, dots causal.Set) []byte {
	return message(b, typeStranded, func(b []byte) []byte { return causal.AppendSet(b, dots) })
}

// AppendRoute appends those of a Route, Coming and Shipped that are not empty.
func AppendRoute(b []byte, route []circle.DeviceID, coming, shipped causal.Set) []byte {
	if len(route) > 0 {
		b = message(b, typeRoute, func(b []byte) []byte { return compact.AppendList(b, route, appendID) })
	}
	for i, dots := range [...]causal.Set{coming, shipped} {
		if len(dots) > 0 {
			b = message(b, typeComing+byte(i), func(b []byte) []byte { return causal.AppendSet(b, dots) })
		}
	}
	return b
}

func appendID[ID ~[32]byte](b []byte, id ID) []byte { return append(b, id[:]...) }
func readID[ID ~[32]byte](r *compact.Reader) ID     { return ID(r.Fixed(32)) }

// AppendDigests appends the digests of the sender's report.
func AppendDigests(b []byte, d *copies.Digests) []byte { return message(b, typeDigests, d.Append) }

// AppendAsk appends an Ask.
func AppendAsk(b []byte, a copies.Ask) []byte { return message(b, typeAsk, a.Append) }

// AppendNews appends News.
func AppendNews(b []byte, n *News) []byte {
	return message(b, typeNews, func(b []byte) []byte {
		return compact.AppendList(compact.AppendFlags(n.Append(b), n.Complete, n.More), n.Checkpoints, appendID)
	})
}

// AppendClaim appends a Claim.
func AppendClaim(b []byte, c catchup.Claim) []byte { return message(b, typeClaim, c.Append) }

// AppendFormer adds the sender's earlier keys.
func AppendFormer(b []byte, ids []circle.DeviceID) []byte {
	return message(b, typeFormer, func(b []byte) []byte { return compact.AppendList(b, ids, appendID) })
}

// AppendCarried appends Carried.
func AppendCarried(b []byte, list []catchup.Question) []byte {
	return message(b, typeCarried, func(b []byte) []byte { return catchup.AppendQuestions(b, list) })
}

// AppendQuery appends a Query.
func AppendQuery(b []byte, q copies.Query) []byte { return message(b, typeQuery, q.Append) }

// AppendStatement appends a Statement.
func AppendStatement(b []byte, s copies.Statement) []byte { return message(b, typeStatement, s.Append) }

// AppendPull appends a Pull.
func AppendPull(b []byte, p *Pull) []byte {
	return message(b, typePull, func(b []byte) []byte {
		b = compact.AppendList(causal.AppendSet(causal.AppendSet(b, p.Have), p.Want), p.Checkpoints, appendID)
		return compact.AppendFlags(b, p.Bare, p.Again)
	})
}

// AppendPulled appends the end of the answer to a Pull.
func AppendPulled(b []byte) []byte { return number(b, typePulled, 1) }

// AppendCheckpoint appends part of a checkpoint.
func AppendCheckpoint(b []byte, p CheckpointPart) []byte {
	return message(b, typeCheckpoint, func(b []byte) []byte { return append(compact.AppendFlags(b, p.Last, p.Proposal), p.Bytes...) })
}

// AppendPing appends a Ping.
func AppendPing(b []byte, n uint64) []byte { return number(b, typePing, n) }

// AppendPong appends a Pong.
func AppendPong(b []byte, n uint64) []byte { return number(b, typePong, n) }

// AppendQuestion appends a Question.
func AppendQuestion(b []byte, c *Copies) []byte { return message(b, typeQuestion, c.append) }

// AppendAnswer appends an Answer.
func AppendAnswer(b []byte, c *Copies) []byte { return message(b, typeAnswer, c.append) }

// AppendCompare appends a request for a Sum.
func AppendCompare(b []byte, dots causal.Set) []byte {
	return message(b, typeCompare, func(b []byte) []byte { return causal.AppendSet(b, dots) })
}

// AppendSum appends a Sum.
func AppendSum(b []byte, s *Sum) []byte {
	return message(b, typeSum, func(b []byte) []byte { return appendID(causal.AppendSet(b, s.Versions), s.Digest) })
}

func parseData(frame *compact.Reader) (*Data, error) {
	d := &Data{Epoch: circle.Epoch(frame.Fixed(len(circle.Epoch{})))}
	for frame.More() {
		head := binary.BigEndian.Uint32(frame.Fixed(4))
		size := int(head & (1<<24 - 1))
		if size > frame.Len() {
			return nil, compact.ErrMalformed
		}
		r := compact.NewReader(frame.Fixed(size))
		if d.read(byte(head>>24), r); r.Finish() != nil {
			return nil, compact.ErrMalformed
		}
	}
	return d, frame.Finish()
}

func (d *Data) read(kind byte, r *compact.Reader) {
	if kind == typeChunk && r.Len() > content.MaxChunk || kind == typeEnvelope && r.Len() > MaxEnvelope {
		r.Fail()
	}
	switch kind {
	case typeTable:
		d.Table = r.Rest()
	case typeChunk:
		d.Chunks = append(d.Chunks, r.Rest())
	case typeEnvelope:
		var n Notes
		r.Flags(&n.Synced, &n.Held, &n.Pushed, &n.Loose)
		d.Envelopes = append(d.Envelopes, Noted{r.Rest(), n})
	case typeServed:
		d.Served += r.UpTo(math.MaxUint32)
	case typeRequests:
		d.Requests = append(d.Requests, compact.ReadList(r, readID[content.ChunkID])...)
	case typeDemands:
		d.Demands = append(d.Demands, compact.ReadList(r, readID[content.ChunkID])...)
	case typePressing:
		d.Pressing = Pressing(min(r.Uvarint(), uint64(ForReader)))
	case typeRoute:
		d.Route = compact.ReadList(r, readID[circle.DeviceID])
	case typeComing:
		d.Coming = causal.ReadSet(r)
	case typeDeclined:
		d.Declined = causal.ReadSet(r)
	case typeStranded:
		d.Stranded = new(causal.ReadSet(r))
	case typeShipped:
		d.Shipped = causal.ReadSet(r)
	case typeDigests:
		d.Digests = copies.ReadDigests(r)
	case typeAsk:
		d.Ask = new(copies.ReadAsk(r))
	case typeNews:
		d.News = &News{News: copies.ReadNews(r)}
		r.Flags(&d.News.Complete, &d.News.More)
		d.News.Checkpoints = compact.ReadList(r, readID[causal.ID])
	case typeFormer:
		d.Former = compact.ReadList(r, readID[circle.DeviceID])
	case typeClaim:
		d.Claim = new(catchup.ReadClaim(r))
	case typeQuery:
		d.Query = new(copies.ReadQuery(r))
	case typeStatement:
		d.Statement = new(copies.ReadStatement(r))
	case typeGreeting:
		d.Greeting = readGreeting(r)
	case typeCarried:
		d.Carried = catchup.ReadQuestions(r)
	case typePull:
		d.Pull = &Pull{Have: causal.ReadSet(r), Want: causal.ReadSet(r), Checkpoints: compact.ReadList(r, readID[causal.ID])}
		r.Flags(&d.Pull.Bare, &d.Pull.Again)
	case typePulled:
		d.Pulled = r.Uvarint() > 0
	case typeCheckpoint:
		d.Checkpoint = new(CheckpointPart)
		r.Flags(&d.Checkpoint.Last, &d.Checkpoint.Proposal)
		d.Checkpoint.Bytes = r.Rest()
	case typePing:
		d.Ping = r.Uvarint()
	case typePong:
		d.Pong = r.Uvarint()
	case typeQuestion:
		d.Question = &Copies{r.Uvarint(), causal.ReadSet(r)}
	case typeAnswer:
		d.Answer = &Copies{r.Uvarint(), causal.ReadSet(r)}
	case typeCompare:
		d.Compare = causal.ReadSet(r)
	case typeSum:
		d.Sum = &Sum{causal.ReadSet(r), readID[[32]byte](r)}
	case typeLookup:
		d.Lookups = append(d.Lookups, readLookup(r))
	case typeFound:
		d.Found = append(d.Found, Found{r.Uvarint(), readID[[32]byte](r)})
	default:
		r.Rest()
	}
}
