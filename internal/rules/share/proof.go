package share

import (
	"crypto/sha256"
	"slices"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
)

// A Commitment lets a keeper check a piece that other hubs have made for it. It is a hash, since
// a commitment on a curve would give the share to a quantum computer, which the escrow does not.
type Commitment struct {
	_   struct{} `cbor:",toarray"`
	Hub org.Key
	Sum [32]byte
}

func (p Piece) commitment(hub org.Key) Commitment {
	return Commitment{Hub: hub, Sum: sha256.Sum256(slices.Concat([]byte("lockbox/1 share piece"), hub[:], p.Value[:]))}
}

// Commitments returns one for each of a home's keepers.
func (s Share) Commitments(list *org.HubList, home Home) (all []Commitment) {
	for _, hub := range keepers.Of(list, home.Circle) {
		all = append(all, s.Piece(list, hub.Key).commitment(hub.Key))
	}
	return all
}

// Check reports whether the ticket says what a hub's split piece is, and whether it is p.
func (t Ticket) Check(hub org.Key, p Piece) (known, right bool) {
	i := slices.IndexFunc(t.Pieces, func(c Commitment) bool { return c.Hub == hub })
	known = i >= 0 && len(t.Pieces) == keepers.Count
	return known, known && t.Pieces[i] == p.commitment(hub)
}

// Commits reports whether the ticket says that a hub's piece, split or whole, is p.
func (t Ticket) Commits(hub org.Key, p Piece) bool {
	return slices.Contains(t.Pieces, p.commitment(hub)) && p.Whole == (len(t.Pieces) < keepers.Count)
}

// Identity is the same for two tickets that differ only in their commitments.
func (t Ticket) Identity() []byte {
	t.Pieces = nil
	return must.Get(t.MarshalCBOR())
}

// KnowsSites reports whether the home last ran a release that finds its keepers by their sites.
func (t Ticket) KnowsSites() bool { return len(t.Pieces) > 0 }

// Holders returns the hubs that are to hold pieces: the keepers, and any that the home takes for keepers.
func (t Ticket) Holders(list *org.HubList) []org.Hub {
	if t.KnowsSites() {
		return keepers.Of(list, t.Home.Circle)
	}
	return slices.Concat(keepers.Of(list, t.Home.Circle), keepers.PassedOver(list, t.Home.Circle))
}

// A Consent is the owner's word that a home is still theirs, for one unlock.
type Consent struct {
	_     struct{} `cbor:",toarray"`
	Owner org.Key
	Home  Home
	Spell SpellName
}

func (Consent) domain() string     { return "lockbox share consent\x00" }
func (c Consent) signer() [32]byte { return c.Owner }

// A Pass is a member's word that it is about to admit a device, so that keepers take its pieces.
type Pass struct {
	_       struct{} `cbor:",toarray"`
	Sponsor circle.DeviceID
	Home    Home
}

func (Pass) domain() string     { return "lockbox share pass\x00" }
func (p Pass) signer() [32]byte { return p.Sponsor }
