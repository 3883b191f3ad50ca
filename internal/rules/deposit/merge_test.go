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
