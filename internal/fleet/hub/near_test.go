package hub_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

const nearTrip, farTrip = 10 * time.Millisecond, 200 * time.Millisecond

// inRegions runs a test with three hubs that are far from each other, and a circle beside its last keeper.
func inRegions(t *testing.T, test func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, d []*hubtest.Device)) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "laptop", "desktop", "lost")
		d[2].Stop()
		hubs := o.Ranked(d[0])
		travel(o, hubs[2], d...)
		for i, h := range hubs {
			o.Check(o.Admin.Operator.SetSite(t.Context(), h.Addr, fmt.Sprint("site", i)))
			o.Distance(h.Host, hubs[(i+1)%3].Host, farTrip)
		}
		o.Pass(30 * time.Second)
		expectAt(t, hubs[2], d[:2]...)
		test(t, o, hubs, d)
	})
}

// travel puts some devices near one hub, and far from the rest.
func travel(o *hubtest.Org, to *hubtest.Hub, devices ...*hubtest.Device) {
	for _, d := range devices {
		for _, h := range o.Hubs {
			o.Distance(d.Name, h.Host, farTrip)
		}
		o.Distance(d.Name, to.Host, nearTrip)
	}
}

func expectAt(t *testing.T, h *hubtest.Hub, devices ...*hubtest.Device) {
	t.Helper()
	for _, d := range devices {
		if d.Attached() != h.Addr || d.Keepers()[0].Addr != h.Addr {
			t.Fatalf("%s is at %q and prefers %s, where %s is nearest", d.Name, d.Attached(), d.Keepers()[0].Addr, h.Addr)
		}
	}
}

func TestADeviceFollowsItsOwnerButNotNoise(t *testing.T) {
	inRegions(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, d []*hubtest.Device) {
		o.Distance("laptop", hubs[0].Host, nearTrip/2)
		d[0].Redial()
		o.Pass(20 * time.Second)
		expectAt(t, hubs[2], d[0])

		travel(o, hubs[1], d[0])
		d[0].Redial()
		o.Pass(2 * time.Second)
		expectAt(t, hubs[1], d[0])
		stream(t, o, d[0], d[1])

		d[0].Stop()
		travel(o, hubs[2], d[0])
		o.Start(d[0])
		o.Pass(farTrip / 2)
		if expectAt(t, hubs[2], d[0]); d[0].CheckedAt().IsZero() {
			t.Error("the device waits for another site")
		}
	})
}

func TestAnEvictionPassesAFrozenHubAtOnce(t *testing.T) {
	inRegions(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, d []*hubtest.Device) {
		o.Freeze(hubs[2].Host)
		began := time.Now()
		o.Evict("ann", "lost")
		if took := d[0].ChangedAt().Sub(began); d[0].Log().Live(d[2].ID) || took > time.Second {
			t.Errorf("the eviction took %v, or has not come", took)
		}
		o.Pass(10 * time.Second)
		o.Heal()
		o.Pass(2 * time.Minute)
		expectAt(t, hubs[2], d[:2]...)
	})
}

func TestAHubThatIsCutOffVouchesForNoLogWithoutAnAcknowledgedEviction(t *testing.T) {
	for _, by := range []string{"admin", "desktop"} {
		t.Run(by, func(t *testing.T) {
			inRegions(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, d []*hubtest.Device) {
				travel(o, hubs[0], d[1])
				d[1].Redial()
				o.Pass(5 * time.Second)
				o.Cut("laptop", hubs[0].Host, hubs[1].Host)
				o.Cut(hubs[2].Host, hubs[0].Host, hubs[1].Host, "admin", "desktop")
				if by == "desktop" {
					o.Check(d[1].Evict(d[2]))
					o.Check(d[1].Flush(t.Context()))
				} else if e := o.Evict("ann", "lost"); e.State == admin.Pending {
					t.Fatalf("the eviction is %+v", e)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				if v, err := d[0].Ask(ctx, &wire.Ask{Asker: d[0].ID}); err == nil {
					t.Errorf("the hub vouches for %v", v.Heads)
				}
			})
		})
	}
}

func TestAStreamThroughTheStandbyOutlivesTheDevicesHubButNotAnEviction(t *testing.T) {
	inRegions(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, d []*hubtest.Device) {
		near, _, err := d[0].DialStandby(t.Context(), d[1].ID)
		o.Check(err)
		far := <-d[1].Streams
		defer near.Close()
		defer far.Close()
		hubs[2].Stop()
		o.Pass(100 * time.Millisecond)
		must.Get(near.Write([]byte{1}))
		must.Get(far.Read(make([]byte, 1)))
		o.Pass(20 * time.Second)
		must.Get(near.Write([]byte{2}))
		must.Get(far.Read(make([]byte, 1)))
		o.Check(far.SetReadDeadline(time.Now().Add(time.Minute)))
		o.Evict("ann", "laptop")
		if _, err := far.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("after the eviction a read gives %v", err)
		}
	})
}

func TestAPromiseIsKeptToAHubThatHasJustStoppedBeingAKeeper(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "laptop", "lost")
		d[1].Stop()
		hubs := o.Ranked(d[0])
		travel(o, hubs[1], d[0])
		o.Check(o.Admin.Operator.SetSite(t.Context(), hubs[0].Addr, "a"))
		o.Cut("admin")
		o.Pass(time.Minute)
		expectAt(t, hubs[1], d[0])
		if err := o.Admin.Operator.SetSite(t.Context(), hubs[1].Addr, "a"); !errors.Is(err, admin.ErrUnpublished) {
			t.Fatal(err)
		}
		o.Check(o.Admin.Close())
		o.Cut("laptop", hubs[0].Host, hubs[2].Host, hubs[3].Host)
		o.Cut(hubs[1].Host, hubs[0].Host, hubs[2].Host, hubs[3].Host, "office")
		cfg := o.Config(o.Home)
		cfg.Network = o.Host("office")
		o.Admin = o.Keep(admin.Open(cfg))
		if e := o.Evict("ann", "lost"); e.State == admin.Pending { // The list goes out with it.
			t.Fatalf("the eviction is %+v", e)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if v, err := d[0].Ask(ctx, &wire.Ask{Asker: d[0].ID}); err == nil {
			t.Errorf("the hub vouches for %v", v.Heads)
		}
	})
}
