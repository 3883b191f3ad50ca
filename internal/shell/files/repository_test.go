package files_test

import (
	"testing"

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
