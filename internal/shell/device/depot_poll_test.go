package device

import (
	"net/netip"
	"testing"
	"time"

	"lockbox/internal/replica"
)

// apart has each of two devices reach only a keeper of its own. With slow, the keepers do not reach each other either.
func (c *campus) apart(slow bool) {
	own := map[string]string{c.nodes[0].cfg.Listen: c.keepers()[0].Addr, c.nodes[1].cfg.Listen: c.keepers()[1].Addr}
	c.drop(func(from, to netip.AddrPort, _ bool) bool {
		if c.isHub(from) && c.isHub(to) {
			return slow
		}
		return own[from.String()] != to.String() && own[to.String()] != from.String()
	})
}

func TestSyncWaitsForADepositThatIsOnItsWayBetweenKeepers(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0], c.nodes[1]
		c.apart(false)
		time.Sleep(2 * time.Minute)
		c.apart(true)
		a.put("f", "new", replica.Deposited)
		a.down()
		defer time.AfterFunc(time.Second, func() { c.apart(false) }).Stop()

		defer b.Replica().PollKeepers()()
		barrier, err := b.Files().SyncWith(b.ctx(), replica.Deposited, 0)
		if err != nil {
			c.t.Fatal(err)
		}
		if depot, err := b.Replica().Collected(barrier); depot == "" || err != nil || b.Replica().Depot().Short {
			c.t.Errorf("it has collected from %q, with %v and %+v", depot, err, b.Replica().Depot())
		}
		if _, err := b.Files().Stat(b.ctx(), "f"); err != nil {
			c.t.Errorf("the sync has passed, and then: %v", err)
		}
		b.reads("f", "new")
	})
}

func TestSyncDialsTheDepotAgainWhateverTheLastDialFound(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		a, b := c.nodes[0], c.nodes[1]
		c.cut(b)
		a.put("f", "new", replica.Deposited)
		a.down()
		for time.Sleep(3 * time.Minute); !b.Replica().Depot().Absent; {
			time.Sleep(time.Second)
		}
		c.drop(nil)
		b.SeekDepot()
		if asked, err := b.Replica().Collect(b.ctx()); asked == nil {
			c.t.Fatalf("no depot was asked: %v", err)
		}
		b.reads("f", "new")
	})
}
