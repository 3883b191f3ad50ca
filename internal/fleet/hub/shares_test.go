package hub_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
	"lockbox/test/hubtest"
)

// A guarded is the home of a stopped device that follows the hub policy.
type guarded struct {
	*hubtest.Device
	o          *hubtest.Org
	t          *testing.T
	hubs       unlock.Hubs
	request    unlock.Request
	generation share.Generation
	released   bool // its tickets are as 0.2.1 makes them
	copied     bool
}

// guard sets the policy, stops some devices, and has the last take up the policy.
func guard(t *testing.T, o *hubtest.Org, devices ...*hubtest.Device) *guarded {
	o.Check(o.Admin.Locking.SetPolicy(t.Context(), org.UnlockHub))
	for _, d := range devices {
		d.Stop()
	}
	d := devices[len(devices)-1]
	g := &guarded{Device: d, o: o, t: t, request: unlock.Request{Asker: org.NewKey()}}
	g.hubs = unlock.Hubs{Network: o.Host(d.Name), Home: share.HomeOf(d.Log().ID(), d.ID), List: o.Admin.Hubs, Learn: func([]byte) {}}
	g.request.Owner = func() (ed25519.PrivateKey, error) { return slices.Clone(d.Owner), nil }
	g.renew(0)
	return g
}

// renew deposits a new share, of which the device says whether it has been on its disk.
func (g *guarded) renew(broken share.Generation) { g.o.Check(g.deposit(broken)) }

// deposit is renew, but returns the failure of any keeper.
func (g *guarded) deposit(broken share.Generation) error {
	g.generation++
	s := share.Derive([]byte{byte(g.generation)})
	policy := must.Get(g.hubs.Policy(g.t.Context(), "", nil, false))
	ticket := share.Ticket{Home: g.hubs.Home, Asker: org.KeyOf(g.request.Asker), Escrow: must.Get(s.Escrow(g.hubs.Home, policy.Escrow)), Generation: g.generation}
	if !g.released {
		ticket.Pieces = s.Commitments(g.hubs.List(), g.hubs.Home)
	}
	g.request.Plea = wire.Plea{Ticket: share.Sign(ticket, g.Key), Records: g.Log().Since(nil)}
	g.request.Fits = func(other share.Share) bool { return other == s }
	depositor := unlock.Depositor{Key: g.Key, Share: s, Ticket: g.request.Plea.Ticket, Seal: share.Seal{Closed: g.generation, Broken: broken}, Copy: g.copied}
	_, err := g.hubs.Deposit(g.t.Context(), depositor, unlock.Everyone)
	return err
}

func (g *guarded) expectOpens(want bool) {
	g.t.Helper()
	if _, _, err := g.hubs.Fetch(g.t.Context(), g.request); (err == nil) != want {
		g.t.Fatalf("unlocking gives %v", err)
	}
}

func (g *guarded) restoreShares(without ...string) {
	g.t.Helper()
	_, err := g.o.Admin.Locking.RestoreShares(g.t.Context(), without...)
	g.o.Check(err)
}

func empty(o *hubtest.Org, hubs ...*hubtest.Hub) {
	for _, h := range hubs {
		h.Stop()
		h.Empty()
	}
	restart(o, hubs...)
}

func colleague(t *testing.T, o *hubtest.Org, name string) *admin.Admin {
	var file []byte
	o.Check(o.Admin.Colleagues.Add(name, func(f []byte) error { file = f; return nil }))
	return o.Keep(admin.Accept(o.Config(t.TempDir()), file))
}

// addKeepers adds some hubs that become keepers of a device's circle, and gives them their pieces.
func (g *guarded) addKeepers(n int) {
	var addrs []string
	for i := 0; len(addrs) < n; i++ {
		list, addr := *g.o.Admin.Hubs(), fmt.Sprintf("new%d:7400", i)
		list.Hubs = append(slices.Clip(list.Hubs), org.Hub{Addr: addr})
		place := slices.IndexFunc(keepers.Rank(&list, g.Log().ID()), func(h org.Hub) bool { return h.Addr == addr })
		if place <= keepers.Count-n { // It stays a keeper even if the other new ones come before it.
			addrs = append(addrs, addr)
		}
	}
	g.o.Check(g.o.Admin.Operator.ChangeHubs(g.t.Context(), nil, addrs))
	for _, addr := range addrs {
		g.o.AddHub(addr)
	}
	g.o.Pass(5 * time.Second)
	g.restoreShares()
}

