package hub_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
	"lockbox/test/hubtest"
)

const year = 365 * 24 * time.Hour

// A loss is ann's circle with a standby, whose only device has stopped, and a helpdesk.
type loss struct {
	t       *testing.T
	o       *hubtest.Org
	laptop  *hubtest.Device
	standby *hubtest.Standby
	desk    *appointee
}

func lose(t *testing.T, o *hubtest.Org) *loss {
	o.Check(errOnly(admin.SplitPartial(o.Admin.Operator.SetRescuing(t.Context(), true, 1<<30))))
	l := &loss{t: t, o: o, laptop: o.Circle("Ann", "laptop")[0], desk: appoint(t, o, "desk", org.Helpdesk, year)}
	l.standby = must.Get(l.laptop.MakeStandby(t.Context(), o.Host("laptop")))
	o.Pass(time.Second)
	l.laptop.Stop()
	return l
}

func errOnly[T any](_ T, err error) error { return err }

// A machine is asking for a rescue.
type machine struct {
	unlock.Rescue
	l        *loss
	progress atomic.Pointer[unlock.Progress]
	stop     context.CancelFunc
	done     chan struct{}
	rescued  *unlock.Rescued
	err      error
}

func (l *loss) request() unlock.Rescue {
	r := l.laptop.Rescue(l.o.Host("new"), "new", l.standby)
	r.User = "ann"
	return r
}

func (l *loss) ask(r unlock.Rescue) *machine {
	ctx, stop := context.WithCancel(l.t.Context())
	m := &machine{Rescue: r, l: l, stop: stop, done: make(chan struct{})}
	m.Progress = func(p unlock.Progress) { m.progress.Store(&p) }
	go func() {
		defer close(m.done)
		m.rescued, m.err = m.Run(ctx)
	}()
	l.t.Cleanup(func() { stop(); <-m.done })
	l.o.Pass(7 * time.Second)
	return m
}

func (m *machine) home() share.Home { return share.HomeOf(m.l.standby.Home.Circle, circle.IDOf(m.Key)) }

// result gives the machine a minute, and then stops it.
func (m *machine) result() error {
	defer time.AfterFunc(time.Minute, m.stop).Stop()
	<-m.done
	m.l.o.Pass(0)
	return m.err
}

func (m *machine) expectShare() {
	m.l.t.Helper()
	if err := m.result(); err != nil {
		m.l.t.Fatal(err)
	} else if s := m.rescued.Standbys; len(s) != 1 || s[0].Share != m.l.standby.Share || s[0].Ticket.Home != m.l.standby.Home {
		m.l.t.Fatalf("the machine has %+v", s)
	}
}

// expectRefusal also checks that no piece has left for it.
func (m *machine) expectRefusal(want error) {
	m.l.t.Helper()
	if err := m.result(); !errors.Is(err, want) && (err == nil || !strings.Contains(err.Error(), want.Error())) {
		m.l.t.Fatalf("the rescue gives %v, and not %v", err, want)
	}
	for _, e := range m.l.entries() {
		if e.Standby != nil && slices.ContainsFunc(e.Standby.RescuesOf(m.home().Device), func(r share.Rescue) bool { return r.Released != 0 }) {
			m.l.t.Fatal("a keeper has released its piece")
		}
	}
}

func (l *loss) entries() (all []*vault.Entry) {
	for _, h := range l.o.Hubs {
		if e := must.Get(vault.New(h.Disk, func() int64 { return 0 }).Get(l.standby.Home)); e != nil {
			all = append(all, e)
		}
	}
	return all
}

func (l *loss) expectHeld(pieces, tickets int) {
	l.t.Helper()
	var gotPieces, gotTickets int
	for _, e := range l.entries() {
		if e.Piece != nil {
			gotPieces++
		}
		if e.Ticket != nil {
			gotTickets++
		}
	}
	if gotPieces != pieces || gotTickets != tickets {
		l.t.Fatalf("the hubs have %d pieces and %d tickets, and not %d and %d", gotPieces, gotTickets, pieces, tickets)
	}
}

func (c *appointee) approval(m *machine, at time.Time) *wire.ApproveRescue {
	return &wire.ApproveRescue{Approval: share.Approve(c.cert, c.key, m.home(), at)}
}

