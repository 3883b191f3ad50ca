package withhold

import (
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
)

func dot(chain byte, seq uint32) causal.Dot {
	return causal.Dot{Chain: causal.ChainID{chain}, Seq: seq}
}

// threeBatches has batch 2 rest on a version that has left, and batch 3 on batch 4.
func threeBatches() *Gate {
	g := new(Gate)
	g.Add(2, 7, causal.SetOf(dot(2, 2)), causal.SetOf(dot(9, 1)))
	g.Add(4, 8, causal.SetOf(dot(4, 1)), nil)
	g.Add(3, 9, causal.SetOf(dot(3, 1)), causal.SetOf(dot(4, 1)))
	return g
}

func TestBatchWaitsForThoseThatItRestsOn(t *testing.T) {
	if got := threeBatches().Due(func(id Batch) bool { return id == 4 }); !slices.Equal(got, causal.SetOf(dot(2, 2))) {
		t.Errorf("due: %v", got)
	}
}

func TestOnlyAnotherProgramOvertakes(t *testing.T) {
	g, withheld, earlier := threeBatches(), causal.SetOf(dot(2, 2)), causal.SetOf(dot(9, 1))
	always := func(Batch) bool { return true }
	if got := g.Overtake(7, withheld, earlier, always); !slices.Equal(got, withheld) {
		t.Errorf("its own program follows %v", got)
	}
	if got := g.Overtake(8, withheld, earlier, always); !slices.Equal(got, earlier) {
		t.Errorf("another follows %v", got)
	}
}

func TestReportHasNothingThatIsWithheld(t *testing.T) {
	frontier := causal.Frontier{{Dot: dot(2, 2)}, {Dot: dot(3, 1)}, {Dot: dot(9, 1)}}
	all := frontier.Dots()
	book := copies.Book{Frontier: frontier, Content: all, Blocked: all, Firm: all}
	told := threeBatches().Conceal(book, func(d causal.Dot) causal.Tip { return causal.Tip{Dot: d} })
	for _, got := range []causal.Set{told.Frontier.Dots(), told.Content, told.Blocked, told.Firm} {
		if !slices.Equal(got, causal.SetOf(dot(2, 1), dot(9, 1))) {
			t.Errorf("it has %v", got)
		}
	}
	if !slices.Equal(book.Frontier.Dots(), all) {
		t.Error("the device's own book has changed")
	}
}
