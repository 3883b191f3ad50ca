package device

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
)

// A hubDisk has the faults that its campus says.
type hubDisk struct {
	disk.FS
	campus *campus
	addr   string
}

func (d hubDisk) Space() (free, total int64, err error) {
	if cramped := d.campus.cramped.Load(); cramped != nil && slices.Contains(*cramped, d.addr) {
		return 1<<20 + d.campus.crampedLess.Load(), 1 << 30, nil
	}
	return d.FS.Space()
}

func (d hubDisk) Open(name string) (disk.File, error) {
	if strings.HasPrefix(name, "depot/packs/") && d.campus.packsAway.Load() {
		return nil, errors.New("the store does not answer")
	}
	return d.FS.Open(name)
}

func TestADeviceGoesToAKeeperThatHasRoom(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _, keepers := c.nodes[0], c.nodes[1].down(), c.keepers()
		c.deposit(a, noteSize)
		c.cramped.Store(&[]string{keepers[0].Addr, keepers[1].Addr})
		c.atMost("a deposit", c.deposit(a, noteSize), 5*time.Second)
	})
}

func TestADeviceLeavesAKeeperThatSaysItsDiskIsShort(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _, keepers := c.nodes[0], c.nodes[1].down(), c.keepers()
		c.deposit(a, noteSize)
		c.crampedLess.Store(154 << 20) // Its reserves, and room for small saves.
		c.cramped.Store(&[]string{keepers[0].Addr, keepers[1].Addr})
		time.Sleep(2 * time.Minute)
		c.atMost("a deposit", c.deposit(a, 3<<20), 20*time.Second)
	})
}

func TestDepositsGoOnWhileNoKeeperCanReadItsStore(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0], c.nodes[1]
		b.put("ours", "0", replica.Synced) // A new file would wait for the ignore rules that may be in the depot.
		b.down()
		a.put("theirs", "1", replica.Deposited)
		a.down()
		time.Sleep(12 * time.Minute) // The packs are sealed.
		c.packsAway.Store(true)
		b.up().put("ours", "2", replica.Deposited)
		if !b.Replica().Depot().Partial {
			c.t.Error("the depot passes for whole")
		}
		c.packsAway.Store(false)
		time.Sleep(oneWayTime + 5*time.Second)
		b.reads("theirs", "1")
		b.down()
		a.up().reads("ours", "2")
	})
}

func TestACollectorLeavesAKeeperThatHasNoRoom(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		c.nodes[0].put("first", "0", replica.Synced)
		keepers, a, b := c.keepers(), c.nodes[0].down(), c.nodes[1].down()
		for _, n := range slices.Repeat(c.nodes, 3) { // Now b has no note to leave, whose refusal would send it on.
			n.up()
			time.Sleep(10 * time.Second)
			n.down()
		}
		c.cramped.Store(&[]string{keepers[0].Addr, keepers[1].Addr})
		a.up()
		a.put("report", "1", replica.Deposited)
		a.down()
		b.up()
		time.Sleep(10 * lagTime)
		b.reads("report", "1")
	})
}

func TestADeviceReturnsToAKeeperThatHasCaughtUp(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		c.nodes[0].put("first", "0", replica.Synced)
		own, a, b := c.keepers()[0].Addr, c.nodes[0].down(), c.nodes[1].down()
		for _, n := range slices.Repeat(c.nodes, 3) {
			n.up()
			time.Sleep(10 * time.Second)
			n.down()
		}
		c.cramped.Store(&[]string{own})
		a.up().put("report", "1", replica.Deposited)
		a.down()
		b.up()
		time.Sleep(10 * lagTime)
		b.reads("report", "1")
		c.cramped.Store(nil)
		time.Sleep(10 * time.Minute)
		c.depositsAt(b, own)
	})
}

func TestADeviceReturnsToAKeeperThatHasRoomAgain(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, _, own := c.nodes[0], c.nodes[1].down(), c.keepers()[0].Addr
		c.deposit(a, noteSize)
		c.cramped.Store(&[]string{own})
		c.deposit(a, noteSize)
		c.cramped.Store(nil)
		time.Sleep(10 * time.Minute)
		c.depositsAt(a, own)
	})
}

// depositsAt fails unless a device's next deposit goes to one keeper.
func (c *campus) depositsAt(n *node, keeper string) {
	c.t.Helper()
	const size = 500_000
	var got atomic.Int64
	c.tap.Store(new(func(packet []byte, from, to netip.AddrPort) bool {
		if to.String() == keeper && !c.isHub(from) {
			got.Add(int64(len(packet)))
		}
		return true
	}))
	if c.deposit(n, size); got.Load() < size {
		c.t.Errorf("%s got %d bytes of a deposit", keeper, got.Load())
	}
}
