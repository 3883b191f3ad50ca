package hub_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/test/hubtest"
)

func expectRefusal(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("got %v, want a refusal with %q", err, reason)
	}
}

func (g *guarded) expectSeal(want string) {
	g.t.Helper()
	devices, err := g.o.Admin.Fleet.Devices(g.t.Context(), "ann")
	if len(devices) != 1 || devices[0].Seal != want {
		g.t.Fatalf("got %+v, %v, want the seal %q", devices, err, want)
	}
}

// retire removes and stops some hubs, one at a time.
func (g *guarded) retire(hubs ...*hubtest.Hub) {
	for _, h := range hubs {
		g.o.Check(g.o.Admin.Operator.ChangeHubs(g.t.Context(), []string{h.Addr}, nil))
		g.o.Pass(5 * time.Second)
		h.Stop()
		g.restoreShares()
	}
}

func TestAThirdHubWaitsForBothThatHoldWholeShares(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		guard(t, o, o.Circle("ann", "laptop")...)
		o.Cut("hub1", "hub2", "admin")
		change := admin.HubChange{Add: []string{"hub3:7400"}}
		expectRefusal(t, o.Admin.Operator.Relist(t.Context(), change), "whole unlock shares")
		change.Without = []string{"hub1:7400"}
		o.Check(o.Admin.Operator.Relist(t.Context(), change))
	})
}

func TestANewHubWaitsForTheLastToStart(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		guard(t, o, o.Circle("ann", "laptop")...)
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub4:7400"}))
		expectRefusal(t, o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub5:7400"}), "never to have started")
		o.AddHub("hub4:7400")
		o.Pass(5 * time.Second)
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub5:7400"}))
	})
}

func TestNoHubErasesItsPiecesForANewKeyWhileAnotherIsAway(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		guard(t, o, o.Circle("ann", "laptop")...)
		o.Hubs[1].Stop()
		addr := []string{o.Hubs[0].Addr}
		expectRefusal(t, o.Admin.Operator.ChangeHubs(t.Context(), addr, addr), "may leave too few")
	})
}

func TestSleepersSharesAreKeptAfterThePolicyHasEnded(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		o.Check(o.Admin.Locking.SetPolicy(t.Context(), org.UnlockLocal))
		o.Hubs[1].Stop()
		addr := []string{o.Hubs[0].Addr}
		expectRefusal(t, o.Admin.Operator.ChangeHubs(t.Context(), addr, addr), "may leave too few")
		g.expectOpens(true)
	})
}

func TestAHubWhoseDiskHangsIsRemovedOnlyOnceStopped(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		hung := o.Hubs[0]
		gate := gateDisk(o, hung)
		func() {
			gate <- struct{}{}
			defer func() { <-gate }()
			o.Pass(time.Minute)
			expectRefusal(t, o.Admin.Operator.ChangeHubs(t.Context(), []string{hung.Addr}, nil), "stop it first")
		}()
		hung.Stop()
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{hung.Addr}, nil))
	})
}

func TestTheOnlyHubKeepsItsSharesForItsNewKey(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		g, old := guard(t, o, o.Circle("ann", "laptop")...), o.Hubs[0]
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{old.Addr}, []string{old.Addr}))
		o.Pass(5 * time.Second)
		old.Stop()
		h := o.AddHub(old.Addr)
		h.Stop()
		h.Disk = old.Disk
		restart(o, h)
		g.expectOpens(true)
		g.expectSeal(admin.Sealed)
	})
}

func TestHubsThatAloneHaveACircleAreNotRemoved(t *testing.T) {
	for _, lone := range []int{1, 2} {
		t.Run(fmt.Sprint(lone), func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				var addrs []string
				for _, h := range o.Hubs[:lone] {
					addrs = append(addrs, h.Addr)
					for _, other := range o.Hubs[lone:] {
						o.Cut(other.Host, h.Host, "laptop")
					}
				}
				d := o.Circle("ann", "laptop")[0]
				o.Check(d.Flush(t.Context()))
				d.Stop()
				expectRefusal(t, o.Admin.Operator.ChangeHubs(t.Context(), addrs, nil), "stop it first")
				o.Heal()
				o.Pass(30 * time.Second)
				o.Check(o.Admin.Operator.ChangeHubs(t.Context(), addrs, nil))
				if devices, err := o.Admin.Fleet.Devices(t.Context(), "ann"); len(devices) != 1 {
					t.Fatalf("got %v, %v", devices, err)
				}
			})
		})
	}
}

