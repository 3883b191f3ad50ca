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
