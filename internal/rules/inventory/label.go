// Package inventory decides what a device keeps in the depot for a rescue, and what a rescue takes of that.
// It does no I/O and is told the time.
//
// An inventory is a series of parcels for the circle's standbys. It has one device's checkpoints, headers and
// firm marks, and some of its content. An addition may take several parcels, and counts only with its last.
//
// docs/formats/parcel.md has the bytes, and journal/inventories.md the reasons.
package inventory

import (
	"encoding/binary"
	"fmt"
	"math"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// A Label says what one parcel adds to its series.
type Label struct {
	Time int64 // by its author's clock
	// Checkpoint, unless zero, is the one that the body has in place of envelopes.
	Checkpoint causal.ID
	// Dots has the versions in the body, and Bare those of them whose bodies their depositor was still waiting for.
	Dots, Bare causal.Set
	// Firm has the marks that are new to the series.
	Firm causal.Set
	// Kept has the versions whose content the series now has whole, and Bytes is what they count against its budget.
	Kept  causal.Set
	Bytes int64
	// End says that the series has all the names that its author had at that moment, and Complete that it first does.
	End, Complete bool
	// Fetching is as in parcel.Marks.
	Fetching bool
	// Spare, unless zero, is the room that the parcel's chunks take. It has only content, nothing builds on it, and its author may withdraw it.
	Spare int64
}

func (l *Label) sets() []*causal.Set { return []*causal.Set{&l.Dots, &l.Bare, &l.Firm, &l.Kept} }

// Append encodes l. It starts with eight zeros, as no other parcel's label can.
func (l *Label) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendVarint(binary.BigEndian.AppendUint64(b, 0), l.Time), uint64(l.Bytes))
	b = compact.AppendFlags(b, l.End, l.Complete, l.Fetching, l.Checkpoint != causal.ID{})
	if l.Checkpoint != (causal.ID{}) {
		b = append(b, l.Checkpoint[:]...)
	}
	b = appendSets(b, l.sets())
	if l.Spare > 0 {
		b = binary.AppendUvarint(b, uint64(l.Spare))
	}
	return b
}

// ParseLabel decodes a label, and keeps none of b. It passes over whatever follows the fields that it knows.
func ParseLabel(b []byte) (*Label, error) {
	r := compact.NewReader(b)
	zeros := r.Uint64()
	l := &Label{Time: r.Varint(), Bytes: int64(r.UpTo(math.MaxInt64))}
	var checkpoint bool
	r.Flags(&l.End, &l.Complete, &l.Fetching, &checkpoint)
	if checkpoint {
		l.Checkpoint = readID[causal.ID](r)
	}
	readSets(r, l.sets())
	if r.More() {
		l.Spare = int64(r.UpTo(math.MaxInt64))
	}
	if !r.OK() || zeros != 0 || checkpoint && (l.Checkpoint == causal.ID{} || len(l.Dots) > 0) || l.Complete && !l.End {
		return nil, fmt.Errorf("an inventory's label: %w", compact.ErrMalformed)
	}
	return l, nil
}

func appendSets(b []byte, sets []*causal.Set) []byte {
	for _, set := range sets {
		b = causal.AppendSet(b, *set)
	}
	return b
}

func readSets(r *compact.Reader, sets []*causal.Set) {
	for _, set := range sets {
		*set = causal.ReadSet(r)
	}
}

func appendID[ID ~[32]byte](b []byte, id ID) []byte { return append(b, id[:]...) }
func readID[ID ~[32]byte](r *compact.Reader) ID     { return ID(r.Fixed(32)) }
