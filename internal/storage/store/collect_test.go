package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
	"lockbox/test/sim/simdisk"
)

// fullStore returns a disk that has no room but the reserve, and two packs of the largest
// chunks, of which one in so many is unused.
func fullStore(oneIn int) (d *simdisk.Disk, s *Store, kept [][]byte) {
	d = simdisk.New(rand.New(rand.NewPCG(1, 0)))
	s = must.Get(Open(config(d.Mount())))
	must.Get(0, s.Reserve.Refill(0, 0))
	for i := range 32 {
		chunk := make([]byte, content.MaxChunk)
		chunk[0] = byte(i)
		if put(s, lane.Bulk, chunk, nil); i%oneIn > 0 {
			kept = append(kept, chunk)
		}
		if i%16 == 15 {
			s.Chunks.FinishPacks()
		}
	}
	must.Get(0, saveTable(s))
	d.Full = d.Used()
	s.Reserve.MarkShort()
	return d, s, kept
}

func sweep(s *Store, kept [][]byte) error {
	collection := s.Chunks.BeginCollection()
	defer collection.End()
	for _, chunk := range kept {
		s.Chunks.Has(content.HashChunk(chunk))
	}
	return collection.Sweep()
}

func TestFullDiskFreesPartOfAPack(t *testing.T) {
	for _, oneIn := range []int{2, 8} {
		_, s, kept := fullStore(oneIn)
		if err := errors.Join(sweep(s, kept), s.Reserve.Refill(0, 0)); err != nil {
			t.Errorf("one in %d: %v", oneIn, err)
		} else if size := s.Chunks.Inventory().Size(); size > int64(len(kept))*(content.MaxChunk+100) || readable(s, kept) != len(kept) {
			t.Errorf("one in %d: the packs have %d bytes, and %d of %d chunks", oneIn, size, readable(s, kept), len(kept))
		}
	}
}

// Another program may take what is free, and a Refill takes either all that it needs or nothing.
func TestFullDiskRepaysTheReserveAsItFrees(t *testing.T) {
	_, s, kept := fullStore(2)
	before := s.Reserve.size
	if must.Get(0, sweep(s, kept)); s.Reserve.size < before {
		t.Errorf("the reserve has fallen from %d to %d bytes", before, s.Reserve.size)
	}
}

func TestPowerCutWhileAFullDiskFreesLosesNoChunk(t *testing.T) {
	for cutAt, cut := 1, true; cut; cutAt++ {
		d, s, kept := fullStore(2)
		changes := 0
		d.Before = func(simdisk.Op, string) error {
			if changes++; changes == cutAt {
				d.Kill()
			}
			return nil
		}
		cut = sweep(s, kept) != nil && changes >= cutAt
		d.Before, d.Full = nil, 0
		d.CutPower()
		if n := readable(must.Get(Open(config(d.Mount()))), kept); n != len(kept) {
			t.Fatalf("a cut at change %d leaves %d of %d chunks", cutAt, n, len(kept))
		}
	}
}

// A writer shares the chunks of its base that it could read, and may begin after the marking has ended.
func TestCollectionKeepsWhatIsReadMeanwhile(t *testing.T) {
	s := open(t, t.TempDir())
	chunks := putChunks(s, 20, nil)
	s.Chunks.FinishPacks()
	collection := s.Chunks.BeginCollection()
	defer collection.End()
	readable(s, chunks[:2])
	must.Get(0, collection.Sweep())
	if read, rest := readable(s, chunks[:2]), readable(s, chunks[2:]); read != 2 || rest != 0 {
		t.Errorf("%d of the chunks that were read are left, and %d others", read, rest)
	}
}
