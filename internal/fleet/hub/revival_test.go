package hub_test

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/unlock"
	"lockbox/test/hubtest"
)

// end has an admin evict the laptop and then the standby, and returns the request of a machine that has kept the standby's key.
func (l *loss) end() unlock.Rescue {
	must.Get(l.o.Admin.Evictor.EvictStandbys(l.t.Context(), "Ann", []string{l.standby.Home.Device.String()}, false))
	l.o.Evict("Ann", "laptop")
	l.o.Start(l.laptop)
	l.o.Pass(time.Minute)
	l.laptop.Stop()
	return l.request()
}

func TestAMachineBringsOnlyAServingAdminsRevival(t *testing.T) {
	for name, revoked := range map[string]bool{"serving": false, "revoked": true} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				l, sam := lose(t, o), appoint(t, o, "sam", org.Admin, year)
				r := l.end()
				if revoked {
					o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
				}
				revival := must.Get(l.laptop.Log().Revive(l.standby.Home.Device, sam.cert))
				revival.Stamp(time.Now())
				log := must.Get(l.laptop.Log().Add(revival, sam.key))
				machine := must.Get(l.standby.Admit(r, &unlock.Rescued{List: o.Admin.Hubs(), Log: log}, l.laptop.Owner))
				o.Start(machine)
				o.Pass(time.Minute)
				if listed := must.Get(o.Admin.Fleet.Devices(t.Context(), "Ann")); (len(listed) == 1) != revoked {
					t.Errorf("the hubs list %+v", listed)
				}
			})
		})
	}
}

func TestARevivalOutlastsARotationAndEmptiedHubs(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		r := l.end()
		must.Get(o.Admin.Locking.ReviveStandbys(t.Context(), "Ann"))
		m := l.ask(r)
		o.Check(l.desk.approve(m))
		m.expectShare()
		machine := must.Get(l.standby.Admit(r, m.rescued, l.laptop.Owner))
		o.Check(o.Admin.Close())
		must.Get(admin.RotateRoot(t.Context(), o.Config(o.Home), func(admin.Handover) error { return nil }))
		for _, hub := range o.Hubs {
			hub.Stop()
			hub.Empty()
		}
		for _, hub := range o.Hubs {
			hub.Start()
		}
		o.Pass(time.Minute)
		o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
		must.Get(o.Admin.Operator.Refill(t.Context()))
		o.Start(machine)
		o.Pass(time.Minute)
		if listed := must.Get(o.Admin.Fleet.Devices(t.Context(), "Ann")); len(listed) != 2 {
			t.Errorf("the hubs list %+v", listed)
		}
	})
}
