package device

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/unlock"
)

// keeps saves a file, and returns once the hubs have it for a rescue.
func (n *node) keeps(name, text string) {
	n.t.Helper()
	n.put(name, text, replica.Saved)
	n.check(n.Flush(n.ctx()))
	time.Sleep(10 * time.Second)
}

func (n *node) fetches(name, text string) {
	n.t.Helper()
	n.eventually("fetched the files", func() bool { return n.Status().Inventory.Fetching == 0 })
	n.reads(name, text)
}

func (n *node) newPhrase() {
	proposal := must.Get(n.Owner().ProposePhrase(n.ctx(), n.phrase))
	n.check(must.Get(n.Owner().ConfirmPhrase(n.ctx(), proposal.ID)).NoStandby)
	n.phrase = proposal.Phrase
}

func TestARescueTakesWhatWasKeptUnderEarlierPhrasesAndStandbys(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, fresh := c.nodes[0], c.add()
		laptop.keeps("thesis", "final")
		laptop.replica.SetPaused(true)
		laptop.newPhrase()
		laptop.standbyOn()
		laptop.newPhrase()
		if in := laptop.Status().Inventory; !in.At.IsZero() {
			c.t.Errorf("with nothing sealed for the new standby, it says %+v", in)
		}
		fresh.rescuedBy(c.rescue(laptop.down()))
		fresh.fetches("thesis", "final")
	})
}

func TestWhatARescueLeavesOutlastsTheThiefsStandbyAndPhrase(t *testing.T) {
	for name, replaces := range map[string]bool{"with a new phrase": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			withStandby(t, 1, func(c *campus) {
				laptop, first, second := c.nodes[0], c.add(), c.add()
				laptop.keeps("notes", "monday")
				r := c.rescue(laptop)
				time.Sleep(time.Minute)
				laptop.standbyOn()
				laptop.keeps("notes", "tuesday")
				laptop.down()
				if replaces {
					r.NewPhrase = func(phrase string) error { laptop.phrase = phrase; return nil }
				}
				result := must.Get(r.Run(first.ctx(), first.cfg))
				if !result.Filled || !result.Taken.CutOff || !result.Standby || result.PhraseChanged != replaces || len(result.Evicted) != 2 {
					c.t.Fatalf("with a time before the standby was replaced, the rescue gives %+v", result)
				}
				time.Sleep(time.Minute)
				r = c.rescue() // The first machine has never started.
				r.Lost = func(*circle.Log, circle.DeviceID, time.Time) (map[circle.DeviceID]time.Time, error) {
					return map[circle.DeviceID]time.Time{laptop.ID(): {}, result.Device: {}}, nil
				}
				second.rescuedBy(r)
				second.fetches("notes", "tuesday")
			})
		})
	}
}

func TestTheRootKeyUndoesTheEvictionOfALoneUsersStandby(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, fresh := c.nodes[0], c.add()
		laptop.keeps("thesis", "final")
		r, locking := c.rescue(laptop), c.helpdesk.Locking
		time.Sleep(time.Minute)
		own := laptop.Status().Rescue.Standby
		laptop.standbyOn()
		must.Get(laptop.Owner().StandbyOff(laptop.ctx(), laptop.phrase))
		if users := must.Get(locking.ReviveStandbys(laptop.ctx())).Back; users != nil {
			c.t.Errorf("a member's own choice is undone, for %q", users)
		}
		laptop.down()
		must.Get(c.helpdesk.Evictor.Evict(laptop.ctx(), "user", "d0"))
		if _, err := r.Run(fresh.ctx(), fresh.cfg); !errors.Is(err, unlock.ErrNoStandby) {
			c.t.Fatalf("before the undo: %v", err)
		}
		if listed := must.Get(c.helpdesk.Rescues.Readiness(laptop.ctx(), "")); len(listed) != 1 || listed[0].Works {
			c.t.Errorf("the admins' list has %+v", listed)
		}
		if users := must.Get(locking.ReviveStandbys(laptop.ctx())).Back; !slices.Equal(users, []string{"user"}) {
			c.t.Fatalf("it is undone for %q", users)
		}
		if result := fresh.rescuedBy(r); !result.PhraseKnown || !fresh.Log().Serves(own) || len(fresh.Log().Standbys()) != 1 {
			c.t.Errorf("the rescue gives %+v, and the standbys %v", result, fresh.Log().Standbys())
		}
		fresh.fetches("thesis", "final")
		fresh.awaitRescuable()
	})
}

