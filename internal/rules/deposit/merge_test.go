package deposit

import (
	"testing"

	"lockbox/internal/rules/causal"
)

func TestAMergeKeepsCompleteWhatOneParcelHasSo(t *testing.T) {
	base, edit := causal.Dot{Seq: 1}, causal.Dot{Seq: 2}
	difference := &Item{Label: &Label{Whole: causal.SetOf(edit), Partial: causal.SetOf(base, edit)}}
	complete := &Item{Label: &Label{Whole: causal.SetOf(edit)}}
	if bases, partial := (&Batch{Old: []*Item{difference}}).BasesOf(edit); !partial || !bases.Has(base) {
		t.Errorf("a difference rests on %v, and partial is %t", bases, partial)
	}
	for _, old := range [][]*Item{{difference, complete}, {complete, difference}} {
		if bases, partial := (&Batch{Old: old}).BasesOf(edit); partial || len(bases) > 0 {
			t.Errorf("it rests on %v, and partial is %t", bases, partial)
		}
	}
}

func TestANewParcelIsNotMergedAtOnceWithAHalfFullOne(t *testing.T) {
	var among []*Item
	var live Goods
	add := func(versions uint32) {
		from := uint32(live.Headers.Len()) + 1
		dots := causal.SetOfSpans(causal.Span{From: from, To: from + versions - 1})
		among = append(among, &Item{Label: &Label{Dots: dots}})
		live.Headers.AddAll(dots)
	}
	for range MergeAt {
		add(MaxVersions/2 + 1)
	}
	for small := 1; small <= MergeAt; small++ {
		add(1)
		if b := new(Listing).NextBatch(among, live, MergeAt); (b != nil) != (small == MergeAt) || b != nil && len(b.Old) != MergeAt {
			t.Fatalf("with %d small parcels, the batch is %+v", small, b)
		}
	}
}
