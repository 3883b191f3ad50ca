package wire

import (
	"encoding/binary"

	"lockbox/internal/rules/share"
)

// ListUnsealed asks a hub about the members of the circles that it keeps. Unsealed answers it.
type ListUnsealed struct {
	_    struct{} `cbor:",toarray"`
	Also []byte   // homes' prints, end to end
}

// Unsealed has the members whose seals are not intact, and those that were asked for.
type Unsealed struct {
	_     struct{} `cbor:",toarray"`
	Homes SealList
}

// A HomePrint stands for a home where only equality matters.
type HomePrint [16]byte

// PrintOf returns the start of a home's circle and of its device.
func PrintOf(home share.Home) (p HomePrint) {
	copy(p[:8], home.Circle[:])
	copy(p[8:], home.Device[:])
	return p
}

// A SealList has homes and their seals, end to end.
type SealList []byte

// Add appends one.
func (l *SealList) Add(home HomePrint, seal share.Seal) {
	*l = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(*l, home[:]...), uint64(seal.Closed)), uint64(seal.Broken))
}

// All yields each that is whole.
func (l SealList) All(yield func(HomePrint, share.Seal) bool) {
	for ; len(l) >= 32; l = l[32:] {
		seal := share.Seal{Closed: share.Generation(binary.BigEndian.Uint64(l[16:])), Broken: share.Generation(binary.BigEndian.Uint64(l[24:]))}
		if !yield(HomePrint(l), seal) {
			return
		}
	}
}
