package share

import (
	"time"

	"lockbox/internal/base/tuple"
)

// A Generation numbers the keys that seal a home's disk, and the share that goes with
// them. A key that has been on a disk without its share may stay in a free block, so
// the home then moves on to a new generation.
//
// Zero is for keys that have been on the disk from the start. Later generations are
// the Time at which they were made.
type Generation int64

// First is the generation of a home that has never held anything under other keys.
const First Generation = 1

// Next returns a later generation.
func (g Generation) Next(now time.Time) Generation { return max(g+1, First+1, Generation(At(now))) }

// Began returns when a home took up a generation. It is 0 for the first.
func (g Generation) Began() Time {
	if g <= First {
		return 0
	}
	return Time(g)
}

// A Seal is what a hub knows of whether a home's disk opens without its share.
type Seal struct {
	_ struct{} `cbor:",toarray"`
	// Closed is the latest generation of which the device has said that nothing on its
	// disk opens without the share.
	Closed Generation
	// Broken is the latest generation whose keys or share may have reached the disk.
	Broken Generation
}

// Merge adds what another hub, or a later message, says.
func (s Seal) Merge(other Seal) Seal {
	return Seal{Closed: max(s.Closed, other.Closed), Broken: max(s.Broken, other.Broken)}
}

// Break notes that a generation has reached a disk. That may be the disk of a home whose copy
// has since closed a later one, so the copy's word no longer counts either.
func (s Seal) Break(g Generation) Seal {
	return s.Merge(Seal{Broken: max(g, s.Closed)})
}

// Intact reports whether erasing the share leaves no key to the disk.
func (s Seal) Intact() bool { return s.Closed > s.Broken }

// Covers reports whether the seal has word of a generation, one way or the other.
func (s Seal) Covers(g Generation) bool { return max(s.Closed, s.Broken) >= g }

// MarshalCBOR leaves out a generation of zero.
func (t Ticket) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&t, 4) }

// UnmarshalCBOR reverses MarshalCBOR.
func (t *Ticket) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, t, 4) }

// MarshalCBOR leaves out an empty seal.
func (l Locked) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&l, 3) }

// UnmarshalCBOR reverses MarshalCBOR.
func (l *Locked) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, l, 3) }

// MarshalCBOR leaves out an empty seal.
func (a Account) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&a, 11) }

// UnmarshalCBOR reverses MarshalCBOR.
func (a *Account) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, a, 11) }
