package device

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/shell/clearance"
)

func TestADeviceCollectsAsItWakesWhateverItsLastDialFound(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0], c.nodes[1]
		for _, gap := range []time.Duration{5 * time.Second, 17 * time.Second, 2 * time.Minute} {
			c.cut(b)
			a.put("f", gap.String(), replica.Deposited)
			a.down()
			time.Sleep(gap)
			c.drop(nil)
			began := time.Now()
			b.Woke()
			if asked, err := b.Replica().Collect(b.ctx()); asked == nil {
				c.t.Errorf("no depot was asked after %v: %v", gap, err)
			}
			c.atMost("collecting", time.Since(began), 10*campusLink.RTT)
			b.reads("f", gap.String())
			a.up()
			time.Sleep(time.Minute)
		}
	})
}

func TestTheWaitForAHubDoesNotRunOutWhileThereIsNoNetwork(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0], c.nodes[1].down()
		c.deposit(a, noteSize)
		side := []string{a.cfg.Listen, c.keepers()[0].Addr}
		inside := func(addr netip.AddrPort) bool { return slices.Contains(side, addr.String()) }
		c.drop(func(from, to netip.AddrPort, _ bool) bool { return inside(from) || inside(to) })
		a.Woke()
		time.Sleep(2 * clearance.Patience)
		c.drop(func(from, to netip.AddrPort, _ bool) bool { return inside(from) != inside(to) })
		if took := c.deposit(a, noteSize); took < clearance.Patience {
			c.t.Errorf("the device deposited after %v, though no hub could vouch for its log", took)
		}
	})
}
