package admin_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

// withSam runs a test with a second admin, for one hub and for three.
func withSam(t *testing.T, test func(t *testing.T, o *hubtest.Org, sam *admin.Admin, home admin.Config)) {
	for _, hubs := range []int{1, 3} {
		t.Run(fmt.Sprint(hubs), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				var file []byte
				o.Check(o.Admin.Colleagues.Add("sam", func(f []byte) error { file = f; return nil }))
				must.Get(o.Admin.Operator.Refill(t.Context()))
				home := o.Config(t.TempDir())
				test(t, o, o.Keep(admin.Accept(home, file)), home)
			})
		})
	}
}

func loseEveryDisk(o *hubtest.Org) {
	for _, h := range o.Hubs {
		h.Stop()
		h.Empty()
	}
	for _, h := range o.Hubs {
		h.Start()
	}
	o.Pass(5 * time.Second)
}

func TestHubsThatAreAllEmptiedObeyNoRevokedAdmin(t *testing.T) {
	withSam(t, func(t *testing.T, o *hubtest.Org, sam *admin.Admin, home admin.Config) {
		d := o.Circle("ann", "desk", "laptop")
		d[0].Stop()
		d[1].Stop()
		o.Check(errors.Join(sam.Close(), o.Admin.Colleagues.Revoke(t.Context(), "sam"), o.Admin.Close()))
		loseEveryDisk(o)
		o.Start(d[1])
		sam = o.Keep(admin.Open(home))
		if e, err := sam.Evictor.Evict(t.Context(), "ann", d[0].ID.String()); err == nil && e.State != admin.Pending {
			t.Errorf("got %+v", e)
		}
		if o.Pass(10 * time.Second); !d[1].Log().Live(d[0].ID) {
			t.Fatal("the revoked admin evicted the desk")
		}
	})
}

func TestOnlyANewEvictionWaitsForTheRootKeysHome(t *testing.T) {
	withSam(t, func(t *testing.T, o *hubtest.Org, sam *admin.Admin, home admin.Config) {
		ann, bob := o.Circle("ann", "desk", "laptop"), o.Circle("bob", "desk", "laptop")
		o.Check(o.Admin.Close())
		ann[0].Stop()
		ann[1].Stop()
		must.Get(sam.Evictor.Evict(t.Context(), "ann", "laptop"))
		o.Check(errors.Join(sam.Close(), os.RemoveAll(filepath.Join(home.Home, "receipts")))) // as in a home of 0.3.0
		sam = o.Keep(admin.Open(home))
		must.Get(sam.Operator.Refill(t.Context()))
		o.Check(sam.Close())

		loseEveryDisk(o)
		sam = o.Keep(admin.Open(home))
		if e, err := sam.Evictor.Evict(t.Context(), "bob", bob[1].ID.String()); err == nil && e.State != admin.Pending {
			t.Errorf("got %+v", e)
		}
		if o.Start(ann[0]); ann[0].Log().Live(ann[1].ID) {
			t.Error("the accepted eviction is gone")
		}
		must.Get(o.Keep(admin.Open(o.Config(o.Home))).Operator.Refill(t.Context()))
		if o.Pass(10 * time.Second); bob[0].Log().Live(bob[1].ID) {
			t.Error("the new eviction never came")
		}
	})
}

func TestAnEvictionThatTheHubsPutOffIsListed(t *testing.T) {
	withSam(t, func(t *testing.T, o *hubtest.Org, sam *admin.Admin, home admin.Config) {
		d := o.Circle("ann", "desk", "laptop", "old")
		must.Get(sam.Evictor.Evict(t.Context(), "ann", "old"))
		o.Pass(time.Second)
		o.Check(errors.Join(sam.Close(), o.Admin.Close()))
		loseEveryDisk(o)
		sam = o.Keep(admin.Open(home))
		must.Get(sam.Evictor.Evict(t.Context(), "ann", d[1].ID.String()))
		o.Check(sam.Close())

		sam = o.Keep(admin.Open(home))
		wantOpen := func(want ...string) {
			t.Helper()
			for _, list := range []func(context.Context, string) ([]admin.Eviction, error){sam.Evictor.Evictions, sam.Evictor.Open} {
				for _, user := range []string{"", "Ann"} {
					var got []string
					for _, e := range must.Get(list(t.Context(), user)) {
						if e.Open() {
							got = append(got, fmt.Sprintf("%s %s, desk online: %v", e.Device, e.State, e.Members[0].Online))
						}
					}
					if !slices.Equal(got, want) {
						t.Errorf("for user %q, got %q, want %q", user, got, want)
					}
				}
			}
		}
		wantOpen("laptop pending, desk online: true")
		must.Get(o.Keep(admin.Open(o.Config(o.Home))).Operator.Refill(t.Context()))
		o.Pass(10 * time.Second)
		wantOpen()
	})
}

