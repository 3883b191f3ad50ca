package fallback

import (
	"slices"
	"testing"

	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// newKeeper returns one whose tree has three saves of a file, each replacing the last. here
// says which are whole as they are replaced.
func newKeeper(here *causal.Set, keeps bool) (*Keeper, []*folder.Version) {
	e := &Keeper{Has: func(v *folder.Version) bool { return here.Has(v.Dot) }, Keeps: func(*folder.Version) bool { return keeps }}
	e.Tree = folder.NewTree(table.New(table.Config{}), folder.Hooks{Retired: func(v *folder.Version, _ folder.Keepsake) { e.Retired(v, false) }})
	var saves []*folder.Version
	for i := range byte(3) {
		v := &folder.Version{Meta: folder.Meta{Kind: folder.File, Name: "f", File: folder.FileID{1}, Content: content.Ref{ID: content.ChunkID{i + 1}, Size: 1}}}
		if v.ID, v.Dot = (causal.ID{i + 1}), save(i); i > 0 {
			v.Replaces = []causal.Ref{saves[i-1].Ref()}
		}
		e.Tree.Add(v, true)
		saves = append(saves, v)
	}
	return e, saves
}

func save(i byte) causal.Dot { return causal.Dot{Seq: uint32(i) + 1} }

func TestWhichVersionIsKept(t *testing.T) {
	for name, c := range map[string]struct {
		here, want causal.Set
		keeps      bool
	}{
		"the newest that is whole":         {causal.SetOf(save(0), save(1)), causal.SetOf(save(1)), true},
		"across one that never came":       {causal.SetOf(save(0)), causal.SetOf(save(0)), true},
		"none if the current one is":       {causal.SetOf(save(0), save(1), save(2)), nil, true},
		"none that a cache can do without": {causal.SetOf(save(0), save(1)), nil, false},
	} {
		if e, _ := newKeeper(&c.here, c.keeps); e.Dots().String() != c.want.String() {
			t.Errorf("%s: kept %v", name, e.Dots())
		}
	}
}

func TestItOutlivesARestartAndGoesOnceItsSuccessorIsWhole(t *testing.T) {
	here := causal.SetOf(save(0))
	before, saves := newKeeper(&here, true)
	e := &Keeper{Tree: before.Tree, Has: before.Has, Keeps: before.Keeps}
	if e.Load(before.Dots()); !slices.Equal(e.Of(saves[0].File), []causal.Dot{save(0)}) {
		t.Fatalf("after a restart it has %v", e.Dots())
	}
	here.Add(save(2))
	if e.NoteWhole(saves[2]); len(e.Dots())+len(e.Of(saves[0].File)) > 0 {
		t.Errorf("it still has %v", e.Dots())
	}
}
