package share

import (
	"crypto/rand"
	"errors"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// Draw returns a random share, as a standby's is.
func Draw() Share { return Derive([]byte(rand.Text() + rand.Text())) }

// StandbyTicket returns the ticket that a standby is to sign, under the newest notice of kind org.Rescuing.
// It carries the circle's chunk secret, which the standby has boxed for itself.
func (s Share) StandbyTicket(list *org.HubList, home Home, policy *org.Notice, boxed []byte) (Ticket, error) {
	if !policy.AllowsRescue() {
		return Ticket{}, errors.New("the organisation's policy allows no standby")
	}
	escrow, err := s.Escrow(home, policy.Escrow)
	return Ticket{
		Home: home, Asker: org.Nobody, Escrow: escrow, Policy: policy.Time, Generation: First,
		Pieces: s.Commitments(list, home), Secret: boxed,
	}, err
}

// ForStandby reports whether the ticket is a standby's. Its asker is no key, so no unlock gets its pieces.
// Zeros would not do: they are a point of small order, for which anyone can sign.
func (t Ticket) ForStandby() bool { return t.Asker == org.Nobody }

// A Proof is the owner's word that a machine is asking for a rescue, on one connection to one hub.
type Proof struct {
	_          struct{} `cbor:",toarray"`
	Owner, Hub org.Key
	Machine    circle.DeviceID
	Connection [32]byte // exported from its TLS session
}

func (Proof) domain() string     { return "lockbox share proof\x00" }
func (p Proof) signer() [32]byte { return p.Owner }

// Earliest returns the earlier of two times, of which 0 is unknown.
func Earliest(a, b Time) Time {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