func TestANewNoticeHoldsUpNoneThatHubsHadTaken(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		const taken = 100
		keys, home := map[string][]byte{}, o.Config(t.TempDir())
		for _, name := range []string{"sam", "kim"} {
			o.Check(o.Admin.Colleagues.Add(name, func(f []byte) error { keys[name] = f; return nil }))
		}
		announce(t, o)
		sam := o.Keep(admin.Accept(home, keys["sam"]))
		enrol := func(prefix string, n int) {
			for i := range n {
				must.Get(sam.Staff.Enrol(fmt.Sprint(prefix, i)))
			}
		}
		enrol("old", taken)
		must.Get(sam.Operator.Refill(t.Context()))
		o.Check(errors.Join(sam.Close(), o.Admin.Close()))
		loseEveryDisk(o)

		sam = o.Keep(admin.Open(home))
		enrol("new", 2200) // more than a page
		wantError(t, errOf(sam.Operator.Refill(t.Context())), "which admins are revoked")
		kim := o.Keep(admin.Accept(o.Config(t.TempDir()), keys["kim"]))
		if got, _ := kim.Staff.Enrolments(t.Context(), ""); len(got) != taken {
			t.Errorf("the hubs have %d enrolments, want %d", len(got), taken)
		}
	})
}

func TestAHubThatWaitsForTheRootKeysHomeIsNotReady(t *testing.T) {
	withSam(t, func(t *testing.T, o *hubtest.Org, sam *admin.Admin, _ admin.Config) {
		o.Check(o.Admin.Close())
		loseEveryDisk(o)
		o.Pass(time.Minute)
		for _, h := range sam.Fleet.Health(t.Context()) {
			if h.State != "refilling" || !strings.Contains(h.Error, "root key's home") {
				t.Errorf("before the refill: %+v", h)
			}
		}
		must.Get(o.Keep(admin.Open(o.Config(o.Home))).Operator.Refill(t.Context()))
		for _, h := range sam.Fleet.Health(t.Context()) {
			if h.State != "ready" || h.Error != "" {
				t.Errorf("after the refill: %+v", h)
			}
		}
	})
}

func TestListsFromTheRegisterArePartialUntilTheHubsAreRefilled(t *testing.T) {
	withSam(t, func(t *testing.T, o *hubtest.Org, sam *admin.Admin, home admin.Config) {
		o.Check(sam.Close())
		o.Circle("ann", "desk")
		o.Check(errors.Join(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "ann", Suspend: true}), o.Admin.Close()))
		loseEveryDisk(o)
		o.Pass(time.Minute)
		sam = o.Keep(admin.Open(home))
		for _, err := range []error{errOf(sam.Staff.Enrolments(t.Context(), "")), errOf(sam.Staff.Suspensions(t.Context()))} {
			if partial, _ := admin.SplitPartial(err); partial == nil || !strings.Contains(err.Error(), "root key's home") {
				t.Errorf("got %v", err)
			}
		}
		must.Get(o.Keep(admin.Open(o.Config(o.Home))).Operator.Refill(t.Context()))
		if len(must.Get(sam.Staff.Enrolments(t.Context(), ""))) != 1 || len(must.Get(sam.Staff.Suspensions(t.Context()))) != 1 {
			t.Error("a list is short")
		}
	})
}
