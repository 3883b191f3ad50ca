package depot_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/depot"
	"lockbox/internal/rules/parcel"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

func TestEveryKeeperHasADepositAtOnce(t *testing.T) {
	run(t, 4, func(t *testing.T, w *world) {
		hubs := w.Ranked(w.a)
		waiting := w.call(hubs[2], w.b)
		small, big := w.save(hubs[0], 1), w.save(hubs[0], large)
		w.Pass(0)
		hubs[0].Stop()
		if listed, err := waiting.Listed(); len(listed) != 2 {
			t.Fatalf("a member at another keeper has heard of %d parcels: %v", len(listed), err)
		}
		w.holds(hubs[1], small, big)
		w.holds(hubs[2], small, big)
		w.refuses(hubs[3], w.b, parcel.Behind)

		w.release(hubs[1], big)
		hubs[0].Start()
		w.Pass(10 * time.Second)
		for _, h := range hubs[:3] {
			w.holds(h, small)
		}
	})
}

func TestParcelsGoRoundACut(t *testing.T) {
	run(t, 3, func(_ *testing.T, w *world) {
		w.holds(w.Hubs[2])
		w.Pass(5 * time.Second)
		w.Cut("hub1", "hub3")
		s := w.save(w.Hubs[0], 1)
		w.Pass(30 * time.Second)
		w.holds(w.Hubs[2], s)
	})
}

func TestEmptiedHubsRefillOneAfterAnother(t *testing.T) {
	run(t, 3, func(_ *testing.T, w *world) {
		var saves []parceltest.Save
		for _, chunks := range []int{large, 1, 0, 2, 1, large} {
			saves = append(saves, w.save(w.Hubs[0], chunks))
		}
		for _, h := range w.Hubs {
			w.Pass(15 * time.Second)
			h.Stop()
			h.Empty()
			h.Start()
		}
		w.Pass(15 * time.Second)
		for _, h := range w.Hubs {
			w.holds(h, saves...)
		}
	})
}

func TestADepotSaysWhenOtherKeepersMayHaveMore(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		s := w.save(w.Hubs[0], 1)
		w.Pass(0)
		for _, h := range w.Hubs {
			h.Stop()
		}
		for _, h := range w.Hubs[:2] {
			w.Check(os.RemoveAll(home(h) + "/depot"))
			h.Start()
		}
		last := w.Hubs[2]
		w.restart(last, func() { last.Depot.Off = true }) // The first two now have every log, and no parcel.
		last.Stop()
		w.Pass(time.Second)
		c := w.call(w.Hubs[0], w.b)
		if listed, err := c.Listed(); err != nil || len(listed) > 0 || !c.Partial.Load() {
			t.Fatalf("it lists %d parcels, as partial: %v, %v", len(listed), c.Partial.Load(), err)
		}
		w.restart(last, func() { last.Depot.Off = false })
		if w.Check(c.Collect(s)); c.Partial.Load() {
			t.Fatal("it is still partial")
		}
	})
}

func TestARemovedDeviceGetsNothing(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		filed := w.save(w.Hubs[0], 1)
		w.Pass(2 * time.Minute)
		fresh, thief, owner := w.save(w.Hubs[0], 1), w.call(w.Hubs[1], w.b), w.call(w.Hubs[1], w.c)
		w.Pass(0)
		for _, h := range w.Hubs {
			if !w.hasSlip(home(h)+"/depot/books", w.b, filed) || !w.hasSlip(home(h)+"/depot/journal", w.b, fresh) {
				t.Fatal("the search finds no slips where there are some")
			}
		}
		w.evict()
		if f, err := thief.Answer(); err == nil {
			t.Fatalf("the thief is sent %+v", f)
		}
		if _, err := owner.Answer(); !refused(err, parcel.Stale) {
			t.Fatalf("a member's conversation ends with %v", err)
		}
		for _, h := range w.Hubs {
			slips, err := depot.Slips(h.Disk)
			if w.hasSlip(home(h), w.b, filed, fresh) || len(slips[w.a.Log().ID()]) != 2 {
				t.Errorf("%s has the slips of %v: %v", h.Host, slips, err)
			}
			w.refuses(h, w.b, parcel.Denied)
			h.Stop()
			h.Start()
			w.Pass(5 * time.Second)
			w.holds(h, filed, fresh)
		}
	})
}