func TestAHubThatHasGoneTakesNoAllowanceWithIt(t *testing.T) {
	for _, hubs := range []int{1, 3} {
		t.Run(fmt.Sprint(hubs), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "laptop")...)
				g.renew(1) // So every keeper has some word of a break, which is no word on the present seal.
				g.renew(0)
				g.addKeepers(1)
				added := o.Hubs[hubs]
				stayed := slices.DeleteFunc(o.Ranked(g.Device), func(h *hubtest.Hub) bool { return h == added })
				o.Cut("laptop", stayed[0].Host, stayed[hubs-1].Host)
				g.request.Offline = time.Hour
				g.expectOpens(true)
				o.Heal()
				if g.retire(added); hubs > 1 {
					stayed[1].Stop()
				}
				if g.expectSeal(admin.MaybeSealed); hubs > 1 {
					restart(o, stayed[1])
				}
				g.renew(0)
				g.expectSeal(admin.Sealed)
			})
		})
	}
}

func TestALaptopThatSleepsWithNoWordIsNotCalledUnlocked(t *testing.T) {
	for sleeps, want := range map[bool]string{true: share.Unknown, false: share.Yes} {
		t.Run(fmt.Sprint(sleeps), func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "laptop")...)
				o.Start(g.Device)
				o.Pass(time.Minute)
				if sleeps {
					o.Cut("laptop", o.Hubs[0].Host, o.Hubs[1].Host, o.Hubs[2].Host)
				}
				o.Pass(time.Second)
				lost, answer := time.Now(), ""
				for range 40 {
					answer = must.Get(must.Get(o.Admin.Locking.Locks(t.Context(), "ann", "laptop"))[0].Since(lost)).UnlockedSince
					if answer != share.Unknown && answer != want {
						t.Fatalf("after %v the answer is %s", time.Since(lost), answer)
					}
					o.Pass(time.Second)
				}
				if answer != want {
					t.Errorf("in the end it is %s", answer)
				}
			})
		})
	}
}

func TestHubsThatHaveGoneHideNoUnlock(t *testing.T) {
	for _, size := range []struct{ hubs, added int }{{1, 1}, {3, 2}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			hubtest.Run(t, size.hubs, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "laptop")...)
				word := share.Locked{Home: g.hubs.Home, Spell: share.Spell{}.Name(), Seal: share.Seal{Closed: g.generation}}
				o.Check(g.hubs.Report(t.Context(), share.Sign(word, g.Key)))
				o.Pass(time.Minute)
				lost := time.Now()
				expect := func(want string) {
					t.Helper()
					if l := must.Get(must.Get(o.Admin.Locking.Locks(t.Context(), "ann", "laptop"))[0].Since(lost)); l.UnlockedSince != want {
						t.Fatalf("got %+v, want %s", l, want)
					}
				}
				expect(share.No)
				g.addKeepers(size.added)
				for _, h := range o.Hubs[:size.hubs] {
					o.Cut("laptop", h.Host)
				}
				g.request.Spell = share.NewSpell()
				g.expectOpens(true)
				g.retire(o.Hubs[size.hubs:]...)
				expect(share.Unknown)
			})
		})
	}
}

func TestAHubRefusesAnotherHubsHome(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		for i, h := range o.Hubs[:2] {
			h.Stop()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			err := hub.Run(ctx, hub.Config{File: must.Get(o.Admin.Operator.HubConfig(o.Hubs[1-i].Addr)), Disk: h.Disk, Network: o.Host(h.Host)})
			cancel()
			expectRefusal(t, err, "belongs to the hub "+h.Addr)
		}
		restart(o, o.Hubs...)
		g.expectOpens(true)
	})
}

func TestACopysNewKeysDoNotSealTheOriginal(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		spare := *g
		spare.copied = true
		g.request.Offline, g.request.Noted = time.Hour, true
		g.expectOpens(true)
		for range 2 {
			spare.renew(0)
			g.expectSeal(admin.Allowed)
		}
		g.generation = spare.generation
		g.renew(0)
		g.expectSeal(admin.Sealed)
	})
}

