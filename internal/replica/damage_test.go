package replica

import (
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

// rottenDisk fails every read that touches one byte of the files that it is given.
type rottenDisk struct {
	disk.FS
	bad map[string]int64
	// cached has the files whose reads succeed until their cache is dropped.
	cached map[string]bool
}

type rottenFile struct {
	disk.File
	disk rottenDisk
	name string
}

func (d rottenDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if _, bad := d.bad[name]; bad && err == nil {
		return rottenFile{f, d, name}, nil
	}
	return f, err
}

func (d rottenDisk) Rename(from, to string) error {
	delete(d.bad, to)
	return d.FS.Rename(from, to)
}

func (d rottenDisk) Sync(files ...disk.File) error {
	for i, f := range files {
		if rotten, ok := f.(rottenFile); ok {
			files[i] = rotten.File
		}
	}
	return d.FS.Sync(files...)
}

func (f rottenFile) DropCache() { delete(f.disk.cached, f.name) }

func (f rottenFile) ReadAt(b []byte, off int64) (int, error) {
	if at, bad := f.disk.bad[f.name]; bad && !f.disk.cached[f.name] && off <= at && at < off+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, off)
}

// rot makes the last byte unreadable of the largest file of the store that matches. The device is closed.
func (n *node) rot(pattern string, cached bool) {
	var name string
	var size int64
	for _, file := range n.storeFiles(pattern) {
		if s := must.Get(os.Stat(file)).Size(); s > size {
			name, size = path.Clean(filepath.ToSlash(must.Get(filepath.Rel(n.home, file)))), s
		}
	}
	n.cfg.Disk = rottenDisk{n.cfg.Disk, map[string]int64{name: size - 1}, map[string]bool{name: cached}}
}

func TestUnreadableBlockCostsOnlyWhatLayInIt(t *testing.T) {
	for _, pattern := range []string{"index-*/table.manifest", "index-*/*.seg", "index-*/checkpoints", "chunks/table.manifest", "chunks/*.pack"} {
		t.Run(path.Base(pattern), func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a, data := n[0], random(2<<20)
			a.write("g0", "g1")
			a.write("h0")
			a.remove("h")
			a.put("f", data)
			w.run(time.Second)
			w.checkpoint(a)
			a.restart(func() {
				if a.rot(pattern, false); strings.HasSuffix(pattern, ".seg") {
					a.dropIndex()
				} else if strings.HasSuffix(pattern, ".pack") {
					must.Get(0, os.Remove(a.storeFiles("chunks/table.manifest")[0]))
				}
			})
			w.connectAll()
			w.run(5 * time.Second)
			w.isolate(a)
			a.wantFile("f", data)
			a.wantFile("g", []byte("g1"))
		})
	}
}

func TestVerifyNamesAFileThatTheMediumCannotGive(t *testing.T) {
	for _, cached := range []bool{false, true} {
		w, n := newWorld(t, "a", "b")
		a := n[0]
		a.put("f", random(2<<20))
		w.run(time.Second)
		a.restart(func() { a.rot("chunks/*.pack", cached) })
		if w.run(5 * time.Second); len(a.wants.damaged) > 0 {
			t.Fatal("the start has found the damage")
		}
		if report := a.verify(); len(report.Lost) != 1 {
			t.Errorf("in the page cache %t: %+v", cached, report)
		}
	}
}

func TestACacheDropsNothingOnACopyThatIsOnlyInMemory(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	a, cache := n[0], n[2]
	saved := a.put("f", random(2<<20)).Versions[0]
	w.run(time.Second)
	a.restart(func() { a.rot("chunks/*.pack", true) })
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	w.connectAll()
	w.stepUntil(func() bool { return a.store.Chunks.Drops() > 0 || cache.cache.parked.Has(saved.Dot) })
	if a.store.Chunks.Drops() == 0 {
		t.Error("the cache has dropped its copy on one that the disk cannot give")
	}
}

func TestFoundDamageOutlivesAKill(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second} {
		w, n := newWorld(t, "a", "b")
		a := n[0]
		a.put("sound", random(1000))
		receipt := a.put("f", random(2<<20))
		w.run(time.Second)
		a.restart(func() {})
		w.run(2 * snapshotDelay)
		a.damage(receipt)
		a.scrub()
		w.run(after)
		a.kill()
		a.open()
		if w.run(time.Second); a.Status().Damaged != 1 || a.book.Content.Has(receipt.Versions[0].Dot) {
			t.Errorf("killed after %v, it counts as a copy again: %s", after, Describe(a.Replica))
		}
	}
}

func TestPeersLostCopyStaysLostOverAKill(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	receipt := a.put("f", random(1000))
	w.run(2 * snapshotDelay)
	b.damage(receipt)
	w.between(a, b).urgentOnly = true
	b.scrub()
	w.run(time.Second)
	a.kill()
	if a.open(); a.Status().Unsynced != 1 {
		t.Errorf("the peer's copy counts again: %+v", a.Status())
	}
}
