// Package root keeps a store's root record: all that it knows of its own past.
//
// The record stands in two slots of one file, which are written in place by turns. So it needs no room
// on a full disk, and a torn write leaves the one before. Each commit notes its headers in the same
// file, with no fsync. The record may therefore lag, but it never names what was not durable.
//
// A copy outside the store shows the loss of the store itself, and whether the home has been put back
// from a backup. docs/formats/store.md has the bytes.
package root

import (
	"encoding/binary"
	"math"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/inventory"
	"lockbox/internal/rules/unit"
)

// Record is what a store remembers.
type Record struct {
	catchup.Memory
	Notes
}

// Notes are what a replay of the segments could not work out.
type Notes struct {
	// Newest is the highest number that a segment has had.
	Newest uint32
	// Freeing says that a full disk has freed chunks ahead of its index.
	Freeing bool
	// Skipped has the history that a checkpoint covers and that has yet to be fetched. A rebuild could
	// not tell it from what has been purged.
	Skipped causal.Set
	// History has the past versions under a checkpoint that are here, so that a rebuild can miss them.
	History causal.Set
	// Inherited has the versions that may be of format 2. Unless Sorted is set, any may.
	Inherited causal.Set
	Sorted    bool
	// Life changes whenever the store may have been put back from a backup.
	Life unit.Life
	// Taken has what has come from inventories.
	Taken inventory.Taken
}

// Lost returns the versions whose loss the store has found, and has yet to tell of.
func (r *Record) Lost() causal.Set {
	return r.Forfeits.Union(r.Gone.Intersect(r.Saved).Minus(r.Mended))
}

// A slot is a Record as it was once written. serial counts the writes, and run the starts.
type slot struct {
	serial, run uint64
	Record
}

func (s *slot) append(b []byte) []byte {
	for _, n := range [...]uint64{s.serial, s.run, uint64(s.Newest)} {
		b = binary.AppendUvarint(b, n)
	}
	b = compact.AppendFlags(b, s.Freeing, s.Sorted)
	b = causal.AppendSet(causal.AppendSet(b, s.Skipped), s.Inherited)
	return s.Taken.Append(binary.AppendUvarint(s.Append(causal.AppendSet(b, s.History)), uint64(s.Life)))
}

// parseSlot ignores what follows the fields that it knows.
func parseSlot(payload []byte) (s slot, ok bool) {
	r := compact.NewReader(payload)
	s.serial, s.run, s.Newest = r.Uvarint(), r.Uvarint(), uint32(r.UpTo(math.MaxUint32))
	r.Flags(&s.Freeing, &s.Sorted)
	s.Skipped, s.Inherited, s.History = causal.ReadSet(r), causal.ReadSet(r), causal.ReadSet(r)
	s.Memory = catchup.ReadMemory(r)
	if r.More() {
		s.Life = unit.Life(r.UpTo(math.MaxUint16))
	}
	s.Taken = inventory.ReadTaken(r)
	return s, r.OK()
}

// A tail has the headers that one run's commits have made durable.
type tail struct {
	run             uint64
	newest          uint32
	saved, received causal.Set
}

func (t *tail) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, t.run), uint64(t.newest))
	return causal.AppendSet(causal.AppendSet(b, t.saved), t.received)
}

func parseTail(payload []byte) (t tail, ok bool) {
	r := compact.NewReader(payload)
	t = tail{r.Uvarint(), uint32(r.UpTo(math.MaxUint32)), causal.ReadSet(r), causal.ReadSet(r)}
	return t, r.OK()
}

// add takes in a tail, unless a later run already has.
func (s *slot) add(t tail) {
	if t.run >= s.run {
		s.run, s.Newest = t.run, max(s.Newest, t.newest)
		s.Saved = s.Saved.Union(t.saved)
		s.Received = s.Received.Union(t.received)
	}
}
