package replica

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

// looseDisk fails every read of the files with a suffix, while that is not empty.
type looseDisk struct {
	disk.FS
	suffix *string
}

type looseFile struct {
	disk.File
	name   string
	suffix *string
}

func (d looseDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return looseFile{f, name, d.suffix}, err
}

func (d looseDisk) Sync(files ...disk.File) error {
	for i, f := range files {
		if loose, ok := f.(looseFile); ok {
			files[i] = loose.File
		}
	}
	return d.FS.Sync(files...)
}

func (f looseFile) ReadAt(b []byte, off int64) (int, error) {
	if *f.suffix != "" && strings.HasSuffix(f.name, *f.suffix) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, off)
}

func TestLastCopyOutlivesReadsThatFailForAWhile(t *testing.T) {
	for name, then := range map[string]func(a *node){
		"verify":    func(a *node) { a.verify() },
		"a restart": func(a *node) { a.restart(func() {}) },
		"an hour":   func(a *node) { a.w.now = a.w.now.Add(upkeepPeriod) },
	} {
		for _, size := range []int{20_000, 2 << 20} {
			w, n := newWorld(t, "a", "b")
			a, data, failing := n[0], random(size), ""
			a.put("f", data)
			w.run(time.Second)
			a.restart(func() { a.cfg.Disk = looseDisk{a.cfg.Disk, &failing} })
			w.run(5 * time.Second)
			failing = ".pack"
			if a.scrub(); len(a.wants.damaged) == 0 {
				t.Fatal("no read has failed")
			}
			failing = ""
			a.mu.Do(a.collector.Urge)
			w.run(2 * snapshotDelay)
			then(a)
			if w.run(5 * time.Second); a.Status().Damaged > 0 {
				t.Errorf("%d bytes are still damaged after %s", size, name)
			} else {
				a.wantFile("f", data)
			}
		}
	}
}

func TestSegmentsThatCannotBeReadAtAllAreNotWrittenOff(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, failing := n[0], ".seg"
	w.isolate(a)
	a.write("f0")
	w.run(time.Second)
	a.restart(func() {
		a.dropIndex()
		a.cfg.Disk = looseDisk{a.cfg.Disk, &failing}
		if _, err := Open(a.cfg); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the start gave %v", err)
		}
		failing = ""
	})
	w.run(5 * time.Second)
	a.wantFile("f", []byte("f0"))
}

func TestChunksUnderADamagedListAreKept(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b, data := n[0], n[1], random(10<<20)
	b.restart(func() { b.cfg.Disk = tightDisk{b.cfg.Disk, new(int64(90 << 20))} }) // Its packs are small.
	w.connectAll()
	a.put("sound", random(1000))
	receipt := a.put("f", data)
	w.run(time.Second)
	w.isolate(b)
	b.store.Chunks.FinishPacks()
	b.flip("chunks/*.pack", must.Get(b.stock.Append(nil, receipt.Versions[0].Content.ID)))
	b.mu.Do(b.collector.Urge)
	w.run(5 * time.Second)
	var size int64
	for _, pack := range b.storeFiles("chunks/*.pack") {
		size += must.Get(os.Stat(pack)).Size()
	}
	if size < int64(len(data)) {
		t.Fatalf("%d bytes are left", size)
	}
	a.damage(receipt)
	a.scrub()
	w.connectAll()
	w.run(10 * time.Second)
	for _, d := range n {
		d.wantFile("f", data)
	}
}
