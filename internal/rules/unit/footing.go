package unit

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A Footing stands for the state of a unit on which a device's own changes build. Those leave it
// as it is, and another device's change or a move to a new directory does not. Zero is none.
type Footing int64

// FootingOf returns that of a device that shows the state s.
func (s *Stamp) FootingOf(device [32]byte) Footing {
	b, own := slices.Clone(s.Unit[:]), Writer(device, s.Unit)
	for _, r := range slices.Backward(s.Line) {
		if !r.MayBeBy(own) {
			b = binary.BigEndian.AppendUint64(append(b, r.Writer[:]...), r.Last)
			break
		}
	}
	sum := sha256.Sum256(b)
	return Footing(binary.BigEndian.Uint64(sum[:])>>1 | 1)
}