// approve tells each keeper in reach, and returns nil if one takes it.
func (c *appointee) approve(m *machine) error {
	approval, errs := c.approval(m, time.Now()), []error(nil)
	for _, h := range c.o.Ranked(m.l.laptop)[:min(3, len(c.o.Hubs))] {
		errs = append(errs, c.tell(m.l.t, h, approval))
	}
	if slices.Contains(errs, nil) {
		return nil
	}
	return errors.Join(errs...)
}

func (c *appointee) tell(t *testing.T, to *hubtest.Hub, m wire.Message) error {
	return errOnly(askAs[wire.Done](t, c, to, m))
}

func listed(o *hubtest.Org, h *hubtest.Hub) org.Hub {
	all := o.Admin.Hubs().Hubs
	return all[slices.IndexFunc(all, func(l org.Hub) bool { return l.Addr == h.Addr })]
}

func askAs[T any](t *testing.T, c *appointee, to *hubtest.Hub, m wire.Message) (*T, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	hello := &wire.Admin{Hubs: c.o.Admin.Hubs().Marshal(), Cert: c.cert.Marshal()}
	conn, _, err := wire.Open[wire.Done](ctx, c.o.Host("admin"), c.key, listed(c.o, to), nil, hello, nil)
	if err != nil {
		return nil, err
	}
	caller := wire.NewCaller(conn, func(wire.Message) error { return nil })
	defer caller.Stop()
	return wire.Call[T](ctx, caller, m)
}

func (l *loss) expectRescue() *machine {
	l.t.Helper()
	m := l.ask(l.request())
	if err := l.desk.approve(m); err != nil {
		l.t.Fatalf("the helpdesk is told %v, and the machine %v, after %+v", err, m.result(), m.progress.Load())
	}
	m.expectShare()
	return m
}

func TestAnApprovedMachineIsRescuedAfterTheLastMembersEviction(t *testing.T) {
	for _, hubs := range []int{1, 2, 3, 7} {
		t.Run(fmt.Sprint(hubs, " hubs"), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				l, made := lose(t, o), time.Now()
				o.Evict("ann", "laptop")
				feed, r := follow(t, o.Admin), l.request()
				r.List = must.Get(unlock.Discover(t.Context(), r.Network, o.Ranked(l.laptop)[hubs-1].Addr))
				m := l.ask(r)
				o.Pass(time.Minute)
				waiting := must.Get(askAs[wire.Rescues](t, l.desk, o.Ranked(l.laptop)[0], &wire.ListRescues{User: "ANN"})).Waiting
				if p := m.progress.Load(); len(waiting) != 1 || waiting[0].Name != "new" || p.Approved || p.Short ||
					p.Code != circle.RescueCode(waiting[0].Machine.Circle, waiting[0].Machine.Device) {
					t.Fatalf("the helpdesk sees %+v, and the machine %+v", waiting, p)
				}
				o.Check(l.desk.approve(m))
				m.expectShare()
				if lodged := m.rescued.Standbys[0].Lodged; made.Sub(lodged).Abs() > 2*time.Second || m.rescued.Log.Live(l.laptop.ID) {
					t.Fatalf("it was lodged at %v, and the members are %v", lodged, m.rescued.Log.Members())
				}
				if got, want := feed.read(), []string{"rescue.approve device:Ann/new by admin:desk", "rescue.release device:Ann/new by device:Ann/new"}; !slices.Equal(slices.Sorted(slices.Values(got)), want) {
					t.Fatalf("the events are %q", got)
				}
				d := must.Get(l.standby.Admit(m.Rescue, m.rescued, l.laptop.Owner))
				o.Start(d)
				o.Pass(time.Second)
				if told := d.Standbys().Of(l.standby.Home); !d.Connected() || len(told.Holders) != min(hubs, 3) || len(told.Rescues) != 1 || told.Rescues[0].Released == 0 || told.Stale {
					t.Fatalf("the new member has %+v, and is told %+v", d.Status(), told)
				}
			})
		})
	}
}

