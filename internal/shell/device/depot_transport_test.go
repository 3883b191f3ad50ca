package device

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/test/wan"
)

func TestACallOnTCPTriesQUICOnlyOnceItHasAUseForIt(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		const size = 500_000
		a, _ := c.nodes[0].down(), c.nodes[1].down()
		c.filterUDP(func(packet []byte) bool { return packet[0] == 0 })
		a.up()
		time.Sleep(20 * time.Second)
		var handshakes atomic.Int64
		byUDP := c.filterUDP(func(packet []byte) bool {
			if isHandshake(packet) {
				handshakes.Add(1)
			}
			return true
		})
		time.Sleep(idleUpgrade / 2)
		if c.deposit(a, 100); handshakes.Load() > 0 {
			c.t.Errorf("an idle device has sent %d packets of handshakes", handshakes.Load())
		}
		c.deposit(a, size)
		time.Sleep(time.Second)
		byUDP.Store(0)
		if c.deposit(a, size); byUDP.Load() < size {
			c.t.Errorf("only %d bytes of the second large save went by UDP", byUDP.Load())
		}
	})
}

func TestAKeeperThatIsSlowBothWaysKeepsItsCallOnQUIC(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		c.deposit(a, noteSize)
		time.Sleep(soundEvery - campusLink.RTT*2)
		c.udp.Reshape(wan.Shape{RTT: 2 * time.Second})
		c.tcp.Store(&wan.Shape{Mbit: 0.025})
		time.Sleep(2 * time.Second)
		c.udp.Reshape(campusLink)
		c.tcp.Store(nil)
		time.Sleep(5 * time.Second)
		if a.Hub().UDPRest() > 0 {
			c.t.Error("the device has given UDP up")
		}
	})
}

func TestADeviceThatWakesPassesOverAFrozenSite(t *testing.T) {
	for name, passes := range map[string]bool{"with UDP": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			onCampus(t, 2, func(c *campus) {
				a, _ := c.nodes[0].down(), c.nodes[1].down()
				for i, hub := range c.keepers() {
					a.check(c.helpdesk.Operator.SetSite(a.ctx(), hub.Addr, fmt.Sprint("site", i)))
				}
				c.filterUDP(func([]byte) bool { return passes })
				a.up()
				time.Sleep(10 * time.Second)
				a.Woke()
				time.Sleep(10 * time.Second)
				own := a.Hub().Attached()
				c.freeze(own)
				defer c.freeze("")
				c.cut(a)
				time.Sleep(time.Minute)
				c.drop(nil)
				a.Woke()
				time.Sleep(firstWordWait / 2)
				if a.Replica().Depot().Open == 0 {
					c.t.Error("the device has no depot")
				}
				if status := a.Hub().Status(); status.Hub == own || status.Hub == "" {
					c.t.Errorf("its hub is %+v", status)
				}
			})
		})
	}
}

func TestAWakingDialsOneKeeperIfThatIsWell(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		own := a.Hub().Attached()
		var strayed atomic.Bool
		c.drop(func(from, to netip.AddrPort, udp bool) bool {
			if !udp && from.String() == a.cfg.Listen && c.isHub(to) && to.String() != own {
				strayed.Store(true)
			}
			return false
		})
		c.tap.Store(new(func(packet []byte, _, to netip.AddrPort) bool {
			if isHandshake(packet) && c.isHub(to) && to.String() != own {
				strayed.Store(true)
			}
			return true
		}))
		a.Woke()
		time.Sleep(10 * time.Second)
		if strayed.Load() {
			c.t.Error("another keeper was dialled")
		}
	})
}

func TestSavesDoNotWaitForTheDialOfAMove(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		own := a.Hub().Attached()
		c.freeze(own)
		a.Woke()
		time.Sleep(5 * time.Second)
		c.freeze("")
		c.filterUDP(func(packet []byte) bool { return !isHandshake(packet) }) // So the dial takes over eight round trips.
		var worst time.Duration
		for moved := 0; moved < 300; time.Sleep(campusLink.RTT / 2) {
			worst = max(worst, c.deposit(a, 100))
			if a.Hub().Attached() == own {
				moved++
			}
		}
		c.atMost("the slowest deposit", worst, 5*campusLink.RTT)
	})
}
