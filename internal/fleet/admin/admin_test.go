package admin_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/storage/identity"
	"lockbox/test/hubtest"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v, want an error with %q", err, text)
	}
}

func TestAnEvictionFromAcceptedToComplete(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "lost", "away")
		d[0].Rewrapping.Store(true)
		d[2].Stop()
		expect := func(state string, seen, settled bool, waiting ...string) {
			t.Helper()
			o.Pass(0)
			if e := o.Eviction("ANN"); e.State != state || e.Seen != seen || e.Settled() != settled || !slices.Equal(e.WaitingFor, waiting) {
				t.Fatalf("got %+v", e)
			}
		}
		first := o.Evict("ann", "lost")
		if first.State != admin.Accepted || first.By != "admin Example" || first.Epoch != d[0].Log().EpochString() || d[1].Log().Live(d[1].ID) {
			t.Fatalf("got %+v", first)
		}
		expect(admin.Accepted, false, false, "away", "desk")
		o.Start(d[2])
		expect(admin.Accepted, true, false, "desk")
		d[0].Stop()
		expect(admin.Accepted, true, true, "desk")
		d[0].Rewrapping.Store(false)
		o.Start(d[0])
		expect(admin.Complete, true, true)
		if again := o.Evict("ann", "lost"); again.ID != first.ID || again.Epoch != first.Epoch {
			t.Fatalf("evicting again made %+v", again)
		}
	})
}

func TestOneHubOfThreeEvictsButDoesNotAccept(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "lost", "away")
		o.Circle("bob", "b1", "b2")[0].Stop()
		o.Evict("bob", "b2")
		d[2].Stop()
		hubs := o.Ranked(d[0])
		hubs[1].Stop()
		hubs[2].Stop()
		if e := o.Evict("ann", "lost"); e.State != admin.Pending || o.Eviction("ann").State != admin.Pending || d[0].Log().Live(d[1].ID) {
			t.Fatalf("got %+v", e)
		}
		if e := o.Eviction("bob"); e.State != admin.Accepted {
			t.Fatalf("an earlier eviction became %s", e.State)
		}
		hubs[1].Start()
		if o.Pass(5 * time.Second); o.Eviction("ann").State != admin.Accepted {
			t.Fatalf("got %+v", o.Eviction("ann"))
		}
		hubs[0].Stop()
		hubs[1].Stop()
		if _, err := o.Admin.Evictor.Evict(t.Context(), "ann", "away"); !errors.Is(err, admin.ErrNoHub) {
			t.Fatal(err)
		}
	})
}

// impatient is a caller that gives up once the ledger has an entry.
type impatient struct {
	context.Context
	cancel context.CancelFunc
	ledger string
}

func (c impatient) Done() <-chan struct{} {
	if entries, _ := os.ReadDir(c.ledger); len(entries) > 0 {
		c.cancel()
	}
	return c.Context.Done()
}

func TestASignedEvictionIsSentThoughItsCallerHasGone(t *testing.T) {
	for range 16 { // Which of two ready channels a select takes is random.
		t.Run("", func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				d := o.Circle("ann", "desk", "lost")
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				e, err := o.Admin.Evictor.Evict(impatient{ctx, cancel, filepath.Join(o.Home, "ledger")}, "ann", "lost")
				o.Check(err)
				if o.Pass(time.Minute); e.State != admin.Pending || d[0].Log().Live(d[1].ID) {
					t.Fatalf("the eviction was %s, and the member has %d records", e.State, d[0].Log().Len())
				}
			})
		})
	}
}

func TestNamesNeverPickTheWrongDevice(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "twin", "Twin")
		o.Join(d[1], d[0].ID.String())
		_, err := o.Admin.Evictor.Evict(t.Context(), "ann", "twin")
		wantError(t, err, "fits 2 devices")
		_, err = o.Admin.Evictor.Evict(t.Context(), "ann", "des")
		wantError(t, err, "has no device")
		if _, err = o.Admin.Evictor.Evict(t.Context(), "an", "desk"); !errors.Is(err, admin.ErrNoUser) {
			t.Fatal(err)
		}
		p, err := o.Admin.Evictor.Preview(t.Context(), "ann", d[0].ID.String())
		if err != nil || p.Target.Name != "desk" || len(p.Sponsored) != 2 || len(p.Remaining) != 3 || len(p.Warnings) != 2 {
			t.Fatalf("got %+v, %v", p, err)
		}
		if e := o.Evict("ann", d[2].ID.String()[:8]); e.Device != "Twin" {
			t.Fatalf("evicted %s", e.Device)
		}
	})
}

