package files_test

import (
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
	"lockbox/internal/shell/files"
)

func TestRepositoryKeepsItsOrderInsideAnother(t *testing.T) {
	n := start(t, nil)
	check(t, start(t, n).device.Close()) // Nothing is synced.
	programs, runs := n.ForPrograms(), order.Program(0)
	run := func() { // Each step is another process's.
		runs++
		n.Folder = programs.By(runs)
	}
	for _, path := range []string{"outer/.git/HEAD", "r/.git/objects/ab/00", "r/.git/objects/ab/cd"} {
		run()
		n.put(path, path)
	}
	run()
	n.must(n.Rename(t.Context(), "r", "outer/r", files.RenameOptions{}))
	run()
	n.put("outer/r/.git/topic", "abcd")
	if n.unfollowed("outer/r/.git/topic", "outer/r/.git/objects/ab/cd") != nil {
		t.Error("a branch does not follow its commit")
	}
}

// unfollowed returns those of some files that the one at path does not follow.
func (n *node) unfollowed(path string, others ...string) (left []string) {
	check(n.tb, n.Replica().View(func(t *folder.Tree) {
		e, err := t.Lookup(path)
		check(n.tb, err)
		var followed causal.Set
		for work := slices.Clone(e.Version.Needs); len(work) > 0; work = work[1:] {
			if !followed.Has(work[0]) {
				followed.Add(work[0])
				work = append(work, t.Get(work[0]).Needs...)
			}
		}
		for _, other := range others {
			if e, _ := t.Lookup(other); !followed.Has(e.Dot) {
				left = append(left, other)
			}
		}
	}))
	return left
}
