package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
)

// watchedDisk tells of each wait for the disk, and counts the snapshots of the index.
type watchedDisk struct {
	disk.FS
	wait      func()
	snapshots int
}

func (d *watchedDisk) Sync(files ...disk.File) error { d.wait(); return d.FS.Sync(files...) }
func (d *watchedDisk) SyncDir(dirs ...string) error  { d.wait(); return d.FS.SyncDir(dirs...) }

func (d *watchedDisk) Rename(from, to string) error {
	if strings.Contains(to, "index") && strings.HasSuffix(to, ".manifest") {
		d.snapshots++
	}
	return d.FS.Rename(from, to)
}

func (n *node) restartWatched(wait func()) *watchedDisk {
	d := &watchedDisk{FS: n.cfg.Disk, wait: wait}
	n.restart(func() { n.cfg.Disk = d })
	return d
}

func TestAReturningDeviceHoldsAnEvictionAfterSevenWaitsForItsDisk(t *testing.T) {
	w, nodes := newWorld(t, "a", "b", "lost")
	a, b, lost := nodes[0], nodes[1], nodes[2]
	a.put("note", []byte(strings.Repeat("text", 5000)))
	w.run(time.Second)
	w.isolate(b)
	a.evict(lost)
	waits := 0
	b.restartWatched(func() { waits++ })
	if err := b.Merge(a.Log().Since(b.Log().Heads())); err != nil || b.Log().Live(lost.self) || waits > 7 {
		t.Fatalf("%d waits, and %v", waits, err)
	}
}

func TestASlowDiskRestsBetweenSnapshots(t *testing.T) {
	w, nodes := newWorld(t, "a")
	a := nodes[0]
	d := a.restartWatched(func() { w.now = w.now.Add(2 * time.Second) })
	busy := func(span time.Duration) {
		for end := w.now.Add(span); w.now.Before(end); w.run(time.Second) {
			a.put(fmt.Sprint("note", w.now.Unix()), []byte("text"))
			a.mu.Do(a.index.soon)
		}
	}
	if busy(15 * time.Second); d.snapshots != 0 {
		t.Errorf("%d snapshots just after a slow start", d.snapshots)
	}
	if busy(5 * time.Minute); d.snapshots < 2 || d.snapshots > 4 {
		t.Errorf("%d snapshots in five minutes", d.snapshots)
	}
	d.wait = func() {}
	busy(longestRest)
	d.snapshots = 0
	if busy(10 * time.Second); d.snapshots < 9 {
		t.Errorf("%d snapshots of ten, though the disk is quick again", d.snapshots)
	}
}

func TestNoSnapshotBeginsWhileAnEvictionIsWritten(t *testing.T) {
	w, nodes := newWorld(t, "a", "lost")
	a := nodes[0]
	d := a.restartWatched(func() {})
	d.wait = func() {
		d.wait = func() {}
		a.mu.Do(a.alarms[Snapshot].Soon)
		a.due[Snapshot].Store(false)
		a.again[Snapshot] = a.Do(Snapshot)
	}
	if a.evict(nodes[1]); d.snapshots != 0 {
		t.Error("the eviction shared the disk with a snapshot")
	}
	if w.run(time.Second); d.snapshots == 0 {
		t.Error("the snapshot was forgotten")
	}
}
