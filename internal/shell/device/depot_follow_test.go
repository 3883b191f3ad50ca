package device

import (
	"crypto/rand"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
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

func TestADeviceCallsNoDepotAgainWhileItWritesAnEviction(t *testing.T) {
	onCampus(t, 3, func(c *campus) {
		a, b, lost := c.nodes[0], c.nodes[1].down(), c.nodes[2]
		a.evict(lost)
		time.Sleep(10 * time.Second)
		a.down()
		lost.down()
		var fsync, packets atomic.Int64
		b.cfg.Disk = slowDisk{disk.Dir(b.cfg.Home), &fsync}
		c.tap.Store(new(func(packet []byte, _, to netip.AddrPort) bool {
			if isHandshake(packet) && c.isHub(to) {
				packets.Add(1)
			}
			return packet[0] != 0 // With no queries, only one goroutine waits for the log, and the bubble's clock goes on.
		}))
		b.up()
		fsync.Store(int64(20 * time.Second))
		time.Sleep(2 * time.Second)
		fsync.Store(0)
		early := packets.Load()
		time.Sleep(15 * time.Second)
		if late := packets.Load() - early; late > 0 || !b.Log().Live(lost.ID()) {
			c.t.Errorf("%d packets of handshakes left meanwhile, or the write was quick", late)
		}
		time.Sleep(time.Minute)
		c.deposit(b, noteSize)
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

func TestADeviceThatIsSentAwayAsksAgainBeforeItGivesTheDepotUp(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _ := c.nodes[0], c.nodes[1].down()
		time.Sleep(10 * time.Second)
		own := a.Hub().Attached()
		c.drop(func(from, to netip.AddrPort, _ bool) bool { return from.String() == a.cfg.Listen && to.String() != own })
		c.swamped.Store(&own)
		for data := make([]byte, 50_000); a.Replica().Depot().Open > 0; time.Sleep(100 * time.Millisecond) {
			_, _ = rand.Read(data)
			a.put(rand.Text(), string(data), replica.Saved)
		}
		c.swamped.Store(nil)
		if err := a.Replica().AwaitDepot(c.t.Context()); err != nil {
			c.t.Error(err)
		}
	})
}
