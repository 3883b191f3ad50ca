package cache

import (
	"iter"
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
)

func nth(n uint32) causal.Dot { return causal.Dot{Seq: n} }

// equalCopies describes versions of 100 bytes each, of which the later are newer.
func equalCopies(dots causal.Set) iter.Seq[Copy] {
	var copies []Copy
	for d := range dots.All() {
		copies = append(copies, Copy{Dot: d, Content: [32]byte{byte(d.Seq)}, Size: 100, MTime: int64(d.Seq)})
	}
	return slices.Values(copies)
}

func TestSurveyMakesUpAShortfallOnlyFromWhatCanGo(t *testing.T) {
	var l Ledger
	spare := causal.SetOf(nth(1), nth(2), nth(3), nth(4))
	l.Add(100 * int64(l.Count(spare, nil).Len()))
	room := Limits{Size: 400, Free: causal.SetOf(nth(2), nth(4))}
	if l.Due(room, nil) {
		t.Fatal("a cache that fits is surveyed")
	}
	if room.Shortfall = 50; !l.Due(room, nil) {
		t.Fatal("a short disk is ignored")
	}
	s := l.Survey(spare, nil, nil, new(Recency))
	s.Weigh(room.Size, equalCopies)
	l.Conclude(s, room, nil)
	if excess, _ := l.Excess(); excess.Len() != 1 || !excess.Has(nth(2)) || l.Bytes() != 300 {
		t.Errorf("%v is in excess, and %d bytes stay", excess, l.Bytes())
	}
	if l.Due(room, nil) {
		t.Error("it is surveyed again before the excess has gone")
	}
}

func TestReadsDuringASurveyStayCounted(t *testing.T) {
	var l Ledger
	l.Read(nth(1), 100, 60)
	s := l.Survey(nil, nil, nil, new(Recency))
	l.Read(nth(1), 100, 60)
	s.Weigh(1000, equalCopies)
	if shed := l.Conclude(s, Limits{Size: 1000}, nil); shed || l.Bytes() != 100 {
		t.Errorf("%d bytes are counted, and some were shed: %v", l.Bytes(), shed)
	}
}
