package deposit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
)

// A Label says what a parcel brings, and what its depositor durably had as it was sealed.
type Label struct {
	Stamp
	// Dots has the versions whose envelopes are in the body.
	Dots causal.Set
	// Whole has those whose content can be had from the depot. Partial has the part of them
	// that also needs chunks which the members, or other parcels, were known to have, and the Bases.
	Whole, Partial causal.Set
	// Tips and Blocked are the depositor's report, for the chains of those.
	Tips    causal.Frontier
	Blocked causal.Set
	// Early says that it was sealed while the depositor's commit ran. It is then a report only
	// together with the depositor's own receipt for the parcel.
	Early bool
	// Checkpoint, unless zero, is the one that the body has in place of envelopes. Proposal
	// asks for a second signature on it.
	Checkpoint causal.ID
	Proposal   bool
	// Part, if not nil, says of what the parcel has some chunks, whose ids are the body. It claims no content.
	Part *Part
	// Keys, if not nil, is all that the parcel brings.
	Keys []Key
	// Report is set in a note, which brings nothing else.
	Report *Report
}

// Bases returns the versions whose chunks the partial contents need.
func (l *Label) Bases() causal.Set { return l.Partial.Minus(l.Whole) }

// A Stamp places a label among the others of its depositor.
type Stamp struct {
	// Run is drawn at each start, and is never zero. Count and Time rise within it.
	Run, Count uint64
	Time       int64
	// Greetings has one for each member with which the depositor had no flow.
	Greetings []Greeting
}

// A Greeting has the nonce that a member is to quote, and that member's own: as it was last
// heard in a flow, and in a label.
type Greeting struct {
	To     circle.DeviceID
	Nonce  copies.Nonce
	Quotes [2]copies.Nonce
}

// A Report is all that a member has, and what it asks for.
type Report struct {
	// News clears every bucket. If it would not fit a label, Sketch travels in its place, and
	// until Resolve has succeeded it says that the member has nothing.
	copies.News
	Sketch   *copies.Sketch
	resolved bool
	Asks
	// Carried has the members' questions that it knows of, with their answers.
	Carried catchup.Carried
	// Current says that it knew of nothing that it lacked. It is told only along with questions.
	Current bool
}

// SameAsks reports whether two reports differ in their News at most.
func (r *Report) SameAsks(other *Report) bool {
	return bytes.Equal(r.appendAsks(nil), other.appendAsks(nil))
}

func (r *Report) appendAsks(b []byte) []byte {
	if b = catchup.AppendQuestions(r.Asks.Append(b), r.Carried.Questions); len(r.Carried.Questions) > 0 {
		b = compact.AppendFlags(appendID(b, r.Carried.Epoch), r.Current)
	}
	return b
}

func readReport(r *compact.Reader, sketched bool) *Report {
	report := new(Report)
	if sketched {
		report.Cleared, report.Sketch = copies.Everything, copies.ReadSketch(r)
	} else {
		report.News = copies.ReadNews(r)
	}
	report.Asks = readAsks(r)
	if list := catchup.ReadQuestions(r); len(list) > 0 {
		report.Carried = catchup.Carried{Epoch: readID[circle.Epoch](r), Questions: list}
		r.Flags(&report.Current)
	}
	return report
}

// Asks is the part of a Report that steers what is deposited for a member.
type Asks struct {
	// Envelopes has versions whose envelopes it lacks, though its frontier covers them. Content has
	// those of which the depot did not have every chunk that it needed, and those that a cache wants and nobody offers.
	Envelopes, Content causal.Set
	// Checkpoints names those that it has.
	Checkpoints []causal.ID
	// Limited says that it is a cache or is short of room, and Filling that it is not filled.
	Limited, Filling bool
	// CutShort says that it may lack synced content, which neither the depot nor a member in reach offers.
	CutShort bool
	// TakesParts and TakesKeys say which later kinds of parcel it may be sent.
	TakesParts, TakesKeys bool
	// Ranges has what it durably has of the versions that come in parts.
	Ranges []Unfinished
	// First has synced contents that nobody offers it, and that it has pinned or has failed to read.
	First causal.Set

	unknown []field
}

func appendID[ID ~[32]byte](b []byte, id ID) []byte { return append(b, id[:]...) }
func readID[ID ~[32]byte](r *compact.Reader) ID     { return ID(r.Fixed(32)) }
func readNonce(r *compact.Reader) copies.Nonce      { return copies.Nonce(r.Fixed(len(copies.Nonce{}))) }

