package format2

import (
	"fmt"
	"testing"

	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
)

func TestWhatIsPendingAfterAConversion(t *testing.T) {
	self, other := circle.DeviceID{1}, circle.DeviceID{2}
	first, edit := causal.Dot{Chain: causal.ChainID{1}, Seq: 1}, causal.Dot{Chain: causal.ChainID{2}, Seq: 1}
	one, both := causal.SetOf(first), causal.SetOf(first, edit)
	for name, c := range map[string]struct {
		editor                circle.DeviceID
		ours, theirs          causal.Set
		waived                bool
		pending, spared, lost causal.Set
	}{
		"a synced edit":                  {editor: self, ours: both, theirs: both},
		"an unsynced edit":               {editor: self, ours: both, theirs: one, pending: causal.SetOf(edit), spared: one},
		"two unsynced saves":             {editor: self, ours: both, pending: both, spared: one},
		"another's edit that is here":    {editor: other, ours: both},
		"an edit that has been given up": {editor: other, ours: one, theirs: one, waived: true, pending: causal.SetOf(edit), spared: one, lost: causal.SetOf(edit)},
	} {
		tree := folder.NewTree(table.New(table.Config{}), folder.Hooks{})
		add := func(d causal.Dot, author circle.DeviceID, replaces ...causal.Ref) causal.Ref {
			v := &folder.Version{Header: causal.Header{ID: causal.ID{d.Chain[0]}, Author: author, Dot: d, Replaces: replaces}}
			if v.Strike, v.GivesUp = d != first && d != edit, d != first && d != edit; !v.Strike {
				v.Meta = folder.Meta{Kind: folder.File, Name: "f", File: folder.FileID{1}, Content: content.Ref{ID: content.ChunkID{d.Chain[0]}, Size: 1}}
			}
			tree.Add(v, true)
			return v.Ref()
		}
		if last := add(edit, c.editor, add(first, self)); c.waived {
			add(causal.Dot{Chain: causal.ChainID{3}, Seq: 1}, self, last)
		}
		got := Convert(tree, new(causal.Log), &copies.Book{Self: self, Content: c.ours, Peers: []*copies.Report{{ID: other, Content: c.theirs}}}, c.lost)
		if want := (Conversion{c.lost, c.pending, c.spared}); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%s: got %+v, not %+v", name, got, want)
		}
	}
}
