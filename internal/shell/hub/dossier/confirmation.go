package dossier

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"

	"lockbox/internal/rules/circle"
)

const confirmationDomain = "lockbox confirmation 1\x00"

// Stage is how far a member has got with an eviction.
type Stage uint8

// The stages, each of which implies the one before.
const (
	Seen      Stage = 1 + iota // on disk, and nothing older can still leave
	Rewrapped                  // the whole store is on an epoch that has the eviction
)

func (s Stage) String() string { return [...]string{"waiting", "seen", "rewrapped"}[min(s, Rewrapped)] }

// A Confirmation is a member's signed word on one eviction. The record's id
// ties it to the circle.
type Confirmation struct {
	_         struct{} `cbor:",toarray"`
	Eviction  circle.RecordID
	Device    circle.DeviceID
	Stage     Stage
	Time      int64 // Unix seconds by the member's clock, for display only
	Signature [ed25519.SignatureSize]byte
}

// Confirm signs a confirmation.
func Confirm(key ed25519.PrivateKey, eviction circle.RecordID, stage Stage, time int64) Confirmation {
	c := Confirmation{Eviction: eviction, Device: circle.IDOf(key), Stage: stage, Time: time}
	copy(c.Signature[:], ed25519.Sign(key, c.message()))
	return c
}

func (c *Confirmation) message() []byte {
	m := slices.Concat([]byte(confirmationDomain), c.Eviction[:], c.Device[:], []byte{byte(c.Stage)})
	return binary.BigEndian.AppendUint64(m, uint64(c.Time))
}

// Proof returns the stage, the time and the signature, as bytes.
func (c *Confirmation) Proof() []byte {
	return append(binary.BigEndian.AppendUint64([]byte{byte(c.Stage)}, uint64(c.Time)), c.Signature[:]...)
}

// FromProof reverses Proof. It does not check the signature.
func FromProof(eviction circle.RecordID, device circle.DeviceID, proof []byte) (Confirmation, error) {
	c := Confirmation{Eviction: eviction, Device: device}
	if len(proof) != 1+8+len(c.Signature) {
		return c, errors.New("malformed confirmation")
	}
	c.Stage, c.Time = Stage(proof[0]), int64(binary.BigEndian.Uint64(proof[1:]))
	copy(c.Signature[:], proof[9:])
	return c, nil
}

func compareConfirmations(a, b Confirmation) int {
	return cmp.Or(circle.Compare(a.Eviction, b.Eviction), circle.Compare(a.Device, b.Device))
}

// Confirmation returns the furthest that a device has confirmed an eviction.
// Its stage is 0 if the device has said nothing.
func (d *Dossier) Confirmation(eviction circle.RecordID, device circle.DeviceID) Confirmation {
	want := Confirmation{Eviction: eviction, Device: device}
	if i, ok := slices.BinarySearchFunc(d.confirmations, want, compareConfirmations); ok {
		return d.confirmations[i]
	}
	return want
}

func (d *Dossier) takeConfirmations(offered []Confirmation, trusted bool, news *Update) error {
	var err error
	for _, c := range offered {
		_, known := d.Log.Device(c.Device)
		switch {
		case c.Stage <= d.Confirmation(c.Eviction, c.Device).Stage:
		case c.Stage > Rewrapped || !known || !slices.Contains(d.Evictions, c.Eviction):
			err = errors.New("a confirmation names a stage, device or eviction that is not known")
		case !trusted && !ed25519.Verify(c.Device[:], c.message(), c.Signature[:]):
			return errors.New("a confirmation has a bad signature")
		default:
			d.confirmations = put(d.confirmations, c, compareConfirmations)
			news.Confirmations = append(news.Confirmations, c)
		}
	}
	return err
}

// Awaited returns the members that an eviction waits for: all but those that
// first joined after it, which never held a wrap for the evicted key.
func Awaited(log *circle.Log, eviction circle.RecordID) []circle.Device {
	return log.NotAfter()(eviction)
}

// Unaware returns the members that have yet to confirm seeing some eviction.
func (d *Dossier) Unaware() (members []circle.DeviceID) {
	awaited := d.Log.NotAfter()
	for _, eviction := range d.Evictions {
		for _, m := range awaited(eviction) {
			if d.Confirmation(eviction, m.ID).Stage < Seen && !slices.Contains(members, m.ID) {
				members = append(members, m.ID)
			}
		}
	}
	return members
}

// Open reports whether there are any.
func (d *Dossier) Open() bool { return len(d.Unaware()) > 0 }
