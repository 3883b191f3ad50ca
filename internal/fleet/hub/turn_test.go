package hub_test

import (
	"errors"
	"io"
	"os"
	"runtime"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

// stall sends the first hub some clients that begin a handshake, and hold a turn for as long as they may.
func stall(t *testing.T, o *hubtest.Org, clients int, offering ...byte) {
	for range clients {
		c, err := o.Host("crowd").Dial(t.Context(), o.Hubs[0].Addr)
		o.Check(err)
		t.Cleanup(func() { _ = c.Close() })
		_, err = c.Write(append([]byte{22, 3, 1, 0, byte(4 + len(offering)), 1, 0, 1, 0}, offering...))
		o.Check(err)
		go func() { _, _ = io.ReadAll(c) }()
	}
	o.Pass(100 * time.Millisecond)
}

func TestAMemberThatMissedAnEvictionOvertakesACrowd(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		current := o.Circle("bob", "current")[0]
		current.Stop()
		stale, stolen := missedEviction(o)
		o.Pass(time.Minute)
		stall(t, o, 3*64*runtime.GOMAXPROCS(0))
		o.Start(current)
		o.Start(stale)
		if o.Pass(300 * time.Millisecond); stale.Log().Live(stolen.ID) {
			t.Error("the member has not heard")
		}
		if current.Connected() {
			t.Error("a device that had missed nothing overtook the crowd too")
		}
	})
}

func TestADeviceKeepsItsPlaceInALongLine(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("bob", "current")[0]
		d.Stop()
		o.Hubs = o.Ranked(d)
		o.Limits.Handshakes = 4
		restart(o, o.Hubs[0])
		o.Pass(time.Minute)
		elsewhere := counted(o, o.Hubs[1], "handshakes_total")
		stall(t, o, 4)
		stall(t, o, 5*4, []byte(link.Patient)...)
		o.Start(d)
		o.Check(client.Probe(t.Context(), o.Host("monitor"), o.Admin.Hubs(), o.Hubs[0].Addr)) // It cannot wait, so need not.
		if o.Pass(2 * time.Second); d.Connected() {
			t.Fatal("the device did not have to wait")
		}
		o.Pass(time.Second)
		if d.Attached() != o.Hubs[0].Addr || counted(o, o.Hubs[0], "shed_total") != 0 || counted(o, o.Hubs[1], "handshakes_total") != elsewhere {
			t.Fatalf("it was dropped, or looked further: %+v", d.Status())
		}
	})
}

func TestADeviceThatHasAHubWaitsUntilABetterOneIsNoLongerBusy(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("bob", "moved", "waking")
		d[1].Stop()
		o.Hubs = o.Ranked(d[0])
		o.Limits.Handshakes = 4
		o.Hubs[0].Stop()
		o.Pass(time.Second)
		o.Hubs[0].Start()
		o.Pass(2 * time.Second)
		for i := range 100 { // Each keeps three turns of the four.
			stall(t, o, 3)
			if i == 90 {
				o.Start(d[1])
			}
			o.Pass(400 * time.Millisecond)
		}
		if d[0].Attached() != o.Hubs[1].Addr || d[1].Attached() != o.Hubs[0].Addr {
			t.Fatalf("the device that had a hub is at %q, and the one that had none at %q", d[0].Attached(), d[1].Attached())
		}
		o.Pass(2 * time.Minute)
		if d[0].Attached() != o.Hubs[0].Addr {
			t.Errorf("the device has stayed at %q", d[0].Attached())
		}
	})
}

func TestAnEvictionFetchesAMemberOutOfTheLine(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "stolen")
		d[0].Stop()
		o.Limits.Handshakes = 4
		restart(o, o.Hubs[0])
		stall(t, o, 4)
		stall(t, o, 5*4, []byte(link.Patient)...)
		o.Start(d[0])
		o.Evict("ann", "stolen")
		if o.Pass(2100 * time.Millisecond); d[0].Log().Live(d[1].ID) {
			t.Fatal("the member has not heard")
		}
	})
}

func TestACrowdInLineLeavesFilesForAnEviction(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		const files, crowd = 200, 400
		o.Circle("ann", "desk", "stolen")
		o.Limits.Handshakes, o.Limits.Files = 4, files
		restart(o, o.Hubs[0])
		stall(t, o, crowd, []byte(link.Patient)...)
		if waiting := crowd - counted(o, o.Hubs[0], "shed_total"); waiting > files-32 || waiting < files/2 {
			t.Errorf("%v clients wait at a hub that may open %d files", waiting, files)
		}
		if e := o.Evict("ann", "stolen"); e.State == admin.Pending {
			t.Errorf("got %+v", e)
		}
	})
}

func TestAMemberThatMissedAnEvictionGetsIntoAQuietHubThatIsShortOfFiles(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Limits.Files = 200
		restart(o, o.Hubs[0])
		current := o.Circle("bob", "current")[0]
		current.Stop()
		stale, stolen := missedEviction(o)
		o.Pass(time.Minute)
		for range 158 { // They take over a quarter of the reserve, and no turn.
			c, err := o.Host("crowd").Dial(t.Context(), o.Hubs[0].Addr)
			o.Check(err)
			t.Cleanup(func() { _ = c.Close() })
		}
		o.Start(current)
		o.Start(stale)
		if o.Pass(300 * time.Millisecond); stale.Log().Live(stolen.ID) {
			t.Error("the member has not heard")
		}
		if current.Connected() {
			t.Error("a device that had missed nothing got in too")
		}
	})
}

func TestSilentConnectionsKeepNoAdminOut(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk", "stolen")
		o.Limits.Files = 256
		restart(o, o.Hubs[0])
		o.Check(o.Admin.Close())
		for range 600 {
			go func() {
				if c, err := o.Host("crowd").Dial(t.Context(), o.Hubs[0].Addr); err == nil {
					_, _ = io.ReadAll(c)
					_ = c.Close()
				}
			}()
		}
		o.Pass(20 * time.Millisecond)
		began := time.Now()
		o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
		if e := o.Evict("ann", "stolen"); e.State == admin.Pending || time.Since(began) > 2*time.Second {
			t.Errorf("after %v, got %+v", time.Since(began), e)
		}
		o.Pass(time.Minute)
	})
}

// A slow client is waited for by a hub that it makes full, and by one that has others waiting.
func TestASlowClientIsNotTakenForASilentOne(t *testing.T) {
	const room = 224 // with 256 files
	for name, c := range map[string]struct {
		before, after int    // other clients
		early         []byte // what it sends at once
		delay         time.Duration
	}{
		"in the last place":       {before: room - 1, delay: 3 * time.Second},
		"whose packet was lost":   {after: 600, delay: 400 * time.Millisecond},
		"whose record comes late": {after: 600, early: []byte{22}, delay: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				o.Check(o.Admin.Close())
				o.Limits.Files = 256
				restart(o, o.Hubs[0])

				stall(t, o, c.before, []byte(wire.Express)...)
				slow, err := o.Host("far").Dial(t.Context(), o.Hubs[0].Addr)
				o.Check(err)
				defer slow.Close()
				_, err = slow.Write(c.early)
				o.Check(err)
				o.Pass(time.Millisecond)
				for range c.after {
					go func() {
						if c, err := o.Host("crowd").Dial(t.Context(), o.Hubs[0].Addr); err == nil {
							_, _ = io.ReadAll(c)
							_ = c.Close()
						}
					}()
				}
				o.Check(slow.SetReadDeadline(time.Now().Add(c.delay)))
				if _, err := slow.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("the hub did not wait for it: %v", err)
				}
				o.Pass(time.Minute)
			})
		})
	}
}
