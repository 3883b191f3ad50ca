package wire

import (
	"errors"

	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
)

// Unlock is a locked home's hello, under its asker's key. The hub answers Release.
type Unlock struct {
	Hubs    []byte // as in Attach
	Home    share.Home
	Spell   share.Spell
	Offline uint32                      // seconds for which the home means to keep the share on its disk
	Consent share.Signed[share.Consent] // only for a hub that has asked for it
	Noted   bool                        // the home is no copy, and has it on its disk that it asks for this allowance, or is ending one
	Version string                      // of the program that asks
	// Words has those that the home has been refused with.
	Words []share.Signed[share.Word]
}

// MarshalCBOR leaves out an empty consent.
func (m Unlock) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 4) }

// UnmarshalCBOR reverses MarshalCBOR.
func (m *Unlock) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, m, 4) }

// Release answers Unlock. If it has no piece, the home sends a Plea.
type Release struct {
	_       struct{} `cbor:",toarray"`
	Piece   *share.Piece
	Once    bool // the root key has allowed this one release
	Removed bool // the device is not a member
}

// Plea leaves with a hub all that the root key needs to let a home unlock. A hub that has kept
// a displaced piece of the ticket's generation answers with a second Release.
type Plea struct {
	_       struct{} `cbor:",toarray"`
	Ticket  share.Signed[share.Ticket]
	Records [][]byte
}

// Entrust is a running device's hello to a keeper, which answers Done. With no
// deposit, it takes the piece back.
type Entrust struct {
	Hubs    []byte
	Home    share.Home
	Spell   share.Spell
	Deposit *share.Deposit
	Seal    share.Seal
	Records [][]byte // of the circle's log, which the keeper hears first
	Copy    bool     // the home is a copy of another, for whose disk it cannot speak
	// FirstOfCopy says that a copy is taking up the policy, which the home that it was made from may not have.
	FirstOfCopy bool
}

// MarshalCBOR leaves out an empty seal and records.
func (m Entrust) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 4) }

// UnmarshalCBOR reverses MarshalCBOR.
func (m *Entrust) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, m, 4) }

// ErrNoReserving stands for the answer to Reserve of a hub before version 4.
var ErrNoReserving = errors.New("under the hub policy a new device needs hubs of Lockbox 0.3.0 or later: ask an admin to upgrade them")

// Reserve is Entrust for a device that is about to found or join a circle. It makes no member.
type Reserve struct {
	_       struct{} `cbor:",toarray"`
	Hubs    []byte
	Spell   share.Spell
	Deposit share.Deposit
	Seal    share.Seal
	// One of these shows that the device is expected. The hub keeps neither.
	Founding [][]byte
	Pass     share.Signed[share.Pass]
}

// AskPolicy is the hello of a home that is about to enter a circle. Policy answers it.
type AskPolicy struct {
	Hubs   []byte
	Circle circle.ID
	// Founding is a new circle's log. The hub keeps none of it, and refuses if it would
	// not take the circle.
	Founding [][]byte
	Version  string // of the program that asks
	Bounds   bool   // it enters no circle, and wants the fleet policy
}

// MarshalCBOR leaves out the last fields if they are empty.
func (m AskPolicy) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 3) }

// UnmarshalCBOR reverses MarshalCBOR.
func (m *AskPolicy) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, m, 3) }

// fitted returns a hello without the fleet policy's fields, if the hub is too old to expect them.
func (c *Conn) fitted(hello Message) Message {
	if !c.Before4() {
		return hello
	}
	switch m := hello.(type) {
	case *Unlock:
		bare := *m
		bare.Version, bare.Words = "", nil
		return &bare
	case *AskPolicy:
		bare := *m
		bare.Version, bare.Bounds = "", false
		return &bare
	}
	return hello
}

// Latched is the hello, from anyone, that says that a home has locked.
type Latched struct {
	_      struct{} `cbor:",toarray"`
	Locked share.Signed[share.Locked]
}

// Runs is a device's hello that says which of its runs have ended, and which is under way. Done answers it.
type Runs struct {
	_       struct{} `cbor:",toarray"`
	Circle  circle.ID
	Ended   []share.Run
	Current share.Run // zero for none
}

// Policy tells a device the organisation's newest policy, and which of its
// keepers have no sound piece of its share. As a hello, from anyone, it brings back
// notices that a hub has lost, and Done answers it.
type Policy struct {
	Notice  []byte // empty if the hub knows of none
	Lacking []org.Key
	// Broken is the latest generation that a keeper takes to have reached the device's disk.
	Broken share.Generation
	// Held is the generation of the keepers' pieces, if they agree.
	Held share.Generation
	// Noted is Broken, but only for the allowances that a home has noted.
	Noted share.Generation
	// Bounds is the newest notice of the fleet's bounds, if there is one.
	Bounds []byte
	// Rescuing is the newest notice of that kind, in answer to AskPolicy or as a hello.
	Rescuing []byte
}

// MarshalCBOR leaves out a generation of zero.
func (m Policy) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 2) }

// UnmarshalCBOR reverses MarshalCBOR.
func (m *Policy) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, m, 2) }

