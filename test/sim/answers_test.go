package sim

import (
	"slices"
	"testing"

	"lockbox/internal/base/table"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A doctored device doubts the folder as a whole, as any does that doubts some name. That alone
// excuses nothing.
func TestOnlyADoubtOfItsOwnNamesExcusesAMissingSave(t *testing.T) {
	type question struct {
		path  string
		scope folder.Scope
	}
	var (
		all, listing = question{"", folder.OneName}, question{"", folder.Entries}
		named        = func(name string) question { return question{name, folder.OneName} }
		file         = folder.Meta{Kind: folder.File, Name: "f", File: folder.FileID{1}}
		dir          = folder.Meta{Kind: folder.Dir, Name: "d", Dir: folder.DirID{1}}
		deep         = file
	)
	deep.Parent = dir.Dir
	for name, c := range map[string]struct {
		waiting []folder.Meta // the save is the first
		needs   []question
	}{
		"a file":                      {[]folder.Meta{file}, []question{named("f"), listing}},
		"in a directory that waits":   {[]folder.Meta{deep, dir}, []question{named("d"), listing}},
		"in a directory that is lost": {[]folder.Meta{deep}, []question{all}},
		"a bare header":               {[]folder.Meta{{Kind: folder.Stub}}, []question{all}},
		"no header":                   {nil, []question{all}},
	} {
		tree := folder.NewTree(table.New(table.Config{}), folder.Hooks{})
		for i, m := range c.waiting {
			tree.Add(&folder.Version{Header: causal.Header{Dot: causal.Dot{Seq: uint32(i + 1)}}, Meta: m}, false)
		}
		excused := func(doubted ...question) bool {
			return doubtsAbsence(func(dir folder.DirID, path string, scope folder.Scope) error {
				if scope == folder.Subtree || path == "other" || dir == (folder.DirID{}) && slices.Contains(doubted, question{path, scope}) {
					return replica.ErrCatchingUp
				}
				return nil
			}, tree, causal.Dot{Seq: 1})
		}
		if !excused(c.needs...) || !excused(all) {
			t.Errorf("%s: an honest doubt is refused", name)
		}
		for i, q := range c.needs {
			if excused(slices.Delete(slices.Clone(c.needs), i, i+1)...) {
				t.Errorf("%s: excused, though the device answers %v", name, q)
			}
		}
	}
}
