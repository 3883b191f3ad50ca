package repair

import (
	"slices"
	"testing"

	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
)

var self, other = circle.DeviceID{1}, circle.DeviceID{2}

func newTree() *folder.Tree { return folder.NewTree(table.New(table.Config{}), folder.Hooks{}) }

// add shows a save on one chain.
func add(tree *folder.Tree, seq uint32, author circle.DeviceID, replaces ...causal.Ref) *folder.Version {
	v := &folder.Version{Meta: folder.Meta{Kind: folder.File, Name: "f", File: folder.FileID{1}, Content: content.Ref{ID: content.ChunkID{byte(seq)}, Size: 1}}}
	v.ID, v.Seq, v.Author, v.Replaces = causal.ID{byte(seq)}, seq, author, replaces
	tree.Add(v, true)
	return v
}

func TestAStrandedVersionIsEchoedIfShownAndStruckIfReplaced(t *testing.T) {
	tree := newTree()
	old := add(tree, 1, self)
	current := add(tree, 2, self, old.Ref())
	for _, pending := range []bool{false, true} {
		var s Restatement
		s.Add(tree.Get(old.Dot), false, false)
		s.Add(current, true, pending)
		drafts := s.Drafts(nil)
		if len(drafts) != 2 || !drafts[1].IsStrike() || !slices.Contains(drafts[1].Replaces, old.Ref()) {
			t.Fatalf("got %+v", drafts)
		} else if echo := drafts[0]; echo.Content != current.Content || echo.Firm == pending || !slices.Equal(echo.Replaces, []causal.Ref{current.Ref(), old.Ref()}) {
			t.Errorf("pending %t: the echo is %+v", pending, echo)
		} else if len(s.Drafts(causal.SetOf(old.Dot))) != 1 {
			t.Error("it strikes what a checkpoint has removed")
		}
	}
}

func TestAChainIsCutJustBeforeTheDamageIfThatTipIsKnown(t *testing.T) {
	tree := newTree()
	first := add(tree, 1, self)
	if got := TipBefore(new(causal.Log), tree, causal.Dot{Seq: 2}); got.Dot != first.Dot || got.Tag != first.ID.Tag() {
		t.Errorf("cut at %+v", got)
	} else if got := TipBefore(new(causal.Log), tree, causal.Dot{Seq: 3}); got.Seq != 0 {
		t.Errorf("after a gap, cut at %+v", got)
	}
}

func TestOnlyItsAuthorSharesADuplicateAndOnlyWithASyncedCopy(t *testing.T) {
	tree := newTree()
	keep, ours, theirs := add(tree, 1, other), add(tree, 2, self), add(tree, 3, other)
	kept := causal.SetOf(keep.Dot)
	for name, c := range map[string]struct {
		Duplicate
		atPeer causal.Set
		want   Verdict
	}{
		"ours":                          {Duplicate{keep, ours, true, true, true}, kept, Share},
		"with one copy of the other":    {Duplicate{keep, ours, true, true, true}, nil, Wait},
		"with nothing to compare":       {Duplicate{keep, ours, true, false, true}, kept, Wait},
		"a member's":                    {Duplicate{keep, theirs, true, true, true}, kept, Wait},
		"a removed device's":            {Duplicate{keep, theirs, true, true, false}, kept, Leave},
		"replaced by no echo of itself": {Duplicate{keep, ours, false, true, true}, kept, Leave},
	} {
		if got := c.Judge(&copies.Book{Self: self, Content: kept, Peers: []*copies.Report{{ID: other, Content: c.atPeer}}}); got != c.want {
			t.Errorf("%s: verdict %d", name, got)
		}
	}
}
