package device

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/shell/files"
)

// draft stops the device, and leaves it a draft with a state for each of some bytes that a
// program has set to X in a file. It returns the draft's path.
func (n *node) draft(name string, change func(*drafts.State), offsets ...int64) string {
	state := n.stateOf(name)
	change(&state)
	return n.down().writeDraft(state, offsets...)
}

func (n *node) stateOf(name string) drafts.State {
	e, err := n.Files().Stat(n.ctx(), name)
	n.check(err)
	return drafts.State{Dir: e.Parent, Name: e.Name, Path: name, File: e.File, Base: e.Content, Size: e.Content.Size, Mode: e.Mode, Ignored: e.Ignored}
}

func (n *node) writeDraft(state drafts.State, offsets ...int64) string {
	all := filepath.Join(n.cfg.Home, "drafts-1/*")
	before, err := filepath.Glob(all)
	n.check(err)
	d := drafts.New(disk.Dir(n.cfg.Home), drafts.NewSealer(draftKeys(n.keysOnDisk())[0]))
	for _, at := range offsets {
		written := drafts.Changes{Written: []drafts.Span{{From: at, To: at + 1}}}
		n.check(d.Write(&state, strings.NewReader(strings.Repeat("X", int(state.Size))), written, written))
	}
	names, err := filepath.Glob(all)
	n.check(err)
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(before, name) })[0]
}

// damage flips a bit of a draft, at some percentage of its length.
func (n *node) damage(draft string, percent int) {
	data, err := os.ReadFile(draft)
	n.check(err)
	data[len(data)*percent/100] ^= 1
	n.check(os.WriteFile(draft, data, 0o600))
}

func TestWritesBeyondTheDamageInADraftAreKept(t *testing.T) {
	n := newCircle(t, "a")[0]
	n.put("f", "0123", replica.Saved)
	n.damage(n.draft("f", func(*drafts.State) {}, 0, 1, 2), 34) // in the second write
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

func TestDamagedDraftOfAnIgnoredFileIsCopiedOnce(t *testing.T) {
	n := newCircle(t, "a")[0]
	n.put(".lockboxignore", "f", replica.Saved)
	n.put("f", "0123", replica.Saved)
	n.damage(n.draft("f", func(*drafts.State) {}, 0, 1, 2), 34)
	count := 0
	n.check(n.up().down().up().Files().Walk(n.ctx(), "", true, func(e files.Entry, _ files.Presence) error {
		count += strings.Count(e.Name, "damaged")
		return nil
	}))
	if count != 1 {
		t.Errorf("there are %d copies", count)
	}
}

func TestDraftsOfADatabaseAndItsLogGoTogether(t *testing.T) {
	const (
		magic  = "SQLite format 3\x00"
		beside = "app (unfinished 1970-01-01 00.00.00).db"
		at     = int64(len(magic))
	)
	old, changed := fmt.Sprintf("%-512s", magic+"old"), fmt.Sprintf("%-512s", magic+"Xld")
	tests := map[string]struct {
		leave func(n *node, db, log drafts.State)
		// These are the database and its log, and then the two beside them.
		want [4]string
	}{
		"both are updates": {func(n *node, db, log drafts.State) {
			n.down().writeDraft(db, at)
			n.writeDraft(log, 0)
		}, [4]string{changed, "Xog"}},
		"the database goes beside": {func(n *node, db, log drafts.State) {
			db.Rewrite, log.MTime = true, 5e9
			n.down().writeDraft(db, at)
			n.writeDraft(log, 0)
		}, [4]string{old, "log", changed, "Xog"}},
		"the log goes beside": {func(n *node, db, log drafts.State) {
			log.Rewrite, db.MTime = true, 5e9
			n.down().writeDraft(db, at)
			n.writeDraft(log, 0)
		}, [4]string{old, "log", changed, "Xog"}},
		"only the log has a draft": {func(n *node, db, log drafts.State) {
			log.Rewrite, log.Xattrs = true, map[string][]byte{files.TieAttr: append(log.Base.Sum[:], db.Base.Sum[:]...)}
			n.put("app.db", "another", replica.Saved)
			n.down().writeDraft(log, 0)
		}, [4]string{"another", "log", old, "Xog"}},
		"the database's is damaged": {func(n *node, db, log drafts.State) {
			n.damage(n.down().writeDraft(db, at, at+1, at+2), 34)
			n.writeDraft(log, 0)
		}, [4]string{old, "log", changed, "Xog"}},
		"the database's is unreadable": {func(n *node, db, log drafts.State) {
			n.damage(n.down().writeDraft(db, at), 5)
			n.writeDraft(log, 0)
		}, [4]string{old, "log", old, "Xog"}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			n := newCircle(t, "a")[0]
			n.put("app.db", old, replica.Saved)
			n.put("app.db-wal", "log", replica.Saved)
			test.leave(n, n.stateOf("app.db"), n.stateOf("app.db-wal"))
			for range 2 {
				n.up()
				for i, name := range [...]string{"app.db", "app.db-wal", beside, beside + sqlite.WAL} {
					if test.want[i] != "" {
						n.reads(name, test.want[i])
					}
				}
				n.down()
			}
		})
	}
}
