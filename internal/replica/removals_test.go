package replica

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

// copyOver is cp -a: it replaces files, and removes none.
func copyOver(from, to string) {
	must.Get(0, fs.WalkDir(os.DirFS(from), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		}
		return os.WriteFile(filepath.Join(to, name), must.Get(os.ReadFile(filepath.Join(from, name))), 0o600)
	}))
}

func TestABackupCopiedOverAHomeForgetsNoEviction(t *testing.T) {
	for _, byEarlierRelease := range []bool{false, true} {
		w, n := newWorld(t, "a", "b", "first", "second")
		a, b := n[0], n[1]
		for _, thief := range n[2:] {
			backup := t.TempDir()
			b.restart(func() { copyOver(b.home, backup) })
			w.connectAll()
			a.evict(thief)
			if w.run(time.Second); byEarlierRelease {
				b.restart(func() {
					for _, name := range must.Get(filepath.Glob(b.home + "/store/index-*/log-*")) {
						must.Get(0, os.Remove(name))
					}
				})
			}
			b.put("secret", []byte("after the eviction"))
			w.run(time.Second)
			if b.restart(func() { copyOver(backup, b.home) }); b.Log().Live(thief.self) {
				t.Errorf("%s is a member again", thief.name)
			}
		}
		if left := must.Get(filepath.Glob(b.home + "/store/index-*/log-*")); len(left) != 1 {
			t.Errorf("the copies are %q", left)
		}
	}
}

func TestAnUpgradeOnAFullDiskKeepsItsEvictionsOnceThereIsRoom(t *testing.T) {
	w, n := newWorld(t, "a", "b", "thief")
	a, b, thief := n[0], n[1], n[2]
	backup := t.TempDir()
	b.restart(func() { copyOver(b.home, backup) })
	w.connectAll()
	a.evict(thief)
	w.run(5 * time.Second)
	full := b.fillable()
	b.restart(func() {
		must.Get(0, os.Remove(must.Get(filepath.Glob(b.home + "/store/index-*/log-*"))[0]))
		*full = true
	})
	w.run(5 * time.Second)
	*full = false
	w.run(time.Minute)
	b.put("secret", []byte("after the eviction"))
	w.run(time.Second)
	if b.restart(func() { copyOver(backup, b.home) }); b.Log().Live(thief.self) {
		t.Error("the thief is a member again")
	}
}
