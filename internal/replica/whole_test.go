package replica

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// fetch runs the world while a writer fetches a file, which stays until the test ends.
func (n *node) fetch(path string) error {
	e := must.Get(n.archive.tree.Lookup(path))
	lease, done := n.Lease(lane.Urgent).Until(context.Background()), make(chan error, 1)
	n.w.t.Cleanup(lease.Release)
	go func() { done <- lease.Fetch(&e) }()
	for began := time.Now(); len(done) == 0; runtime.Gosched() {
		if n.w.step(); time.Since(began) > 3*time.Minute {
			n.w.fatal("the fetch never ends")
		}
	}
	return <-done
}

func TestEditOfAFileThatDoesNotFitIsRefusedBeforeItIsFetched(t *testing.T) {
	w, _, laptop, _, _ := absentFile(t)
	*laptop.cfg.Disk.(tightDisk).free = 6 << 20
	w.run(10 * time.Second)
	before := laptop.Status().BytesReceived
	if err := laptop.fetch("f"); !errors.Is(err, ErrNoRoomToEdit) || laptop.Status().BytesReceived-before > 1<<20 {
		t.Fatalf("it gave %v after %d bytes", err, laptop.Status().BytesReceived-before)
	}
}

func TestHistoryOfAnAbsentFileTakesNoRoom(t *testing.T) {
	w, n := newWorld(t, "a", "b", "laptop")
	a, laptop := n[0], n[2]
	laptop.restart(func() { laptop.cfg.CacheSize, laptop.cfg.Retention.Bytes = 1<<20, 8<<20 })
	data := random(3 << 20)
	const saves = 8
	for i := range saves {
		data[0] = byte(i)
		a.put("f", data)
		w.run(time.Second)
	}
	w.connectAll()
	w.now = w.now.Add(upkeepPeriod)
	w.run(time.Minute)
	if history := must.Get(laptop.archive.tree.At(folder.DirID{}).History("f")); len(history) != saves {
		t.Errorf("it lists %d versions of %d", len(history), saves)
	}
}
