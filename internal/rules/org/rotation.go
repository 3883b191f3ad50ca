package org

// An organisation is known by its first root key for good, and that key goes on signing every
// certificate, list and notice, so that records stay valid and release 0.2.1 can read it all.
// A rotation makes that signature a formality. From then on a list or a notice counts only if
// the newest key has countersigned it, and a certificate only if such a list names it.
//
// What a rotated list adds travels at the end of its revoked keys, for the reason that sites do.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
)

const (
	rotationDomain    = "lockbox root rotation\x00"
	countersignDomain = "lockbox countersignature\x00"

	keySize           = ed25519.PublicKeySize
	slotsPerSignature = ed25519.SignatureSize / keySize
	slotsPerRotation  = 1 + slotsPerSignature
)

// rotationMark starts the slot that ends a rotated list's revoked keys. The count of rotations and the time of the last fill it.
const rotationMark = "lockbox root rotated:\x00"

// ErrOldRoot means that something has only the signature of a root key which has been replaced.
var ErrOldRoot = errors.New("not signed by the organisation's current root key")

// A Rotation is one root key's word that another takes its place.
type Rotation struct {
	Key       Key
	signature [ed25519.SignatureSize]byte
}

// CertID is the digest of a certificate.
type CertID [sha256.Size]byte

// ID returns the certificate's digest.
func (c *Cert) ID() CertID { return sha256.Sum256(c.raw) }

// Rotate hands an unsigned list, whose Root is set, from its current root key to the next.
func (l *HubList) Rotate(current ed25519.PrivateKey, next Key, unix int64) {
	l.RotatedAt = unix
	signed := sign(current, rotationDomain, slices.Concat(l.Root[:], next[:]))
	l.Rotations = append(slices.Clone(l.Rotations), Rotation{next, [ed25519.SignatureSize]byte(signed[2*keySize:])})
}

// Rotated reports whether the first root key has been replaced.
func (l *HubList) Rotated() bool { return len(l.Rotations) > 0 }

// Roots returns every root key that the organisation has had, the first first.
func (l *HubList) Roots() []Key {
	roots := []Key{l.Root}
	for _, r := range l.Rotations {
		roots = append(roots, r.Key)
	}
	return roots
}

// CurrentRoot returns the root key on whose authority the list stands.
func (l *HubList) CurrentRoot() Key { return l.Roots()[len(l.Rotations)] }

// Descends reports whether l is of the same organisation as old, and has all of its rotations.
// Whoever takes only such lists can be led neither back to an earlier key nor aside from it.
func (l *HubList) Descends(old *HubList) bool {
	n := len(old.Rotations)
	return l.Root == old.Root && len(l.Rotations) >= n && slices.Equal(l.Rotations[:n], old.Rotations)
}

// Appointed reports whether a verified certificate is that of an admin, past or present, whom
// the current root key acknowledges.
func (l *HubList) Appointed(c *Cert) bool {
	return c.Role.Covers(Auditor) && c.Root == l.Root && (!l.Rotated() || slices.Contains(l.Admins, c.ID()) || slices.Contains(l.Revoked, c.Key))
}

// Honours reports whether a verified notice is on the authority of the list's root key or a later one.
func (l *HubList) Honours(n *Notice) bool {
	if n.Admin != nil {
		return l.Appointed(n.Admin)
	}
	return n.List.Descends(l)
}

// Outdates reports whether a notice, which may be nil, has the escrow key of a later root key
// than the one to which a share was sealed under the notice of its kind of some time.
func (n *Notice) Outdates(policy int64) bool {
	return (n.NeedsHub() || n.AllowsRescue()) && policy < min(n.Time, n.List.RotatedAt)
}

// slots returns what a list has in the place of revoked keys. It leaves room for the countersignature.
func (l *HubList) slots() []Key {
	if !l.Rotated() {
		return l.Revoked
	}
	head := binary.BigEndian.AppendUint16([]byte(rotationMark), uint16(len(l.Rotations)))
	slots := append(slices.Clone(l.Revoked), Key(binary.BigEndian.AppendUint64(head, uint64(l.RotatedAt))))
	for _, r := range l.Rotations {
		slots = append(slots, r.Key, Key(r.signature[:]), Key(r.signature[keySize:]))
	}
	for _, id := range l.Admins {
		slots = append(slots, Key(id))
	}
	return append(slots, make([]Key, slotsPerSignature)...)
}

// readSlots reverses slots.
func (l *HubList) readSlots(slots []Key) error {
	at := slices.IndexFunc(slots, func(k Key) bool { return string(k[:len(rotationMark)]) == rotationMark })
	if at < 0 {
		l.SetRevoked(slots)
		return nil
	}
	l.SetRevoked(slots[:at])
	head, rest := slots[at][len(rotationMark):], slots[at+1:]
	chain := int(binary.BigEndian.Uint16(head)) * slotsPerRotation
	if l.RotatedAt = int64(binary.BigEndian.Uint64(head[2:])); chain == 0 || len(rest) < chain+slotsPerSignature {
		return errMalformed
	}
	for r := range slices.Chunk(rest[:chain], slotsPerRotation) {
		l.Rotations = append(l.Rotations, Rotation{r[0], [ed25519.SignatureSize]byte(slices.Concat(r[1][:], r[2][:]))})
	}
	for _, id := range rest[chain : len(rest)-slotsPerSignature] {
		l.Admins = append(l.Admins, CertID(id))
	}
	return nil
}

// verifyRotations checks that each root key has named the next.
func (l *HubList) verifyRotations() error {
	roots := l.Roots()
	for i, r := range l.Rotations {
		if err := verify(roots[i], rotationDomain, slices.Concat(l.Root[:], r.Key[:], r.signature[:])); err != nil {
			return err
		}
	}
	return nil
}

// signAsRoot signs with the first of the root keys. After a rotation, body must end with
// room for a signature, and the last of the keys signs there.
func (l *HubList) signAsRoot(roots []ed25519.PrivateKey, domain string, body []byte) []byte {
	if l.Rotated() {
		body = sign(roots[len(roots)-1], countersignDomain+domain, body[:len(body)-ed25519.SignatureSize])
	}
	return sign(roots[0], domain, body)
}

// verifyAsRoot checks the output of signAsRoot, which must contain the list or be it.
func (l *HubList) verifyAsRoot(domain string, signed []byte) error {
	if err := verify(l.Root, domain, signed); err != nil || !l.Rotated() {
		return err
	}
	if verify(l.CurrentRoot(), countersignDomain+domain, signed[:len(signed)-ed25519.SignatureSize]) != nil {
		return ErrOldRoot
	}
	return nil
}
