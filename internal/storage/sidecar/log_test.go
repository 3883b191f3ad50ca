package sidecar

import (
	"math/rand/v2"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/store"
	"lockbox/test/sim/simdisk"
)

// beforeAndAfterALeave returns a log of two members, and the same once one has left.
func beforeAndAfterALeave() (before, after *circle.Log) {
	a, b, owner := newSigner(), newSigner(), newSigner()
	first := must.Get(circle.New(a, "a", newKEM().PublicKey().Bytes(), owner, nil))
	join := must.Get(first.Join(circle.IDOf(b), "b", newKEM().PublicKey().Bytes(), circle.IDOf(a), [32]byte(circle.IDOf(owner))))
	before = must.Get(first.Add(join, b, a, owner))
	return before, must.Get(before.Add(must.Get(before.Leave(circle.IDOf(b))), b))
}

type countingDisk struct {
	disk.FS
	waits int
}

func (d *countingDisk) Sync(files ...disk.File) error { d.waits++; return d.FS.Sync(files...) }
func (d *countingDisk) SyncDir(dirs ...string) error  { d.waits++; return d.FS.SyncDir(dirs...) }

func TestARemovalWaitsForTheDiskTwice(t *testing.T) {
	before, after := beforeAndAfterALeave()
	home := &countingDisk{FS: newHome(t)}
	must.Get(0, WriteLog(home, before))
	reserve := must.Get(store.OpenReserve(home))
	home.waits = 0
	must.Get(0, WriteLogs(home, tenure, reserve, after))
	if home.waits != 2 {
		t.Errorf("it has waited %d times", home.waits)
	}
}

func TestAPowerCutLeavesEachCopyOldOrNew(t *testing.T) {
	before, after := beforeAndAfterALeave()
	for steps, written := uint64(0), false; !written; steps++ {
		d := simdisk.New(rand.New(rand.NewPCG(steps, 0)))
		home := d.Mount()
		must.Get(0, store.Prepare(home, tenure))
		must.Get(0, WriteLog(home, before))
		reserve := must.Get(store.OpenReserve(home))
		must.Get(0, WriteLogs(home, tenure, reserve, before))
		left := steps
		d.Before = func(simdisk.Op, string) error {
			if left == 0 {
				d.Kill()
			}
			left--
			return nil
		}
		written = WriteLogs(home, tenure, reserve, after) == nil
		d.Before = nil
		d.CutPower()
		home = d.Mount()
		for _, name := range []string{LogName, logCopyName(tenure), removalsName(tenure, after)} {
			got, err := readLog(home, name, after.ID(), nil)
			old := err == nil && (got.Epoch() == before.Epoch() || got.Len() == 0 && name == removalsName(tenure, after))
			if err != nil || got.Epoch() != after.Epoch() && (written || !old) {
				t.Fatalf("after %d steps, %s is neither new nor, before the write has returned, old: %v", steps, name, err)
			}
		}
	}
}
