package replica

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"lockbox/internal/must"
)

// flip changes a bit in the middle of the first copy of part in the store.
func (n *node) flip(pattern string, part []byte) {
	for _, name := range n.storeFiles(pattern) {
		data := must.Get(os.ReadFile(name))
		if i := bytes.Index(data, part); i >= 0 {
			f := must.Get(os.OpenFile(name, os.O_WRONLY, 0))
			must.Get(f.WriteAt([]byte{data[i+len(part)/2] ^ 1}, int64(i+len(part)/2)))
			must.Get(0, f.Close())
			return
		}
	}
	n.w.t.Fatal("the bytes to damage are not in the store")
}

func (n *node) storedBody(receipt *Receipt) []byte {
	return must.Get(n.journal.read(receipt.entries[0])).envelope.Body
}

func TestDamagedChunkIsNamedThenRepaired(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	data, other := random(1000), random(1000)
	id := n[0].put("file", data).Versions[0].Content.ID
	n[0].put("other", other)
	w.run(time.Second)
	n[0].flip("chunks/*.pack", must.Get(n[0].appendChunk(nil, id)))
	if _, err := n[0].read("file"); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a read gave %v", err)
	}
	n[0].wantFile("other", other)
	w.settle()
	if s := n[0].Status(); s.Unsynced != 1 {
		t.Errorf("status %+v, want the damaged file unsynced", s)
	}
	w.connectAll()
	n[0].wantFile("file", data)
	n[0].restart(func() {})
	n[0].wantFile("file", data)
}

func TestDamagedEnvelopeNeverUncoversTheOlderVersion(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	n[0].put("other", []byte("other"))
	n[0].put("file", []byte("old"))
	body := n[0].storedBody(n[0].put("file", []byte("new")))
	w.run(time.Second)
	n[0].restart(func() { n[0].flip("index-*/*.seg", body) })
	w.run(time.Second)
	if data, err := n[0].read("file"); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a read gave %q and %v", data, err)
	}
	n[0].wantFile("other", []byte("other"))
	w.connectAll()
	n[0].wantFile("file", []byte("new"))
}

func TestEnvelopeDamagedWhileRunningIsFetchedAgain(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	receipt := n[0].put("file", []byte("text"))
	w.run(time.Second)
	n[0].flip("index-*/*.seg", n[0].storedBody(receipt))
	must.Get(0, n[0].scrub())
	n[0].wantLevel(n[0].ReceiptFor(receipt.Versions...), Saved, false)
	w.settle()
	w.connectAll()
	w.isolate(n[1])
	n[0].restart(func() {})
	w.run(time.Second)
	n[0].wantFile("file", []byte("text"))
	if s := n[0].Status(); s.State != "member" {
		t.Errorf("status %+v", s)
	}
}

func TestSaveCutShortByACrashLeavesThePreviousVersion(t *testing.T) {
	w, n := newWorld(t, "a")
	n[0].put("file", []byte("old"))
	w.settle()
	pack := n[0].storeFiles("chunks/*.pack")[0]
	durable := must.Get(os.Stat(pack)).Size()
	n[0].put("file", []byte("new"))
	n[0].store.Close()
	must.Get(0, os.Truncate(pack, durable))
	n[0].open()
	w.run(time.Second)
	n[0].wantFile("file", []byte("old"))
}

func TestRepairedVersionWaitsForTheCommitOfItsRepair(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.stalled = true // as behind a slow fsync
	data := random(1000)
	receipt := a.put("file", data)
	w.run(time.Second)
	a.flip("chunks/*.pack", must.Get(a.appendChunk(nil, receipt.Versions[0].Content.ID)))
	if _, err := a.read("file"); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a read gave %v", err)
	}
	must.Get(0, a.findDamage())
	w.settle()
	w.connectAll()
	a.wantFile("file", data)

	a.Do(CommitUrgent)
	a.wantLevel(receipt, Saved, false)
	a.Do(CommitBulk)
	a.wantLevel(receipt, Synced, true)
}
