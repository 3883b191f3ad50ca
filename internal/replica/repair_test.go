package replica

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/shelf"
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

// stored returns the envelope of a receipt's first version.
func (n *node) stored(receipt *Receipt) shelf.Item {
	v := n.archive.tree.Get(receipt.Versions[0].Dot)
	it, _, err := n.archive.shelf.Read(v.Segment, v.Dot)
	return must.Get(it, err)
}

func (n *node) storedBody(receipt *Receipt) []byte { return n.stored(receipt).Envelope.Body }

// scrub reads everything back, as Verify does, and waits for no repair.
func (n *node) scrub() {
	must.Get(0, n.store.Chunks.Check(n.store.Chunks.Packs(), func(int, int) bool { return true }))
	n.mu.Do(func() {
		must.Get(n.rewrapper.audit(true))
		must.Get(0, n.wants.recheck())
	})
}

// dropIndex has the next run replay every segment.
func (n *node) dropIndex() { must.Get(0, os.Remove(n.storeFiles("index-*/table.manifest")[0])) }

func TestDamagedChunkIsNamedThenRepaired(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	data, other := random(1000), random(1000)
	id := n[0].put("file", data).Versions[0].Content.ID
	n[0].put("other", other)
	w.run(time.Second)
	w.isolate(n[1])
	n[0].flip("chunks/*.pack", must.Get(n[0].stock.Append(nil, id)))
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

func TestReadOfADamagedChunkIsServedFromAPeer(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	data := random(3 << 20)
	receipt := n[0].put("file", data)
	w.run(time.Second)
	n[0].damage(receipt)
	n[0].wantFile("file", data)
}

// wantNewestOrNothing requires that a file is as last saved, or is named as out of reach.
func (n *node) wantNewestOrNothing(path, newest string) {
	n.w.t.Helper()
	if data, err := n.read(path); err != nil || string(data) != newest {
		n.wantLost(path)
	}
}

func TestDamagedEnvelopeNeverUncoversTheOlderVersion(t *testing.T) {
	for _, indexed := range []bool{true, false} {
		w, n := newWorld(t, "a", "b")
		n[0].put("other", []byte("other"))
		n[0].put("file", []byte("old"))
		body := n[0].storedBody(n[0].put("file", []byte("new")))
		w.run(time.Second)
		n[0].restart(func() {
			if n[0].flip("index-*/*.seg", body); !indexed {
				n[0].dropIndex()
			}
		})
		w.run(time.Second)
		if n[0].wantNewestOrNothing("file", "new"); indexed {
			n[0].wantFile("other", []byte("other"))
		}
		w.connectAll()
		n[0].wantFile("file", []byte("new"))
		n[0].wantFile("other", []byte("other"))
	}
}

func TestEnvelopeDamagedWhileRunningIsFetchedAgain(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	receipt := n[0].put("file", []byte("text"))
	w.run(time.Second)
	n[0].flip("index-*/*.seg", n[0].storedBody(receipt))
	n[0].scrub()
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
	n[0].kill()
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
	a.flip("chunks/*.pack", must.Get(a.stock.Append(nil, receipt.Versions[0].Content.ID)))
	a.scrub()
	w.settle()
	w.connectAll()
	a.wantFile("file", data)

	a.Do(CommitUrgent)
	a.wantLevel(receipt, Saved, false)
	a.Do(CommitBulk)
	a.wantLevel(receipt, Synced, true)
}

// damage flips a bit in the first data chunk that is here of a receipt's version.
func (n *node) damage(receipt *Receipt) {
	var first []byte
	n.stock.Walker(func(ref content.Ref) {
		if ref.Level == 0 && first == nil {
			first = must.Get(n.stock.Append(nil, ref.ID))
		}
	}).Whole(receipt.Versions[0].Content)
	n.flip("chunks/*.pack", first)
}

func TestEnvelopeThatComesBackDoesNotVouchForLostChunks(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, data := n[0], random(3<<20)
	receipt := a.put("file", data)
	w.run(time.Second)
	w.isolate(n[1])
	a.flip("index-*/*.seg", a.storedBody(receipt))
	a.damage(receipt)
	a.scrub()
	w.settle()
	w.connectAll()
	a.wantLevel(a.ReceiptFor(receipt.Versions...), Synced, true)
	a.wantFile("file", data)
}

// spiedDisk calls a function, once, ahead of the next read of an old file.
type spiedDisk struct {
	disk.FS
	beforeRead func()
}

type spiedFile struct {
	disk.File
	disk *spiedDisk
}

func (d *spiedDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return spiedFile{f, d}, err
}

func (d *spiedDisk) Sync(files ...disk.File) error {
	for i, f := range files {
		if spied, ok := f.(spiedFile); ok {
			files[i] = spied.File
		}
	}
	return d.FS.Sync(files...)
}

func (f spiedFile) ReadAt(b []byte, off int64) (int, error) {
	if call := f.disk.beforeRead; call != nil {
		f.disk.beforeRead = nil
		call()
	}
	return f.File.ReadAt(b, off)
}

func TestFetchThatEndsDuringASearchForDamageIsSearchedToo(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b, data := n[0], n[1], random(24<<20)
	a.put("other", random(3<<20))
	w.run(time.Second)
	spy := &spiedDisk{FS: b.cfg.Disk}
	b.restart(func() { b.cfg.Disk = spy })
	w.connectAll()

	receipt := a.put("file", data)
	w.stepUntil(func() bool { return b.store.Chunks.Written() > 12<<20 })
	b.stalled = true
	b.damage(receipt)
	must.Get(0, b.store.Chunks.Check(b.store.Chunks.Packs(), func(int, int) bool { return true }))
	spy.beforeRead = w.settle // of the other file's list
	b.mu.Do(func() { must.Get(0, b.wants.recheck()) })
	b.stalled = false
	w.settle()
	a.wantLevel(receipt, Synced, true)
	b.wantFile("file", data)
}

func TestRewriteKeepsTheMarkOfALostEnvelope(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.put("file", []byte("old"))
	receipt := a.put("file", []byte("new"))
	w.run(time.Second)
	w.isolate(n[1])
	a.flip("index-*/*.seg", a.storedBody(receipt))
	a.scrub()
	w.settle()
	a.restart(a.dropIndex)
	w.run(time.Second)
	a.wantNewestOrNothing("file", "new")
	w.connectAll()
	a.wantFile("file", []byte("new"))
}

func TestVersionCompletedAfterARestartIsMarked(t *testing.T) {
	for _, rewritten := range []bool{false, true} {
		w, n := newWorld(t, "a", "b")
		a, b := n[0], n[1]
		a.put("file", []byte("old"))
		w.run(time.Second)
		receipt := a.put("file", random(3<<20))
		w.stepUntil(func() bool { return len(b.wants.lacking()) > 0 })
		b.restart(func() {})
		w.connectAll()
		a.wantLevel(receipt, Synced, true)
		if rewritten {
			b.restart(func() {})
			b.archive.shelf.Condemn(b.store.Index.Last())
			b.Do(Rewrap)
			w.settle()
		}

		b.damage(receipt)
		w.isolate(b)
		b.scrub()
		b.restart(func() {})
		w.run(time.Second)
		if data, err := b.read("file"); !errors.Is(err, ErrDamaged) {
			t.Errorf("rewritten %v: a read gave %q and %v", rewritten, data, err)
		}
	}
}

func TestDamagedReplacementIsNoCopyOfWhatItReplaced(t *testing.T) {
	w, n := newWorld(t, "author", "editor", "damaged")
	author, editor, damaged := n[0], n[1], n[2]
	w.isolate(damaged)
	first := author.put("file", []byte("first"))
	w.run(time.Second)
	w.isolate(author)
	second := editor.put("file", random(1000))
	w.settle()
	editor.historian.expire(editor.archive.tree.Get(first.Versions[0].Dot))
	w.connect(editor, damaged)
	w.run(time.Second)
	w.isolate(editor)
	damaged.damage(second)
	damaged.scrub()

	author.evict(editor)
	for i := range 2 * maxGuess { // so that the save is offered, and not pushed
		author.put(fmt.Sprint(i), nil)
	}
	w.settle()
	w.connect(author, damaged)
	w.run(8 * lossDelay)
	if _, synced := author.Reached(author.ReceiptFor(first.Versions...), Synced); synced {
		t.Fatal("the save is called synced, and only its author has it or a whole replacement")
	}
	if s := author.Status(); s.Unheld != 1 || !author.Has(first.Versions[0]) {
		t.Fatalf("its author must keep it, and say that the file has no copy: %+v", s)
	}
	w.isolate(author)
	author.plan(func(p *folder.Plan) error { return p.Restore("file", "") })
	w.connect(author, damaged)
	w.run(time.Second)
	damaged.wantFile("file", []byte("first"))
}

func TestVersionThatMissedItsMarkGetsOneLater(t *testing.T) {
	for _, cause := range []string{"kill", "full disk"} {
		w, n := newWorld(t, "a")
		a, full := n[0], false
		a.put("file", []byte("old"))
		a.hook(func(call, name string) error {
			if full && call == "create" && strings.HasSuffix(name, ".seg") {
				return syscall.ENOSPC
			}
			return nil
		})
		receipt := a.put("file", random(1000))
		if cause == "kill" {
			must.Get(0, a.store.Commit(lane.Bulk))
			a.kill()
			a.open()
		} else {
			a.archive.shelf.Finish()
			full = true
			a.Do(CommitUrgent)
			full = false
		}
		w.run(2 * retryTime)

		a.damage(receipt)
		a.scrub()
		a.restart(func() {})
		w.run(time.Second)
		if data, err := a.read("file"); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: a read gave %q and %v", cause, data, err)
		}
	}
}

func TestRepairThatASnapshotOvertakesIsNoLongerDamage(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	v := n[0].put("file", random(1000)).Versions[0]
	w.run(time.Second)
	w.isolate(n[0])
	n[0].mu.Do(func() { // Its content has just come back, and is not yet committed.
		n[0].wants.lose(causal.SetOf(v.Dot))
		n[0].wants.arrived(v.Dot, lane.Bulk)
	})
	must.Get(0, n[0].snapshots.save(true))
	n[0].open() // as after a kill
	if s := n[0].Status(); s.Damaged != 0 {
		t.Errorf("%d versions count as damaged, and nothing will fetch them", s.Damaged)
	}
}