func TestARescueIsRefusedAndReleasesNothing(t *testing.T) {
	suspend := func(l *loss) {
		l.o.Check(l.o.Admin.Staff.Rule(l.t.Context(), admin.Ruling{User: "ann", Suspend: true}))
	}
	offboard := func(l *loss) {
		l.o.Check(l.o.Admin.Staff.Offboard(l.t.Context(), must.Get(l.o.Admin.Staff.PreviewOffboarding(l.t.Context(), "ann"))))
	}
	write := func(l *loss, draft *circle.Draft, keys ...ed25519.PrivateKey) {
		l.o.Check(l.laptop.Sign(draft, append(keys, l.laptop.Key, l.laptop.Owner)...))
		l.o.Start(l.laptop)
	}
	for name, c := range map[string]struct {
		change func(*loss)
		want   error
	}{
		"suspended":  {suspend, unlock.ErrSuspended},
		"offboarded": {offboard, unlock.ErrOffboarded},
		"turned off": {func(l *loss) { l.o.Check(l.o.Admin.Operator.SetRescuing(l.t.Context(), false, 0)) }, errors.New("turned rescues off")},
		"standby evicted": {func(l *loss) {
			write(l, must.Get(l.laptop.Log().Evict(l.standby.Home.Device, l.laptop.ID, org.KeyOf(l.laptop.Owner))))
		}, unlock.ErrNoStandby},
		"phrase replaced": {func(l *loss) {
			next := org.NewKey()
			write(l, must.Get(l.laptop.Log().Phrase(org.KeyOf(next), l.laptop.ID, org.KeyOf(l.laptop.Owner))), next)
			owner := l.laptop.Owner
			l.laptop.Owner = next
			l.ask(l.request()).expectRefusal(unlock.ErrNoStandby)
			l.laptop.Owner = owner
		}, unlock.ErrWrongPhrase},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
				l := lose(t, o)
				approved, waiting := l.expectRescue().Rescue, l.ask(l.request())
				c.change(l)
				if o.Pass(0); l.desk.approve(waiting) == nil {
					t.Error("the helpdesk's approval is taken")
				}
				waiting.expectRefusal(c.want)
				l.ask(l.request()).expectRefusal(c.want)
				if err := l.ask(approved).result(); err == nil {
					t.Error("an earlier approval still gets the share")
				}
			})
		})
	}
}

func TestAWrongPhraseOrUserIsRefusedAlikeAndShownToNobody(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		l, bob := lose(t, o), o.Circle("bob", "desktop")[0]
		o.Ranked(l.laptop)[0].Stop()
		anothers, nobodys := bob.Rescue(o.Host("new"), "new"), l.request()
		anothers.User, nobodys.User = "ann", "nobody"
		for _, r := range []unlock.Rescue{anothers, nobodys} {
			m := l.ask(r)
			if m.expectRefusal(unlock.ErrWrongPhrase); m.progress.Load() != nil || l.desk.approve(m) == nil {
				t.Fatal("the request was held")
			}
		}
		l.ask(bob.Rescue(o.Host("new"), "new")).expectRefusal(unlock.ErrNoStandby)
	})
}

func TestHubsThatAreDownAreNotTakenForAWrongPhrase(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		for _, h := range o.Ranked(l.laptop)[:3] {
			h.Stop()
		}
		if err := l.ask(l.request()).result(); err == nil || errors.Is(err, unlock.ErrWrongPhrase) || errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	})
}

func TestAProofServesOnlyItsOwnConnection(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		r := l.request()
		prove, kept := r.Prove, share.Signed[share.Proof](nil)
		r.Prove = func(p share.Proof) (signed share.Signed[share.Proof], err error) {
			if kept == nil {
				kept, err = prove(p)
			}
			return kept, err
		}
		m := l.ask(r)
		o.Check(l.desk.approve(m))
		m.expectShare()
		if err := l.ask(r).result(); !wire.Refused(err, wire.Denied) {
			t.Fatalf("the approved machine, without the phrase, gets %v", err)
		}
	})
}

