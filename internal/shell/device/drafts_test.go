package device

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/drafts"
)

// draft stops the device, and leaves it a draft with a state for each of some bytes that a
// program has set to X in a file. It returns the draft's path.
func (n *node) draft(name string, change func(*drafts.State), offsets ...int64) string {
	e, err := n.Files().Stat(n.ctx(), name)
	n.check(err)
	state := drafts.State{Dir: e.Parent, Name: e.Name, Path: name, File: e.File, Base: e.Content, Size: e.Content.Size, Mode: e.Mode}
	change(&state)
	d := drafts.New(disk.Dir(n.cfg.Home), drafts.NewSealer(draftKeys(n.keys.Load())[0]))
	n.down()
	for _, at := range offsets {
		written := drafts.Changes{Written: []drafts.Span{{From: at, To: at + 1}}}
		n.check(d.Write(&state, strings.NewReader(strings.Repeat("X", int(state.Size))), written, written))
	}
	names, err := filepath.Glob(filepath.Join(n.cfg.Home, "drafts-1/*"))
	n.check(err)
	return names[0]
}

func TestWritesBeyondTheDamageInADraftAreKept(t *testing.T) {
	n := newCircle(t, "a")[0]
	n.put("f", "0123", replica.Saved)
	name := n.draft("f", func(*drafts.State) {}, 0, 1, 2)
	data, err := os.ReadFile(name)
	n.check(err)
	data[len(data)/3] ^= 1 // in the second write
	n.check(os.WriteFile(name, data, 0o600))
	for range 2 {
		n.up().reads("f", "X123")
		n.reads("f (damaged 1970-01-01 00.00.00)", "X1X3")
		if left, _ := n.Drafts().Unsaved(); len(left) != 1 || n.Status().Files != 2 {
			t.Errorf("the drafts of %q are left, and there are %d files", left, n.Status().Files)
		}
		n.down()
	}
}

func TestDraftWithNoPathFindsItsFileByItsBase(t *testing.T) {
	for twin, want := range map[string]string{"trip/other": "trip/db", "work/db": "trip/db (unfinished 1970-01-01 00.00.00)"} {
		t.Run(twin, func(t *testing.T) {
			n := newCircle(t, "a")[0]
			n.put("trip/db", "0123", replica.Saved)
			n.put(twin, "0123", replica.Saved)
			n.draft("trip/db", func(s *drafts.State) { s.Dir, s.Path, s.File = folder.DirID{1}, "", folder.FileID{} }, 0)
			n.up().reads(want, "X123")
			n.reads(twin, "0123")
		})
	}
}