func TestARepeatedEvictionSparesTheReplacement(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "laptop")
		o.Evict("ann", "laptop")
		replacement := o.Join(d[0], "laptop")
		o.Circle("ann", "Desk") // Her second circle.
		for _, name := range []string{"laptop", "desk"} {
			_, err := o.Admin.Evictor.Evict(t.Context(), "ann", name)
			wantError(t, err, "fits 2 devices")
			_, err = o.Admin.Evictor.Preview(t.Context(), "ann", name)
			wantError(t, err, "fits 2 devices")
		}
		if o.Pass(0); !replacement.Connected() || o.Evict("ann", replacement.ID.String()).DeviceID != replacement.ID.String() {
			t.Fatal("the replacement goes by its id, and only so")
		}
	})
}

func TestAnEvictionIsNotCompleteForLackOfMembers(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "laptop", "tablet", "old")
		o.Evict("ann", "old")
		d[0].Stop()
		d[2].Stop()
		o.Evict("ann", "laptop")
		o.Evict("ann", "desk")
		o.Evict("ann", "tablet")
		list, err := o.Admin.Evictor.Evictions(t.Context(), "ann")
		o.Check(err)
		if e := list[0]; e.State != admin.Complete || !e.Seen || e.NeverHeard != nil {
			t.Errorf("one that all had confirmed became %+v", e)
		}
		if e := list[1]; e.State != admin.NoMembers || e.Seen || !slices.Equal(e.NeverHeard, []string{"desk", "tablet"}) {
			t.Errorf("got %+v", e)
		}
		report, err := o.Admin.Fleet.Audit(t.Context())
		o.Check(err)
		unheard := slices.DeleteFunc(slices.Clone(report.Rows), func(r admin.Row) bool { return r.Device != "laptop" || r.State != "did not confirm" })
		if v, err := report.Check(o.Admin.Hubs().Root); err != nil || v.Evictions != 4 || v.Complete != 1 || len(unheard) != 2 {
			t.Errorf("the audit has %+v and %+v, %v", v, unheard, err)
		}
	})
}

func TestDevicesSearchAndOverview(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("Joanna Lee", "desk", "away", "lost")
		o.Circle("anna", "only")
		o.Circle("bob", "b1", "b2")
		o.Pass(time.Minute)
		left := time.Now()
		d[1].Stop()
		o.Pass(time.Minute)
		o.Evict("joanna lee", "lost")

		for text, want := range map[string][]admin.User{"ANN": {{"anna", 1}, {"Joanna Lee", 2}}, "lee jo": {{"Joanna Lee", 2}}, "z": {}} {
			if got, err := o.Admin.Fleet.Search(t.Context(), text, 5); err != nil || !slices.Equal(got, want) {
				t.Errorf("%q finds %v, %v", text, got, err)
			}
		}
		all, err := o.Admin.Fleet.Devices(t.Context(), "")
		o.Check(err)
		own, err := o.Admin.Fleet.Devices(t.Context(), "Joanna Lee")
		o.Check(err)
		if away := own[0]; len(all) != 6 || !slices.Equal(all[:3], own) || away.Online || !away.LastContact.Equal(left) ||
			away.SponsorName != "desk" || !own[1].Online || own[2].State != "evicted" {
			t.Fatalf("got %+v of %+v", own, all)
		}
		o.Ranked(d[0])[1].Stop()
		o.Pass(2 * time.Second)
		v, err := o.Admin.Fleet.Overview(t.Context())
		if err != nil || v.Users != 3 || v.Devices != 5 || v.Online != 4 || len(v.Open) != 1 || len(v.Disagreeing) != 0 ||
			len(v.Alone) != 1 || v.Alone[0].User != "anna" || v.Hubs[0].State == v.Hubs[1].State {
			t.Fatalf("got %+v, %v", v, err)
		}
	})
}

func TestARevokedAdminIsRefusedAndItsEvictionsStand(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b", "c")
		var file []byte
		wantError(t, o.Admin.Colleagues.Add("sam", func([]byte) error { return errors.New("disk full") }), "disk full")
		o.Check(o.Admin.Colleagues.Add("sam", func(f []byte) error { file = f; return nil }))
		wantError(t, o.Admin.Colleagues.Add("Sam", nil), "already")
		sam := o.Keep(admin.Accept(o.Config(t.TempDir()), file))
		wantError(t, sam.Colleagues.Revoke(t.Context(), "Example"), "needs the root key")
		wantError(t, o.Admin.Colleagues.Revoke(t.Context(), "Example"), "cannot be revoked")
		_, err := sam.Evictor.Evict(t.Context(), "ann", "b")
		o.Check(err)

		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		_, err = sam.Evictor.Evict(t.Context(), "ann", "c")
		wantError(t, err, "revoked")

		// Hubs that start again from their first configuration learn of it from the devices.
		o.Check(o.Admin.Close())
		for _, h := range o.Hubs {
			h.Stop()
			h.Empty()
		}
		for _, h := range o.Hubs {
			h.Start()
		}
		o.Pass(3 * time.Second)
		_, err = o.Keep(admin.Accept(o.Config(t.TempDir()), file)).Evictor.Evict(t.Context(), "ann", "c")
		wantError(t, err, "revoked")
		o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
		if e := o.Eviction("ann"); e.By != "admin sam" || !d[0].Log().Live(d[2].ID) {
			t.Fatalf("got %+v", e)
		}
	})
}

