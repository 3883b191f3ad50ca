package replica

import (
	"testing"
	"time"
)

// A move whose bytes nobody holds counts its headers as copies. This one's author holds them, and has yet to say so.
func TestMoveIsNotSyncedByOneHeaderWhileItsAuthorCommits(t *testing.T) {
	w, n := newWorld(t, "author", "holder", "without")
	author, holder, without := n[0], n[1], n[2]
	w.between(author, without).urgentOnly, w.between(holder, without).urgentOnly = true, true
	author.put("f", random(3<<20))
	w.run(time.Second)
	w.isolate(holder)
	author.stalled = true
	moved := author.move("f", "g")
	w.run(time.Second)
	if author.Status().UnsyncedChanges == 0 {
		t.Fatal("nothing is said to be unsynced")
	}
	author.stalled = false
	w.connect(author, holder)
	w.run(time.Second)
	author.wantLevel(moved, Synced, true)
}

func TestStatusAndReceiptsAgreeOnADeletionThatThePeerHasForgotten(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.put("file", random(10))
	a.remove("file")
	w.run(time.Second)
	w.isolate(a)
	a.mu.Do(func() { a.book.Peers[0].Content.RemoveAll(a.archive.tree.Strikes) }) // as after a checkpoint with a third
	w.run(5 * time.Second)
	if a.wantLevel(a.NamesBarrier(), Synced, true); a.Status().UnsyncedChanges != 0 {
		t.Error("the status calls it unsynced")
	}
}