func TestAKeeperThatStartsAgainKnowsWhetherTheOriginalIsExposed(t *testing.T) {
	for name, startAgain := range map[string]func(*guarded){
		"restored": func(g *guarded) {
			for _, h := range g.o.Hubs {
				h.Stop()
				copied := g.t.TempDir()
				g.o.Check(os.CopyFS(copied, os.DirFS(string(h.Disk.(disk.Dir)))))
				h.Disk = disk.Dir(copied)
				restart(g.o, h)
				g.o.Pass(10 * time.Second)
			}
		},
		"lapsed": func(g *guarded) { g.addKeepers(1); g.retire(g.o.Hubs[3]) },
	} {
		for _, want := range []string{admin.Allowed, admin.Sealed} {
			t.Run(name+" "+want, func(t *testing.T) {
				hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
					g := guard(t, o, o.Circle("ann", "laptop")...)
					g.request.Offline, g.request.Noted = time.Hour, true
					o.Cut("laptop", o.Ranked(g.Device)[0].Host) // So the last keeper, whose account will lapse, notes it.
					g.expectOpens(true)
					if o.Heal(); want == admin.Sealed {
						g.renew(0)
					}
					startAgain(g)
					g.copied = true
					g.renew(0)
					g.expectSeal(want)
				})
			})
		}
	}
}

func TestAnEvictedHomesPleaIsNoLostShare(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
		o.Check(o.Admin.Colleagues.Add("away", func([]byte) error { return nil }))
		o.Evict("ann", "laptop")
		g.expectOpens(false)
		o.Pass(2 * time.Minute)
		g.restoreShares()
	})
}

func TestTheFeedHasAGapForEachHubThatWentUnread(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		g, f := guard(t, o, o.Circle("ann", "laptop")...), &follower{t: t, admin: o.Admin}
		expectGaps := func(want int) {
			t.Helper()
			if lines := strings.Join(f.read(), "\n"); strings.Count(lines, "gap hub:") != want {
				t.Fatalf("want %d gaps in:\n%s", want, lines)
			}
		}
		g.retire(o.Hubs[:2]...)
		expectGaps(2)
		g.addKeepers(1)
		g.retire(o.Hubs[4])
		expectGaps(1)
		expectGaps(0)
	})
}

func TestRemovingAllItsKeepersDoesNotUnsealAHome(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		o.Evict("ann", "laptop")
		for _, h := range o.Ranked(g.Device)[:3] {
			o.Pass(time.Minute)
			o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{h.Addr}, nil))
			o.Pass(time.Minute)
			h.Stop()
		}
		if d := must.Get(o.Admin.Fleet.Devices(t.Context(), "ann"))[0]; d.Seal != admin.MaybeSealed {
			t.Fatalf("got %+v", d)
		}
	})
}

func TestAKeeperThatMissedAnAllowanceDoesNotHideIt(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		hubs := o.Ranked(g.Device)
		g.request.Offline, g.request.Noted = time.Hour, true
		g.expectOpens(true)
		o.Cut(g.Name, hubs[0].Host)
		o.Distance(g.Name, hubs[2].Host, 50*time.Millisecond)
		g.request.Offline, g.request.Noted = 0, false // A backup is read.
		g.expectOpens(true)
		if d := must.Get(o.Admin.Fleet.Devices(t.Context(), "ann"))[0]; d.Seal != admin.Allowed || d.OfflineUntil.IsZero() {
			t.Fatalf("got %+v", d)
		}
	})
}

func TestAShareThatUnreachedHubsCouldGiveIsNotSealedUntilItIsRenewed(t *testing.T) {
	for _, c := range []struct {
		hubs, removed   int
		reached, sealed bool
	}{{2, 1, false, false}, {2, 1, true, true}, {3, 1, false, true}, {5, 2, false, false}, {5, 2, true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			hubtest.Run(t, c.hubs, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "laptop")...)
				sealed := func() bool { return must.Get(o.Admin.Fleet.Devices(t.Context(), "ann"))[0].Seal == admin.Sealed }
				for _, h := range o.Ranked(g.Device)[:c.removed] {
					if !c.reached {
						h.Stop()
					}
					o.Pass(time.Minute)
					o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{h.Addr}, nil))
					o.Pass(time.Minute)
					g.generation-- // The device runs, and gives its keepers the same share.
					g.renew(0)
				}
				if sealed() != c.sealed {
					t.Fatalf("the device counts as sealed: %v", sealed())
				}
				if g.renew(0); !sealed() {
					t.Fatal("a new share does not seal it")
				}
				g.expectOpens(true)
			})
		})
	}
}