// Guarded follows Welcome from a device whose keys need its share. The hub answers
// with Policy, even if it has lost the policy itself.
type Guarded struct {
	_ struct{} `cbor:",toarray"`
}

// Witness asks another hub about its piece of one share.
type Witness struct {
	_    struct{} `cbor:",toarray"`
	Home share.Home
}

// Testimony answers Witness.
type Testimony struct {
	Sound      bool // it holds a piece, in the very file that it last wrote
	Whole      bool // which is the share itself
	Generation share.Generation
	Unheard    bool             // it has no word on that generation's seal
	Broken     share.Generation // as in its seal
	Unchecked  bool             // the piece was made from other hubs' parts, and may be wrong
	Unproven   bool             // it would be sound, but awaits the owner's consent
	Noted      share.Generation // as in Policy
	KnowsSites bool             // as the ticket says
	Spare      bool             // the hub is no keeper, and has the piece for a home that knows no sites
	Since      share.Time       // if there are sites and it has no sound piece: it has lost or erased none since then
}

// MarshalCBOR leaves out a generation of zero.
func (t Testimony) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&t, 2) }

// UnmarshalCBOR reverses MarshalCBOR.
func (t *Testimony) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, t, 2) }

// MaxCompared is the most homes in one ComparePieces.
const MaxCompared = 256

// ComparePieces is Witness for many homes.
type ComparePieces struct {
	_      struct{} `cbor:",toarray"`
	Homes  []share.Home
	Digest dossier.Digest // of the sender's own Testimonies
}

// Testimonies answers ComparePieces. It is empty if the digests are the same.
type Testimonies struct {
	_    struct{} `cbor:",toarray"`
	Held []Testimony
}

// Digest sums the message.
func (m *Testimonies) Digest() dossier.Digest { return dossier.Sum(Encode(0, m)) }

// Mend tells another keeper of a generation of which the sender holds a piece. Done answers it
// once that keeper has its own or, before version 4, has tried to make it.
type Mend struct {
	Home       share.Home
	Generation share.Generation
	Seal       share.Seal      // what a home that knows no sites has just told the sender
	Whole      []share.Deposit // the share itself and then those that it displaced, for the other of two hubs, once that has said that it lacks it
}

// MarshalCBOR leaves out an empty seal.
func (m Mend) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 2) }

// UnmarshalCBOR reverses MarshalCBOR.
func (m *Mend) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, m, 2) }

// AskPart asks another keeper for its part of the sender's piece.
type AskPart struct {
	Home    share.Home
	Partner org.Key          // who gives the other part; zero for the third keeper
	Below   share.Generation // if not zero, it asks for the latest displaced generation before this
}

// MarshalCBOR leaves out a partner of zero.
func (m AskPart) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&m, 1) }

// UnmarshalCBOR reverses MarshalCBOR.
func (m *AskPart) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, m, 1) }

// Part answers AskPart. Two parts make a piece if they have the same Pair.
type Part struct {
	_      struct{} `cbor:",toarray"`
	Ticket share.Signed[share.Ticket]
	Pair   [32]byte
	Value  [32]byte
}

// ListSeals is an admin's call for the seals of all homes on a shelf. Seals answers it.
type ListSeals struct {
	_     struct{} `cbor:",toarray"`
	Shelf uint8
}

// Seals is the part of a hub's accounts that a listing of the fleet needs, unsigned.
type Seals struct {
	_     struct{} `cbor:",toarray"`
	Homes []HomeSeal
}

// HomeSeal is one home's, with the fields of its share.Account.
type HomeSeal struct {
	_        struct{} `cbor:",toarray"`
	Home     share.Home
	Seal     share.Seal
	Released share.Time
	Offline  share.Time
	Holds    bool
}

// SealOf returns an account's HomeSeal.
func SealOf(a share.Account) HomeSeal {
	return HomeSeal{Home: a.Home, Seal: a.Seal, Released: a.Released.Time, Offline: a.Offline, Holds: a.Holds}
}

// Marks is a call between hubs, and its answer.
type Marks struct {
	_     struct{}                 `cbor:",toarray"`
	Mine  share.Signed[share.Mark] // the sender's latest
	Yours share.Signed[share.Mark] // the receiver's, as the sender has kept it
}

// ListShares is an admin's call for what a hub has on some homes.
type ListShares struct {
	_       struct{}     `cbor:",toarray"`
	Homes   []share.Home // if there are none, all those on Shelf
	Shelf   uint8        // the first byte of their circles' ids
	Tickets bool         // tickets are wanted, and not signed accounts
}

// Shares answers ListShares.
type Shares struct {
	_    struct{} `cbor:",toarray"`
	Held []Held
}

// Held is what a hub has on one home, apart from the piece.
type Held struct {
	_         struct{} `cbor:",toarray"`
	Account   share.Signed[share.Account]
	Ticket    share.Signed[share.Ticket]
	Testimony Testimony
}

// Restore is the root key's call that deposits pieces. Restored answers it.
type Restore struct {
	_           struct{} `cbor:",toarray"`
	Restoration share.Signed[share.Restoration]
}

// Restored lists the homes whose pieces are now durable.
type Restored struct {
	_     struct{} `cbor:",toarray"`
	Homes []share.Home
}
