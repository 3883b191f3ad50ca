package device

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
)

func (c *campus) allowRescues(on bool) {
	must.Get(0, c.helpdesk.Operator.SetRescuePolicy(c.t.Context(), func(p admin.RescuePolicy) admin.RescuePolicy { p.On = on; return p }))
}

// withStandby runs a test on a campus whose first device has made one.
func withStandby(t *testing.T, devices int, test func(*campus)) {
	onCampus(t, devices, func(c *campus) {
		c.allowRescues(true)
		c.nodes[0].standbyOn()
		time.Sleep(10 * time.Second)
		test(c)
	})
}

func (n *node) standbyOn() {
	n.t.Helper()
	_, err := n.Owner().StandbyOn(n.ctx(), n.phrase)
	n.check(err)
	n.awaitRescuable()
}

func (n *node) awaitRescuable() {
	n.t.Helper()
	n.eventually("had a standby that works", func() bool { return n.Status().Rescue.Works })
}

// rescue returns one that the helpdesk approves, and whose user has just lost some devices.
func (c *campus) rescue(lost ...*node) Rescue {
	since := map[circle.DeviceID]time.Time{}
	for _, n := range lost {
		since[n.ID()] = time.Now()
	}
	return Rescue{
		Host: c.keepers()[0].Addr, User: "user", Name: "new", Phrase: c.nodes[0].phrase,
		Code: func(code string) { go c.approve(code) },
		Lost: func(*circle.Log, circle.DeviceID, time.Time) (map[circle.DeviceID]time.Time, error) {
			return since, nil
		},
	}
}

func (c *campus) approve(code string) {
	m, err := c.helpdesk.Rescues.Find(c.t.Context(), "user", code)
	if err == nil {
		err = c.helpdesk.Rescues.Approve(c.t.Context(), m)
	}
	if err != nil {
		c.t.Error(err)
	}
}

func (n *node) rescuedBy(r Rescue) Rescued {
	n.t.Helper()
	result, err := r.Run(n.ctx(), n.cfg)
	n.check(err)
	n.phrase = r.Phrase
	n.up()
	return result
}

func TestARescuedLaptopDepositsAndTheFolderFollows(t *testing.T) {
	withStandby(t, 2, func(c *campus) {
		laptop, desktop, fresh := c.nodes[0], c.nodes[1], c.add()
		laptop.put("old", "from before", replica.Synced)
		secret := laptop.keysOnDisk().ChunkSecret
		laptop.down()
		desktop.down()
		result := fresh.rescuedBy(c.rescue(laptop))
		if log := fresh.Log(); len(result.Evicted) != 1 || result.PhraseKnown || !result.Standby || log.Live(laptop.ID()) || !log.Live(fresh.ID()) {
			c.t.Fatalf("the rescue gives %+v", result)
		} else if fresh.keysOnDisk().ChunkSecret != secret {
			c.t.Error("the new laptop cuts its chunks differently")
		}
		fresh.put("new", "from the trip", replica.Deposited)
		fresh.down()
		desktop.up().reads("new", "from the trip")
		fresh.up().reads("old", "from before")
		settle(desktop, fresh)
		fresh.awaitRescuable()
	})
}

func TestAMachineWithAWrongClockGoesByTheKeepers(t *testing.T) {
	for name, c := range map[string]struct {
		skew, ago time.Duration
		want      string
	}{
		"slow, until now":     {-48 * time.Hour, 0, "tuesday"},
		"slow, with a span":   {-48 * time.Hour, time.Minute, "tuesday"},
		"fast, before a save": {48 * time.Hour, time.Hour, "monday"},
	} {
		t.Run(name, func(t *testing.T) {
			withStandby(t, 1, func(w *campus) {
				laptop, fresh := w.nodes[0], w.add()
				for _, day := range []string{"monday", "tuesday"} {
					laptop.put("report", day, replica.Saved)
					time.Sleep(40 * time.Minute)
				}
				laptop.down()
				r := w.rescue()
				r.Lost = func(_ *circle.Log, _ circle.DeviceID, now time.Time) (map[circle.DeviceID]time.Time, error) {
					if c.ago == 0 {
						return map[circle.DeviceID]time.Time{laptop.ID(): {}}, nil
					}
					return map[circle.DeviceID]time.Time{laptop.ID(): now.Add(-c.ago)}, nil
				}
				fresh.cfg.Now = func() time.Time { return time.Now().Add(c.skew) }
				if taken := fresh.rescuedBy(r).Taken; taken.CutOff != (c.want == "monday") {
					t.Errorf("it has taken %+v", taken)
				}
				fresh.reads("report", c.want)
			})
		})
	}
}

