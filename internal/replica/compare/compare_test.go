package compare

import (
	"fmt"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/base/table"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

func newTree(versions, forked uint32) *folder.Tree {
	tree := folder.NewTree(table.New(table.Config{}), folder.Hooks{})
	for seq := uint32(1); seq <= versions; seq++ {
		v := &folder.Version{Meta: folder.Meta{Kind: folder.File, Name: fmt.Sprint(seq), File: folder.FileID{byte(seq)}}}
		if v.Seq, v.ID = seq, (causal.ID{byte(seq)}); seq == forked {
			v.ID[1] = 1
		}
		tree.Add(v, true)
	}
	return tree
}

// run compares two trees until all of the first is agreed, or a version differs.
func run(t *testing.T, ours, theirs *folder.Tree) (differs causal.Set) {
	var a, b Peer
	carry := func(from, to *Peer) {
		if !must.Get(to.Take(must.Get(protocol.Parse(from.Append(protocol.BeginData(nil, circle.Epoch{})))).Data)) {
			t.Fatal("a frame has brought nothing")
		}
	}
	var agreed causal.Set
	left := ours.Shown
	for round := 0; differs == nil && a.Ask(left); round++ {
		if round == 100 {
			t.Fatal("it does not end")
		}
		carry(&a, &b)
		b.Answer(func(among causal.Set) *protocol.Sum { return Sum(theirs, among) })
		carry(&b, &a)
		agreed, differs = a.Judge(func(among causal.Set) *protocol.Sum { return Sum(ours, among) })
		left = left.Minus(agreed)
	}
	return differs
}

func TestHalvingFindsTheOneVersionThatDiffers(t *testing.T) {
	ours := newTree(100, 0)
	for _, forked := range []uint32{1, 37, 100} {
		if got := run(t, ours, newTree(100, forked)); got.Len() != 1 || got.First().Seq != forked {
			t.Errorf("with a fork at %d it finds %v", forked, got)
		}
	}
	if got := run(t, ours, newTree(50, 0)); got != nil {
		t.Errorf("a peer that only lacks some differs at %v", got)
	}
}

func TestAPeerMayNotAskTooMuchNorAnswerUnasked(t *testing.T) {
	many := causal.Span{From: 1, To: maxCompared + 1}.Set()
	for _, d := range []*protocol.Data{{Compare: many}, {Sum: &protocol.Sum{Versions: many}}} {
		if _, err := new(Peer).Take(d); err == nil {
			t.Errorf("took %+v", d)
		}
	}
}
