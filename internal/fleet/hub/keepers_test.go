package hub_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/keepers"
	"lockbox/test/hubtest"
)

func hosts(hubs []*hubtest.Hub) (names []string) {
	for _, h := range hubs {
		names = append(names, h.Host)
	}
	return names
}

// population founds circles whose only devices then stay away.
func population(o *hubtest.Org, n int) (founders []*hubtest.Device) {
	for i := range n {
		d := o.Circle(fmt.Sprint("user", i), fmt.Sprint("pc", i))[0]
		d.Stop()
		founders = append(founders, d)
	}
	return founders
}

// expectShares checks that each listed hub holds as many circles as it keeps.
func expectShares(t *testing.T, o *hubtest.Org, founders []*hubtest.Device) {
	t.Helper()
	shares := map[string]int{}
	for _, d := range founders {
		for _, h := range keepers.Of(o.Admin.Hubs(), d.Log().ID()) {
			shares[h.Addr]++
		}
	}
	for _, h := range o.Admin.Fleet.Health(t.Context()) {
		if h.Circles != shares[h.Addr] {
			t.Fatalf("%+v should hold %d circles", h, shares[h.Addr])
		}
	}
	if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); err != nil || len(devices) < len(founders) {
		t.Fatalf("the fleet has %d devices, %v", len(devices), err)
	}
}

func TestAHubHoldsAndRefillsOnlyItsShare(t *testing.T) {
	hubtest.Run(t, 7, func(t *testing.T, o *hubtest.Org) {
		founders := population(o, 30)
		o.Pass(time.Second)
		expectShares(t, o, founders)
		for _, h := range o.Hubs[:2] {
			h.Stop()
			h.Empty()
		}
		restart(o, o.Hubs[:2]...)
		expectShares(t, o, founders)
	})
}

func TestSharesFollowTheListAndNoCircleIsLost(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		founders := population(o, 30)
		for i := range 4 {
			addr := fmt.Sprintf("new%d:7400", i)
			o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{addr}))
			o.AddHub(addr)
		}
		o.Pass(2 * time.Minute)
		expectShares(t, o, founders)
		restart(o, o.Hubs...)
		o.Pass(2 * time.Minute)
		expectShares(t, o, founders)
		for _, h := range o.Hubs[:6] {
			o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{h.Addr}, nil))
			h.Stop()
			o.Pass(time.Second)
		}
		expectShares(t, o, founders)
	})
}

func TestAHubStaysWhileItMayHaveALastCopy(t *testing.T) {
	hubtest.Run(t, 6, func(t *testing.T, o *hubtest.Org) {
		hubs := o.Ranked(population(o, 1)[0])
		hubs[1].Stop()
		hubs[2].Stop()
		if o.Admin.Operator.ChangeHubs(t.Context(), []string{hubs[0].Addr}, nil) == nil {
			t.Fatal("the only running keeper was removed")
		}
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{hubs[1].Addr, hubs[2].Addr}, nil))
		o.Pass(time.Second)
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{hubs[0].Addr}, nil))
		hubs[0].Stop()
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); len(devices) != 1 {
			t.Fatalf("the fleet is %v, %v", devices, err)
		}
	})
}

func TestHubsThatAreNoKeepersServeACircleInFull(t *testing.T) {
	hubtest.Run(t, 6, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b", "c", "stolen")
		hubs := o.Ranked(d[0])
		o.Cut("a", hosts(hubs[:4])...)
		o.Cut("b", hosts(hubs[:5])...)
		o.Pass(time.Minute)
		for i, rank := range []int{4, 5, 0} {
			if d[i].Status().Hub != hubs[rank].Addr || d[i].CheckedAt().IsZero() || !d[i].Online(d[(i+1)%3].ID) || !d[i].Online(d[(i+2)%3].ID) {
				t.Fatalf("%s is at %+v, checked at %v", d[i].Name, d[i].Status(), d[i].CheckedAt())
			}
		}
		stream, err := d[1].DialRelay(t.Context(), d[0].ID)
		o.Check(err)
		_, _ = io.WriteString(stream, "hello")
		_ = stream.Close()
		far := <-d[0].Streams
		defer far.Close()
		if got, _ := io.ReadAll(far); string(got) != "hello" {
			t.Fatalf("the relay carried %q", got)
		}
		o.Evict("ann", "stolen")
		if o.Pass(100 * time.Millisecond); o.Eviction("ann").State != admin.Complete {
			t.Fatalf("the eviction is %+v", o.Eviction("ann"))
		}
		d[1].Stop()
		if o.Pass(100 * time.Millisecond); d[0].Online(d[1].ID) || d[2].Online(d[1].ID) {
			t.Fatal("b is still said to be online")
		}
		o.Heal()
		o.Pass(4 * time.Minute)
		expectShares(t, o, d[:1])
	})
}

