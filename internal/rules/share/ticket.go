package share

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"slices"

	"lockbox/internal/base/must"
	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
)

// MaxTicket bounds a signed ticket.
const MaxTicket = 2 << 10

// A Home names one device in one circle.
type Home struct {
	_      struct{} `cbor:",toarray"`
	Circle circle.ID
	Device circle.DeviceID
}

// A Ticket is signed by a device while it is unlocked, for use while it is not.
type Ticket struct {
	Home Home
	// Asker may ask for the pieces. Its private half is sealed under the local
	// secret alone, so holding it proves that secret.
	Asker      org.Key
	Escrow     []byte // the share, sealed to the root key
	Policy     int64  // the time of the policy that it follows. No older one undoes it.
	Generation Generation
	// Pieces is empty in a ticket of 0.2.1 or earlier.
	Pieces []Commitment
	// Secret is only in a standby's ticket.
	Secret []byte
}

func (Ticket) domain() string     { return "lockbox share ticket\x00" }
func (t Ticket) signer() [32]byte { return t.Home.Device }

func escrowKey(root ed25519.PrivateKey) hpke.PrivateKey {
	seed := must.Get(hkdf.Key(sha256.New, root.Seed(), nil, "lockbox/1 share escrow key", 32))
	return must.Get(hpke.MLKEM768X25519().NewPrivateKey(seed))
}

// EscrowKey returns the public key to which devices seal their shares.
func EscrowKey(root ed25519.PrivateKey) []byte { return escrowKey(root).PublicKey().Bytes() }

func (h Home) escrowInfo() []byte {
	return slices.Concat([]byte("lockbox/1 share escrow"), h.Circle[:], h.Device[:])
}

// Escrow seals the share to a key from EscrowKey.
func (s Share) Escrow(home Home, key []byte) ([]byte, error) {
	public, err := hpke.MLKEM768X25519().NewPublicKey(key)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), home.escrowInfo(), s[:])
}

// Recoverer returns a function that opens tickets' escrows with any of some root keys, and
// tries the last first. It is safe for concurrent use.
func Recoverer(roots ...ed25519.PrivateKey) func(Ticket) (Share, error) {
	var keys []hpke.PrivateKey
	for _, root := range slices.Backward(roots) {
		keys = append(keys, escrowKey(root))
	}
	return func(t Ticket) (Share, error) {
		for _, key := range keys {
			plain, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), t.Home.escrowInfo(), t.Escrow)
			if err == nil && len(plain) == len(Share{}) {
				return Share(plain), nil
			}
		}
		return Share{}, errors.New("the home's share is not sealed to this root key")
	}
}

// A Deposit gives one hub its piece.
type Deposit struct {
	_       struct{} `cbor:",toarray"`
	Ticket  Signed[Ticket]
	Piece   Piece
	Keepers []org.Key // all the hubs that are given pieces
}

// Deposit returns what one of a home's keepers is given.
func (s Share) Deposit(list *org.HubList, ticket Signed[Ticket], home Home, hub org.Key) Deposit {
	d := Deposit{Ticket: ticket, Piece: s.Piece(list, hub)}
	for _, keeper := range keepers.Of(list, home.Circle) {
		d.Keepers = append(d.Keepers, keeper.Key)
	}
	return d
}

// A Restoration is the root key's deposits with one hub.
type Restoration struct {
	Root, Hub org.Key
	// Once lets homes that are no longer members have these pieces, one time.
	Once     bool
	Deposits []Deposit
	// Beside are members' other generations, to be kept beside the one that the hub then holds.
	Beside []Deposit
	// Lost are the homes whose shares the hubs could not give back. An eviction may have been lost with them.
	Lost []Home
}

// MarshalCBOR leaves out an empty Beside, which a hub of 0.2.0 cannot read.
func (r Restoration) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&r, 4) }

// UnmarshalCBOR reverses MarshalCBOR.
func (r *Restoration) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, r, 4) }

func (Restoration) domain() string     { return "lockbox share restoration\x00" }
func (r Restoration) signer() [32]byte { return r.Root }