func TestALoneRescuedLaptopDoesNotCallItsFolderEmpty(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, fresh, second := c.nodes[0].down(), c.add(), c.add()
		must.Get(c.helpdesk.Evictor.Evict(laptop.ctx(), "user", "d0"))
		r := c.rescue() // With no time for the laptop, nothing of its is taken.
		down := c.keepers()[2].Addr
		c.drop(func(from, to netip.AddrPort, _ bool) bool { return from.String() == down || to.String() == down })
		if result := fresh.rescuedBy(r); result.Filled {
			c.t.Error("the rescue says that it has the folder")
		}
		second.join(fresh, "second", false)
		time.Sleep(time.Minute)
		fresh.down().up()
		time.Sleep(time.Minute)
		for _, n := range []*node{fresh, second} {
			if _, err := n.Files().Stat(n.ctx(), "old"); !errors.Is(err, replica.ErrCatchingUp) || !n.Status().Rescue.AwaitsFolder {
				c.t.Errorf("%s, asked for a file: %v", n.Name(), err)
			}
		}
		fresh.check(fresh.AcceptEmptyFolder())
		settle(fresh.down().up(), second)
		if _, err := second.Files().Stat(second.ctx(), "old"); !errors.Is(err, fs.ErrNotExist) {
			c.t.Errorf("once that is accepted: %v", err)
		}
	})
}

func TestARescueThatIsCutShortKeepsItsApproval(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, fresh, errTypo := c.nodes[0].down(), c.add(), errors.New("typo")
		r := c.rescue(laptop)
		lost := r.Lost
		r.Lost = func(*circle.Log, circle.DeviceID, time.Time) (map[circle.DeviceID]time.Time, error) {
			return nil, errTypo
		}
		if _, err := r.Run(fresh.ctx(), fresh.cfg); !errors.Is(err, errTypo) {
			c.t.Fatal(err)
		}
		r.Code, r.Lost = nil, lost
		for step := int64(0); ; step++ {
			cfg, dies := fresh.cfg, &dying{FS: disk.Dir(fresh.cfg.Home)}
			dies.left.Store(step)
			cfg.Disk = dies
			if _, err := r.Run(fresh.ctx(), cfg); err == nil {
				break
			} else if !errors.Is(err, errCrash) {
				c.t.Fatalf("after a crash at step %d: %v", step, err)
			}
		}
		fresh.rescuedBy(r)
		if log := fresh.Log(); log.Len() != 4 || !log.Live(fresh.ID()) || log.Live(laptop.ID()) {
			c.t.Errorf("the log has %d records, and the members %v", log.Len(), log.Members())
		}
	})
}

func TestARescueWithoutThePhraseOrAnApprovalChangesNothing(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, fresh := c.nodes[0], c.add()
		before, wrong, unapproved := laptop.Log().Epoch(), c.rescue(laptop), c.rescue(laptop)
		wrong.Phrase, unapproved.Code = must.Get(circle.NewPhrase(bytes.NewReader(make([]byte, 16)))), nil
		for want, r := range map[error]Rescue{unlock.ErrWrongPhrase: wrong, unlock.ErrNotApproved: unapproved} {
			if _, err := r.Run(fresh.ctx(), fresh.cfg); !errors.Is(err, want) {
				c.t.Errorf("got %v, want %v", err, want)
			}
		}
		if _, err := Start(fresh.cfg); !errors.Is(err, ErrNoDevice) || laptop.Log().Epoch() != before {
			c.t.Errorf("starting the home: %v", err)
		}
		must.Get(laptop.Owner().StandbyOff(laptop.ctx(), laptop.phrase))
		if _, err := c.rescue().Run(fresh.ctx(), fresh.cfg); !errors.Is(err, unlock.ErrNoStandby) {
			c.t.Errorf("with the standby off: %v", err)
		}
	})
}

func TestARescueShutsOutAThiefWhoHasThePhrase(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, accomplice, fresh := c.nodes[0], c.add(), c.add()
		r := c.rescue(laptop)
		time.Sleep(time.Minute)
		accomplice.join(laptop, "accomplice", false)
		laptop.down()
		laptop.cfg.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		laptop.up().standbyOn()
		var phrase string
		r.NewPhrase, r.Forgo = func(p string) error { phrase = p; return nil }, true
		result := fresh.rescuedBy(r)
		if len(result.Evicted) != 3 || !result.PhraseChanged || !result.Standby {
			c.t.Errorf("the rescue gives %+v", result)
		}
		if log := fresh.Log(); len(log.Members()) != 1 || len(log.Standbys()) != 1 || log.Standbys()[0].Sponsor != fresh.ID() {
			c.t.Errorf("%d members and %d standbys are left", len(log.Members()), len(log.Standbys()))
		}
		fresh.awaitRescuable()
		another := c.add()
		if _, err := r.Run(another.ctx(), another.cfg); !errors.Is(err, unlock.ErrWrongPhrase) {
			c.t.Errorf("a rescue with the old phrase: %v", err)
		}
		r = c.rescue()
		r.Phrase = phrase
		another.rescuedBy(r)
	})
}

