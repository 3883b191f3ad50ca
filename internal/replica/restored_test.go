package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func TestLoneDeviceWaitsToBeDialledOnlyIfItIsACopy(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	a.write("f0")
	a.restart(func() {})
	must.Get(0, a.readyNow())
	a.restart(func() {
		data, born, err := disk.ReadWithBirth(a.cfg.Disk, "root-record")
		if must.Get(0, err); born == 0 {
			t.Skip("this file system does not say when a file was made")
		}
		for name, now := filepath.Join(a.home, "root-record"), born; now == born; _, now, _ = disk.ReadWithBirth(a.cfg.Disk, "root-record") {
			must.Get(0, os.Remove(name))
			must.Get(0, os.WriteFile(name, data, 0o600))
		}
	})
	w.run(time.Second)
	a.restart(func() {})
	w.run(32 * time.Second)
	if a.readyNow() == nil {
		t.Error("it answers before a member that has joined since could dial it, with no UDP")
	}
	w.run(2 * time.Second)
	must.Get(0, a.readyNow())
	w.run(2 * recordDelay)
	a.restart(func() {})
	must.Get(0, a.readyNow())
}

func TestFullDiskFreesNothingOfAStoreThatHasLostItsHeaders(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.put("f", random(2<<20))
	w.run(time.Second)
	a.restart(func() {
		for _, file := range append(a.storeFiles("index-*/*.seg"), a.storeFiles("index-*/table*")...) {
			must.Get(0, os.Remove(file))
		}
	})
	a.mu.Do(func() {
		a.space.NoteFull()
		must.Get(0, a.upkeeper.collect())
	})
	if stored := a.Status().Stored; stored < 2<<20 {
		t.Errorf("%d bytes are left", stored)
	}
}
