package admin_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
