package books

import (
	"bytes"
	"errors"
	"io/fs"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/depot/packs"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/depot"
)

// watchedDisk counts the times that a journal is opened, and may refuse to remove one.
type watchedDisk struct {
	disk.FS
	opened int
	stuck  bool
}

func (d *watchedDisk) Open(name string) (disk.File, error) {
	if strings.HasPrefix(name, journalDir) {
		d.opened++
	}
	return d.FS.Open(name)
}

func (d *watchedDisk) Remove(name string) error {
	if d.stuck {
		return fs.ErrPermission
	}
	return d.FS.Remove(name)
}

func TestARemovalReadsTheJournalOnlyIfThatHasItsCirclesSlips(t *testing.T) {
	fsys, busy, quiet := &watchedDisk{FS: disk.Dir(t.TempDir())}, circle.ID{1}, circle.ID{2}
	p := must.Get(packs.Open(t.Context(), fsys, nil))
	w := p.NewWriter()
	defer w.Close()
	open := func() *Books {
		b := must.Get(Open(fsys, p, w, func(circle.ID) bool { return false }))
		t.Cleanup(b.Close)
		return b
	}
	b := open()
	expect := func(when string, id circle.ID, reads bool) {
		t.Helper()
		fsys.opened = 0
		if err := b.Erase(Tenures{id: {{}}}); err != nil || fsys.opened > 0 != reads {
			t.Errorf("%s, journals are opened %d times: %v", when, fsys.opened, err)
		}
	}
	deposit := func() {
		b.shelf(busy)
		b.shelf(quiet)
		b.Append(busy, depot.Pages{Records: []byte{1}, Slips: bytes.Repeat([]byte{1}, 1000)})
		b.Append(quiet, depot.Pages{Records: []byte{1}})
		if err := b.commit(); err != nil {
			t.Fatal(err)
		}
	}
	deposit()
	expect("for a circle with no new slips", quiet, false)
	expect("for one with some", busy, true)
	b = open()
	expect("after a start", busy, true)
	fsys.stuck = true
	if err := b.Checkpoint(); !errors.Is(err, fs.ErrPermission) {
		t.Fatal(err)
	}
	expect("once they are filed, and the journal is still there", busy, true)
	fsys.stuck = false
	if err := b.Checkpoint(); err != nil {
		t.Fatal(err)
	}
	expect("once that has gone", busy, false)
	deposit()
	expect("after another deposit", busy, true)
}