func TestOnlyAServingHelpdesksFreshApprovalOfThatMachineCounts(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		auditor, expired, revoked := appoint(t, o, "auditor", org.Auditor, year), appoint(t, o, "expired", org.Helpdesk, time.Second), appoint(t, o, "revoked", org.Helpdesk, year)
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "revoked"))
		key := org.NewKey()
		foreign := &appointee{key: key, cert: must.Get(org.CertifyAdmin(org.NewKey(), "desk", org.KeyOf(key)))}
		m, other := l.ask(l.request()), l.ask(l.request())
		now, forged := time.Now(), &appointee{key: key, cert: l.desk.cert}
		for i, bad := range []*wire.ApproveRescue{
			auditor.approval(m, now), expired.approval(m, now), revoked.approval(m, now), foreign.approval(m, now), forged.approval(m, now),
			l.desk.approval(m, now.Add(-share.ApprovalLasts)), l.desk.approval(m, now.Add(time.Hour)), {},
		} {
			if l.desk.tell(t, o.Hubs[0], bad) == nil || l.brings(m, bad.Approval) {
				t.Errorf("approval %d is taken", i)
			}
		}
		if _, err := askAs[wire.Rescues](t, auditor, o.Hubs[0], &wire.ListRescues{User: "ann"}); err == nil || l.brings(m, l.desk.approval(other, now).Approval) {
			t.Error("an auditor is shown the requests, or another machine's approval is taken")
		}
		o.Check(l.desk.approve(other))
		other.expectShare()
		m.expectRefusal(unlock.ErrNotApproved)
		if err := l.desk.approve(m); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("approving a machine that has gone gives %v", err)
		}
		if !l.brings(m, l.desk.approval(m, now).Approval) {
			t.Error("a good approval is not taken from the machine")
		}
	})
}

// brings reports whether the first hub takes an approval from a machine.
func (l *loss) brings(m *machine, approval share.Signed[share.Approval]) bool {
	hub := listed(l.o, l.o.Hubs[0])
	c, first, err := wire.OpenRescue(l.t.Context(), m.Network, m.Key, hub, func(c *wire.Conn) (wire.Message, error) {
		proof, err := m.Prove(must.Get(c.ProofFor(hub.Key, m.home().Device)))
		return &wire.Rescue{Hubs: wire.ListDigest(m.List), User: m.User, Name: m.Name, Proof: proof, Approval: approval}, err
	}, func([]byte) {})
	l.o.Check(err)
	c.Close()
	l.o.Pass(2 * time.Second) // The machine's own request comes back.
	return first.Approval != nil
}

func TestAnApprovalOutlastsRestartsUntilItExpires(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		m := l.ask(l.request())
		o.Check(l.desk.tell(t, o.Hubs[0], l.desk.approval(m, time.Now().Add(time.Minute-share.ApprovalLasts))))
		m.expectShare()
		restart(o, o.Hubs...)
		l.ask(m.Rescue).expectShare()
		o.Pass(time.Minute)
		if err := l.ask(m.Rescue).result(); !errors.Is(err, share.ErrLapsed) {
			t.Fatal(err)
		}
		again := l.ask(m.Rescue)
		if p := again.progress.Load(); !p.Lapsed || p.Code != m.progress.Load().Code {
			t.Fatalf("%+v", p)
		}
		o.Check(l.desk.approve(again))
		again.expectShare()
	})
}

func TestAnApprovalEndsWithItsSignerOrItsMachine(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		stolen, idle := l.expectRescue(), l.expectRescue()
		o.Start(must.Get(l.standby.Admit(stolen.Rescue, stolen.rescued, l.laptop.Owner)))
		o.Evict("ann", "new")
		if err := l.ask(stolen.Rescue).result(); !wire.Refused(err, wire.Denied) || !strings.Contains(err.Error(), "removed") {
			t.Fatalf("the evicted machine gets %v", err)
		}
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "desk"))
		if err := l.ask(idle.Rescue).result(); !errors.Is(err, unlock.ErrNotApproved) {
			t.Fatalf("a revoked helpdesk's machine gets %v", err)
		}
	})
}

func TestApprovalsCountAgainstTheSignersLimit(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		for range org.Helpdesk.PerHour() {
			l.expectRescue()
		}
		m := l.ask(l.request())
		if err := l.desk.approve(m); !wire.Refused(err, wire.Rationed) {
			t.Fatal(err)
		}
		m.expectRefusal(unlock.ErrNotApproved)
	})
}

func TestACircleHasOnlyAFewRequestsAtOnce(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		first := l.ask(l.request())
		for range 7 {
			l.ask(l.request())
		}
		l.ask(l.request()).expectRefusal(errors.New("too many machines"))
		o.Check(l.desk.approve(first))
		first.expectShare()
		l.expectRescue()
	})
}

