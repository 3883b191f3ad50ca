package share

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"lockbox/internal/rules/org"
)

const (
	// ApprovalLasts is how long a machine may be given the pieces of its circle's standbys.
	ApprovalLasts = 24 * time.Hour
	// approvalAhead allows for the signer's clock.
	approvalAhead = 5 * time.Minute
	maxApproval   = 1 << 10
)

// ErrLapsed reports an approval that is too old.
var ErrLapsed = errors.New("the helpdesk's approval is more than a day old, and has expired")

// An Approval is a helpdesk's word that a machine is its user's, and may be rescued.
type Approval struct {
	_       struct{} `cbor:",toarray"`
	Cert    []byte
	Machine Home
	Time    Time
}

func (Approval) domain() string { return "lockbox share approval\x00" }

func (a Approval) signer() [32]byte {
	cert, err := org.DecodeCert(a.Cert)
	if err != nil {
		return org.Nobody
	}
	return cert.Key
}

// Approve returns an admin's approval of a machine.
func Approve(admin *org.Cert, key ed25519.PrivateKey, machine Home, now time.Time) Signed[Approval] {
	return Sign(Approval{Cert: admin.Marshal(), Machine: machine, Time: At(now)}, key)
}

// OpenApproval verifies an approval and its certificate. The caller must check that this is a serving helpdesk's.
func OpenApproval(signed Signed[Approval]) (Approval, *org.Cert, error) {
	if len(signed) > maxApproval {
		return Approval{}, nil, errors.New("the approval is too long")
	}
	a, err := signed.Open()
	if err != nil {
		return Approval{}, nil, err
	}
	cert, err := org.ParseCert(a.Cert)
	return a, cert, err
}

// Check says why an approval does not hold at some time, or returns nil.
func (a Approval) Check(now time.Time) error {
	switch {
	case a.Time <= At(now.Add(-ApprovalLasts)):
		return ErrLapsed
	case a.Time > At(now.Add(approvalAhead)):
		return errors.New("the approval is dated in the future: check the clocks of the helpdesk's machine and of the hubs")
	}
	return nil
}

// A Rescue is what a keeper remembers of one approved machine.
type Rescue struct {
	_        struct{} `cbor:",toarray"`
	Approval Signed[Approval]
	Name     string // that the machine gave
	Released Time   // when it was last given the piece, or 0
}

// MergeRescues adds some rescues to a list, which it may change. There is one for each approval, with its last release.
func MergeRescues(list []Rescue, more ...Rescue) []Rescue {
	for _, r := range more {
		if i := slices.IndexFunc(list, func(had Rescue) bool { return slices.Equal(had.Approval, r.Approval) }); i >= 0 {
			list[i].Released = max(list[i].Released, r.Released)
		} else {
			list = append(list, r)
		}
	}
	return list
}