func TestARestoredHubServesNothingUntilItHasCaughtUp(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		h, backup := w.Hubs[0], filepath.Join(t.TempDir(), "backup")
		before := w.save(h, 1)
		w.Pass(0)
		w.Check(os.CopyFS(backup, os.DirFS(home(h))))
		w.evict()
		after := w.save(h, 1)
		w.Pass(0)
		for _, h := range w.Hubs {
			h.Stop()
		}
		h.Disk = disk.Dir(backup)
		h.Start()
		for _, wait := range []time.Duration{0, 2 * time.Minute} {
			w.Pass(wait)
			w.refuses(h, w.b, parcel.Behind)
		}
		w.Hubs[1].Start()
		w.Hubs[2].Start()
		w.Pass(10 * time.Second)
		w.refuses(h, w.b, parcel.Denied)
		w.holds(h, before, after)
		for _, h := range w.Hubs {
			if w.hasSlip(home(h), w.b, before) {
				t.Errorf("%s has a restored slip", h.Host)
			}
		}
	})
}

func TestParcelsFollowTheirKeepers(t *testing.T) {
	run(t, 4, func(t *testing.T, w *world) {
		hubs := w.Ranked(w.a)
		w.Check(w.Admin.Operator.ChangeHubs(t.Context(), []string{hubs[0].Addr}, nil))
		hubs[0].Stop()
		w.Pass(10 * time.Second)
		small, big := w.save(hubs[3], 1), w.save(hubs[3], large)

		_ = w.Admin.Operator.ChangeHubs(t.Context(), nil, []string{hubs[0].Addr}) // It says that the new hub does not answer.
		w.Pass(3 * time.Minute)
		if !w.hasSlip(home(hubs[3]), w.b, small) {
			t.Fatal("a former keeper has let go before the new one had the parcels")
		}
		added := w.AddHub(hubs[0].Addr)
		w.Pass(15 * time.Minute)
		if n := w.size(home(hubs[3]) + "/depot"); n > 1000 || !w.hasSlip(home(added), w.b, big) {
			t.Errorf("the former keeper's depot has %d bytes", n)
		}
		w.holds(added, small, big)
	})
}

func TestAHubWithTheLastCopyIsNotRemoved(t *testing.T) {
	run(t, 2, func(t *testing.T, w *world) {
		old, next := w.Hubs[0], w.Hubs[1]
		w.restart(next, func() { next.Depot.Off = true })
		s := w.save(old, 1)
		remove := func() error { return w.Admin.Operator.ChangeHubs(t.Context(), []string{old.Addr}, nil) }
		if err := remove(); err == nil || !strings.Contains(err.Error(), "depot") {
			t.Fatalf("removing it gives %v", err)
		}
		w.restart(next, func() { next.Depot.Off = false })
		w.Check(remove())
		old.Stop()
		w.Pass(time.Second)
		w.holds(next, s)
	})
}

func TestAnIdleConnectionLastsAndAFrozenHubIsNoticed(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		c := w.call(w.Hubs[0], w.a)
		w.Pass(3 * time.Minute)
		w.Check(c.Deposit(c.NewSave(1, 100)))
		w.Freeze("hub1")
		began := time.Now()
		if _, err := c.Listed(); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) > 12*time.Second {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestADepotThatIsOffStillErases(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		first := w.save(h, 1)
		w.Pass(0)
		h.Stop()
		h.Depot.Off = true
		h.Start()
		w.Pass(5 * time.Second)
		w.refuses(h, w.a, parcel.Shut)
		other := newWorld(t, w.Org, "bob")
		if c := other.call(w.Hubs[1], other.a); c.Deposit(c.NewSave(0, 0)) != nil || c.Partial.Load() {
			t.Error("a new circle waits for the hub that has no depot")
		}
		second := w.save(w.Hubs[1], 1)
		if w.evict(); w.hasSlip(home(h), w.b, first) {
			t.Error("it has kept a removed device's slip")
		}
		w.Pass(time.Second)
		w.holds(w.Hubs[2], first, second)
	})
}

