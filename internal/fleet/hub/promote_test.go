package hub_test

import (
	"testing"
	"time"

	"lockbox/test/hubtest"
)

func TestALostHubsDevicesMoveWithNoHandshake(t *testing.T) {
	for name, hangs := range map[string]bool{"refusing": false, "hanging": true} {
		t.Run(name, func(t *testing.T) {
			inRegions(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, d []*hubtest.Device) {
				standby := hubs[0]
				before := counted(o, standby, "handshakes_total")
				hubs[2].Stop()
				o.Pass(nearTrip)
				if hangs {
					o.Cut(hubs[2].Host)
				}
				o.Pass(time.Second)
				for _, device := range d[:2] {
					if device.Attached() != standby.Addr {
						t.Fatalf("after a second, %s is at %q", device.Name, device.Attached())
					}
				}
				o.Pass(20 * time.Second)
				if n := counted(o, standby, "handshakes_total") - before; n > 0 {
					t.Errorf("the move has cost %d handshakes", n)
				}
				if d[0].CheckedAt().IsZero() || !d[0].Online(d[1].ID) {
					t.Errorf("the device was checked at %v, and that it sees the other is %t", d[0].CheckedAt(), d[0].Online(d[1].ID))
				}
				o.Evict("ann", "laptop")
				o.Pass(time.Second)
				if d[0].Connected() || d[1].Log().Live(d[0].ID) {
					t.Errorf("after its eviction the laptop has %+v", d[0].Status())
				}
				o.Heal()
				hubs[2].Start()
				o.Pass(3 * time.Minute)
				expectAt(t, hubs[2], d[1])
			})
		})
	}
}

func TestDevicesThatWereCutOffWithTheirHubStayThere(t *testing.T) {
	inRegions(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, d []*hubtest.Device) {
		o.Cut(hubs[2].Host, hubs[0].Host, hubs[1].Host)
		o.Cut("laptop", hubs[0].Host, hubs[1].Host)
		o.Pass(time.Minute)
		o.Heal()
		o.Cut(hubs[2].Host, hubs[0].Host, hubs[1].Host) // The hubs find each other a little later.
		for i := range 100 {
			if i == 10 {
				o.Heal()
			}
			o.Pass(200 * time.Millisecond)
			expectAt(t, hubs[2], d[0])
		}
	})
}

func TestASilentStandbyHoldsUpNoMove(t *testing.T) {
	inRegions(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, d []*hubtest.Device) {
		o.Cut(hubs[0].Host)
		hubs[2].Stop()
		o.Pass(4 * time.Second) // The last keeper waits 2 s for the others.
		if d[0].Attached() != hubs[1].Addr {
			t.Errorf("the device is at %q", d[0].Attached())
		}
	})
}
