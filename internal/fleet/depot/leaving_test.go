package depot_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

func (w *world) remove(hubs ...*hubtest.Hub) error {
	var addrs []string
	for _, h := range hubs {
		addrs = append(addrs, h.Addr)
	}
	return w.Admin.Operator.ChangeHubs(w.t.Context(), addrs, nil)
}

func (w *world) refusesToRemove(why string, hubs ...*hubtest.Hub) {
	w.t.Helper()
	if err := w.remove(hubs...); err == nil || !strings.Contains(err.Error(), why) {
		w.t.Fatalf("the removal gives %v, want %q", err, why)
	}
}

func TestADeadKeepersCopyLetsNoHubGo(t *testing.T) {
	run(t, 3, func(_ *testing.T, w *world) {
		leaving, dead, off := w.Hubs[0], w.Hubs[1], w.Hubs[2]
		w.restart(off, func() { off.Depot.Off = true })
		s := w.save(leaving, 2)
		w.Pass(time.Minute)
		dead.Stop()
		w.Pass(10 * time.Second)
		w.refusesToRemove("depot", leaving)

		w.restart(off, func() { off.Depot.Off = false })
		w.Check(w.remove(dead))
		w.Pass(5 * time.Second)
		w.Check(w.remove(leaving))
		leaving.Stop()
		w.Pass(5 * time.Second)
		w.holds(off, s)
	})
}

func TestHubsThatLeaveTogetherDoNotVouchForEachOther(t *testing.T) {
	run(t, 3, func(_ *testing.T, w *world) {
		off := w.Hubs[2]
		w.restart(off, func() { off.Depot.Off = true })
		w.save(w.Hubs[0], 2)
		w.Pass(time.Minute)
		w.refusesToRemove("depot", w.Hubs[0], w.Hubs[1])
	})
}

func TestAHubThatIsGivenUpVouchesForNoOther(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		leaving, given, off := w.Hubs[0], w.Hubs[1], w.Hubs[2]
		w.restart(off, func() { off.Depot.Off = true })
		w.save(leaving, 2)
		w.Pass(time.Minute)
		err := w.Admin.Operator.Relist(t.Context(), admin.HubChange{Remove: []string{leaving.Addr, given.Addr}, Without: []string{given.Addr}})
		if err == nil || !strings.Contains(err.Error(), "by itself") {
			t.Fatalf("the removal gives %v", err)
		}
	})
}

func TestAHubThatMissesItsPacksIsNotRemoved(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		old, right := w.Hubs[0], blob.Dir(disk.Dir(t.TempDir()), "hub")
		s := w.save(old, 2)
		w.restart(old, func() { old.Depot.Store = right })
		w.restart(old, func() { old.Depot.Store = blob.Dir(disk.Dir(t.TempDir()), "hub") })
		w.Check(w.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub2:7400"}))
		next := w.AddHub("hub2:7400")
		w.Pass(time.Minute)
		w.refusesToRemove("depot", old)

		w.restart(old, func() { old.Depot.Store = right })
		w.Check(w.remove(old))
		old.Stop()
		w.Pass(5 * time.Second)
		w.holds(next, s)
	})
}

func TestADistantHubIsNotTakenForStopped(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		far, key := w.Hubs[0], w.Admin.Hubs().Hubs[0].Key
		for _, host := range []string{"admin", "hub2", "hub3"} {
			w.Distance(far.Host, host, 1200*time.Millisecond)
		}
		w.Pass(10 * time.Second)
		s := w.save(far, 4*large)
		if w.Check(w.remove(far)); w.Admin.Operator.Unreached(key) {
			t.Fatal("it is given up")
		}
		far.Stop()
		w.Pass(5 * time.Second)
		w.holds(w.Hubs[1], s)
	})
}

func TestAHubThatOnlyTheAdminCannotReachIsNotTakenForStopped(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		w.Cut("admin", h.Host)
		w.Pass(time.Minute)
		w.refusesToRemove("--without", h)
		w.Check(w.Admin.Operator.Relist(t.Context(), admin.HubChange{Remove: []string{h.Addr}, Without: []string{h.Addr}}))
	})
}

func TestABusyHubIsRemoved(t *testing.T) {
	run(t, 3, func(_ *testing.T, w *world) {
		leaving, busy := w.Hubs[0], w.Hubs[1]
		for _, h := range w.Hubs[1:] {
			w.Distance(leaving.Host, h.Host, 900*time.Millisecond)
		}
		held := []parceltest.Save{w.save(leaving, 1)}
		removed := make(chan error, 1)
		go func() { removed <- w.remove(leaving) }()
		for len(removed) == 0 {
			held = append(held, w.save(busy, 1))
			w.Pass(200 * time.Millisecond)
		}
		w.Check(<-removed)
		leaving.Stop()
		w.Pass(5 * time.Second)
		w.holds(w.Hubs[2], held...)
	})
}

