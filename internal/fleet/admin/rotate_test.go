package admin_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

func reopenRoot(o *hubtest.Org) {
	o.Check(o.Admin.Close())
	o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
}

func agree(admin.Handover) error { return nil }

func rotate(t *testing.T, o *hubtest.Org) *admin.Rotation {
	t.Helper()
	o.Check(o.Admin.Close())
	r, err := admin.RotateRoot(t.Context(), o.Config(o.Home), agree)
	o.Check(errOf(admin.SplitPartial(err)))
	reopenRoot(o)
	o.Pass(time.Second)
	return r
}

// rotateUnheard makes a new root key in some home, while its host is cut off.
func rotateUnheard(t *testing.T, o *hubtest.Org, cfg admin.Config, host string) {
	t.Helper()
	_, err := admin.RotateRoot(t.Context(), cfg, func(admin.Handover) error { o.Cut(host); return nil })
	if o.Heal(); !errors.Is(err, admin.ErrUnrotated) || !admin.IsWaiting(err) {
		t.Fatalf("with no hub it gives %v", err)
	}
}

// copyRoot returns a copy of the root key's home as it is now, on the host "copy".
func copyRoot(t *testing.T, o *hubtest.Org) admin.Config {
	t.Helper()
	cfg := o.Config(t.TempDir())
	cfg.Network = o.Host("copy")
	o.Pass(time.Second) // Nothing is then writing to it.
	o.Check(os.CopyFS(cfg.Home, os.DirFS(o.Home)))
	return cfg
}

// appointWith makes an admin with some copy of the root key, on the host "copy". It tells no hub.
func appointWith(t *testing.T, o *hubtest.Org, root *admin.Admin, name string) *admin.Admin {
	t.Helper()
	var file []byte
	o.Check(root.Colleagues.Add(name, func(f []byte) error { file = f; return nil }))
	cfg := o.Config(t.TempDir())
	cfg.Network = o.Host("copy")
	return o.Keep(admin.Accept(cfg, file))
}

func wantAdminsList(t *testing.T, o *hubtest.Org, devices ...*hubtest.Device) {
	t.Helper()
	wantConnected(t, devices...)
	for _, d := range devices {
		if got, want := d.SavedHubs(), o.Admin.Hubs(); !slices.Equal(got.Marshal(), want.Marshal()) {
			t.Fatalf("%s has list %d of %v, want %d of %v", d.Name, got.Serial, got.Roots(), want.Serial, want.Roots())
		}
	}
}

func TestAllGoesOnAcrossRotations(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d, sam, gone := o.Circle("ann", "a", "asleep", "c", "d", "e", "f"), addAdmin(t, o, "sam"), addAdmin(t, o, "gone")
		unused := enrol(t, o, "bob", time.Hour)
		o.Check(o.Admin.Locking.SetPolicy(t.Context(), org.UnlockHub))
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "gone"))
		d[1].Stop()
		o.Evict("ann", "c")
		o.Hubs[2].Stop()

		rotate(t, o)
		kim := appointWith(t, o, o.Admin, "kim")
		o.Check(errOf(kim.Evictor.Evict(t.Context(), "ann", "d")))
		rotate(t, o)
		o.Check(errOf(sam.Evictor.Evict(t.Context(), "ann", "e")))
		o.Check(errOf(kim.Evictor.Evict(t.Context(), "ann", "f")))
		o.Check(errors.Join(o.Admin.Close(), sam.Close(), kim.Close()))

		// The hub that was down hears from the others, and is then all that is left, after a restart.
		o.Hubs[2].Start()
		o.Pass(5 * time.Second)
		for _, h := range o.Hubs {
			h.Stop()
		}
		o.Hubs[2].Start()
		o.Start(d[1])
		bob := found(o, "bobs", unused)
		o.Pass(time.Minute)
		wantAdminsList(t, o, d[0], d[1], bob)
		if log := d[1].Log(); len(log.Members()) != 2 || log.EpochString() != d[0].Log().EpochString() || len(d[1].SavedHubs().Rotations) != 2 {
			t.Fatalf("the sleeper has %d members at %s", len(log.Members()), log.EpochString())
		}
		if policy, err := org.ParsePolicy(d[1].Advice.Load().Notice, d[1].SavedHubs()); err != nil || !policy.NeedsHub() {
			t.Fatalf("the policy is lost: %v", err)
		}
		wantError(t, errOf(gone.Fleet.Devices(t.Context(), "")), "revoked")

		reopenRoot(o)
		o.Hubs[0].Start()
		o.Hubs[1].Start()
		blackout(t, o)
		o.Pass(time.Minute)
		vouch(t, o, o.Admin)
		wantRows(t, o, "admin", "//admin Example/active", "//admin Example/revoked", "//admin Example/revoked", "//admin gone/revoked", "//admin kim/active", "//admin sam/active")
	})
}

