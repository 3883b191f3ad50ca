package hub_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/unlock"
	"lockbox/test/hubtest"
)

func TestEachKeeperInTurnMayLoseAStandbysPiece(t *testing.T) {
	for name, hubs := range map[string]int{"two hubs": 2, "three hubs": 3} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				l := lose(t, o)
				o.Evict("ann", "laptop")
				before := l.expectRescue()
				for _, h := range o.Hubs {
					empty(o, h)
					l.expectHeld(hubs, hubs)
				}
				o.Hubs[0].Stop()
				after := l.ask(before.Rescue) // Its approval has been passed on too.
				if after.expectShare(); !after.rescued.Standbys[0].Lodged.Equal(before.rescued.Standbys[0].Lodged) {
					t.Fatalf("the share's date has become %v", after.rescued.Standbys[0].Lodged)
				}
			})
		})
	}
}

func TestAKeeperThatMissedAStandbyMakesItsPiece(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Cut("laptop", o.Hubs[0].Host)
		l := lose(t, o)
		o.Pass(20 * time.Second)
		l.expectHeld(3, 3)
	})
}

func TestAStandbyThatIsLodgedAtAFoundingWaitsForItsCircleToStart(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Check(o.Admin.Operator.SetRescuing(t.Context(), true, 1<<30))
		l := &loss{t: t, o: o, desk: appoint(t, o, "desk", org.Helpdesk, year)}
		l.laptop = must.Get(hubtest.Found("laptop", must.Get(o.Admin.Staff.Enrol("Ann"))))
		o.Cut("laptop", o.Hubs[0].Host)
		l.standby = must.Get(l.laptop.MakeStandby(t.Context(), o.Host("laptop")))
		restart(o, o.Hubs[1]) // It then sweeps its pieces.
		o.Pass(time.Minute)
		l.expectHeld(2, 2)

		o.Start(l.laptop)
		o.Pass(20 * time.Second)
		l.laptop.Stop()
		l.expectHeld(3, 3)
		l.expectRescue()
	})
}

func TestAKeeperFromABackupIsBelievedOnceTheOthersAgree(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l, backup := lose(t, o), t.TempDir()
		o.Hubs[0].Stop()
		o.Check(os.CopyFS(backup, os.DirFS(string(o.Hubs[0].Disk.(disk.Dir)))))
		o.Hubs[0].Disk = disk.Dir(backup)
		restart(o, o.Hubs[0])
		o.Hubs[1].Stop()
		l.expectRescue()
	})
}

func TestAMembersTicketAndTheRootKeyBringAStandbyBack(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l, home := lose(t, o), disk.Dir(t.TempDir())
		keep := func() wire.Standby {
			o.Start(l.laptop)
			defer l.laptop.Stop()
			o.Pass(time.Second)
			told := l.laptop.Standbys()
			o.Check(l.laptop.Unlocking(o.Host("laptop")).KeepTickets(t.Context(), home, l.laptop.Key, l.laptop.Log(), told))
			return told.Of(l.standby.Home)
		}
		keep()
		empty(o, o.Hubs...)
		must.Get(o.Admin.Operator.Refill(t.Context()))
		if told := keep(); len(told.Holders) != 0 || len(told.Lacking) != 3 {
			t.Fatalf("the member is told %+v", told)
		}
		l.expectHeld(0, 3)
		m := l.ask(l.request())
		o.Check(l.desk.approve(m))
		m.expectRefusal(unlock.ErrNoPieces)
		o.Start(l.laptop)
		must.Get(o.Admin.Locking.RestoreShares(t.Context(), "desk"))
		l.ask(m.Rescue).expectShare()
		if told := l.laptop.Standbys().Of(l.standby.Home); len(told.Holders) != 3 {
			t.Fatalf("the member is still told %+v", told)
		}
	})
}

func TestAStandbysShareFollowsItsKeepers(t *testing.T) {
	for name, hubs := range map[string]int{"from one hub": 1, "from three": 3} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				l := lose(t, o)
				g := &guarded{Device: l.laptop, o: o, t: t}
				g.addKeepers(2)
				restart(o, o.Hubs...) // Former keepers erase their pieces at a sweep.
				o.Pass(5 * time.Second)
				l.expectHeld(3, 3)
				for _, e := range l.entries() {
					if e.Piece != nil && (e.Piece.Whole || e.Standby.Lodged == 0) {
						t.Fatalf("a keeper has %+v of %+v", e.Piece, e.Standby)
					}
				}
				l.expectRescue() // The machine starts from the old list.
			})
		})
	}
}

func TestAnEvictedStandbysPiecesAndTicketOutlastItByThirtyDays(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		o.Check(l.laptop.Evict(&hubtest.Device{ID: l.standby.Home.Device}))
		o.Start(l.laptop)
		l.laptop.Stop()
		o.Check(errors.Join(l.desk.Close(), o.Admin.Close()))
		for _, step := range []struct {
			wait    time.Duration
			tickets int
		}{{0, 3}, {29 * 24 * time.Hour, 3}, {2 * 24 * time.Hour, 0}} {
			for _, h := range o.Hubs {
				h.Stop()
			}
			o.Pass(step.wait)
			restart(o, o.Hubs...)
			l.expectHeld(step.tickets, step.tickets)
		}
	})
}

func TestOffboardingErasesAStandbysTicketThoughThereIsNoMember(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		o.Evict("ann", "laptop")
		o.Check(o.Admin.Staff.Offboard(t.Context(), must.Get(o.Admin.Staff.PreviewOffboarding(t.Context(), "ann"))))
		o.Pass(2 * time.Second)
		l.expectHeld(0, 0)
	})
}

