package store

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/test/sim/simdisk"
)

func TestNextRunCountsNothingThatAFailedWriteLeftInTheCache(t *testing.T) {
	for _, op := range []simdisk.Op{simdisk.WriteBack, simdisk.Sync} {
		d := simdisk.New(rand.New(rand.NewPCG(1, 0)))
		reopen := func(d *simdisk.Disk) *Store { return must.Get(Open(config(d.Mount()))) }
		reopen(d).MarkClosed() // which says nothing of the run that follows

		s := reopen(d)
		chunks := [][]byte{bytes.Repeat([]byte{1}, writeBackStep)}
		d.Before = func(now simdisk.Op, _ string) error {
			if now != op {
				return nil
			}
			d.Kill()
			return syscall.EIO
		}
		if op == simdisk.WriteBack {
			put(s, lane.Bulk, chunks[0], nil)
		} else {
			must.Get(s.Index.Start())
			must.Get(s.Index.Append(chunks[0]))
		}
		if s.Commit(lane.Bulk) == nil {
			t.Fatalf("%s: the commit succeeded", op)
		}
		d.Before = nil

		next := reopen(d)
		afterPowerCut := reopen(d.Synced())
		if readable(next, chunks) != readable(afterPowerCut, chunks) {
			t.Errorf("%s: the next run counts a chunk that is not on the disk", op)
		}
		for _, num := range next.Index.Segments() {
			if bytes.Equal(must.Get(next.Index.ReadSegment(num, nil)), chunks[0]) {
				t.Errorf("%s: the next run reads a segment that is not on the disk", op)
			}
		}
	}
}
