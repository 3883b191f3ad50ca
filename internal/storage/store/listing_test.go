package store

import (
	"os"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
)

// flakyDisk fails one sync when told to.
type flakyDisk struct {
	disk.FS
	fail bool
}

func (d *flakyDisk) Sync(files ...disk.File) error {
	if d.fail {
		d.fail = false
		return syscall.EIO
	}
	return d.FS.Sync(files...)
}

func TestListingWaitsForMovedChunks(t *testing.T) {
	home := t.TempDir()
	flaky := &flakyDisk{FS: disk.Dir(home)}
	s := must.Get(Open(config(flaky)))
	defer s.Close()
	kept := putChunks(s, 40, nil)[:4]
	s.Chunks.FinishPacks()
	collection := s.Chunks.BeginCollection()
	for _, chunk := range kept {
		s.Chunks.Has(content.HashChunk(chunk))
	}
	flaky.fail = true
	if collection.Sweep() == nil {
		t.Fatal("the collection did not meet the failure")
	}
	if saveTable(s) == nil {
		t.Error("packs were listed after a failed commit")
	}
	if n := readable(open(t, home), kept); n != len(kept) {
		t.Fatalf("%d of %d chunks are left", n, len(kept))
	}
}

// widestRead notes the longest single read of any file.
type widestRead struct {
	disk.Dir
	most int
}

type watchedFile struct {
	disk.File
	disk *widestRead
}

func (d *widestRead) Open(name string) (disk.File, error) {
	f, err := d.Dir.Open(name)
	if err != nil {
		return nil, err
	}
	return watchedFile{f, d}, nil
}

func (d *widestRead) Sync(...disk.File) error { return nil }

func (f watchedFile) ReadAt(p []byte, off int64) (int, error) {
	f.disk.most = max(f.disk.most, len(p))
	return f.File.ReadAt(p, off)
}

func TestUnlistedPacksAreReadAWindowAtATime(t *testing.T) {
	home := t.TempDir()
	s := open(t, home)
	s.Chunks.packSize = maxPack
	chunks := putChunks(s, 1000, nil)
	name := home + "/store/chunks/00000001.pack"
	data := must.Get(os.ReadFile(name))
	data[listWindow] ^= 1 // in the record that lies across two windows
	must.Get(0, os.WriteFile(name, data, 0o600))

	watched := &widestRead{Dir: disk.Dir(home)}
	again := must.Get(Open(config(watched)))
	defer again.Close()
	if n := readable(again, chunks); n != len(chunks)-1 || watched.most > len(data)/2 {
		t.Errorf("%d of %d chunks are readable, after a read of %d bytes", n, len(chunks), watched.most)
	}
	if first, second := again.Chunks.series.files[1], again.Chunks.series.files[2]; first.sound > listWindow || second.sound != second.size {
		t.Errorf("the packs are sound up to %d and %d", first.sound, second.sound)
	}
}
