package device

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/storage/identity"
)

func TestVerifyMendsTheKeys(t *testing.T) {
	a := newCircle(t, "a")[0]
	name := filepath.Join(a.cfg.Home, identity.KeysFile)
	flip := func(at int) func() error {
		return func() error {
			data := must.Get(os.ReadFile(name))
			data[at] ^= 1
			return os.WriteFile(name, data, 0o600)
		}
	}
	for what, damage := range map[string]func() error{"magic": flip(0), "salt": flip(12), "body": flip(100), "file": func() error { return os.Remove(name) }} {
		a.check(damage())
		report, err := a.Verify(a.ctx())
		if a.check(err); report.Repaired != 1 || a.keysOnDisk().ID != a.id {
			t.Errorf("%s: %+v", what, report)
		}
	}
	a.check(identity.Reseal(a.home.Disk, identity.KeysFile, identity.RawKey([32]byte{1}), identity.RawKey([32]byte{2})))
	moved := must.Get(os.ReadFile(name))
	if report := must.Get(a.Verify(a.ctx())); report.Damaged > 0 || !bytes.Equal(moved, must.Get(os.ReadFile(name))) {
		t.Error("keys that have moved to another secret are taken for damaged")
	}
}

func TestVerifyMendsThePinsAndTheKeysOfIgnoredFiles(t *testing.T) {
	n := newCircle(t, "a")[0]
	n.put(ignore.FileName, "*.log\n", replica.Saved)
	n.put("old.log", "private", replica.Saved)
	must.Get(n.Files().Pin(n.ctx(), ignore.FileName))
	flip := func(name string) error {
		data := must.Get(os.ReadFile(name))
		data[len(data)/2] ^= 1
		return os.WriteFile(name, data, 0o600)
	}
	for _, damage := range []func(string) error{flip, os.Remove, flip} { // The first meets keys that this run has made.
		n.check(damage(filepath.Join(n.cfg.Home, ignoredDir, identity.KeysFile)))
		n.check(damage(filepath.Join(n.cfg.Home, "pins")))
		for _, want := range []int{2, 0} {
			if report := must.Get(n.Verify(n.ctx())); report.Damaged != want || report.Repaired != want {
				t.Fatalf("%+v, want %d repairs", report, want)
			}
		}
		n.down().up().reads("old.log", "private")
		pinned := false
		if n.check(n.replica.View(func(*folder.Tree) { pinned = n.replica.Pins().Any() })); !pinned {
			t.Fatal("the pin has gone")
		}
	}
}