func TestARotationNeedsOnlyOneSite(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a")
		for _, h := range o.Hubs[1:] {
			o.Check(o.Admin.Operator.SetSite(t.Context(), h.Addr, "eu"))
		}
		o.Hubs[1].Stop()
		o.Hubs[2].Stop()
		if r := rotate(t, o); len(r.Unheard) != 2 || o.Admin.Hubs().Hubs[2].Site != "eu" {
			t.Fatalf("got %+v, and the hubs %v", r, o.Admin.Hubs().Hubs)
		}
		o.Check(o.Admin.Close())
		o.Pass(30 * time.Second)

		// Only the device can tell that site.
		o.Hubs[0].Stop()
		o.Hubs[1].Start()
		o.Hubs[2].Start()
		o.Pass(30 * time.Second)
		for _, h := range o.Hubs[1:] {
			if !slices.Equal(must.Get(disk.ReadFile(h.Disk, "hubs")), o.Admin.Hubs().Marshal()) {
				t.Errorf("%s has not heard", h.Addr)
			}
		}
		wantAdminsList(t, o, d...)
	})
}

func TestAReplacedRootKeyCanDoNothing(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d, sam := o.Circle("ann", "a", "b"), addAdmin(t, o, "sam")
		copied := copyRoot(t, o)
		rotate(t, o)

		o.Cut("copy")
		old := o.Keep(admin.Open(copied))
		late := appointWith(t, o, old, "late")
		enrolment, err := late.Staff.EnrolFor("eve", time.Hour)
		o.Check(err)
		for _, err := range []error{old.Colleagues.Revoke(t.Context(), "sam"), old.Operator.ChangeHubs(t.Context(), nil, []string{"other:7400"})} {
			if !errors.Is(err, admin.ErrUnpublished) {
				t.Fatal(err)
			}
		}
		o.Heal()
		o.Pass(30 * time.Second)
		wantError(t, errOf(late.Evictor.Evict(t.Context(), "ann", "b")), "revoked")
		wantError(t, errOf(old.Evictor.Evict(t.Context(), "ann", "b")), "revoked")
		wantError(t, errOf(admin.RotateRoot(t.Context(), copied, agree)), "has been replaced")
		wantError(t, old.Locking.SetPolicy(t.Context(), org.UnlockHub), "has been replaced")
		wantRefused(t, found(o, "eves", enrolment), "has not appointed")
		o.Check(errOf(sam.Fleet.Devices(t.Context(), "")))
		if wantAdminsList(t, o, d...); len(o.Admin.Hubs().Hubs) != 3 {
			t.Fatalf("the hubs are %q", addrs(o.Admin.Hubs()))
		}
	})
}

// A copy of the root key's home has every hub's key.
func TestAHandoverBringsInNoRecord(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d, list := o.Circle("ann", "a", "b"), o.Admin.Hubs()
		d[1].Stop()
		o.Hubs[1].Stop()
		o.Check(d[1].Evict(d[0]))
		key, _, err := hub.ParseFile(must.Get(o.Admin.Operator.HubConfig(list.Hubs[1].Addr)))
		o.Check(err)
		c, _, err := wire.Open[wire.Done](t.Context(), o.Host("copy"), key, list.Hubs[0], nil, &wire.Peer{Hubs: list.Marshal()}, nil)
		o.Check(err)
		caller := wire.NewCaller(c, func(wire.Message) error { return nil })
		defer caller.Stop()
		log := d[1].Log()
		news := wire.News{Update: dossier.Update{Circle: log.ID(), Records: log.Since(nil)}, Have: wire.Have{Circle: log.ID(), Heads: log.Heads()}}
		o.Check(errOf(wire.Call[wire.Kept](t.Context(), caller, &wire.Handover{Roster: wire.RosterOf(list), Circles: []wire.News{news}})))
		o.Pass(10 * time.Second)
		if wantConnected(t, d[0]); !d[0].Log().Live(circle.IDOf(d[0].Key)) {
			t.Fatal("the hub took the eviction")
		}
	})
}