func TestAMemberThatJoinedAfterTheLedgersLogUnlocks(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "old", "tablet")
		o.Evict("ann", "tablet")
		g := guard(t, o, d[0], d[1], o.Join(d[0], "new"))
		empty(o, o.Hubs...)
		must.Get(o.Admin.Operator.Refill(t.Context()))
		g.expectOpens(false)
		g.restoreShares()
		g.expectOpens(true)
	})
}

func TestHubsFromBeforeARenewalAreGivenTheNewShare(t *testing.T) {
	for _, hubs := range []int{1, 3} {
		for _, early := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d hubs, restore-shares first: %v", hubs, early), func(t *testing.T) {
				hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
					g := guard(t, o, o.Circle("ann", "laptop")...)
					var backups []string
					for _, h := range o.Hubs {
						h.Stop()
						backups = append(backups, t.TempDir())
						o.Check(os.CopyFS(backups[len(backups)-1], os.DirFS(string(h.Disk.(disk.Dir)))))
					}
					restart(o, o.Hubs...)
					g.renew(1)
					for i, h := range o.Hubs {
						h.Stop()
						h.Disk = disk.Dir(backups[i])
					}
					if restart(o, o.Hubs...); early {
						g.restoreShares()
					}
					g.expectOpens(false)
					g.restoreShares()
					g.expectOpens(true)
				})
			})
		}
	}
}

func TestHubsWithNewKeysAreGivenNewPieces(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		for _, old := range o.Hubs[:2] {
			old.Stop()
			o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{old.Addr}, []string{old.Addr}))
			h := o.AddHub(old.Addr)
			h.Stop()
			h.Disk = old.Disk
			restart(o, h)
			g.restoreShares()
		}
		g.expectOpens(true)
	})
}

func TestFormerKeepersOpenNoEvictedHome(t *testing.T) {
	for _, away := range []bool{false, true} {
		t.Run(fmt.Sprint("they miss the eviction: ", away), func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
				g.addKeepers(2)
				hubs := o.Ranked(g.Device)
				for _, h := range hubs[3:] {
					if away {
						h.Stop()
					}
				}
				o.Evict("ann", "laptop")
				o.Check(o.Admin.Close()) // It would bring the eviction back.
				o.Pass(time.Second)
				for _, h := range hubs[3:] {
					if e := must.Get(vault.New(h.Disk, func() int64 { return 0 }).Get(g.hubs.Home)); !away && e.Piece != nil {
						t.Errorf("%s still has its piece", h.Host)
					}
				}
				empty(o, hubs[:3]...)
				restart(o, hubs[3:]...)
				g.expectOpens(false)
			})
		})
	}
}

func TestAFormerKeeperDoesNotVouchForASeal(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		g.addKeepers(1)
		g.renew(0)
		g.request.Offline = time.Hour
		g.expectOpens(true)
		for _, h := range o.Ranked(g.Device)[:2] {
			empty(o, h)
		}
		if d := must.Get(o.Admin.Fleet.Devices(t.Context(), "ann"))[0]; d.Seal != admin.MaybeSealed {
			t.Fatalf("got %+v", d)
		}
	})
}

func TestRemovingLostHubsOpensNoEvictedHome(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g, sam := guard(t, o, o.Circle("ann", "desk", "laptop")...), colleague(t, o, "sam")
		o.Hubs[0].Stop()
		must.Get(sam.Evictor.Evict(t.Context(), "ann", "laptop"))
		o.Check(sam.Close())
		o.Hubs[1].Stop()
		o.Hubs[2].Stop()
		restart(o, o.Hubs[0])
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{o.Hubs[1].Addr, o.Hubs[2].Addr}, nil))
		g.expectOpens(false)
	})
}

func TestLostSharesWaitForEveryAdminsEvictions(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		lost, member := guard(t, o, o.Circle("ann", "desk", "laptop")...), guard(t, o, o.Circle("bob", "pc")...)
		var file []byte
		o.Check(o.Admin.Colleagues.Add("sam", func(f []byte) error { file = f; return nil }))
		o.Check(o.Admin.Colleagues.Add("away", func([]byte) error { return nil }))
		home := o.Config(t.TempDir())
		sam := o.Keep(admin.Accept(home, file))
		must.Get(sam.Evictor.Evict(t.Context(), "ann", "laptop"))
		o.Check(sam.Close())
		empty(o, o.Hubs...)
		lost.expectOpens(false)
		member.expectOpens(false)
		if _, err := o.Admin.Locking.RestoreShares(t.Context()); !errors.Is(err, admin.ErrForgotten) || !strings.Contains(err.Error(), "away and sam") {
			t.Fatal(err)
		}
		lost.expectOpens(false)
		must.Get(o.Keep(admin.Open(home)).Operator.Refill(t.Context()))
		member.restoreShares("away")
		lost.expectOpens(false)
		member.expectOpens(true)
	})
}

