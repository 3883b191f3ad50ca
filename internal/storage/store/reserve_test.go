package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/test/sim/simdisk"
)

// evictions returns a disk with a log and a reserve, and a function that rewrites the log a little longer.
func evictions(t *testing.T) (*simdisk.Disk, *Reserve, func() error) {
	d := simdisk.New(rand.New(rand.NewPCG(1, 0)))
	fsys, log := d.Mount(), make([]byte, 4<<10)
	must.Get(0, fsys.Mkdir(root))
	reserve := must.Get(OpenReserve(fsys))
	evict := func() error {
		log = append(log, make([]byte, 300)...)
		return reserve.ForEviction(func() error { return disk.WriteFile(fsys, root+"/log", log) })
	}
	if err := errors.Join(reserve.Refill(0, int64(len(log))), evict()); err != nil {
		t.Fatal(err)
	}
	return d, reserve, evict
}

// Another program takes every free byte before each eviction, and no Refill comes in between.
func TestEvictionTakesBackTheReserve(t *testing.T) {
	d, _, evict := evictions(t)
	for n := range 30 {
		d.Full = d.Used()
		if err := evict(); err != nil {
			t.Fatalf("eviction %d: %v", n+1, err)
		}
	}
}

// It does so while the log is being synced, too.
func TestEvictionGivesUpLittleOfTheReserve(t *testing.T) {
	d, _, evict := evictions(t)
	d.Before = func(op simdisk.Op, _ string) error {
		if op == simdisk.Sync {
			d.Full = d.Used()
		}
		return nil
	}
	for n := range 10 {
		d.Full = d.Used()
		if err := evict(); err != nil {
			t.Fatalf("eviction %d: %v", n+1, err)
		}
	}
}

// A rewrap's new segment stands beside the old one, and leaves too little for the whole reserve.
func TestEvictionTakesBackPartOfTheReserve(t *testing.T) {
	d, reserve, evict := evictions(t)
	d.Full = d.Used()
	size := reserve.size - 12<<10
	if err := reserve.ForEviction(func() error { return disk.WriteFile(reserve.fs, root+"/segment", make([]byte, size)) }); err != nil {
		t.Fatal(err)
	}
	d.Full = d.Used()
	if err := evict(); err != nil {
		t.Fatal(err)
	}
}

// Another program takes every free byte whenever a file is made.
func TestRewrapThatLosesItsRoomLeavesTheLogs(t *testing.T) {
	d, reserve, evict := evictions(t)
	d.Full = d.Used()
	for range 20 {
		_, err := reserve.ForRewrap(SegmentSize, 4<<10, func() error {
			d.Full = d.Used()
			return disk.WriteFile(reserve.fs, root+"/segment", make([]byte, SegmentSize))
		})
		if !IsFull(err) {
			t.Fatal(err)
		}
	}
	if err := evict(); err != nil {
		t.Fatal(err)
	}
}

func TestRewrapTakesBackTheOldSegmentsRoom(t *testing.T) {
	d, reserve, _ := evictions(t)
	const size = 100 << 10
	write := func() error { return disk.WriteFile(reserve.fs, root+"/next", make([]byte, size)) }
	must.Get(0, errors.Join(write(), reserve.fs.Rename(root+"/next", root+"/segment")))
	for n := range 50 {
		d.Full = d.Used()
		takeBack, err := reserve.ForRewrap(size, 4<<10, write)
		if err != nil {
			t.Fatalf("segment %d: %v", n+1, err)
		}
		must.Get(0, errors.Join(reserve.fs.Rename(root+"/next", root+"/segment"), reserve.fs.SyncDir(root)))
		takeBack()
	}
}

// An earlier run made the reserve for a smaller index, and the disk has filled since.
func TestReserveThatCannotGrowStillTakesDeletions(t *testing.T) {
	const index, log = 100 << 10, 4 << 10
	d, _, _ := evictions(t)
	reserve := must.Get(OpenReserve(d.Mount()))
	must.Get(0, reserve.resize(logRoom+2*(log+index)))
	d.Full = d.Used()
	reserve.Measured(index, log)
	if err := reserve.Refill(index, log); !IsFull(err) {
		t.Fatal(err)
	}
	write := func(name string, size int) func() error {
		return func() error { return disk.WriteFile(reserve.fs, root+"/"+name, make([]byte, size)) }
	}
	size := reserve.size
	if err := reserve.ForDeletion(moveRoom, func() error { return errFull }); err == nil || reserve.size != size {
		t.Errorf("a write that failed with %v has taken %d bytes", err, size-reserve.size)
	}
	deleted := 0
	for reserve.ForDeletion(1000, write(fmt.Sprint(deleted), 1000)) == nil {
		deleted++
	}
	if _, err := reserve.ForRewrap(index-slack, log, write("segment", index-slack)); err != nil || deleted < 20 {
		t.Errorf("after %d deletions, a rewrap gives %v", deleted, err)
	}
}

// Another program takes every free byte before each write.
func TestReplacementTakesBackTheReserve(t *testing.T) {
	d, reserve, _ := evictions(t)
	write := func() error { return disk.WriteFile(reserve.fs, root+"/mark", make([]byte, 100)) }
	must.Get(0, write())
	for n := range 200 {
		d.Full = d.Used()
		if err := reserve.ForReplacement(100, write); err != nil {
			t.Fatalf("write %d: %v", n+1, err)
		}
	}
}
