package device

import (
	"net/netip"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

// admitBackdated has a thief, who has a device and the phrase, admit a machine with both clocks a day behind.
func (c *campus) admitBackdated(stolen *node) *node {
	thiefs := c.add()
	thiefs.cfg.Now = func() time.Time { return time.Now().AddDate(0, 0, -1) }
	stolen.down().cfg.Now = thiefs.cfg.Now
	thiefs.join(stolen.up(), "thief's", false)
	time.Sleep(time.Minute)
	stolen.down()
	return thiefs
}

func TestARescueEvictsABackdatedJoin(t *testing.T) {
	withStandby(t, 2, func(c *campus) {
		laptop, desktop, fresh := c.nodes[0], c.nodes[1].down(), c.add()
		r := c.rescue(laptop)
		time.Sleep(time.Minute)
		thiefs := c.admitBackdated(laptop)
		if result := fresh.rescuedBy(r); !result.PhraseKnown || fresh.Log().Live(thiefs.ID()) || !fresh.Log().Live(desktop.ID()) {
			c.t.Errorf("the rescue evicts %v", result.Evicted)
		}
	})
}

func TestAnOwnerEvictsABackdatedJoin(t *testing.T) {
	for name, hubs := range map[string]bool{"by the hubs' word": true, "by the device's own": false} {
		t.Run(name, func(t *testing.T) {
			onCampus(t, 2, func(c *campus) {
				laptop, desktop := c.nodes[0], c.nodes[1]
				if hubs { // It then hears of the phone only after the loss.
					desktop.down()
				}
				phone := c.add().join(laptop, "phone", false)
				time.Sleep(time.Minute)
				lost := time.Now()
				time.Sleep(time.Minute)
				thiefs := c.admitBackdated(laptop)
				if !hubs {
					desktop.down()
					c.drop(func(from, to netip.AddrPort, _ bool) bool { return c.isHub(from) || c.isHub(to) })
				}
				desktop.up()
				time.Sleep(time.Minute)
				plan := must.Get(desktop.Owner().PlanLoss(desktop.ctx(), laptop.ID(), lost))
				change := must.Get(desktop.Owner().EvictLost(desktop.ctx(), laptop.ID(), lost, desktop.phrase))
				if log := desktop.Log(); len(plan.Suspects) != 1 || !change.PhraseKnown || log.Live(thiefs.ID()) || !log.Live(phone.ID()) {
					t.Errorf("the plan has %v, and the eviction %v", plan.Suspects, change.Also)
				}
			})
		})
	}
}