func TestApprovingAForgottenPhrase(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "stolen", "away")
		d[2].Stop()
		ask := func(d *hubtest.Device) (org.Key, string) {
			next := org.NewKey()
			draft, err := d.Log().ForgottenPhrase(org.KeyOf(next), d.ID)
			o.Check(err)
			o.Check(draft.Sign(next, d.Key))
			o.Check(d.RequestPhrase(t.Context(), draft.Marshal()))
			o.Pass(0)
			return org.KeyOf(next), draft.Code()
		}
		thiefs, thiefsCode := ask(d[1])
		o.Start(d[2])
		for _, other := range []*hubtest.Device{d[0], d[2]} {
			if asking := other.Requests(); len(asking) != 1 || asking[0].Device != d[1].ID {
				t.Fatalf("%s was told %+v", other.Name, asking)
			}
		}
		owners, code := ask(d[0])
		if v, err := o.Admin.Fleet.Overview(t.Context()); err != nil || len(v.Requests) != 2 {
			t.Fatalf("the status is %+v, %v", v, err)
		}
		wantRows(t, o, "request", "ann/desk//waiting", "ann/stolen//waiting")
		for _, wrong := range []string{"", "0000", code + "0"} {
			if _, err := o.Admin.Phrases.FindRequest(t.Context(), "ann", "", wrong); !errors.Is(err, admin.ErrWrongCode) {
				t.Fatalf("the code %q gives %v", wrong, err)
			}
		}
		_, err := o.Admin.Phrases.FindRequest(t.Context(), "ann", "desk", thiefsCode)
		wantError(t, err, "is from stolen")
		request, err := o.Admin.Phrases.FindRequest(t.Context(), "ann", "", strings.ReplaceAll(code, "-", " "))
		if err != nil || !slices.Equal(request.Others, []string{"stolen"}) {
			t.Fatalf("got %+v, %v", request, err)
		}
		accepted, err := o.Admin.Phrases.Approve(t.Context(), request)
		o.Check(err)
		o.Pass(0)
		if log := d[0].Log(); !accepted || !log.IsOwner(owners) || log.IsOwner(thiefs) || log.IsOwner(org.KeyOf(d[0].Owner)) || d[2].Requests() != nil {
			t.Fatal("the wrong keys are the owner's, or a request still shows")
		}
		wantRows(t, o, "phrase", "ann/desk/admin Example/forgotten, and approved")
		_, err = o.Admin.Phrases.FindRequest(t.Context(), "ann", "", thiefsCode)
		wantError(t, err, "no such request")

		_, code = ask(d[1])
		request, err = o.Admin.Phrases.FindRequest(t.Context(), "ann", "", code)
		o.Check(err)
		o.Evict("ann", "stolen")
		_, err = o.Admin.Phrases.Approve(t.Context(), request)
		wantError(t, err, "no such request")
	})
}

func TestHomes(t *testing.T) {
	cfg := admin.Config{Home: filepath.Join(t.TempDir(), "home"), Secret: identity.RawKey([32]byte{1})}
	_, err := admin.Open(cfg)
	wantError(t, err, "not an admin's home")
	for addr, want := range map[string]string{"hub": "host and a port", ":1": "host and a port", "a:1": "already"} {
		_, err = admin.Init(cfg, "Example", []string{"a:1", addr})
		wantError(t, err, want)
	}
	if _, err := os.Stat(cfg.Home); err == nil {
		t.Fatal("a failed init made a home")
	}
	a, err := admin.Init(cfg, "Example", []string{"a:1"})
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	_, err = admin.Init(cfg, "Other", []string{"a:1"})
	wantError(t, err, "home already")
	cfg.Secret = identity.RawKey([32]byte{2})
	if _, err = admin.Open(cfg); !errors.Is(err, identity.ErrLocked) {
		t.Fatal(err)
	}
}
