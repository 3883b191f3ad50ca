// Package standby has a standby's keys, and decides what a loss takes with it. It does no I/O.
// docs/formats/identity.md specifies the keys, and journal/standby.md has the reasons.
package standby

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"errors"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
)

// Keys are a standby's. They must reach no disk.
type Keys struct {
	ID   circle.DeviceID
	Sign ed25519.PrivateKey
	KEM  hpke.PrivateKey

	box share.Share // is used only as a key to seal with
}

// Derive returns the keys that an owner key and a share give together. Neither says anything of them alone.
func Derive(owner ed25519.PrivateKey, id circle.ID, s share.Share) *Keys {
	root := must.Get(hkdf.Extract(sha256.New, append(owner.Seed(), s[:]...), id[:]))
	seed := func(use string) []byte { return must.Get(hkdf.Expand(sha256.New, root, "lockbox/1 standby "+use, 32)) }
	sign := ed25519.NewKeyFromSeed(seed("sign"))
	return &Keys{circle.IDOf(sign), sign, must.Get(hpke.MLKEM768X25519().NewPrivateKey(seed("kem"))), share.Share(seed("box"))}
}

// Box seals the circle's chunk secret, for the standby's ticket.
func (k *Keys) Box(chunkSecret [32]byte) []byte { return k.box.Seal(chunkSecret[:]) }

// Unbox reverses Box.
func (k *Keys) Unbox(boxed []byte) ([32]byte, error) {
	secret, err := k.box.Open(boxed)
	if err != nil || len(secret) != 32 {
		return [32]byte{}, errors.New("the standby's ticket does not hold the circle's chunk secret")
	}
	return [32]byte(secret), nil
}
