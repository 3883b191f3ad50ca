package store

import (
	"syscall"
	"testing"

	"lockbox/internal/content"
	"lockbox/internal/disk"
	"lockbox/internal/must"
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
