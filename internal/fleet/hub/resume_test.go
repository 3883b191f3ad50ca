package hub_test

import (
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

func TestAnEvictedDeviceGainsNothingByResuming(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "stolen")
		o.Cut("stolen")
		o.Evict("ann", "stolen")
		restart(o, o.Hubs[0])
		o.Pass(time.Minute)
		o.Heal()
		o.Pass(20 * time.Second)
		if n := counted(o, o.Hubs[0], "resumed_total"); n != 2 {
			t.Fatalf("%d devices resumed", n)
		}
		if !d[0].Connected() || d[1].Connected() || d[0].Online(d[1].ID) || d[1].Log().Live(d[1].ID) {
			t.Fatalf("the desk has %+v, and the stolen device %+v", d[0].Status(), d[1].Status())
		}
	})
}

func TestHubsAdminsAndSharesNeedAFullHandshake(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d, hub := o.Circle("ann", "desk")[0], o.Admin.Hubs().Hubs[0]
		var tickets link.Tickets
		greet := func(hello wire.Message) error {
			raw := must.Get(o.Host("desk").Dial(t.Context(), hub.Addr))
			secure, _, err := tickets.Client(t.Context(), raw, d.Key, "hub", hub.Key, nil, wire.Protocols...)
			o.Check(err)
			defer raw.Close()
			_, err = wire.Greet[wire.Health](t.Context(), wire.NewConn(secure, wire.MaxHello), hello, nil)
			return err
		}
		o.Check(greet(&wire.Probe{}))
		for _, hello := range []wire.Message{&wire.Peer{}, &wire.Visits{}, &wire.Admin{}, &wire.Unlock{}, &wire.Entrust{}, &wire.Reserve{}} {
			if err := greet(hello); !wire.Refused(err, wire.Denied) || !strings.Contains(err.Error(), "full handshake") {
				t.Errorf("%T: got %v", hello, err)
			}
		}
	})
}