func TestARescueWorksWithOneKeeperAway(t *testing.T) {
	for name, fault := range map[string]func(*hubtest.Org, []*hubtest.Hub){
		"stopped": func(_ *hubtest.Org, kept []*hubtest.Hub) { kept[0].Stop() },
		"frozen":  func(o *hubtest.Org, kept []*hubtest.Hub) { o.Freeze(kept[1].Host) },
		"and the other two apart": func(o *hubtest.Org, kept []*hubtest.Hub) {
			kept[2].Stop()
			o.Cut(kept[0].Host, kept[1].Host)
			o.Pass(time.Minute)
		},
		"a different one for the helpdesk": func(o *hubtest.Org, kept []*hubtest.Hub) {
			o.Cut("new", kept[0].Host)
			o.Cut("admin", kept[1].Host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				l := lose(t, o)
				fault(o, o.Ranked(l.laptop))
				l.expectRescue()
			})
		})
	}
}

// An unreadable is a disk that, once armed, fails to read standbys' entries from the next write of one.
type unreadable struct {
	disk.FS
	armed, failing atomic.Bool
}

func (u *unreadable) Rename(from, to string) error {
	if strings.Contains(to, "standbys/") && u.armed.Swap(false) {
		u.failing.Store(true)
	}
	return u.FS.Rename(from, to)
}

func (u *unreadable) Open(name string) (disk.File, error) {
	if u.failing.Load() && strings.Contains(name, "standbys/") {
		return nil, syscall.EIO
	}
	return u.FS.Open(name)
}

func TestARescueWaitsForAKeeperThatCannotReadItsPiece(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		h := o.Hubs[0]
		h.Stop()
		bad := &unreadable{FS: h.Disk}
		h.Disk = bad
		h.Start()
		o.Pass(time.Minute)
		l := lose(t, o)
		r := l.request()
		r.Patience = time.Millisecond
		m := l.ask(r)
		bad.armed.Store(true)
		o.Check(l.desk.approve(m))
		o.Pass(time.Minute)
		if !bad.failing.Swap(false) {
			t.Fatal("the disk has not failed")
		}
		m.expectShare()
	})
}

func TestARescueWorksWithASiteDown(t *testing.T) {
	hubtest.Run(t, 9, func(t *testing.T, o *hubtest.Org) {
		sites := giveSites(t, o, o.Hubs, "aaabbbccc")
		l := lose(t, o)
		for _, h := range sites["b"] {
			o.Cut(h.Host)
		}
		l.expectRescue()
	})
}

func TestOneKeeperGivesNothingAndTheMachineWaitsForASecond(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		o.Hubs[1].Stop()
		o.Hubs[2].Stop()
		m := l.ask(l.request())
		o.Check(l.desk.approve(m))
		o.Pass(time.Minute)
		if p := m.progress.Load(); !p.Approved || !p.Short || l.entries()[0].Standby.Rescues[0].Released != 0 {
			t.Fatalf("%+v, %+v", p, l.entries()[0].Standby)
		}
		o.Hubs[1].Start()
		m.expectShare()
	})
}

// Pieces do not expire, so two keepers that lag at different times must not each give one.
func TestAKeeperThatMissedTheStandbysEvictionGivesNothing(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		m := l.ask(l.request())
		o.Cut(o.Hubs[0].Host, o.Hubs[1].Host, o.Hubs[2].Host, "laptop")
		o.Pass(time.Minute)
		o.Check(l.laptop.Evict(&hubtest.Device{ID: l.standby.Home.Device}))
		o.Start(l.laptop)
		o.Check(l.laptop.Flush(t.Context())) // Until then no keeper has the eviction.
		o.Check(l.desk.tell(t, o.Hubs[0], l.desk.approval(m, time.Now())))
		m.expectRefusal(unlock.ErrNoStandby)
	})
}

func TestAMachineBearsWithKeepersThatHaveYetToHearOfTheStandby(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		l := lose(t, o)
		o.Check(l.laptop.Evict(&hubtest.Device{ID: l.standby.Home.Device}))
		l.standby = must.Get(l.laptop.MakeStandby(t.Context(), o.Host("laptop")))
		kept := o.Ranked(l.laptop)
		o.Cut(kept[0].Host, kept[1].Host, kept[2].Host)
		o.Cut("laptop", kept[1].Host, kept[2].Host)
		o.Start(l.laptop)
		o.Check(l.laptop.Flush(t.Context()))
		r := l.request()
		r.Patience = time.Minute
		m := l.ask(r)
		o.Heal()
		o.Pass(15 * time.Second)
		o.Check(l.desk.approve(m))
		m.expectShare()
	})
}