// Append encodes l.
func (l *Label) Append(b []byte) []byte {
	b = binary.AppendVarint(binary.AppendUvarint(binary.BigEndian.AppendUint64(b, l.Run), l.Count), l.Time)
	b = compact.AppendList(b, l.Greetings, func(b []byte, g Greeting) []byte {
		return append(b, slices.Concat(g.To[:], g.Nonce[:], g.Quotes[0][:], g.Quotes[1][:])...)
	})
	checkpoint, sketched := l.Checkpoint != causal.ID{}, l.Report != nil && l.Report.Sketch != nil
	switch b = compact.AppendFlags(b, l.Report != nil, checkpoint, l.Proposal, l.Early, sketched, l.Part != nil, l.Keys != nil); {
	case l.Keys != nil:
		return compact.AppendList(b, l.Keys, appendKey)
	case l.Part != nil:
		return l.Part.append(b)
	case sketched:
		return l.Report.appendAsks(l.Report.Sketch.Append(b))
	case l.Report != nil:
		return l.Report.appendAsks(l.Report.News.Append(b))
	case checkpoint:
		return appendID(b, l.Checkpoint)
	}
	for _, set := range [...]causal.Set{l.Dots, l.Whole, l.Partial, l.Blocked} {
		b = causal.AppendSet(b, set)
	}
	return causal.AppendFrontier(b, l.Tips)
}

// ParseLabel decodes a label, and keeps none of b.
func ParseLabel(b []byte) (*Label, error) {
	r := compact.NewReader(b)
	l := &Label{Stamp: Stamp{Run: r.Uint64(), Count: r.Uvarint(), Time: r.Varint()}}
	l.Greetings = compact.ReadList(r, func(r *compact.Reader) Greeting {
		return Greeting{readID[circle.DeviceID](r), readNonce(r), [2]copies.Nonce{readNonce(r), readNonce(r)}}
	})
	var note, checkpoint, sketched, part, keys bool
	r.Flags(&note, &checkpoint, &l.Proposal, &l.Early, &sketched, &part, &keys)
	switch {
	case (part || keys) && (note || checkpoint), part && keys:
		r.Fail()
	case keys:
		l.Keys = readKeys(r)
	case part:
		l.Part = readPart(r)
	case note:
		l.Report = readReport(r, sketched)
	case checkpoint:
		l.Checkpoint = readID[causal.ID](r)
	default:
		l.Dots, l.Whole, l.Partial, l.Blocked = causal.ReadSet(r), causal.ReadSet(r), causal.ReadSet(r), causal.ReadSet(r)
		l.Tips = causal.ReadFrontier(r)
	}
	if r.Finish() != nil || l.Run == 0 || checkpoint == (l.Checkpoint == causal.ID{}) || l.Proposal && !checkpoint || sketched && !note {
		return nil, fmt.Errorf("a parcel's label: %w", compact.ErrMalformed)
	}
	return l, nil
}

// Append encodes a.
func (a *Asks) Append(b []byte) []byte {
	b = causal.AppendSet(causal.AppendSet(b, a.Envelopes), a.Content)
	return compact.AppendFlags(compact.AppendList(b, a.listed(), appendID), a.Limited, a.Filling, a.CutShort)
}

func readAsks(r *compact.Reader) Asks {
	a := Asks{Envelopes: causal.ReadSet(r), Content: causal.ReadSet(r)}
	if !a.takeListed(compact.ReadList(r, readID[causal.ID])) {
		r.Fail()
	}
	r.Flags(&a.Limited, &a.Filling, &a.CutShort)
	return a
}

// SameNews reports whether a note that Fit has been called on, or that has been read, has the News of a fresh report.
func (r *Report) SameNews(fresh *Report) bool {
	if r.Sketch != nil {
		return r.Sketch.Sum == fresh.Sum()
	}
	return r.Sum() == fresh.Sum()
}

// Fit has a report travel as a sketch, if its News would take over half of a label of so many bytes.
// It leaves out the questions only if they then do not fit.
func (r *Report) Fit(label int) {
	news := r.News.Append(nil)
	if len(news) > label/2 {
		r.Sketch, r.resolved = r.News.Sketch(label*3/8), true
		news = r.Sketch.Append(nil)
	}
	if len(r.appendAsks(news)) > label*15/16 {
		r.Carried = catchup.Carried{}
	}
}

// Resolve reports whether the News is known, if need be with the help of the reader's own tips.
func (r *Report) Resolve(own causal.Frontier) bool {
	if r.Sketch == nil || r.resolved {
		return true
	}
	news, ok := r.Sketch.Resolve(own)
	if ok {
		r.News, r.resolved = news, true
	}
	return ok
}
