package device

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/test/wan"
)

// The lengths differ so that the heal meets the redials at different points of their cycle.
func TestAForkedCircleAgreesWithinSixSecondsOfAHeal(t *testing.T) {
	for _, enrolled := range []bool{false, true} {
		for _, length := range []time.Duration{180 * time.Second, 181 * time.Second, 182 * time.Second} {
			t.Run(fmt.Sprintf("enrolled-%t-%v", enrolled, length), func(t *testing.T) {
				onCampus(t, 1, func(c *campus) { forkAndHeal(c, enrolled, length) })
			})
		}
	}
}

func forkAndHeal(c *campus, enrolled bool, length time.Duration) {
	laptop := c.nodes[0]
	if !enrolled {
		laptop = c.add().init("laptop", nil)
	}
	join := func(n *node, name string) *node { return n.join(laptop, name, false) }
	desktop, server, lost, tablet := join(c.add(), "desktop"), join(c.add(), "server"), join(c.add(), "lost"), c.add()
	settle(laptop, desktop, server, lost)
	lost.down()
	c.cut(laptop, tablet)
	healAt := time.Now().Add(length)

	join(tablet, "tablet")
	laptop.put("left", "written on one side", replica.Synced)
	desktop.evict(lost)
	desktop.put("right", "written on the other", replica.Synced)
	time.Sleep(time.Until(healAt))
	if s := laptop.Status(); s.PeersOnline != 1 || s.Epoch == desktop.Status().Epoch {
		c.t.Fatalf("the sides were not apart: %+v", s)
	}

	c.drop(nil)
	members := []*node{laptop, desktop, server, tablet}
	laptop.eventually("agreed", func() bool {
		return !slices.ContainsFunc(members, func(n *node) bool {
			return n.Status().Epoch != laptop.Status().Epoch || len(n.Log().Members()) != len(members)
		})
	})
	if took := time.Since(healAt); took > 6*time.Second {
		c.t.Errorf("they agreed %v after the heal", took)
	}
	tablet.reads("right", "written on the other")
	server.reads("left", "written on one side")
}

// It takes about 20 s, and a minute or more if the pings go on. Chance spreads that, so it is tried five times.
func TestALaptopsPingsLeaveASlowLinkRoomForAnEviction(t *testing.T) {
	var waits []time.Duration
	for range 5 {
		farApart(t, 8, office, func(c *farCircle) {
			laptop, lost := c.nodes[7].down(), c.nodes[1].down()
			c.nodes[0].evict(lost)
			time.Sleep(time.Second)
			c.ReshapeAt(farAddr(7), wan.Shape{Mbit: 0.064, RTT: 120 * time.Millisecond, Buffer: 2 * time.Second})
			began := time.Now()
			laptop.up().put("note", strings.Repeat("note", 500), replica.Saved)
			for laptop.Log().Live(lost.ID()) && time.Since(began) < 2*time.Minute {
				time.Sleep(100 * time.Millisecond)
			}
			waits = append(waits, time.Since(began))
		})
	}
	if median(waits) > 45*time.Second || slices.Max(waits) >= 2*time.Minute {
		t.Errorf("it heard after %v", waits)
	}
}
