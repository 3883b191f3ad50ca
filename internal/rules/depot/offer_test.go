package depot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

// offer reports whether the second depot has taken all that the first has offered.
func offer(from, to *Memory, since parcel.Cursor, fresh parcel.ID) (taken bool) {
	var o *parcel.Offer
	var frames []Input
	from.use(func() {
		var outs []Output
		var codec parcel.Codec
		o, outs = from.book.Offer(since, fresh)
		for _, out := range outs {
			out.Fill(from.blobs[out.Place])
			frames = append(frames, Read(&codec, codec.Append(nil, out.Frame)))
		}
	})
	to.use(func() { taken = to.book.TakeOffer(o.Epoch, frames, to.put) != nil })
	return taken
}

func TestAnOfferIsTakenOnlyIfNothingIsLeftForAVisit(t *testing.T) {
	w, first := newWorld(t)
	second, author := w.depot(), w.call(first, w.a)
	offered := func(fresh parcel.ID, since parcel.Cursor, want bool, held ...parcel.ID) {
		t.Helper()
		if got := offer(first, second, since, fresh); got != want {
			t.Fatalf("the offer is taken: %v", got)
		}
		w.holds(second, held...)
	}
	small := author.save(parceltest.Chunks(2, 100)...)
	offered(small, parcel.Cursor{}, true, small)

	since := first.book.Cursor()
	large := author.save(parceltest.Chunks(3, tinyParcel/2)...)
	offered(large, since, false, small)
	next := author.save(parceltest.Chunks(1, 100)...)
	offered(next, since, false, small, next)

	since = first.book.Cursor()
	w.call(first, w.b).release(small, parcel.Stored)
	w.call(first, w.c).release(small, parcel.Stored)
	offered(parcel.ID{}, since, true, next)

	since = first.book.Cursor()
	stale := author.save()
	w.evict(w.c, second)
	offered(stale, since, false, next)
}

// Offers are lost or refused, and visits end late. A Level must never claim a change that did not come.
func TestALevelClaimsNoGap(t *testing.T) {
	at := func(seq int) parcel.Cursor { return parcel.Cursor{Run: 1, Seq: uint64(seq)} }
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var l Level
		has, visit := []bool{true}, 0
		endVisit := func() {
			for seq := range visit + 1 {
				has[seq] = true
			}
			l.Add(parcel.Cursor{}, at(visit))
		}
		for seq := 1; seq < 40; seq++ {
			has = append(has, random.IntN(4) > 0)
			level := has[seq] && l.Add(at(seq-1), at(seq))
			if c, _ := l.Cursor(); slices.Contains(has[:c.Seq+1], false) || level && c != at(seq) {
				t.Fatalf("seed %d: it claims %d of %v", seed, c.Seq, has)
			}
			if random.IntN(5) == 0 {
				endVisit()
				visit = seq
			}
		}
		visit = 39
		l.Add(at(39), at(40))
		if endVisit(); !l.Add(at(40), at(41)) {
			t.Fatalf("seed %d: an offer that has overtaken a visit leaves a gap", seed)
		}
	}
}
