package replica

import (
	"lockbox/internal/rules/folder"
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

// The third has the change only as a bare header, which passes with a successor that follows bytes which it lacks.
func TestAChangeOfModeIsNotSyncedByABareHeaderThatWaits(t *testing.T) {
	w, n := newWorld(t, "author", "holder", "third", "spare")
	author, holder, third := n[0], n[1], n[2]
	author.SetMetered(true)
	third.SetMetered(true)
	w.connectAll()
	holder.put("f", random(3<<20))
	w.run(time.Minute)
	w.isolate(third)
	w.isolate(n[3])
	holder.stalled = true
	change := author.plan(func(p *folder.Plan) error { return p.SetAttrs("f", folder.Attrs{Mode: new(uint32(0o700))}) })
	w.run(time.Second)
	w.isolate(author)
	holder.stalled = false
	holder.inOrder = true
	holder.put("video", random(3<<20))
	holder.remove("f")
	w.run(time.Second)
	holder.mu.Do(func() { holder.historian.expire(holder.archive.tree.Get(change.last)) })
	w.meet(holder, third)
	if !third.archive.tree.Waiting.Has(change.last) || third.archive.tree.Get(change.last).Kind != folder.Stub {
		t.Fatal("the change is no bare header that waits")
	}
	if !holder.book.Peer(third.self).Blocked.Has(change.last) {
		t.Error("the third reports it as a header that could pass for a copy")
	}
	w.meet(author, third) // That brings the body.
	author.wantLevel(change, Synced, true)
}
