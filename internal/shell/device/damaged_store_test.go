package device

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
)

func TestJoiningAgainWarnsOfALostNewestSegment(t *testing.T) {
	for name, c := range map[string]struct{ lose, start bool }{
		"lost": {lose: true}, "lost, and started since": {lose: true, start: true}, "kept": {}, "kept, and started since": {start: true},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newCircle(t, "a", "b")
			a, b := nodes[0], nodes[1]
			a.down()
			b.put("new", "1", replica.Saved)
			b.down()
			tables, err := filepath.Glob(filepath.Join(b.cfg.Home, "store/index-*/table*"))
			b.check(err)
			// So a kill leaves a home that has yet to save its index.
			for _, name := range append(tables, filepath.Join(b.cfg.Home, "store/closed")) {
				b.check(os.Remove(name))
			}
			if c.lose {
				names, err := filepath.Glob(filepath.Join(b.cfg.Home, "store/index-*/*.seg"))
				b.check(err)
				b.check(os.Remove(names[len(names)-1]))
			}
			if c.start {
				b.up().down()
			}
			a.up().evict(b)
			refusal := errors.New("not confirmed")
			b.cfg.Confirm = func(string) error { return refusal }
			if _, err = Join(b.ctx(), b.cfg, a.invite(), "b", false); c.lose {
				wantErr(t, err, refusal)
			} else {
				b.check(err)
			}
		})
	}
}

func TestOldStoreRenamesNothingOverADirectoryThatSeemsEmpty(t *testing.T) {
	nodes := newCircle(t, "a", "b")
	a, b := nodes[0], nodes[1]
	for _, dir := range []string{"d", "e"} {
		_, err := a.Files().Mkdir(a.ctx(), dir, files.Attrs{}, false)
		a.check(err)
	}
	store, backup := filepath.Join(a.down().cfg.Home, "store"), t.TempDir()
	a.check(os.CopyFS(backup, os.DirFS(store)))
	a.up().put("d/f", "text", replica.Synced)
	a.down()
	b.down()
	a.check(errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(backup))))
	_, err := a.up().Files().ForPrograms().Rename(a.ctx(), "e", "d", files.RenameOptions{})
	wantErr(t, err, replica.ErrCatchingUp)
}
