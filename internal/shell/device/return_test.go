package device

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/shell/clearance"
	"lockbox/test/wan"
)

// These tests count round trips. A note's size keeps the rate of a new path out of that.
const noteSize = 4000

func TestFirstSaveAfterAStart(t *testing.T) {
	onCampus(t, 3, func(c *campus) {
		a := c.nodes[0]
		restart := func(trips float64, what string) {
			a.down()
			time.Sleep(10 * time.Second)
			c.within(trips, what, noteSize, c.save(a.up(), noteSize))
			time.Sleep(time.Minute)
		}
		restart(2.2, "all is up")
		c.nodes[2].down()
		restart(2.2, "a member is off")
		for _, keeper := range c.keepers() {
			a.down()
			c.freeze(keeper.Addr)
			c.within(2.2, "a keeper is frozen", noteSize, c.save(a.up(), noteSize))
			c.freeze("")
			time.Sleep(2 * time.Minute)
		}
		c.drop(func(from, to netip.AddrPort, udp bool) bool { return udp && (c.isHub(from) || c.isHub(to)) })
		restart(4.2, "hubs have no UDP")
		a.down()
		c.freeze(c.keepers()[0].Addr)
		c.within(10, "and one is frozen", noteSize, c.save(a.up(), noteSize))
	})
}

func TestSaveThatWaitsThroughAGap(t *testing.T) {
	onCampus(t, 3, func(c *campus) {
		a := c.nodes[0]
		for _, gap := range []time.Duration{900, 1200, 2000, 3000, 4000, 5000, 6000, 7000, 15_000, 30_000} {
			gap *= time.Millisecond
			for _, early := range []time.Duration{600 * time.Millisecond, gap} {
				c.cut(a)
				time.AfterFunc(gap, func() { c.drop(nil) })
				time.Sleep(gap - early)
				c.within(3.7, fmt.Sprint("for ", early, " of ", gap), noteSize, c.save(a, noteSize)-early)
				time.Sleep(time.Minute + gap)
			}
		}
	})
}

// In the test above, the phase of the hub's beats decides when the device is held.
func TestSaveThatIsHeldAsAGapEnds(t *testing.T) {
	onCampus(t, 3, func(c *campus) {
		const gap, early = 900 * time.Millisecond, 600 * time.Millisecond
		a := c.nodes[0]
		for _, hold := range []struct {
			what  string
			after time.Duration // the end of the gap
		}{
			{"a handshake is sent again before the next ping", -199500 * time.Microsecond},
			{"the members have begun to fetch it from the depot", 25 * time.Millisecond},
		} {
			c.cut(a)
			time.AfterFunc(gap, func() { c.drop(nil) })
			time.AfterFunc(gap+hold.after, a.Woke)
			time.Sleep(gap - early)
			c.within(3.7, hold.what, noteSize, c.save(a, noteSize)-early)
			time.Sleep(time.Minute)
		}
	})
}

func TestSavesWhileAnotherDeviceIsEvicted(t *testing.T) {
	onCampus(t, 8, func(c *campus) {
		const size = 90_000
		a := c.nodes[0]
		for _, lost := range c.nodes[3:] {
			lost.down()
		}
		var slowest []time.Duration
		for i, lost := range c.nodes[3:] {
			time.Sleep(10 * time.Second)
			evicted := make(chan error)
			time.AfterFunc(time.Second+time.Duration(i)*campusLink.Floor(size)/5, func() {
				_, err := c.helpdesk.Evictor.Evict(a.ctx(), "user", lost.Name())
				evicted <- err
			})
			var worst time.Duration
			for began := time.Now(); time.Since(began) < 2500*time.Millisecond; {
				worst = max(worst, c.save(a, size))
			}
			a.check(<-evicted)
			slowest = append(slowest, worst)
		}
		// Now and then both of its links have wraps on their way, and both must be reset.
		c.within(2.2, "the slowest save, in a typical eviction", size, median(slowest))
	})
}

// The hubs are out of reach, and the sponsor has missed the eviction of a laptop that is not.
func TestSponsorAndNewcomerWaitForAllButEachOther(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, thief, newcomer := c.nodes[0], c.nodes[1], c.add()
		c.cut(a, newcomer)
		time.Sleep(time.Minute)
		thief.down()
		must.Get(c.helpdesk.Evictor.Evict(a.ctx(), "user", thief.Name()))
		c.cut(a, newcomer, thief)
		began := time.Now()
		if newcomer.join(a, "new", false); time.Since(began) > time.Second {
			t.Errorf("the join took %v", time.Since(began))
		}
		c.within(5, "beside the newcomer", noteSize, c.save(a, noteSize))
		a.put("secret", "written after the eviction", replica.Synced)
		thief.up()
		time.Sleep(clearance.Patience / 2)
		c.requireNoLoot(thief)
	})
}

