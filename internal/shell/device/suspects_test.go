package device

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/storage/sidecar"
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

func TestADeviceThatIsNewerThanTheLossSparesAnOldMember(t *testing.T) {
	for name, upgraded := range map[string]bool{"it has joined since": false, "it has been upgraded since": true} {
		t.Run(name, func(t *testing.T) {
			onCampus(t, 2, func(c *campus) {
				laptop, desktop := c.nodes[0], c.nodes[1]
				phone := c.add().join(laptop, "phone", false)
				time.Sleep(time.Minute)
				lost := time.Now()
				time.Sleep(time.Minute)
				evictor, thiefs := desktop, (*node)(nil)
				if upgraded {
					laptop.down()
					desktop.down()
					home := desktop.cfg.Home
					if err := errors.Join(os.Remove(filepath.Join(home, contactsFile)), os.Chtimes(filepath.Join(home, sidecar.LogName), time.Now(), time.Now())); err != nil {
						t.Fatal(err)
					}
				} else {
					thiefs = c.admitBackdated(laptop)
					evictor = c.add().join(desktop, "fresh", false).down()
				}
				c.drop(func(from, to netip.AddrPort, _ bool) bool { return c.isHub(from) || c.isHub(to) })
				evictor.up()
				time.Sleep(time.Minute)
				change := must.Get(evictor.Owner().EvictLost(evictor.ctx(), laptop.ID(), lost, desktop.phrase))
				if log := evictor.Log(); !log.Live(phone.ID()) || thiefs != nil && log.Live(thiefs.ID()) {
					t.Errorf("it also evicts %v", change.Also)
				}
			})
		})
	}
}

func TestAnUpgradedDevicesSlowClockClearsNoBackdatedJoin(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		laptop, desktop := c.nodes[0], c.nodes[1]
		lost := time.Now()
		time.Sleep(time.Minute)
		written := time.Now().Add(-3 * time.Second)
		thiefs := c.admitBackdated(laptop)
		home := desktop.down().cfg.Home
		if err := errors.Join(os.Remove(filepath.Join(home, contactsFile)), os.Chtimes(filepath.Join(home, sidecar.LogName), written, written)); err != nil {
			t.Fatal(err)
		}
		desktop.up()
		time.Sleep(time.Minute)
		must.Get(desktop.Owner().EvictLost(desktop.ctx(), laptop.ID(), lost, desktop.phrase))
		if desktop.Log().Live(thiefs.ID()) {
			t.Error("the thief's machine stays")
		}
	})
}

func TestAStoppedDeviceEvictsOnTheHubsLogOrWarns(t *testing.T) {
	for name, inReach := range map[string]bool{"with hubs in reach": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			onCampus(t, 2, func(c *campus) {
				laptop, desktop := c.nodes[0], c.nodes[1].down()
				tablet := c.add().join(laptop, "tablet", false)
				time.Sleep(time.Minute)
				lost := time.Now()
				laptop.down()
				time.Sleep(time.Minute)
				c.drop(func(from, to netip.AddrPort, _ bool) bool { return !inReach && (c.isHub(from) || c.isHub(to)) })
				d := must.Get(OpenOffline(desktop.cfg))
				defer d.Close()
				d.FetchLog(desktop.ctx())
				plan := must.Get(d.Owner().PlanLoss(desktop.ctx(), laptop.ID(), lost))
				must.Get(d.Owner().EvictLost(desktop.ctx(), laptop.ID(), lost, desktop.phrase))
				if d.Log().Live(tablet.ID()) != inReach || slices.Contains(plan.Warnings, unconfirmedLog) == inReach {
					c.t.Errorf("the members are %v, after the warnings %q", d.Log().Members(), plan.Warnings)
				}
			})
		})
	}
}

func TestARepeatedEvictionSparesARescuedMachine(t *testing.T) {
	onCampus(t, 1, func(c *campus) {
		laptop, fresh, cautious := c.nodes[0], c.add(), time.Now()
		time.Sleep(time.Minute)
		c.allowRescues(true)
		laptop.standbyOn()
		time.Sleep(time.Minute)
		laptop.down()
		evict := func() []admin.Eviction {
			p := must.Get(c.helpdesk.Evictor.Identify(fresh.ctx(), admin.Clue{User: "user", Device: laptop.ID().String(), Since: cautious}))
			must.Get(c.helpdesk.Evictor.EvictShown(fresh.ctx(), p))
			return must.Get(c.helpdesk.Evictor.EvictSuspects(fresh.ctx(), p))
		}
		evict()
		fresh.rescuedBy(c.rescue(laptop))
		fresh.awaitRescuable()
		if also := evict(); len(also) > 0 {
			c.t.Errorf("the helpdesk's repeat evicts %+v", also)
		}
		phone := c.add().join(fresh, "phone", false)
		phone.awaitRescuable()
		if must.Get(phone.Owner().EvictLost(phone.ctx(), laptop.ID(), cautious, phone.phrase)); !phone.Log().Live(fresh.ID()) {
			c.t.Error("the owner's evicts the machine")
		}
	})
}

func TestADeviceThatEvictsBeforeItsFirstStartGivesItsVersion(t *testing.T) {
	onCampus(t, 1, func(c *campus) {
		laptop, fresh := c.nodes[0], c.add()
		must.Get(Join(fresh.ctx(), fresh.cfg, laptop.invite(), "fresh", false))
		d := must.Get(OpenOffline(fresh.cfg))
		defer d.Close()
		d.FetchLog(fresh.ctx())
		time.Sleep(time.Minute)
		for _, listed := range must.Get(c.helpdesk.Fleet.Devices(fresh.ctx(), "user")) {
			if listed.LastContact.IsZero() || listed.TooOld() {
				t.Errorf("admins are told %+v", listed)
			}
		}
	})
}
