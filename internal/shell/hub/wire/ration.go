package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// A Removal names the eviction of one device, or the offboarding of one person.
type Removal [sha256.Size]byte

// RemovalOf returns the removal in a row of a request.
func RemovalOf(row org.Enrollee) Removal {
	return sha256.Sum256(append(row.Key[:], dossier.Fold(row.Name)...))
}

// Spend counts all of some removals against an hourly limit, or none. An admin's key and role
// settle Account and Limit, so only a hub sets them.
type Spend struct {
	_        struct{} `cbor:",toarray"`
	Removals []Removal
	Account  org.Key
	Limit    int
	Trial    bool // the admin only asks whether they would pass
}

// Spent, empty, is a hub's call for the removals that another has counted in the last hour. It also answers that.
type Spent struct {
	_       struct{} `cbor:",toarray"`
	Charges []Charge
}

// A Charge is one removal on one account.
type Charge struct {
	_       struct{} `cbor:",toarray"`
	Account org.Key
	Removal Removal
	Age     time.Duration // so that the hubs' clocks need not agree
}

// A Receipt is a hub's word that it has taken a record or a notice. With it, a limited
// admin can bring that back to an emptied hub, uncounted.
type Receipt struct {
	_         struct{} `cbor:",toarray"`
	Of        [sha256.Size]byte
	Hub       org.Key
	Signature []byte
}

// Receipts go from a hub to an admin, unasked, and back as a call.
type Receipts struct {
	_        struct{} `cbor:",toarray"`
	Receipts []Receipt
}

// SignReceipt returns a hub's receipt for the bytes of a record or a notice.
func SignReceipt(hub ed25519.PrivateKey, data []byte) Receipt {
	r := Receipt{Of: sha256.Sum256(data), Hub: org.KeyOf(hub)}
	r.Signature = ed25519.Sign(hub, r.message())
	return r
}

// Valid reports whether r.Hub signed r. The caller must check that it is a hub.
func (r Receipt) Valid() bool { return ed25519.Verify(r.Hub[:], r.message(), r.Signature) }

func (r Receipt) message() []byte { return slices.Concat([]byte("lockbox hub receipt\x00"), r.Of[:]) }