// A newcomer is spared the wait in its first run only.
func TestNewcomerThatRestartsWaitsForItsSponsorToo(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		thief := c.nodes[1]
		newcomer := c.add().join(thief, "new", false)
		settle(c.nodes...)
		c.cut(newcomer.down(), thief)
		must.Get(c.helpdesk.Evictor.Evict(thief.ctx(), "user", thief.Name()))
		newcomer.up().put("secret", "written after the eviction", replica.Saved)
		time.Sleep(clearance.Patience / 2)
		c.requireNoLoot(thief)
	})
}

func TestDatagramsAloneBringAnEvictionBeforeTheThievesGetAFile(t *testing.T) {
	onCampus(t, 4, func(c *campus) {
		a, thieves := c.nodes[0].down(), c.nodes[1:]
		c.cut(thieves...)
		for _, thief := range thieves {
			must.Get(c.helpdesk.Evictor.Evict(a.ctx(), "user", thief.Name()))
		}
		time.Sleep(time.Minute)
		c.drop(func(from, to netip.AddrPort, udp bool) bool {
			query := udp && (from.String() == a.cfg.Listen || to.String() == a.cfg.Listen)
			return c.isHub(from) != c.isHub(to) && !query
		})
		a.up().put("secret", "written after the eviction", replica.Saved)
		time.Sleep(clearance.Patience / 2)
		for _, thief := range thieves {
			c.requireNoLoot(thief)
		}
	})
}

func TestOneEvictionIsSeenInTwoRoundTrips(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, lost := c.nodes[0].down(), c.nodes[1].down()
		must.Get(c.helpdesk.Evictor.Evict(a.ctx(), "user", lost.Name()))
		a.up()
		if time.Sleep(campusLink.RTT * 22 / 10); a.Log().Live(lost.ID()) {
			t.Error("it has not heard")
		}
	})
}

func TestADeviceWhoseMembersAreOffHearsSoonAfterAGap(t *testing.T) {
	onCampus(t, 3, func(c *campus) {
		a, lost := c.nodes[0], c.nodes[1].down()
		c.nodes[2].down()
		c.cut(a)
		must.Get(c.helpdesk.Evictor.Evict(a.ctx(), "user", lost.Name()))
		time.Sleep(time.Minute)
		// as at a hub with a queue of handshakes
		c.drop(func(from, to netip.AddrPort, udp bool) bool { return !udp && c.isHub(from) != c.isHub(to) })
		if time.Sleep(250*time.Millisecond + 4*campusLink.RTT); a.Log().Live(lost.ID()) {
			t.Error("it has not heard")
		}
	})
}

func TestAHubThatCannotAskTheKeepersFreesNobody(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, thief := c.nodes[0].down(), c.nodes[1]
		side := map[string]bool{a.cfg.Listen: true, thief.cfg.Listen: true, c.keepers()[0].Addr: true}
		c.drop(func(from, to netip.AddrPort, _ bool) bool { return side[from.String()] != side[to.String()] })
		must.Get(c.helpdesk.Evictor.Evict(a.ctx(), "user", thief.Name()))
		a.up().put("secret", "written after the eviction", replica.Saved)
		time.Sleep(clearance.Patience / 2)
		c.requireNoLoot(thief)
	})
}

func TestATransferOnPolicedUDPTakesTCPIfThatIsFaster(t *testing.T) {
	for _, tcp := range []float64{20, 1} {
		t.Run(fmt.Sprint(tcp, " Mbit"), func(t *testing.T) {
			onCampus(t, 2, func(c *campus) {
				policed := campusLink
				policed.Policer = 2
				c.udp.Reshape(policed)
				c.tcp.Store(&wan.Shape{Mbit: tcp})
				took := c.save(c.nodes[0], 8<<20)
				if quic := c.nodes[0].Peers()[0].QUIC; quic != (tcp < policed.Policer) || !quic && took > 15*time.Second {
					t.Errorf("after %v, on QUIC: %v", took, quic)
				}
			})
		})
	}
}

// requireNoLoot stops a thief, and fails if its disk has the file "secret".
func (c *campus) requireNoLoot(thief *node) {
	c.t.Helper()
	d := must.Get(OpenForExport(thief.down().cfg))
	defer d.Close()
	if _, err := d.Files().Open(thief.ctx(), "secret"); !errors.Is(err, fs.ErrNotExist) {
		c.t.Errorf("the thief opens the new file: %v", err)
	}
}

func TestAJoinJustAfterBothAreCutOffDoesNotWaitForTheHubs(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		newcomer, began := c.add(), time.Now()
		c.cut(c.nodes...)
		if newcomer.join(c.nodes[0], "new", false); time.Since(began) > time.Second {
			t.Errorf("the join took %v", time.Since(began))
		}
	})
}