func TestADepotThatIsOffIsUnavailableOnlyIfItHasNothing(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		save := w.save(h, 1)
		w.restart(h, func() { h.Depot.Off = true })
		w.refuses(h, w.a, parcel.Shut)
		w.restart(h, func() { h.Depot.Off = false })
		w.holds(h, save)
		w.release(h, save)
		w.restart(h, func() { h.Depot.Off = true })
		w.refuses(h, w.a, parcel.Unavailable)
	})
}

func TestBooksNeedNotFitInMemory(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		for _, h := range o.Hubs {
			h.Stop()
			h.Depot.Memory = 1
			h.Start()
		}
		o.Pass(5 * time.Second)
		var checks []func()
		for i := range 4 {
			w := newWorld(t, o, fmt.Sprint("user", i))
			kept, gone := w.save(o.Hubs[0], 3), w.save(o.Hubs[1], 1)
			checks = slices.Insert(checks, 0, func() { w.release(o.Hubs[0], gone) })
			checks = append(checks, func() { w.holds(o.Hubs[1], kept) })
		}
		for _, check := range checks {
			o.Pass(20 * time.Second)
			check()
		}
	})
}

func TestAHubThatIsBehindWithPassingOnIsNotRemoved(t *testing.T) {
	for name, hubs := range map[string]int{"alone": 2, "with its neighbour": 3} {
		t.Run(name, func(t *testing.T) {
			run(t, hubs, func(t *testing.T, w *world) {
				next, old := w.Hubs[0], w.Hubs[1:]
				first := w.save(old[0], 1)
				w.Pass(time.Minute)
				var addrs []string
				for _, h := range old {
					w.Distance(h.Host, next.Host, 400*time.Millisecond)
					addrs = append(addrs, h.Addr)
				}
				s := w.save(old[0], large)
				w.Check(w.Admin.Operator.ChangeHubs(t.Context(), addrs, nil))
				for _, h := range old {
					h.Stop()
				}
				w.Pass(time.Second)
				w.holds(next, first, s)
			})
		})
	}
}

// The far hub keeps the admin waiting, after the old one has said that it has no last copy.
func TestAHubTakesNoDepositWhileItIsBeingRemoved(t *testing.T) {
	run(t, 2, func(t *testing.T, w *world) {
		next, old := w.Hubs[0], w.Hubs[1]
		held := []parceltest.Save{w.save(old, 1)}
		w.Pass(time.Minute)
		w.Distance(old.Host, next.Host, 400*time.Millisecond)
		w.Distance("admin", next.Host, 200*time.Millisecond)
		removed := make(chan error, 1)
		go func() { removed <- w.Admin.Operator.ChangeHubs(t.Context(), []string{old.Addr}, nil) }()
		for len(removed) == 0 {
			if s, err := w.try(old, 2); err == nil {
				held = append(held, s)
			}
			w.Pass(100 * time.Millisecond)
		}
		w.Check(<-removed)
		old.Stop()
		w.Pass(time.Second)
		w.holds(next, held...)
	})
}

func TestAHubWhoseRemovalIsRefusedTakesDepositsAgain(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		if err := w.Admin.Operator.ChangeHubs(t.Context(), []string{w.Hubs[0].Addr}, nil); err == nil {
			t.Fatal("the last hub is removed")
		}
		w.save(w.Hubs[0], 1)
	})
}
