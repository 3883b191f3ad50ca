// Package standby has a standby's keys, and decides what a loss takes with it. It does no I/O.
// docs/formats/identity.md specifies the keys, and journal/standby.md has the reasons.
package standby

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"slices"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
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

// A Legacy is what a standby's ticket keeps for it.
type Legacy struct {
	ChunkSecret [32]byte
	// Owners has the owner keys that its own has just replaced. They sign nothing any more, and give the keys of the standbys before it.
	Owners []ed25519.PrivateKey
}

// Box seals a Legacy.
func (k *Keys) Box(l Legacy) []byte {
	plain := l.ChunkSecret[:]
	for _, owner := range l.Owners {
		plain = append(plain, owner.Seed()...)
	}
	defer clear(plain)
	return k.box.Seal(plain)
}

// Unbox reverses Box.
func (k *Keys) Unbox(boxed []byte) (Legacy, error) {
	plain, err := k.box.Open(boxed)
	if err != nil || len(plain) < 32 || len(plain)%ed25519.SeedSize != 0 {
		return Legacy{}, errors.New("the standby's ticket does not hold the circle's chunk secret")
	}
	l := Legacy{ChunkSecret: [32]byte(plain)}
	for seed := range slices.Chunk(plain[32:], ed25519.SeedSize) {
		l.Owners = append(l.Owners, ed25519.NewKeyFromSeed(seed))
	}
	return l, nil
}

// Pieces are what the keepers have given of one standby's share.
type Pieces struct {
	Ticket share.Ticket
	ByHub  map[org.Key]share.Piece
}

// Open returns the keys that come from an owner key, or from one that it has replaced, directly or not. They are in the order of their
// pieces, which must be that of their joins. It leaves out a standby with too few pieces, or whose phrase was forgotten.
func Open(owner ed25519.PrivateKey, all []Pieces) (opened []*Keys) {
	owners := []ed25519.PrivateKey{owner}
	for _, p := range slices.Backward(all) {
		var keys *Keys
		fits := func(s share.Share) bool {
			return slices.ContainsFunc(owners, func(owner ed25519.PrivateKey) bool {
				keys = Derive(owner, p.Ticket.Home.Circle, s)
				return keys.ID == p.Ticket.Home.Device
			})
		}
		if _, ok := share.Combine(p.ByHub, fits); ok {
			legacy, _ := keys.Unbox(p.Ticket.Secret) // Without one, it still opens its own inventories.
			opened, owners = append(opened, keys), append(owners, legacy.Owners...)
		}
	}
	slices.Reverse(opened)
	return opened
}
