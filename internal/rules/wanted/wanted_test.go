package wanted

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
)

func set(seqs ...uint32) (s causal.Set) {
	for _, seq := range seqs {
		s.Add(causal.Dot{Seq: seq})
	}
	return s
}

func TestTheOrderOfFetching(t *testing.T) {
	const lonePinned, loneRecent, lone, pinned, recent, old, promised, absent = 1, 2, 3, 4, 5, 6, 7, 8
	from, other := &copies.Report{Content: set(1, 2, 3, 4, 5, 6, 7)}, &copies.Report{Content: set(pinned, recent, old, absent)}
	q := Queues{Current: set(1, 2, 3, 4, 5, 7, 8), Large: set(old)}
	q.Expect(set(promised).First(), time.Unix(1e9, 0))
	for d := range set(loneRecent, recent).All() {
		q.NoteAge(d, time.Hour)
	}
	if got := q.Edits(from, set(recent, old, promised, absent)); got.String() != set(recent).String() {
		t.Errorf("the small edits that it has, and has not promised, are %v", got)
	}
	for _, seq := range []uint32{lonePinned, loneRecent, lone, pinned, recent, old} {
		dots, needed := q.Next(from, []*copies.Report{from, other}, set(lonePinned, pinned))
		if dots.String() != set(seq).String() || needed != (seq <= pinned) || !q.Unqueue(dots.First()) {
			t.Fatalf("in place of %d comes %v, needed %t", seq, dots, needed)
		}
	}
	if dots, _ := q.Next(from, nil, nil); len(dots) > 0 {
		t.Errorf("it is asked for %v", dots)
	}
}

func TestHowLongAPromiseIsWaitedFor(t *testing.T) {
	const never = time.Minute
	for name, c := range map[string]struct {
		holders int
		flowing bool
		want    time.Duration
	}{
		"one holder, and silence":  {1, false, 8 * PromiseStep},
		"two holders, and silence": {2, false, 2 * PromiseStep},
		"one holder, and chunks":   {1, true, never},
		"two holders, and chunks":  {2, true, 16 * PromiseStep},
	} {
		var q Queues
		start := time.Unix(1e9, 0)
		book := &copies.Book{Peers: slices.Repeat([]*copies.Report{{Content: set(1)}}, c.holders)}
		q.Expect(set(1).First(), start)
		now := start
		for len(q.Expected) > 0 && now.Sub(start) < never {
			if now = q.ReviewAt(); c.flowing {
				q.NoteChunk(now)
			}
			q.StopExpecting(q.Broken(book, now))
		}
		if got := now.Sub(start); got != c.want || len(q.Unchecked) == len(q.Expected) {
			t.Errorf("%s: waited %v, and %v is to be checked", name, got, q.Unchecked)
		}
	}
}

func TestFreshSavesGoFirstUnlessTheyAreAFlood(t *testing.T) {
	var q Queues
	var peer copies.Report
	for seq := uint32(1); seq <= MaxFresh+1; seq++ {
		d := causal.Dot{Seq: seq}
		q.Current.Add(d)
		q.NoteFresh(d)
		peer.Content.Add(d)
	}
	if fresh := q.Fresh(&peer); len(fresh) > 0 {
		t.Errorf("%d files of a flood are fresh", fresh.Len())
	}
	q.Unqueue(causal.Dot{Seq: 1})
	q.Expect(causal.Dot{Seq: 2}, time.Time{})
	if fresh := q.Fresh(&peer); fresh.Len() != MaxFresh-1 {
		t.Errorf("%d are fresh, want all but the one that has come and the one that is promised", fresh.Len())
	}
}

func TestOtherPromisesDoNotPutOffASaveThatIsFirm(t *testing.T) {
	var q Queues
	first, now := causal.Dot{Seq: 1}, time.Unix(1e9, 0)
	book := copies.Book{Firm: causal.SetOf(first)}
	for seq := uint32(1); seq <= 20; seq++ {
		q.Expect(causal.Dot{Seq: seq}, now)
		now = now.Add(PromiseStep)
		if q.Broken(&book, now).Has(first) {
			return
		}
	}
	t.Error("it is still expected from a holder that is out of reach")
}
