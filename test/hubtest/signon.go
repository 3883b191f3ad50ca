package hubtest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/storage/identity"
)

// An Applicant is a laptop that signs on with no provider and no home.
type Applicant struct {
	circle.Founder
	User       string
	Account    org.Account
	key, owner ed25519.PrivateKey
}

// NewApplicant makes a device's keys.
func NewApplicant(user, device string) *Applicant {
	keys, owner := must.Get(identity.Generate(rand.Reader, device)), org.NewKey()
	return &Applicant{circle.Founder{Device: keys.ID, Owner: org.KeyOf(owner), Name: device, KEM: keys.KEM.PublicKey().Bytes()}, user, org.AccountOf("", user), keys.Sign, owner}
}

// Accept signs an offer.
func (a *Applicant) Accept(offer *circle.Draft) error { return offer.Sign(a.key, a.owner) }

// Sign asks for an offer, and accepts it.
func (a *Applicant) Sign(s *admin.SignOns) (*circle.Draft, error) {
	offer, err := s.Offer(a.User, a.Founder)
	if err != nil {
		return nil, err
	}
	return offer.Draft, a.Accept(offer.Draft)
}

// SignOn founds a circle, or else retracts it.
func (a *Applicant) SignOn(ctx context.Context, s *admin.SignOns) error {
	signed, err := a.Sign(s)
	if err != nil {
		return err
	}
	if _, err = s.Found(ctx, a.User, a.Account, a.Founder, signed.Marshal()); err != nil {
		leave := circle.Draft{Body: circle.Body{Kind: circle.Leave, Circle: circle.ID(signed.ID()), Parents: []circle.RecordID{signed.ID()}, Subject: a.Device}}
		if leave.Sign(a.key) == nil {
			_ = s.Retract(ctx, a.User, leave.Marshal()) // A laptop does no more.
		}
	}
	return err
}