func TestAnAdminsOrderToGiveTheFilesUpStands(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop := c.nodes[0]
		laptop.standbyOn()
		last := laptop.Status().Rescue.Standby.String()
		laptop.down()
		must.Get(c.helpdesk.Evictor.Evict(laptop.ctx(), "user", "d0"))
		must.Get(c.helpdesk.Evictor.EvictStandbys(laptop.ctx(), "user", []string{last}, true))
		if users := must.Get(c.helpdesk.Locking.ReviveStandbys(laptop.ctx())).Back; users != nil {
			c.t.Errorf("it is undone for %q", users)
		}
	})
}

func TestARescueAsksEveryKeeperInReach(t *testing.T) {
	for lagging := range 3 {
		t.Run(string(rune('a'+lagging)), func(t *testing.T) {
			withStandby(t, 1, func(c *campus) {
				laptop, fresh, keepers := c.nodes[0], c.add(), c.keepers()
				laptop.keeps("thesis", "draft")
				host := func(h org.Hub) netip.Addr { return netip.MustParseAddrPort(h.Addr).Addr() }
				apart, others := host(keepers[lagging]), []netip.Addr{host(keepers[0]), host(keepers[1]), host(keepers[2])}
				c.drop(func(from, to netip.AddrPort, _ bool) bool { return from.Addr() == apart || to.Addr() == apart })
				time.Sleep(time.Minute)
				laptop.keeps("thesis", "final")
				laptop.down()
				c.drop(func(from, to netip.AddrPort, _ bool) bool {
					a, b := from.Addr(), to.Addr()
					return a != b && (a == apart || b == apart) && slices.Contains(others, a) && slices.Contains(others, b)
				})
				r := c.rescue(laptop)
				if result := must.Get(r.Run(fresh.ctx(), fresh.cfg)); result.Unasked != nil || len(result.Taken.From) != 3 {
					c.t.Errorf("the rescue gives %+v", result)
				}
				c.drop(func(_, _ netip.AddrPort, _ bool) bool { return false })
				time.Sleep(time.Minute)
				fresh.up().fetches("thesis", "final")
			})
		})
	}
}

func TestARescueNamesTheKeeperThatItCouldNotAsk(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, fresh, down := c.nodes[0], c.add(), c.keepers()[2].Addr
		laptop.keeps("thesis", "final")
		laptop.down()
		c.drop(func(from, to netip.AddrPort, _ bool) bool { return from.String() == down || to.String() == down })
		if result := fresh.rescuedBy(c.rescue(laptop)); !slices.Equal(result.Unasked, []string{down}) {
			c.t.Errorf("the rescue gives %+v", result)
		}
		fresh.fetches("thesis", "final")
	})
}

func TestADeviceKnowsThatItsRescueWasCutShort(t *testing.T) {
	withStandby(t, 2, func(c *campus) {
		laptop, fresh := c.nodes[0], c.add()
		c.nodes[1].down()
		laptop.keeps("thesis", "final")
		x := &rescuer{Rescue: c.rescue(laptop.down()), owner: must.Get(circle.OwnerKey(laptop.phrase))}
		must.Get(x.admit(fresh.ctx(), fresh.cfg))
		if !fresh.up().Status().Rescue.CutShort {
			c.t.Error("it takes the rescue for finished")
		}
		fresh.down().rescuedBy(x.Rescue)
		if _, err := disk.ReadFile(fresh.home.Disk, rescuingFile); err == nil || fresh.Status().Rescue.CutShort {
			c.t.Error("after another run it still does not")
		}
	})
}

func TestAStandbyOfAForgottenPhraseIsOnTheAdminsList(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, rescues := c.nodes[0], c.helpdesk.Rescues
		if listed := must.Get(rescues.Readiness(laptop.ctx(), "")); len(listed) != 0 {
			c.t.Fatalf("at first the list has %+v", listed)
		}
		_, code, err := laptop.Owner().ForgotPhrase(laptop.ctx(), "")
		laptop.check(err)
		must.Get(c.helpdesk.Phrases.Approve(laptop.ctx(), must.Get(c.helpdesk.Phrases.FindRequest(laptop.ctx(), "user", "d0", code))))
		if listed := must.Get(rescues.Readiness(laptop.ctx(), "")); len(listed) != 1 || listed[0].Works {
			c.t.Errorf("the list has %+v", listed)
		}
	})
}
