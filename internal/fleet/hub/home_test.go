package hub_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/test/hubtest"
)

func TestAHubStopsIfItsHomeIsTakenAway(t *testing.T) {
	for name, restore := range map[string]bool{"deleted": false, "replaced by a backup": true} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				h := o.Hubs[0]
				h.Stop()
				backup := string(h.Disk.(disk.Dir))
				h.Empty()
				home := string(h.Disk.(disk.Dir))
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				ended := make(chan error)
				cfg := hub.Config{File: must.Get(o.Admin.Operator.HubConfig(h.Addr)), Disk: h.Disk, Network: o.Host(h.Host)}
				go func() { ended <- hub.Run(ctx, cfg) }()
				o.Pass(time.Second)
				if o.Check(os.RemoveAll(home)); restore {
					o.Check(os.Rename(backup, home))
				}
				if err := <-ended; !errors.Is(err, vault.ErrReplaced) {
					t.Fatalf("the hub ends with %v", err)
				}
			})
		})
	}
}

func TestAHubWithoutItsHomeAcceptsNoEviction(t *testing.T) {
	for name, restore := range map[string]bool{"moved aside": false, "and replaced by a fresh copy": true} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				h, backup := o.Hubs[0], t.TempDir()+"/backup"
				for _, d := range o.Circle("ann", "desk", "lost") {
					d.Stop()
				}
				must.Get(o.Admin.Operator.Refill(t.Context()))
				o.Pass(time.Second)
				home := string(h.Disk.(disk.Dir))
				h.MayFail = true
				o.Check(os.CopyFS(backup, os.DirFS(home)))
				if o.Check(os.Rename(home, backup+".old")); restore {
					o.Check(os.Rename(backup, home))
				}
				if e, err := o.Admin.Evictor.Evict(t.Context(), "ann", "lost"); err == nil && e.State != admin.Pending {
					t.Fatalf("got %+v", e)
				}
			})
		})
	}
}
