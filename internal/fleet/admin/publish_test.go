package admin_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

func addAdmin(t *testing.T, o *hubtest.Org, name string) *admin.Admin {
	t.Helper()
	var file []byte
	o.Check(o.Admin.Colleagues.Add(name, func(f []byte) error { file = f; return nil }))
	announce(t, o)
	cfg := o.Config(t.TempDir())
	cfg.Network = o.Host(name)
	return o.Keep(admin.Accept(cfg, file))
}

// backUp returns a function that puts the root key's home back as it is now.
func backUp(t *testing.T, o *hubtest.Org) (restore func()) {
	t.Helper()
	backup := t.TempDir()
	o.Check(os.CopyFS(backup, os.DirFS(o.Home)))
	return func() {
		o.Check(o.Admin.Close())
		o.Admin = o.Keep(admin.Open(o.Config(backup)))
	}
}

func addrs(list *org.HubList) (all []string) {
	for _, h := range list.Hubs {
		all = append(all, h.Addr)
	}
	return slices.Sorted(slices.Values(all))
}

func TestAnOldRootHomeUndoesNothing(t *testing.T) {
	// The old home's last list has a lower serial than the hubs', the same or a higher.
	for _, blind := range []int{1, 3, 4} {
		t.Run(fmt.Sprint(blind), func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				d, sam := o.Circle("ann", "a", "b"), addAdmin(t, o, "sam")
				restore := backUp(t, o)
				o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
				o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub4:7400"}))
				o.AddHub("hub4:7400")
				o.Pass(5 * time.Second)
				o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub3:7400"}, nil))
				o.Pass(5 * time.Second)
				o.Hubs[2].Stop()

				restore()
				o.Cut("admin", "hub1", "hub2", "hub4")
				want := []string{"hub1:7400", "hub2:7400", "hub4:7400"}
				for i := range blind {
					want = append(want, fmt.Sprintf("new%d:7400", i))
					if err := o.Admin.Operator.ChangeHubs(t.Context(), nil, want[len(want)-1:]); !errors.Is(err, admin.ErrUnpublished) {
						t.Fatal(err)
					}
				}
				o.AddHub("new0:7400") // It carries the old home's list to the others.
				o.Pass(10 * time.Second)
				_, err := sam.Evictor.Evict(t.Context(), "ann", "b")
				if o.Pass(time.Second); err == nil || !d[0].Log().Live(d[1].ID) || slices.Contains(addrs(d[0].SavedHubs()), "hub3:7400") {
					t.Fatalf("sam's eviction gives %v, and the devices have %q", err, addrs(d[0].SavedHubs()))
				}

				o.Heal()
				o.Pass(30 * time.Second)
				if list := d[0].SavedHubs(); !slices.Equal(addrs(list), want) || len(list.Revoked) != 1 || list.Serial != o.Admin.Hubs().Serial {
					t.Fatalf("the devices have list %d with %q and %d revoked", list.Serial, addrs(list), len(list.Revoked))
				}
			})
		})
	}
}

func TestAnOldRootHomeCanDoAllThatANewOneCan(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		restore := backUp(t, o)
		sam := addAdmin(t, o, "sam")
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub3:7400"}))
		want, err := o.Admin.Operator.HubConfig("hub3:7400")
		o.Check(err)

		restore()
		announce(t, o)
		if got, err := o.Admin.Operator.HubConfig("hub3:7400"); err != nil || !slices.Equal(got, want) {
			t.Fatalf("the new hub's file differs: %v", err)
		}
		o.AddHub("hub3:7400")
		o.Pass(5 * time.Second)
		wantError(t, o.Admin.Colleagues.Add("Sam", nil), "already")
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		_, err = sam.Fleet.Devices(t.Context(), "")
		wantError(t, err, "revoked")
		wantRows(t, o, "admin", "//admin Example/active", "//admin sam/revoked")
	})
}

func TestARevocationNamesTheHubsThatHaveNotHeard(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		sam := addAdmin(t, o, "sam")
		o.Hubs[2].Stop()
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		if unheard := o.Admin.Operator.Announce(t.Context()); unheard == nil || !slices.Equal(unheard.Hubs, []string{"hub3:7400"}) {
			t.Fatalf("got %+v", unheard)
		}
		o.Check(o.Admin.Close())
		o.Hubs[2].Start()
		o.Cut("sam", "hub1", "hub2")
		o.Pass(5 * time.Second)
		_, err := sam.Colleagues.Admins(t.Context())
		wantError(t, err, "revoked")
	})
}
