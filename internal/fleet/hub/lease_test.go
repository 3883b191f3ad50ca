package hub_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

var faultSeeds = flag.Int("fault-seeds", 12, "how many sets of faults to draw")

// Every way to cut the links between three keepers, with the eviction given to any one of them.
func TestAnEvictionIsSeenWhereverAKeeperHasIt(t *testing.T) {
	for cuts := range 8 {
		for told := range 3 {
			t.Run(fmt.Sprintf("cuts %03b, keeper %d", cuts, told), func(t *testing.T) {
				hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
					d := o.Circle("ann", "desktop", "phone", "stolen")
					desktop, phone, hubs := d[0], d[1], o.Ranked(d[0])
					d[2].Stop()
					for i, h := range hubs {
						if i != told {
							o.Cut("phone", h.Host)
						}
					}
					o.Pass(20 * time.Second)
					for i, h := range hubs {
						if cuts>>i&1 == 1 {
							o.Cut(h.Host, hubs[(i+1)%3].Host)
						}
					}
					o.Check(phone.Evict(d[2]))
					o.Pass(10 * time.Second)
					if desktop.Log().Live(d[2].ID) {
						t.Error("the desktop has not heard, 10 s after the cut")
					}
				})
			})
		}
	}
}

func TestADeviceLeavesAnIsolatedHubUntilItIsBack(t *testing.T) {
	for _, keepersInReach := range []bool{true, false} {
		t.Run(fmt.Sprint("keepers in reach: ", keepersInReach), func(t *testing.T) {
			hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
				d := o.Circle("ann", "desktop", "stolen")
				hubs := o.Ranked(d[0])
				o.Cut(hubs[0].Host, "admin", hubs[1].Host, hubs[2].Host, hubs[3].Host, hubs[4].Host)
				if !keepersInReach {
					o.Cut("desktop", hubs[1].Host, hubs[2].Host)
				}
				o.Pass(10 * time.Second)
				for range 150 {
					if o.Pass(time.Second); d[0].Attached() == hubs[0].Addr || d[0].CheckedAt().IsZero() {
						t.Fatalf("it is on %q, checked at %v", d[0].Attached(), d[0].CheckedAt())
					}
				}
				if o.Evict("ann", "stolen"); !o.Eviction("ann").Seen {
					t.Error("the admin has no confirmation")
				}
				o.Heal()
				if o.Pass(2 * time.Minute); d[0].Attached() != hubs[0].Addr {
					t.Errorf("it stays on %s", d[0].Attached())
				}
			})
		})
	}
}

func TestALoneKeeperServesButStopsVouching(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desktop")[0]
		hubs := o.Ranked(d)
		hubs[1].Stop()
		hubs[2].Stop()
		if o.Pass(10 * time.Second); !d.Connected() || !d.CheckedAt().IsZero() {
			t.Errorf("connected: %v, checked at %v", d.Connected(), d.CheckedAt())
		}
		hubs[1].Start()
		if o.Pass(10 * time.Second); d.CheckedAt().IsZero() {
			t.Error("the lease is not renewed")
		}
	})
}

// A device of 0.2 tries the other hubs after wire.Quiet without a beat.
func TestALapsedLeaseSendsAnOlderDeviceOn(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "old")[0]
		d.Stop()
		hubs := o.Ranked(d)
		raw := must.Get(o.Host("old").Dial(t.Context(), hubs[0].Addr))
		secure, _, err := link.ClientOf(t.Context(), raw, d.Key, "", link.ProtoHub3)
		o.Check(err)
		conn := wire.NewConn(secure, wire.MaxFrame)
		hello := &wire.Attach{Hubs: o.Admin.Hubs().Marshal(), Circle: d.Log().ID(), Heads: d.Log().Heads()}
		must.Get(wire.Greet[wire.Log](t.Context(), conn, hello, nil))
		var gaps atomic.Int32
		quiet := time.AfterFunc(wire.Quiet, func() { gaps.Add(1) })
		caller := wire.NewCaller(conn, func(m wire.Message) error {
			switch m.(type) {
			case *wire.Beat:
				quiet.Reset(wire.Quiet)
			case *wire.Lease:
				return wire.ErrUnexpected
			}
			return nil
		})
		defer caller.Stop()
		hubs[1].Stop()
		if o.Pass(time.Minute); gaps.Load() != 0 {
			t.Fatal("one absent keeper sends it on")
		}
		o.Freeze(hubs[2].Host)
		if o.Pass(8 * time.Second); gaps.Load() == 0 {
			t.Error("it is not sent on")
		}
		if o.Pass(time.Minute); gaps.Load() < 10 || caller.Ended() {
			t.Errorf("it is sent on %d times, and dropped: %v", gaps.Load(), caller.Ended())
		}
	})
}

// A keeper that has just started sends devices on for a while, if the others accept connections and say nothing.
func TestARestartedKeeperTellsOfAnEvictionWhileTheOthersAreFrozen(t *testing.T) {
	for after := time.Duration(0); after < 40*time.Second; after += 12 * time.Second {
		t.Run(after.String(), func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				d := o.Circle("ann", "desktop", "stolen")
				hubs := o.Ranked(d[0])
				d[0].Stop()
				o.Evict("ann", "stolen")
				hubs[0].Stop()
				o.Freeze(hubs[1].Host)
				o.Freeze(hubs[2].Host)
				hubs[0].Start()
				o.Pass(after)
				d[0].Start(t.Context(), o.Host("desktop"))
				if o.Pass(10 * time.Second); d[0].Log().Live(d[1].ID) {
					t.Error("the desktop has not heard, 10 s after it woke")
				}
			})
		})
	}
}

// The device can reach one keeper that has the eviction. Each other hub, and each link, has a fault drawn for it.
func TestAnEvictionIsSeenAmongRandomFaults(t *testing.T) {
	for seed := range uint64(*faultSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			draw := rand.New(rand.NewPCG(seed, 0))
			hubtest.Run(t, 3+2*draw.IntN(2), func(t *testing.T, o *hubtest.Org) {
				d := o.Circle("ann", "desktop", "phone", "stolen")
				hubs := o.Ranked(d[0])
				told, faults := hubs[draw.IntN(3)], ""
				d[2].Stop()
				for _, h := range hubs {
					if h != told {
						o.Cut("phone", h.Host)
					}
				}
				o.Pass(20*time.Second + time.Duration(draw.IntN(2000))*time.Millisecond)
				for i, h := range hubs {
					for j, other := range hubs[:i] {
						if draw.IntN(2) == 0 {
							o.Cut(h.Host, other.Host)
							faults += fmt.Sprintf(" %d-%d", j, i)
						}
					}
					switch fault := draw.IntN(5); {
					case h == told:
						faults += fmt.Sprintf(" %d told", i)
					case fault == 0:
						h.Stop()
						faults += fmt.Sprintf(" %d dead", i)
					case fault == 1:
						o.Cut("desktop", h.Host)
						faults += fmt.Sprintf(" %d out of reach", i)
					case fault < 4:
						o.Freeze(h.Host)
						faults += fmt.Sprintf(" %d frozen", i)
					}
				}
				o.Check(d[1].Evict(d[2]))
				if o.Pass(10 * time.Second); d[0].Log().Live(d[2].ID) {
					t.Errorf("the desktop has not heard, 10 s after%s", faults)
				}
			})
		})
	}
}
