package hub_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
	"lockbox/test/hubtest"
)

func TestOnlyAnExpectedDeviceReservesAndNotForEver(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desktop", "stolen", "laptop")
		o.Evict("ann", "stolen")
		g, newcomer := guard(t, o, d...), org.NewKey()
		homeOf := func(key ed25519.PrivateKey) share.Home { return share.HomeOf(g.Log().ID(), circle.IDOf(key)) }
		reserve := func(key, sponsor, named ed25519.PrivateKey) error {
			hubs := g.hubs
			hubs.Home = homeOf(key)
			pass := share.Sign(share.Pass{Sponsor: circle.IDOf(sponsor), Home: homeOf(named)}, sponsor)
			ticket := share.Sign(share.Ticket{Home: hubs.Home}, key)
			_, err := hubs.Reserve(t.Context(), unlock.Depositor{Key: key, Share: share.Derive(key), Ticket: ticket}, pass)
			return err
		}
		for who, err := range map[string]error{
			"an evicted device's guest":    reserve(newcomer, d[1].Key, newcomer),
			"one with another's pass":      reserve(newcomer, d[0].Key, org.NewKey()),
			"its own sponsor":              reserve(newcomer, newcomer, newcomer),
			"an evicted device, uninvited": reserve(d[1].Key, d[1].Key, d[1].Key),
		} {
			if !wire.Refused(err, wire.Denied) {
				t.Errorf("%s gets %v", who, err)
			}
		}
		if reserve(g.Key, d[0].Key, g.Key) == nil {
			t.Error("a member reserves")
		}
		o.Check(reserve(d[1].Key, d[0].Key, d[1].Key))
		for _, h := range o.Hubs {
			if e := must.Get(vault.New(h.Disk, func() int64 { return 0 }).Get(homeOf(d[1].Key))); e.Piece != nil || e.Account.Running.Time != 0 {
				t.Errorf("an evicted device that has only been invited has %+v", e)
			}
		}
		g.expectOpens(true)
		for i := range 17 { // Guests of an earlier release have no pass, and few turns.
			key, hubs := org.NewKey(), g.hubs
			hubs.Home = homeOf(key)
			_, err := hubs.Reserve(t.Context(), unlock.Depositor{Key: key, Share: share.Derive(key), Ticket: share.Sign(share.Ticket{Home: hubs.Home}, key)}, nil)
			if (err == nil) != (i < 16) {
				t.Errorf("guest %d with no pass gets %v", i, err)
			}
		}
		o.Check(reserve(newcomer, d[0].Key, newcomer))
		for i, age := range []time.Duration{89 * 24 * time.Hour, 91 * 24 * time.Hour} {
			h := o.Hubs[i]
			h.Stop()
			pieces := vault.New(h.Disk, func() int64 { return 0 })
			o.Check(pieces.Update(homeOf(newcomer), func(e *vault.Entry, _ bool) bool {
				e.Reserved = share.At(e.Reserved.Time().Add(-age))
				return true
			}))
			h.Start()
			o.Pass(10 * time.Second)
			if kept := must.Get(pieces.Get(homeOf(newcomer))) != nil; kept != (i == 0) {
				t.Errorf("after %v it is kept: %v", age, kept)
			}
		}
	})
}

func TestAReservationWithNoPassOpensNothing(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desktop", "stolen")
		stolen, owner := guard(t, o, d...), guard(t, o, d[0])
		reserve := func(g *guarded) error {
			s := share.Derive([]byte{byte(g.generation)})
			_, err := g.hubs.Reserve(t.Context(), unlock.Depositor{Key: g.Key, Share: s, Ticket: g.request.Plea.Ticket}, nil)
			return err
		}
		stolen.expectOpens(true)
		o.Evict("ann", "stolen")
		o.Pass(time.Second)
		for range 16 { // all of the user's turns
			o.Check(reserve(stolen))
		}
		stolen.expectOpens(false)
		owner.expectOpens(true)
		restart(o, o.Hubs...)
		stolen.expectOpens(false)
		owner.expectOpens(true)

		o.Check(o.Admin.Staff.Offboard(t.Context(), must.Get(o.Admin.Staff.PreviewOffboarding(t.Context(), "ann"))))
		o.Pass(time.Second)
		if reserve(owner) == nil {
			t.Error("an offboarded device reserves")
		}
		owner.expectOpens(false)
	})
}
