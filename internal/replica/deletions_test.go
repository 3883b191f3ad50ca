package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// A power cut that takes a device's first pack looks like an erasure.
func TestOwnDeletionOutlivesTheTornSavesThatItFollows(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author := n[0]
	w.isolate(author)
	author.write("f0", "g0")
	author.remove("g")
	author.killAndErase()
	if _, err := author.archive.tree.Lookup("g"); err == nil {
		t.Error("the deletion waits")
	}
}

func TestCheckpointGivesEffectToADeletionWithWhatFollowsIt(t *testing.T) {
	w, n := newWorld(t, "author", "b", "slow")
	author, b, slow := n[0], n[1], n[2]
	author.inOrder = true
	author.write("g0")
	w.run(time.Second)
	w.isolate(author)
	w.isolate(b)
	author.put("first", random(3<<20))
	author.remove("g")
	author.write("x0")
	w.connect(author, slow).urgentOnly = true
	w.run(time.Second)
	w.isolate(slow)
	w.connect(author, b)
	w.run(time.Second)
	w.checkpoint(author)

	slow.checkpoints.keep(author.archive.log.Checkpoints()[0], func() bool { return true })
	must.Get(0, slow.View(func(tree *folder.Tree) {
		must.Get(tree.Lookup("x"))
		if _, err := tree.Lookup("g"); err == nil {
			t.Error("a save shows ahead of the deletion that it follows")
		}
	}))
}