func TestACautiousTimeDoesNotCostALoneUserTheirFiles(t *testing.T) {
	onCampus(t, 1, func(c *campus) {
		c.allowRescues(true)
		laptop, fresh := c.nodes[0], c.add()
		laptop.put("old", "kept", replica.Saved)
		cautious := c.rescue(laptop)
		time.Sleep(time.Minute)
		laptop.standbyOn()
		time.Sleep(time.Minute)
		laptop.down()
		if _, err := cautious.Run(fresh.ctx(), fresh.cfg); !errors.Is(err, ErrStandbyTooNew) {
			c.t.Errorf("with a time before the user's own standby: %v", err)
		}
		if result := fresh.rescuedBy(c.rescue(laptop)); !result.Filled || result.PhraseKnown {
			c.t.Fatalf("with the true time, the rescue gives %+v", result)
		}
		fresh.eventually("fetched the file", func() bool { return fresh.Status().Inventory.Fetching == 0 })
		fresh.reads("old", "kept")
	})
}

func TestEvictingALostDeviceTakesTheStandbyThatItMadeSince(t *testing.T) {
	withStandby(t, 3, func(c *campus) {
		first, second, desktop, lostAt := c.nodes[0], c.nodes[1], c.nodes[2], time.Now()
		change := must.Get(desktop.Owner().EvictLost(desktop.ctx(), first.ID(), lostAt, desktop.phrase))
		if change.Also != nil || change.PhraseKnown || !desktop.Status().Rescue.Works {
			c.t.Errorf("the standby from before the loss: %+v", change)
		}
		second.down()
		second.cfg.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		second.up().standbyOn()
		desktop.eventually("heard of it", func() bool { s := desktop.Status(); return s.Rescue.Works && s.Epoch == second.Log().Epoch() })
		change = must.Get(desktop.Owner().EvictLost(desktop.ctx(), second.ID(), lostAt, desktop.phrase))
		if len(change.Also) != 1 || !change.PhraseKnown || desktop.Log().HasStandby() {
			c.t.Errorf("one that is dated before it: %+v", change)
		}
	})
}

func TestTwoRescuesAtOnceBothStand(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, one, two, done := c.nodes[0].down(), c.add(), c.add(), make(chan error)
		for _, n := range []*node{one, two} {
			r, ctx := c.rescue(laptop), n.ctx()
			go func() { _, err := r.Run(ctx, n.cfg); done <- err }()
		}
		one.check(errors.Join(<-done, <-done))
		one.up()
		two.up().eventually("met the other", func() bool { return len(two.Online()) == 1 && two.Log().Epoch() == one.Log().Epoch() })
	})
}

func TestARescueUnderTheHubPolicyLeavesNoKeyOnTheDisk(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, fresh := c.nodes[0].down(), c.add()
		must.Get(0, c.helpdesk.Locking.SetPolicy(laptop.ctx(), org.UnlockHub))
		x := &rescuer{Rescue: c.rescue(laptop), owner: must.Get(circle.OwnerKey(laptop.phrase))}
		must.Get(x.admit(fresh.ctx(), fresh.cfg))
		if result := fresh.rescuedBy(x.Rescue); !result.Guarded || !fresh.guardedOnDisk() || !fresh.home.sealed() {
			c.t.Errorf("the rescue gives %+v", result)
		}
		fresh.down().check(filepath.WalkDir(fresh.cfg.Home, func(name string, _ fs.DirEntry, err error) error {
			data, _ := os.ReadFile(name) // A directory has none.
			if bytes.Contains(data, x.by.Sign.Seed()) || filepath.Base(name) == filepath.Base(askingFile) {
				c.t.Errorf("%s has a key", name)
			}
			return err
		}))
	})
}

func TestAnEvictedLaptopThatTurnsUpIsRescuedWithItsFiles(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop := c.nodes[0]
		laptop.put("old", "kept", replica.Saved)
		r := c.rescue()
		if _, err := r.Run(laptop.ctx(), laptop.down().cfg); err == nil {
			c.t.Error("a member's home was rescued")
		}
		must.Get(c.helpdesk.Evictor.Evict(laptop.ctx(), "user", "d0"))
		laptop.up().awaitState(circle.Evicted)
		laptop.down().rescuedBy(r)
		laptop.reads("old", "kept")
	})
}

