package admin_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestNoHubIsRemovedUnseen(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk")
		o.Cut("admin")
		wantError(t, o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub1:7400"}, []string{"hub2:7400"}), "last copy")
	})
}

func TestAHubThatIsCutOffIsNotRemoved(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Cut("hub1", "hub2", "hub3")
		o.Cut("desk", "hub2", "hub3")
		o.Circle("ann", "desk")
		o.Pass(30 * time.Second)
		wantError(t, o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub1:7400"}, nil), "cut off")
	})
}

func TestAHubThatNeverFilledCanBeRemoved(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk")[0].Stop()
		o.Cut("hub1", "hub2")
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub2:7400"}))
		o.AddHub("hub2:7400")
		o.Pass(10 * time.Second)
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub2:7400"}, nil))
	})
}

func TestARefillNamesTheHubThatItLacks(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Hubs[0].Stop()
		hubs, err := o.Admin.Operator.Refill(t.Context())
		if partial, _ := admin.SplitPartial(err); hubs != 2 || partial == nil || !slices.Equal(partial.Absent, []string{"hub1:7400"}) {
			t.Fatalf("got %d, %v", hubs, err)
		}
	})
}

func TestAChangeThatStandsIsNotCalledAFailure(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Check(os.MkdirAll(filepath.Join(o.Home, "hubs"+disk.TempSuffix, "in the way"), 0o700))
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub2:7400"}))
		o.Check(o.Admin.Close())
		o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
		if announce(t, o); len(o.Admin.Hubs().Hubs) != 2 {
			t.Fatalf("the hubs are %q", addrs(o.Admin.Hubs()))
		}
	})
}

func TestAFirstCallReachesAHubThatItLearnsOf(t *testing.T) {
	for name, call := range map[string]func(context.Context, *admin.Admin) error{
		"refill":    func(ctx context.Context, a *admin.Admin) error { _, err := a.Operator.Refill(ctx); return err },
		"evictions": func(ctx context.Context, a *admin.Admin) error { _, err := a.Evictor.Evictions(ctx, ""); return err },
		"announce": func(ctx context.Context, a *admin.Admin) error {
			if unheard := a.Operator.Announce(ctx); unheard != nil {
				return unheard
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				sam := addAdmin(t, o, "sam")
				o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub4:7400"}))
				o.AddHub("hub4:7400")
				o.Pass(10 * time.Second)
				o.Check(call(t.Context(), sam))
			})
		})
	}
}

func TestALedgerReachesAHubThatHasANewKey(t *testing.T) {
	for name, reach := range map[string]func(*testing.T, *hubtest.Org, *admin.Admin){
		"console": func(_ *testing.T, o *hubtest.Org, a *admin.Admin) { a.Connect(); o.Pass(5 * time.Second) },
		"refill": func(t *testing.T, o *hubtest.Org, a *admin.Admin) {
			_, err := a.Operator.Refill(t.Context())
			o.Check(errors.Join(err, a.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				d, home := o.Circle("ann", "desk", "laptop"), o.Config(t.TempDir())
				d[0].Stop()
				d[1].Stop()
				var file []byte
				o.Check(o.Admin.Colleagues.Add("sam", func(f []byte) error { file = f; return nil }))
				sam := o.Keep(admin.Accept(home, file))
				must.Get(sam.Evictor.Evict(t.Context(), "ann", "laptop"))
				o.Check(sam.Close())
				o.Hubs[0].Stop()
				addr := []string{o.Hubs[0].Addr}
				if err := o.Admin.Operator.ChangeHubs(t.Context(), addr, addr); !errors.Is(err, admin.ErrUnpublished) {
					t.Fatal(err)
				}
				o.AddHub(addr[0])
				o.Pass(5 * time.Second)
				reach(t, o, o.Keep(admin.Open(home)))
				o.Start(d[0])
				if o.Pass(time.Minute); d[0].Log().Live(d[1].ID) {
					t.Fatal("the eviction is gone")
				}
			})
		})
	}
}

func TestAFirstEvictionWaitsForHubsThatJoinedTheOnlyOne(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk", "laptop")
		sam := addAdmin(t, o, "sam")
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub2:7400", "hub3:7400"}))
		o.AddHub("hub2:7400")
		o.AddHub("hub3:7400")
		o.Pass(time.Minute)
		o.Freeze("hub2")
		o.Freeze("hub3")
		defer time.AfterFunc(500*time.Millisecond, o.Heal).Stop()
		o.Check(must.Get(sam.Evictor.Preview(t.Context(), "ann", "laptop")).Partial.Err())
	})
}