func TestThreeNewKeepersDoNotVouchForEachOther(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		s, old := w.save(w.Hubs[0], 2), slices.Clone(w.Hubs)
		w.Pass(time.Second)
		var stores []*unreadableStore
		for _, h := range old {
			store := &unreadableStore{Store: blob.Dir(disk.Dir(t.TempDir()), "hub")}
			w.restart(h, func() { h.Depot.Store = store })
			store.shut.Store(true) // So the copying takes as long as the test wants.
			stores = append(stores, store)
		}
		for i := 4; len(w.Hubs) < 6; i++ {
			list, addr := *w.Admin.Hubs(), fmt.Sprintf("hub%d:7400", i)
			list.Hubs = append(slices.Clone(list.Hubs), org.Hub{Addr: addr})
			if slices.ContainsFunc(keepers.Rank(&list, w.a.Log().ID())[:len(w.Hubs)-2], func(h org.Hub) bool { return h.Addr == addr }) { // It outranks the first three.
				w.Check(w.Admin.Operator.ChangeHubs(t.Context(), nil, []string{addr}))
				w.AddHub(addr)
				w.Pass(20 * time.Second)
			}
		}
		for _, h := range w.Hubs[3:] {
			c := w.call(h, w.b)
			if listed, err := c.Listed(); err != nil || len(listed) > 0 || !c.Partial.Load() || w.healthy(h) {
				t.Fatalf("%s lists %d parcels, as partial: %v, %v, or is healthy", h.Host, len(listed), c.Partial.Load(), err)
			}
		}
		for _, store := range stores {
			store.shut.Store(false)
		}
		w.Pass(5 * time.Minute)
		for _, h := range w.Hubs[3:] {
			if c := w.call(h, w.b); c.Collect(s) != nil || c.Partial.Load() || !w.healthy(h) {
				t.Fatalf("%s has not filled", h.Host)
			}
		}
	})
}

func TestAFormerKeeperDoesNotWaitForOneWithNoDepot(t *testing.T) {
	run(t, 4, func(t *testing.T, w *world) {
		hubs := w.Ranked(w.a)
		w.Check(w.remove(hubs[0]))
		hubs[0].Stop()
		w.restart(hubs[1], func() { hubs[1].Depot.Off = true })
		s := w.save(hubs[3], 2)
		_ = w.Admin.Operator.ChangeHubs(t.Context(), nil, []string{hubs[0].Addr}) // It says that the new hub does not answer.
		added := w.AddHub(hubs[0].Addr)
		w.Pass(5 * time.Minute)
		if w.holds(added, s); w.hasSlip(home(hubs[3]), w.b, s) {
			t.Fatal("the former keeper holds on")
		}
	})
}

// lapsingStore can come to list nothing and have nothing, or to fail.
type lapsingStore struct {
	blob.Store
	fault atomic.Pointer[error]
}

func (s *lapsingStore) List(ctx context.Context) (map[string]int64, error) {
	if err := s.fault.Load(); err == nil {
		return s.Store.List(ctx)
	} else if !errors.Is(*err, blob.ErrLost) {
		return nil, *err
	}
	return map[string]int64{}, nil
}

func (s *lapsingStore) Read(ctx context.Context, name string, b []byte, offset int64) error {
	if err := s.fault.Load(); err != nil {
		return *err
	}
	return s.Store.Read(ctx, name, b, offset)
}

func TestACopyInAStoreThatHasLapsedLetsNoHubGo(t *testing.T) {
	for name, fault := range map[string]error{"emptied": blob.ErrLost, "down": errors.New("the store is down")} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, w *world) {
				leaving, staying := w.Hubs[0], w.Hubs[1]
				store := &lapsingStore{Store: blob.Dir(disk.Dir(t.TempDir()), "hub")}
				s := w.save(leaving, large)
				w.Pass(time.Minute)
				w.restart(staying, func() { staying.Depot.Store = store })
				w.Pass(5 * time.Minute)
				store.fault.Store(&fault)
				if !errors.Is(fault, blob.ErrLost) {
					w.refusesToRemove("the store is down", leaving)
					store.fault.Store(nil)
				}
				w.Check(w.remove(leaving))
				leaving.Stop()
				w.Pass(5 * time.Second)
				w.holds(staying, s)
			})
		})
	}
}