func TestAHubThatHearsLateForgetsWhatTheOldKeySaidMeanwhile(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d, sam := o.Circle("ann", "a", "b"), addAdmin(t, o, "sam")
		old := o.Keep(admin.Open(copyRoot(t, o)))
		o.Cut("hub3", "hub1", "hub2", "admin", "a", "b")
		o.Cut("copy", "hub1", "hub2")
		rotate(t, o)
		late := appointWith(t, o, old, "late")
		o.Check(old.Colleagues.Revoke(t.Context(), "sam"))
		o.Check(errOf(admin.SplitPartial(old.Locking.SetPolicy(t.Context(), org.UnlockHub))))
		if _, failure := admin.SplitPartial(errOf(late.Colleagues.Admins(t.Context()))); failure != nil {
			t.Fatalf("the hub has heard already: %v", failure)
		}
		o.Check(old.Operator.ChangeHubs(t.Context(), []string{"hub1:7400"}, nil))
		o.Check(errors.Join(old.Close(), late.Close()))

		o.Heal()
		o.Pass(time.Minute)
		for range 2 {
			admins, err := sam.Colleagues.Admins(t.Context())
			if err != nil || slices.ContainsFunc(admins, func(c admin.Colleague) bool { return c.Name == "late" }) {
				t.Fatalf("sam is told %+v, %v", admins, err)
			}
			if policy, err := sam.Locking.Policy(t.Context()); err != nil || policy != org.UnlockLocal {
				t.Fatalf("the policy is %q, %v", policy, err)
			}
			o.Hubs[2].Stop()
			o.Hubs[2].Start()
			o.Pass(time.Minute)
		}
		wantAdminsList(t, o, d...)
	})
}

func TestASecondRotationOfOneKeyIsRefused(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d, rival := o.Circle("ann", "a"), copyRoot(t, o)
		rotateUnheard(t, o, rival, "copy")
		o.Hubs[2].Stop()
		rotate(t, o)
		wantError(t, errOf(admin.RotateRoot(t.Context(), rival, agree)), "another copy")

		// The rival is the first to reach the hub that was down.
		o.Cut("hub3", "admin", "a")
		o.Distance("hub3", "hub1", 100*time.Millisecond)
		o.Distance("hub3", "hub2", 100*time.Millisecond)
		o.Hubs[2].Start()
		wantError(t, errOf(admin.RotateRoot(t.Context(), rival, agree)), "another copy")
		o.Heal()
		o.Pass(time.Minute)
		o.Check(errOf(o.Admin.Fleet.Roots(t.Context())))
		wantAdminsList(t, o, d...)
	})
}

func TestARotationThatIsCutShortIsFinished(t *testing.T) {
	for name, reach := range map[string]func(*testing.T, *hubtest.Org){
		"with only the keys saved": func(*testing.T, *hubtest.Org) {},
		"with other work done since": func(t *testing.T, o *hubtest.Org) {
			reopenRoot(o)
			addAdmin(t, o, "sam")
			o.Evict("ann", "b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				d := o.Circle("ann", "a", "b")
				rotateUnheard(t, o, o.Config(o.Home), "admin")
				wantError(t, o.Admin.Colleagues.Revoke(t.Context(), "sam"), "since this command started")
				reach(t, o)
				if !rotate(t, o).Resumed || len(o.Admin.Hubs().Rotations) != 1 {
					t.Fatalf("it began again: %v", o.Admin.Hubs().Roots())
				}
				o.Pass(30 * time.Second)
				wantAdminsList(t, o, d[0])
			})
		})
	}
}

func TestARefusedRotationChangesNothing(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		declined := errors.New("declined")
		wantError(t, errOf(admin.RotateRoot(t.Context(), o.Config(o.Home), func(admin.Handover) error { return declined })), "declined")
		o.Hubs[0].Stop()
		wantError(t, errOf(admin.RotateRoot(t.Context(), o.Config(o.Home), agree)), "no hub answers")
		o.Hubs[0].Start()
		if rotate(t, o).Resumed || len(o.Admin.Hubs().Rotations) != 1 {
			t.Fatal("a refused rotation left something behind")
		}
	})
}

func TestAnAdminWhomACopyAppointedIsRevoked(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		stranger, sam := appointWith(t, o, o.Keep(admin.Open(copyRoot(t, o))), "sam"), addAdmin(t, o, "sam")
		o.Check(errOf(stranger.Colleagues.Admins(t.Context())))
		if r := rotate(t, o); !slices.Equal(r.Revoked, []string{"sam"}) {
			t.Fatalf("got %+v", r)
		}
		wantError(t, errOf(stranger.Colleagues.Admins(t.Context())), "revoked")
		o.Check(errOf(sam.Colleagues.Admins(t.Context())))
	})
}