func TestNeitherAMemberNorTheStandbysOwnKeySpoilsItsPieces(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		hubs, s := l.laptop.Unlocking(o.Host("laptop")), l.standby
		if hubs.ReserveStandby(t.Context(), l.laptop.Key, l.laptop.Log(), o.Admin.Operator.KnownRescuing(), share.Draw(), s.Ticket) == nil {
			t.Error("wrong pieces are taken")
		}
		if hubs.ReserveStandby(t.Context(), org.NewKey(), l.laptop.Log(), o.Admin.Operator.KnownRescuing(), s.Share, s.Ticket) == nil {
			t.Error("a stranger's pieces are taken")
		}
		hubs.Home = s.Home
		asker := org.NewKey()
		ticket := share.Sign(share.Ticket{Home: s.Home, Asker: org.KeyOf(asker), Generation: 2}, s.Key)
		own := unlock.Depositor{Key: s.Key, Share: share.Draw(), Ticket: ticket}
		_, _ = hubs.Deposit(t.Context(), own, unlock.Everyone)
		_, _ = hubs.Reserve(t.Context(), own, nil)
		_ = hubs.Withdraw(t.Context(), own)
		for _, plea := range []share.Signed[share.Ticket]{s.Ticket, ticket} {
			request := unlock.Request{Asker: asker, Plea: wire.Plea{Ticket: plea}, Fits: func(share.Share) bool { return true }}
			if _, _, err := hubs.Fetch(t.Context(), request); err == nil {
				t.Error("an unlock is given the share")
			}
		}
		l.expectRescue()
	})
}

func TestStandbysAreNotTakenForALostUnlockPolicy(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		if policy, err := l.laptop.Unlocking(o.Host("new")).Policy(t.Context(), "", nil, false); policy != nil || err != nil {
			t.Fatal(policy, err)
		} else if unlock, err := o.Admin.Locking.Policy(t.Context()); unlock != org.UnlockLocal || err != nil {
			t.Fatal(unlock, err)
		}
	})
}

func TestAStandbysPassReservesTheRescuedMachinesOwnShare(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l, key := lose(t, o), org.NewKey()
		o.Evict("ann", "laptop")
		hubs := l.laptop.Unlocking(o.Host("new"))
		hubs.Home.Device = circle.IDOf(key)
		own := unlock.Depositor{Key: key, Share: share.Draw(), Ticket: share.Sign(share.Ticket{Home: hubs.Home}, key)}
		if _, err := hubs.Reserve(t.Context(), own, share.Sign(share.Pass{Sponsor: l.laptop.ID, Home: hubs.Home}, l.laptop.Key)); err == nil {
			t.Fatal("an evicted device's pass is taken")
		}
		must.Get(hubs.Reserve(t.Context(), own, share.Sign(share.Pass{Sponsor: l.standby.Home.Device, Home: hubs.Home}, l.standby.Key)))
	})
}

func TestAnAdminOfVersion4IsShownNeitherAStandbyNorItsShare(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		raw := must.Get(o.Host("admin").Dial(t.Context(), o.Hubs[0].Addr))
		secure, _, err := link.ClientOf(t.Context(), raw, l.desk.key, "", link.ProtoHub4)
		o.Check(err)
		c := wire.NewConn(secure, wire.MaxFrame)
		must.Get(wire.Greet[wire.Done](t.Context(), c, &wire.Admin{Hubs: o.Admin.Hubs().Marshal(), Cert: l.desk.cert.Marshal()}, nil))
		old := wire.NewCaller(c, func(wire.Message) error { return nil })
		defer old.Stop()
		devices := must.Get(wire.Call[wire.Listings](t.Context(), old, &wire.List{})).Circles[0].Devices
		shares := must.Get(wire.Call[wire.Shares](t.Context(), old, &wire.ListShares{Shelf: l.standby.Home.Circle[0], Tickets: true}))
		if len(devices) != 1 || devices[0].ID != l.laptop.ID || len(shares.Held) != 0 {
			t.Fatalf("it is shown %+v and %+v", devices, shares)
		}
	})
}

func TestACircleWhoseLogOutgrowsAHelloCanMakeAStandby(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		for l.laptop.Log().Size() < wire.MaxHello {
			o.Check(l.laptop.Evict(must.Get(l.laptop.Admit("guest"))))
		}
		o.Check(l.laptop.Evict(&hubtest.Device{ID: l.standby.Home.Device}))
		o.Start(l.laptop)
		l.standby = must.Get(l.laptop.MakeStandby(t.Context(), o.Host("laptop")))
		o.Check(l.laptop.Flush(t.Context()))
		l.expectRescue()
	})
}

// A rescue tells a thief's standby by that date.
func TestAShareIsDatedThoughItsTicketCameFirst(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		hubs, s := l.laptop.Unlocking(o.Host("laptop")), l.standby
		empty(o, o.Hubs...)
		lost := &wire.Standbys{Held: []wire.Standby{{Home: s.Home, Ticket: s.Ticket, Lacking: []org.Key{listed(o, o.Hubs[0]).Key}}}}
		o.Check(hubs.KeepTickets(t.Context(), disk.Dir(t.TempDir()), l.laptop.Key, l.laptop.Log(), lost))
		l.expectHeld(0, 1)
		o.Check(hubs.ReserveStandby(t.Context(), l.laptop.Key, l.laptop.Log(), o.Admin.Operator.KnownRescuing(), s.Share, s.Ticket))
		if e := l.entries()[0]; e.Piece == nil || e.Standby.Lodged == 0 {
			t.Fatalf("%+v", e.Standby)
		}
	})
}
