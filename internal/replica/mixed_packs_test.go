package replica

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/storage/root"
)

// writeOver writes a backup's files over those of a home, and leaves the others.
func writeOver(home, backup string) error {
	return fs.WalkDir(os.DirFS(backup), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if e.IsDir() {
			return os.MkdirAll(filepath.Join(home, name), 0o700)
		}
		return os.WriteFile(filepath.Join(home, name), must.Get(os.ReadFile(filepath.Join(backup, name))), 0o600)
	})
}

// A store that was lost has numbered its packs from 1 again, and the backup is too small to have a table of chunks.
func TestBackupCopiedOverARefilledStoreVouchesForNothingThatItOverwrote(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b, backup := n[0], n[1], t.TempDir()
	files := map[string][]byte{"old": random(600 << 10), "new": random(3 << 20)}
	a.put("old", files["old"])
	w.run(2 * time.Second)
	b.restart(func() { must.Get(0, os.CopyFS(backup, os.DirFS(b.home))) })
	a.put("new", files["new"])
	b.erase("store")
	w.connectAll()
	w.run(5 * time.Second)
	b.restart(func() {
		must.Get(0, writeOver(b.home, backup))
		if !root.OriginOf(b.cfg.Disk, b.cfg.Tenure).Copy {
			t.Skip("this file system does not say when a file was made")
		}
	})
	w.connectAll()
	w.run(5 * time.Second)
	w.isolate(b)
	for name, data := range files {
		b.wantFile(name, data)
	}
}

func TestHomeThatWasPutBackUsesNoNumberOfALaterBackupsPack(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, older := n[0], t.TempDir()
	a.restart(func() {
		must.Get(0, os.CopyFS(older, os.DirFS(a.home)))
		must.Get(0, os.RemoveAll(filepath.Join(older, "root-record"))) // Release 0.2.0 writes none.
	})
	w.connectAll()
	a.put("f", random(300<<10))
	w.run(5 * time.Second)
	later := a.storeFiles("chunks/*.pack")
	w.isolate(a)
	a.restart(func() {
		must.Get(0, os.RemoveAll(a.home))
		must.Get(0, os.CopyFS(a.home, os.DirFS(older)))
	})
	a.restart(func() {}) // The first run writes no pack.
	a.put("g", random(300<<10))
	for _, name := range later {
		if _, err := os.Stat(name); err == nil {
			t.Errorf("the later backup would replace %s", name)
		}
	}
}

func TestHomeThatWasPutBackSkipsPackNumbersWhateverItDoesFirst(t *testing.T) {
	for name, first := range map[string]func(a, b *node){
		"it joins again": func(a, b *node) {
			b.evict(a)
			a.joinAgain(b)
		},
		"it is opened offline": func(a, _ *node) { a.restart(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a, older := n[0], t.TempDir()
			a.put("base", random(4<<10))
			w.run(5 * time.Second)
			a.restart(func() { must.Get(0, os.CopyFS(older, os.DirFS(a.home))) })
			earlier := a.storeFiles("chunks/*.pack")
			a.put("f", random(300<<10))
			later := a.storeFiles("chunks/*.pack")[len(earlier):]
			a.restart(func() {
				must.Get(0, os.RemoveAll(a.home))
				must.Get(0, os.CopyFS(a.home, os.DirFS(older)))
				must.Get(0, os.RemoveAll(filepath.Join(a.home, "root-record"))) // Release 0.2.0 writes none.
				a.cfg.Offline = true
			})
			a.cfg.Offline = false
			first(a, n[1])
			a.put("g", random(300<<10))
			for _, name := range later {
				if _, err := os.Stat(name); err == nil {
					t.Errorf("the later backup would replace %s", name)
				}
			}
		})
	}
}