func TestUnderThePolicyOnlyKeepersCompleteAnEviction(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "laptop")
		guard(t, o, d[1])
		for _, h := range o.Ranked(d[0])[1:] {
			h.Stop()
		}
		o.Evict("ann", "laptop")
		if e := o.Eviction("ann"); e.State != admin.Pending || len(e.WaitingFor) > 0 {
			t.Fatalf("got %+v", e)
		}
	})
}

func TestAReleaseOpensOnceThoughAHubMissesItsUse(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
		o.Evict("ann", "laptop")
		g.expectOpens(false)
		must.Get(o.Admin.Locking.Release(t.Context(), "ann", "laptop"))
		away := o.Ranked(g.Device)[1]
		away.Stop()
		g.expectOpens(true)
		restart(o, away)
		g.expectOpens(false)
	})
}

func TestADirectoryThatIsLateEndsNoRelease(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		g, staff := guard(t, o, o.Circle("ann", "desk", "laptop")...), o.Admin.Staff
		o.Check(staff.Rule(t.Context(), admin.Ruling{User: "ann", Suspend: true}))
		due := staff.Standing("ann").Turn
		o.Check(staff.Offboard(t.Context(), must.Get(staff.PreviewOffboarding(t.Context(), "ann"))))
		g.expectOpens(false)
		must.Get(o.Admin.Locking.Release(t.Context(), "ann", "laptop"))
		o.Check(staff.OffboardSuspended(t.Context(), due, func() error { return nil }))
		g.expectOpens(true)
	})
}

func TestARepeatedReleaseOpensOnce(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
		o.Evict("ann", "laptop")
		g.expectOpens(false)
		hubs := o.Ranked(g.Device)
		hubs[0].Stop()
		if _, err := o.Admin.Locking.Release(t.Context(), "ann", "laptop"); err == nil {
			t.Fatal("the absent hub is not named")
		}
		restart(o, hubs[0])
		must.Get(o.Admin.Locking.Release(t.Context(), "ann", "laptop"))
		hubs[0].Stop()
		g.expectOpens(true)
		restart(o, hubs[0])
		g.expectOpens(false)
	})
}

func TestKeepersThatLostTheirRecordsDoNotCallAHomeUnsealed(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		guard(t, o, o.Circle("ann", "desk", "laptop")[1])
		o.Pass(time.Minute)
		empty(o, o.Hubs...)
		if d := must.Get(o.Admin.Fleet.Devices(t.Context(), "ann")); d[0].Seal != admin.Unsealed || d[1].Seal != admin.MaybeSealed {
			t.Fatalf("got %+v", d)
		}
	})
}

func TestAHubThatWasHeldUpDatesNoContactLate(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		gate, d := gateDisk(o, o.Hubs[0]), o.Circle("ann", "laptop")[0]
		gate <- struct{}{}
		must.Get(d.Admit("phone")) // The session waits for the disk to take this.
		o.Pass(time.Second)
		d.Stop()
		stopped := time.Now()
		o.Pass(45 * time.Second)
		<-gate
		o.Pass(time.Second)
		if got := must.Get(o.Admin.Fleet.Devices(t.Context(), "ann"))[0]; got.LastContact.After(stopped) {
			t.Fatalf("it stopped at %v, and is listed as %+v", stopped, got)
		}
	})
}

func TestADamagedLedgerEntryHoldsUpOnlyItsOwnCircle(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		lost, member := guard(t, o, o.Circle("ann", "desk", "laptop")...), guard(t, o, o.Circle("bob", "pc")...)
		e := o.Evict("ann", "laptop")
		o.Check(disk.WriteFile(disk.Dir(o.Home), "ledger/"+e.Circle+"-"+e.ID, []byte("damaged")))
		empty(o, o.Hubs...)
		lost.expectOpens(false)
		member.expectOpens(false)
		if _, err := o.Admin.Locking.RestoreShares(t.Context()); err == nil || !strings.Contains(err.Error(), e.ID) {
			t.Fatal(err)
		}
		lost.expectOpens(false)
		member.expectOpens(true)
	})
}

func TestReleasesWithEachHubDownInTurnOpenOnce(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
		o.Evict("ann", "laptop")
		g.expectOpens(false)
		for _, h := range o.Hubs {
			h.Stop()
			if _, err := o.Admin.Locking.Release(t.Context(), "ann", "laptop"); err == nil {
				t.Fatal("the absent hub is not named")
			}
			restart(o, h)
		}
		o.Hubs[0].Stop()
		g.expectOpens(true)
		restart(o, o.Hubs[0])
		g.expectOpens(false)
	})
}