func TestRolesAndRenewalsOutlastRotationsAndEmptiedHubs(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "before", "between")
		staff, homes, early := map[string]*admin.Admin{}, map[string]admin.Config{}, copyRoot(t, o)
		for _, name := range []string{"before", "between"} {
			homes[name] = o.Config(t.TempDir())
			o.Check(o.Admin.Colleagues.Appoint(t.Context(), name, org.Helpdesk, time.Now().Add(time.Minute), func(file []byte) error {
				staff[name] = o.Keep(admin.Accept(homes[name], file))
				return nil
			}))
			o.Check(o.Admin.Colleagues.Renew(name, time.Now().Add(time.Hour)))
			announce(t, o)
			o.Check(errOf(staff[name].Colleagues.Admins(t.Context())))
			rotate(t, o)
		}
		for _, a := range []*admin.Admin{o.Admin, staff["before"], staff["between"]} {
			o.Check(a.Close())
		}
		o.Pass(2 * time.Minute)
		for _, step := range []func(*hubtest.Hub){func(h *hubtest.Hub) { h.Stop(); h.Empty() }, (*hubtest.Hub).Start} {
			step(o.Hubs[0])
			step(o.Hubs[1])
		}
		root := o.Keep(admin.Open(early)) // The hubs wait for it, but it knows of no role or rotation.
		o.Check(errOf(root.Operator.Refill(t.Context())))
		o.Check(root.Close())
		for name, home := range homes {
			staff[name] = o.Keep(admin.Open(home))
			o.Check(errOf(staff[name].Colleagues.Admins(t.Context())))
		}
		o.Pass(30 * time.Second)
		for name, a := range staff {
			o.Check(errOf(a.Evictor.Evict(t.Context(), "ann", name)))
			wantError(t, errOf(a.Staff.EnrolFor("eve", time.Hour)), "needs the role admin")
		}
		if o.Pass(time.Second); len(d[0].Log().Members()) != 1 {
			t.Fatalf("the members are %v", d[0].Log().Members())
		}
	})
}

func TestHubsKeepTheirKeysUntilTheyAreReplaced(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		for _, addr := range []string{"hub3:7400", "hub4:7400"} {
			rotate(t, o)
			o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{addr}))
		}
		o.AddHub("hub3:7400")
		o.AddHub("hub4:7400")
		o.Pass(30 * time.Second)
		state, err := o.Admin.Fleet.Roots(t.Context())
		if o.Check(err); len(state.Earlier) != 2 || !slices.Equal(state.OldHubs, []string{"hub1:7400", "hub2:7400", "hub3:7400"}) ||
			!slices.Equal(state.OlderHubs, state.OldHubs[:2]) {
			t.Fatalf("got %+v", state)
		}
	})
}

func TestAReportIsCheckedWithTheKeyOfItsTime(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "a", "b")
		o.Evict("ann", "b")
		before, err := o.Admin.Fleet.Audit(t.Context())
		o.Check(err)
		rotate(t, o)
		after, err := o.Admin.Fleet.Audit(t.Context())
		o.Check(err)
		roots := o.Admin.Hubs().Roots()
		o.Check(errors.Join(errOf(before.Check(roots[0])), errOf(after.Check(roots[1]))))
		wantError(t, errOf(before.Check(roots[1])), "key of its time")
		wantRows(t, o, "policy", "//the root key/root key rotated", "//the root key/standby: on, 1000000000 bytes", "//the root key/standby: on, 1000000000 bytes")
	})
}

func TestARotationAtEmptiedHubsVoidsNothingThatAColleagueBringsBack(t *testing.T) {
	for name, refillsFirst := range map[string]bool{"before the colleague's refill": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				sam := adminOn(t, o, "sam")
				backup := copyRoot(t, o)
				laptop := o.Circle("ann", "laptop")[0]
				announce(t, o)
				must.Get(sam.Colleagues.Admins(t.Context()))
				laptop.Stop()
				o.Check(o.Admin.Close())
				o.Cut("sam", "hub1", "hub2", "hub3")
				o.Pass(time.Minute)
				emptyHubs(o)
				refill := func() {
					o.Heal()
					o.Pass(time.Minute)
					must.Get(sam.Operator.Refill(t.Context()))
				}

				o.Home = backup.Home
				o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
				must.Get(o.Admin.Operator.Refill(t.Context()))
				if refillsFirst {
					refill()
				}
				if r := rotate(t, o); (r.Unclosed == nil) != refillsFirst {
					t.Fatalf("the rotation leaves %q open", r.Unclosed)
				} else if !refillsFirst {
					refill()
					o.Check(o.Admin.Colleagues.Revoke(t.Context(), r.Unclosed[0]))
				}
				wantError(t, o.Admin.Colleagues.Revoke(t.Context(), "Example"), "cannot be revoked")
				o.Pass(5 * time.Second)
				o.Start(laptop)
				o.Pass(5 * time.Second)
				wantConnected(t, laptop)
			})
		})
	}
}
