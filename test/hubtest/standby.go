package hubtest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/unlock"
)

// A Standby has its key in the open, where a real one has it only in a signer.
type Standby struct {
	Home   share.Home
	Key    ed25519.PrivateKey
	Share  share.Share
	Ticket share.Signed[share.Ticket]
}

// Unlocking reaches the keepers of the device's circle.
func (d *Device) Unlocking(network link.Network) unlock.Hubs {
	return unlock.Hubs{Network: network, Home: share.HomeOf(d.Log().ID(), d.ID), List: d.SavedHubs, Learn: func([]byte) {}}
}

// MakeStandby reserves a share, and then adds a standby to the device's log.
func (d *Device) MakeStandby(ctx context.Context, network link.Network) (*Standby, error) {
	s, hubs := &Standby{Key: org.NewKey(), Share: share.Draw()}, d.Unlocking(network)
	s.Home = share.HomeOf(d.Log().ID(), circle.IDOf(s.Key))
	policy, err := hubs.Rescuing(ctx)
	if err != nil {
		return nil, err
	}
	ticket, err := s.Share.StandbyTicket(hubs.List(), s.Home, policy, make([]byte, 60))
	if err != nil {
		return nil, err
	}
	s.Ticket = share.Sign(ticket, s.Key)
	join, err := d.Log().JoinStandby(s.Home.Device, kem(), d.ID, org.KeyOf(d.Owner))
	if err = errors.Join(err, hubs.ReserveStandby(ctx, d.Key, d.Log(), policy, s.Share, s.Ticket)); err != nil {
		return nil, err
	}
	return s, d.Sign(join, s.Key, d.Key, d.Owner)
}

// Rescue returns the request of a new machine whose user has the device's phrase.
func (d *Device) Rescue(network link.Network, name string, standbys ...*Standby) unlock.Rescue {
	owner := d.Owner
	return unlock.Rescue{
		Network: network, List: d.SavedHubs(), Key: org.NewKey(), User: d.Log().Enrolment().Name, Name: name, Version: "9.0.0", Patience: 10 * time.Second,
		Prove: func(p share.Proof) (share.Signed[share.Proof], error) {
			p.Owner = org.KeyOf(owner)
			return share.Sign(p, owner), nil
		},
		Fits: func(home share.Home, candidate share.Share) bool {
			return slices.ContainsFunc(standbys, func(s *Standby) bool { return s.Home == home && s.Share == candidate })
		},
	}
}

// Admit returns a rescued machine as a stopped member, whose join only it has.
func (s *Standby) Admit(r unlock.Rescue, rescued *unlock.Rescued, owner ed25519.PrivateKey) (*Device, error) {
	d := newDevice(r.Name, owner, rescued.List)
	d.Key, d.ID, d.log = r.Key, circle.IDOf(r.Key), rescued.Log
	join, err := d.log.Join(d.ID, d.Name, kem(), s.Home.Device, org.KeyOf(owner))
	if err != nil {
		return nil, err
	}
	return d, d.Sign(join, d.Key, s.Key, owner)
}