func TestInitAndANewPhraseMakeAStandby(t *testing.T) {
	onCampus(t, 1, func(c *campus) {
		c.allowRescues(false)
		if _, err := c.nodes[0].Owner().StandbyOn(context.Background(), c.nodes[0].phrase); !errors.Is(err, ErrNoRescues) {
			c.t.Errorf("against the policy: %v", err)
		}
		c.allowRescues(true)
		n := c.add()
		m, phrase, err := Init(n.cfg, "laptop", must.Get(c.helpdesk.Staff.Enrol("other")))
		n.check(errors.Join(err, m.NoStandby))
		if !m.Standby {
			c.t.Error("init made none")
		}
		n.up().awaitRescuable()
		first := n.Status().Rescue.Standby
		proposal := must.Get(n.Owner().ProposePhrase(n.ctx(), phrase))
		if !n.Log().Serves(first) {
			c.t.Error("a proposal has ended the standby")
		}
		n.check(must.Get(n.Owner().ConfirmPhrase(n.ctx(), proposal.ID)).NoStandby)
		n.awaitRescuable()
		if all := n.Log().Standbys(); len(all) != 1 || all[0].ID == first || len(n.Devices()) != 1 {
			c.t.Errorf("the standbys are %v", all)
		}

		c.cut(n)
		before := n.Log().Epoch()
		if _, err := n.Owner().StandbyOn(n.ctx(), proposal.Phrase); err == nil || n.Log().Epoch() != before {
			c.t.Errorf("with no hub in reach: %v", err)
		}
		proposal = must.Get(n.Owner().ProposePhrase(n.ctx(), proposal.Phrase))
		if change := must.Get(n.Owner().ConfirmPhrase(n.ctx(), proposal.ID)); change.NoStandby == nil || n.Log().HasStandby() {
			c.t.Errorf("a new phrase with no hub in reach: %+v", change)
		}
	})
}

func TestAMachineWithNoFolderKeepsTheOnlyWayToIt(t *testing.T) {
	withStandby(t, 1, func(c *campus) {
		laptop, fresh := c.nodes[0], c.add()
		laptop.put("old", "kept", replica.Saved)
		time.Sleep(time.Minute)
		laptop.down()
		again := c.rescue(laptop)
		must.Get(c.helpdesk.Evictor.Evict(laptop.ctx(), "user", "d0"))
		fresh.rescuedBy(c.rescue()) // With no time for the laptop, nothing of its is taken.
		owner, ctx := fresh.Owner(), fresh.ctx()
		if change := must.Get(owner.EvictLost(ctx, laptop.ID(), time.Now().Add(-time.Hour), fresh.phrase)); len(change.Also) > 0 || !change.PhraseKnown {
			c.t.Errorf("an eviction with a cautious time evicts %d more", len(change.Also))
		}
		_, on := owner.StandbyOn(ctx, fresh.phrase)
		_, off := owner.StandbyOff(ctx, fresh.phrase)
		_, phrase := owner.ProposePhrase(ctx, fresh.phrase)
		for i, err := range []error{on, off, phrase} {
			if !errors.Is(err, ErrLastStandby) {
				c.t.Errorf("way %d gives %v", i, err)
			}
		}
		fresh.down().rescuedBy(again)
		fresh.eventually("fetched the file", func() bool { return fresh.Status().Inventory.Fetching == 0 })
		fresh.reads("old", "kept")
		fresh.standbyOn()
	})
}

func TestALogThatOutgrowsAHelloStopsNoEntranceOrDeparture(t *testing.T) {
	withStandby(t, 2, func(c *campus) {
		laptop, leaver, fresh := c.nodes[0], c.nodes[1], c.add()
		for len(bytes.Join(laptop.Log().Since(nil), nil)) < wire.MaxHello {
			laptop.standbyOn()
		}
		settle(laptop, leaver)
		must.Get(0, c.helpdesk.Locking.SetPolicy(laptop.ctx(), org.UnlockHub))
		leaver.eventually("took up the policy", leaver.guardedOnDisk)
		time.Sleep(time.Minute)
		fresh.join(laptop, "fresh", false)

		id := leaver.ID()
		_, _, err := Refound(leaver.down().cfg, "leaver", must.Get(c.helpdesk.Staff.Enrol("other")))
		leaver.check(err)
		laptop.eventually("heard of the departure", func() bool { return !laptop.Log().Live(id) })
	})
}
