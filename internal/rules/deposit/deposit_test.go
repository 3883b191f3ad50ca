package deposit

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
)

var reader = circle.DeviceID{1}

func upTo(seq uint32) causal.Frontier {
	return causal.Frontier{{Dot: causal.Dot{Chain: causal.ChainID{7}, Seq: seq}}}
}

// note is one in which a member has all of one chain up to seq.
func note(run, count uint64, time int64, quote copies.Nonce, seq uint32) *Label {
	const all = math.MaxUint32
	return &Label{
		Stamp:  Stamp{run, count, time, []Greeting{{To: reader, Quotes: [2]copies.Nonce{quote, quote}}}},
		Report: &Report{News: copies.News{Cleared: copies.Ask{Tips: all, Content: all, Firm: all}, Tips: upTo(seq), Gained: upTo(seq).Dots()}},
	}
}

func TestOnlyLaterWordCounts(t *testing.T) {
	m, report := new(Member), new(copies.Report)
	nonce := func(n byte) copies.Nonce { return copies.Nonce{n} }
	for i, step := range []struct {
		what            string
		labels          []*Label
		counted, likely int
	}{
		{"the first", []*Label{note(1, 1, 10, nonce(0), 1)}, 1, 1},
		{"later in that run, with the spent nonce", []*Label{note(1, 3, 30, nonce(0), 5)}, 5, 5},
		{"earlier in that run", []*Label{note(1, 2, 20, nonce(0), 9)}, 5, 5},
		{"two runs that quote one nonce", []*Label{note(3, 1, 50, nonce(1), 7), note(2, 1, 40, nonce(1), 6)}, 7, 7},
		{"a restored disk, with an old nonce", []*Label{note(4, 1, 60, nonce(0), 2)}, 7, 2},
		{"and with the current one", []*Label{note(4, 2, 70, nonce(4), 2)}, 2, 2},
		{"a replay from before the restore", []*Label{note(3, 2, 55, nonce(1), 8)}, 2, 2},
	} {
		m.Hear(reader, report, step.labels, nonce(byte(i+1)))
		m = LoadMember(m.Append(nil))
		if counted, likely := report.Content.Len(), m.Likely(report).Content.Len(); counted != step.counted || likely != step.likely || m.Hearsay.Len() != counted {
			t.Fatalf("%s: %d copies count and %d are likely, want %d and %d", step.what, counted, likely, step.counted, step.likely)
		}
	}
	m.Meet(nonce(99))
	if m.Hear(reader, report, []*Label{note(4, 9, 80, nonce(6), 9)}, nonce(100)); report.Content.Len() != 2 {
		t.Fatal("a note from before a meeting counts after it")
	}
}

func TestANoteNeedsNoNonceToDenyACopy(t *testing.T) {
	m, report := new(Member), new(copies.Report)
	want := func(when string, sure int, unheard ...*Label) {
		t.Helper()
		if got := m.Surely(report, unheard); got.Headers.Len() != sure || got.Content.Len() != sure || report.Content.Len() != 7 {
			t.Fatalf("%s: sure of %v and %v, want %d", when, got.Headers, got.Content, sure)
		}
	}
	m.Hear(reader, report, []*Label{note(1, 1, 10, copies.Nonce{}, 7)}, copies.Nonce{1})
	restored := note(2, 1, 20, copies.Nonce{}, 2)
	want("beside an earlier note", 7, note(1, 1, 5, copies.Nonce{}, 1))
	want("before the note is heard", 2, restored)
	m.Hear(reader, report, []*Label{restored}, copies.Nonce{2})
	want("after it", 2)
	m.Stored(report, &Label{Dots: upTo(5).Dots(), Whole: upTo(5).Dots()})
	want("with a receipt from before the restore", 2)
	m.Meet(copies.Nonce{3})
	want("as a flow begins", 2)
	m.Reported()
	want("once it has reported", 7)
}

func TestALargeReportReplacesAllThatWasSaidBefore(t *testing.T) {
	l := note(1, 1, 1, copies.Nonce{}, 1)
	l.Report.Tips = nil
	for i := range 200 {
		l.Report.Tips = append(l.Report.Tips, causal.Tip{Dot: causal.Dot{Chain: causal.ChainID{byte(i)}, Seq: 2}})
	}
	tips, all := l.Report.Tips, l.Report.Tips.Dots()
	l.Report.Gained = all[1:]
	l.Report.Fit(4000)
	for _, c := range []struct {
		own    causal.Frontier
		copies int
	}{{tips[3:], all[1:].Len()}, {nil, 0}} {
		encoded, report := l.Append(nil), &copies.Report{Headers: slices.Clone(all), Content: slices.Clone(all)}
		read := must.Get(ParseLabel(encoded))
		read.Report.Resolve(c.own)
		if new(Member).Hear(reader, report, []*Label{read}, copies.Nonce{1}); len(encoded) > 4000 || report.Content.Len() != c.copies {
			t.Errorf("%d bytes leave %d copies, want %d", len(encoded), report.Content.Len(), c.copies)
		}
	}
}

func FuzzLabel(f *testing.F) {
	dots, sketched := upTo(3).Dots(), note(1, 2, 3, copies.Nonce{4}, 5)
	sketched.Report.Sketch = sketched.Report.News.Sketch(200)
	f.Add(sketched.Append(nil))
	f.Add((&Label{Stamp: Stamp{Run: 1}, Keys: []Key{{}, {}}}).Append(nil))
	f.Add((&Label{Stamp: Stamp{Run: 1}, Part: &Part{upTo(3)[0].Dot, content.Range{From: 5, To: 9}}}).Append(nil))
	f.Add(noteWithFields().Append(nil))
	f.Add(note(1, 2, 3, copies.Nonce{4}, 5).Append(nil))
	f.Add((&Label{Stamp: Stamp{Run: 1}, Dots: dots, Whole: dots, Partial: dots, Tips: upTo(3)}).Append(nil))
	f.Add((&Label{Stamp: Stamp{Run: 1}, Checkpoint: causal.ID{1}, Proposal: true}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		l, err := ParseLabel(b)
		if err != nil {
			return
		} else if again := l.Append(nil); !bytes.Equal(again, b) {
			t.Fatalf("%x encodes as %x", b, again)
		}
		new(Member).Hear(reader, new(copies.Report), []*Label{l}, copies.Nonce{})
	})
}

func FuzzBody(f *testing.F) {
	v := Version{Envelope: []byte("envelope"), Held: true}
	f.Add(v.Append(v.Append(nil)))
	f.Fuzz(func(t *testing.T, b []byte) {
		versions, err := ParseBody(b, 1<<10)
		var again []byte
		for _, v := range versions {
			again = v.Append(again)
		}
		if err == nil && !bytes.Equal(again, b) {
			t.Fatalf("%x encodes as %x", b, again)
		}
	})
}
