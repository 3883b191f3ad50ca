package protocol

import (
	"encoding/binary"
	"math"

	"lockbox/internal/circle"
	"lockbox/internal/compact"
	"lockbox/internal/content"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
)

// Key is the start of a version's id, which names it between peers.
type Key [16]byte

// KeyOf shortens an id.
func KeyOf(id folder.VersionID) Key { return Key(id[:]) }

// Data is a frame's messages, by type. They count only within their Epoch, and
// take effect in the order of these fields.
type Data struct {
	Epoch circle.Epoch
	// Table comes once on each lane, before the first envelope.
	Table     []byte
	Chunks    [][]byte
	Envelopes [][]byte
	// Served says that this many more of the receiver's requests have been
	// answered, in order, with whatever the sender had.
	Served   uint64
	Haves    []Have
	Requests []Request

	Asks      []Range
	Summaries []Summary
	// Offered ends the sender's offers of what the receiver lacked.
	Offered bool

	// A Ping is answered by an equal Pong, after every Have that was due.
	Ping, Pong uint64
}

// Have says that the sender durably holds a version, or one that replaced it.
type Have struct {
	Key   Key
	Place folder.Place
	// Cost is about how many bytes a request for it would bring.
	Cost uint32
	// Replaces says that the header names other lines, and so is worth having
	// even once the version is replaced.
	Replaces bool
	// Deletion says that the version is one, which even a full disk takes.
	Deletion bool
	// Offer says that no push is coming, and asks for a Have in return.
	Offer bool
}

// Request asks for a version or, if Chunk is set, a chunk.
type Request struct {
	Version Key
	Chunk   content.ChunkID
}

const (
	typeTable = 1 + iota
	typeChunk
	typeEnvelope
	typeServed
	typeHave
	typeWantVersion
	typeWantChunk
	typeAsk
	typeSummary
	typeOffered
	typePing
	typePong
)

const (
	flagReplaces = 1 << iota
	flagOffer
	flagDeletion
)

// BeginData starts a data frame, which goes on with the Append functions and
// then needs its Counts.
func BeginData(b []byte, epoch circle.Epoch) []byte { return append(begin(b, kindData), epoch[:]...) }

// AppendTable appends a signed wrap table.
func AppendTable(b, table []byte) []byte { return compact.AppendBytes(append(b, typeTable), table) }

// AppendEnvelope appends an envelope wrapped under the lane's table.
func AppendEnvelope(b []byte, e envelope.Envelope) []byte {
	b, _ = appendSized(b, typeEnvelope, func(b []byte) ([]byte, error) { return e.Append(b), nil })
	return b
}

// AppendChunk appends the chunk that fill appends, or nothing if fill fails.
func AppendChunk(b []byte, fill func([]byte) ([]byte, error)) ([]byte, error) {
	return appendSized(b, typeChunk, fill)
}

func appendSized(b []byte, kind byte, fill func([]byte) ([]byte, error)) ([]byte, error) {
	start := len(b)
	b, err := fill(append(b, kind, 0, 0, 0, 0))
	if err != nil {
		return b[:start], err
	}
	binary.BigEndian.PutUint32(b[start+1:], uint32(len(b)-start-5))
	return b, nil
}

func readSized(r *compact.Reader, limit int) []byte {
	n := binary.BigEndian.Uint32(r.Fixed(4))
	if n > uint32(limit) {
		r.Fail()
		return nil
	}
	return r.Fixed(int(n))
}

// AppendServed appends a count of answered requests.
func AppendServed(b []byte, n int) []byte {
	return binary.AppendUvarint(append(b, typeServed), uint64(n))
}

// AppendHave appends a Have.
func AppendHave(b []byte, h Have) []byte {
	var flags byte
	if h.Replaces {
		flags |= flagReplaces
	}
	if h.Offer {
		flags |= flagOffer
	}
	if h.Deletion {
		flags |= flagDeletion
	}
	b = envelope.AppendPlace(append(append(b, typeHave, flags), h.Key[:]...), h.Place)
	return binary.AppendUvarint(b, uint64(h.Cost))
}

// AppendRequest appends a Request.
func AppendRequest(b []byte, q Request) []byte {
	if q.Chunk != (content.ChunkID{}) {
		return append(append(b, typeWantChunk), q.Chunk[:]...)
	}
	return append(append(b, typeWantVersion), q.Version[:]...)
}

// AppendOffered appends the end of the offers.
func AppendOffered(b []byte) []byte { return append(b, typeOffered) }

// AppendPing appends a Ping.
func AppendPing(b []byte, n uint64) []byte { return binary.AppendUvarint(append(b, typePing), n) }

// AppendPong appends a Pong.
func AppendPong(b []byte, n uint64) []byte { return binary.AppendUvarint(append(b, typePong), n) }

// maxEnvelope leaves room for the largest Meta and list of places.
const maxEnvelope = 256 << 10

func parseData(r *compact.Reader) (*Data, error) {
	d := &Data{Epoch: circle.Epoch(r.Fixed(len(circle.Epoch{})))}
	for r.More() {
		switch r.Byte() {
		case typeTable:
			d.Table = r.Bytes()
		case typeChunk:
			d.Chunks = append(d.Chunks, readSized(r, content.MaxChunk))
		case typeEnvelope:
			d.Envelopes = append(d.Envelopes, readSized(r, maxEnvelope))
		case typeServed:
			d.Served += r.UpTo(math.MaxUint32)
		case typeHave:
			flags := r.UpTo(flagReplaces | flagOffer | flagDeletion)
			d.Haves = append(d.Haves, Have{
				Key: readKey(r), Place: envelope.ReadPlace(r), Cost: uint32(r.UpTo(MaxFrame)),
				Replaces: flags&flagReplaces != 0, Offer: flags&flagOffer != 0, Deletion: flags&flagDeletion != 0,
			})
		case typeWantVersion:
			d.Requests = append(d.Requests, Request{Version: readKey(r)})
		case typeWantChunk:
			d.Requests = append(d.Requests, Request{Chunk: content.ChunkID(r.Fixed(len(content.ChunkID{})))})
		case typeAsk:
			d.Asks = append(d.Asks, readRange(r))
		case typeSummary:
			d.Summaries = append(d.Summaries, readSummary(r))
		case typeOffered:
			d.Offered = true
		case typePing:
			d.Ping = r.Uvarint()
		case typePong:
			d.Pong = r.Uvarint()
		default:
			r.Fail()
		}
	}
	return d, r.Finish()
}

func readKey(r *compact.Reader) Key { return Key(r.Fixed(len(Key{}))) }
