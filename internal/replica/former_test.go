package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

func TestOneDiskUnderTwoKeysIsOneCopy(t *testing.T) {
	w, n := newWorld(t, "author", "b")
	author, b := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	headerOnly(author, b, "f")
	author.cfg.Former = []circle.DeviceID{author.self}
	author.joinAgain(b)
	save := b.archive.tree.Waiting.First()
	p := w.connect(author, b)
	w.stepUntil(func() bool { return author.archive.tree.Get(save) != nil })
	p.urgentOnly = true
	w.stepUntil(func() bool { return b.book.Peer(author.self).Content.Has(save) })
	if b.book.Content.Has(save) || !b.archive.tree.Waiting.Has(save) {
		t.Error("the save has come, or has retired the synced version with one copy:", Describe(b.Replica))
	}
}

func TestCutWaitsAgainOnceItsSaveIsLost(t *testing.T) {
	w, n := newWorld(t, "author", "b", "c")
	author, b, c := n[0], n[1], n[2]
	carriers := []folder.Draft{c.carrierOf("f", 1, []byte("f0"))}
	must.Get(c.Change(lane.Bulk, func(*folder.Tree) ([]folder.Draft, error) { return carriers, nil }))
	w.run(time.Second)
	w.isolate(c)
	author.stalled = true // It reports no copy.
	author.put("f", random(1000))
	w.run(time.Second)
	w.isolate(author)
	b.evict(author)
	w.run(time.Second)
	b.erase("store/chunks")
	w.connect(b, c)
	w.run(10 * lossDelay)
	if b.wantFile("f", []byte("f0")); b.Status().UnsyncedChanges > 0 {
		t.Error("a change counts as unsynced for good:", Describe(b.Replica))
	}
}
