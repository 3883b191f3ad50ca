package causal

import (
	"encoding/binary"
	"math"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
)

// An Intent says what a change was meant as. It is in the header, since a deletion has nothing
// else. It decides no causality, and the folder does not depend on it.
type Intent struct {
	// Op is the same for all the changes of one command, or of one process on the mount. It is
	// zero for a lone save, and before format 4.
	Op    uint32
	Cause Cause
}

// A Cause is what made a change.
type Cause uint8

// The causes.
const (
	ByUser Cause = iota
	ByRestore
	ByUndo
	// BySplit makes a file of each name of a hard link from before format 4.
	BySplit
)

// Undoing says that the changes which a device dated from Since to Until have been undone.
type Undoing struct {
	Device       circle.DeviceID
	Since, Until int64
}

// AppendIntent encodes an Intent that is not zero.
func AppendIntent(b []byte, in Intent) []byte {
	return append(binary.AppendUvarint(b, uint64(in.Op)), byte(in.Cause))
}

// ReadIntent decodes what AppendIntent wrote. It accepts causes that a later release may add.
func ReadIntent(r *compact.Reader) Intent {
	in := Intent{uint32(r.UpTo(math.MaxUint32)), Cause(r.Byte())}
	if in == (Intent{}) {
		r.Fail()
	}
	return in
}

// AppendUndoing encodes u.
func AppendUndoing(b []byte, u *Undoing) []byte {
	return binary.AppendVarint(binary.AppendVarint(append(b, u.Device[:]...), u.Since), u.Until)
}

// ReadUndoing decodes what AppendUndoing wrote.
func ReadUndoing(r *compact.Reader) *Undoing {
	return &Undoing{circle.DeviceID(r.Fixed(len(circle.DeviceID{}))), r.Varint(), r.Varint()}
}

// NewOp returns an Op, never zero, from numbers that tell an operation from its author's others.
func NewOp(time int64, serial uint64) uint32 {
	const golden, bits = 0x9e3779b97f4a7c15, 28 // It takes four bytes.
	return max(1, uint32((uint64(time)*golden+serial)*golden>>(64-bits)))
}