func TestASiteWithNoKeeperEvictsAndHandsItOn(t *testing.T) {
	hubtest.Run(t, 6, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "here", "stolen", "away")
		hubs := o.Ranked(d[0])
		d[2].Stop()
		for _, h := range hubs[:4] {
			o.Cut(h.Host, "here", "stolen", "admin", hubs[4].Host, hubs[5].Host)
		}
		o.Pass(30 * time.Second)
		if e := o.Evict("ann", "stolen"); e.State != admin.Accepted || d[0].Log().Live(d[1].ID) {
			t.Fatalf("in the site the eviction is %+v", e)
		}
		if !d[0].CheckedAt().IsZero() {
			t.Fatal("a hub that reaches no keeper said that it had asked them")
		}
		o.Check(o.Admin.Close())
		o.Pass(5 * time.Minute) // The stand-ins must hold on to it.
		d[0].Stop()
		o.Pass(5 * time.Minute)
		o.Heal()
		o.Pass(5 * time.Second)
		hubs[4].Stop()
		hubs[5].Stop()
		if o.Start(d[2]); d[2].Log().Live(d[1].ID) || d[2].CheckedAt().IsZero() {
			t.Fatalf("the keepers did not get the eviction: %+v", d[2].Status())
		}
	})
}

func TestEmptiedKeepersAskWhoStoodInForThem(t *testing.T) {
	hubtest.Run(t, 6, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "stale", "stolen")
		hubs := o.Ranked(d[0])
		d[0].Stop()
		for _, h := range hubs[:3] {
			h.Stop()
			h.Empty()
		}
		o.Pass(10 * time.Second)
		o.Evict("ann", "stolen")
		o.Check(o.Admin.Close())
		d[1].Stop()
		for _, h := range hubs[:3] {
			h.Start()
		}
		o.Start(d[0])
		expectTruth(t, o, d[0], d[1])
	})
}

func TestADeviceIsToldOnceItsHubHasAskedTheKeepers(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a")[0]
		hubs := o.Ranked(d)
		d.Stop()
		hubs[1].Stop()
		hubs[2].Stop()
		if o.Start(d); !d.Connected() || !d.CheckedAt().IsZero() {
			t.Fatalf("with one keeper of three: %+v, checked at %v", d.Status(), d.CheckedAt())
		}
		hubs[2].Start()
		if o.Pass(2 * time.Second); d.CheckedAt().IsZero() {
			t.Fatal("with two it was not told")
		}
	})
}

func TestAnOpenConsoleRefillsTheKeepersAfterABlackout(t *testing.T) {
	for _, absent := range []int{0, 3} {
		t.Run(fmt.Sprint(absent, " keepers stay down"), func(t *testing.T) {
			hubtest.Run(t, 8, func(t *testing.T, o *hubtest.Org) {
				d := o.Circle("ann", "stale", "stolen")
				d[0].Stop()
				d[1].Stop()
				o.Evict("ann", "stolen")
				for _, h := range o.Hubs {
					h.Stop()
					h.Empty()
				}
				o.Pass(30 * time.Second)
				for _, h := range o.Ranked(d[0])[absent:] {
					h.Start()
				}
				o.Pass(time.Second)
				o.Start(d[0])
				expectTruth(t, o, d[0], d[1])
			})
		})
	}
}

func TestAPauseMovesNobodyAndAFreezeMovesEveryoneInFourSeconds(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b")
		hubs := o.Ranked(d[0])
		at := func(h *hubtest.Hub) bool {
			return !slices.ContainsFunc(d, func(d *hubtest.Device) bool { return d.Status().Hub != h.Addr || d.CheckedAt().IsZero() })
		}
		for range 20 { // At every phase of the beats.
			o.Freeze(hubs[0].Host)
			o.Pass(time.Second)
			o.Heal()
			if o.Pass(2100 * time.Millisecond); !at(hubs[0]) {
				t.Fatalf("a pause moved a device to %+v", d[0].Status())
			}
		}
		o.Freeze(hubs[0].Host)
		if o.Pass(4 * time.Second); !at(hubs[1]) {
			t.Fatalf("after a freeze it is at %+v", d[0].Status())
		}
		began := time.Now()
		if e := o.Evict("ann", "b"); e.State != admin.Accepted || d[0].Log().Live(d[1].ID) || time.Since(began) > time.Second {
			t.Fatalf("beside a frozen keeper an eviction was %s after %v", e.State, time.Since(began))
		}
	})
}

func TestTheNewestEvictionIsRefilledFirst(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		for i := range population(o, 20) {
			o.Evict(fmt.Sprint("user", i), fmt.Sprint("pc", i))
		}
		old, err := filepath.Glob(filepath.Join(o.Home, "ledger", "*"))
		o.Check(err)
		for _, name := range old {
			o.Check(os.Chtimes(name, time.Time{}, time.Unix(1, 0)))
		}
		stale, stolen := missedEviction(o)
		o.Limits.AdminPerMinute = 1
		o.Hubs[0].Stop()
		o.Hubs[0].Empty()
		restart(o, o.Hubs[0])
		o.Keep(admin.Open(o.Config(o.Home))).Fleet.Health(t.Context())
		o.Start(stale)
		expectTruth(t, o, stale, stolen)
	})
}

func TestADeviceShakesHandsOnceOnItsReturn(t *testing.T) {
	hubtest.Run(t, 6, func(t *testing.T, o *hubtest.Org) {
		for i := range 20 {
			o.Circle(fmt.Sprint("user", i), fmt.Sprint("pc", i))
			o.Cut(fmt.Sprint("pc", i))
		}
		o.Pass(time.Minute)
		handshakes := func() (sum int) {
			for _, h := range o.Hubs {
				sum += counted(o, h, "handshakes_total")
			}
			return sum
		}
		before := handshakes()
		o.Heal()
		if o.Pass(time.Minute); handshakes()-before != 20 {
			t.Fatalf("20 devices made %d handshakes", handshakes()-before)
		}
	})
}
