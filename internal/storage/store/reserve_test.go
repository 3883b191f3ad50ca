package store

import (
	"math/rand/v2"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/test/sim/simdisk"
)

// Another program takes every free byte before each eviction, and no Refill comes in between.
func TestEvictionTakesBackTheReserve(t *testing.T) {
	d := simdisk.New(rand.New(rand.NewPCG(1, 0)))
	fsys := d.Mount()
	if err := fsys.Mkdir(root); err != nil {
		t.Fatal(err)
	}
	reserve, err := OpenReserve(fsys)
	if err != nil {
		t.Fatal(err)
	}
	log := make([]byte, 4<<10)
	if err := reserve.Refill(0, int64(len(log))); err != nil {
		t.Fatal(err)
	}
	for n := range 3 {
		d.Full = d.Used()
		if err := reserve.ForEviction(func() error { return disk.WriteFile(fsys, root+"/log", log) }); err != nil {
			t.Fatalf("eviction %d: %v", n+1, err)
		}
	}
}
