package depot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/keepers"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

func (w *world) keepers() []*hubtest.Hub { return keepers.First(w.Ranked(w.a)) }

// crowd returns so many circles, each with a save at all its keepers.
func (w *world) crowd(n int) map[*world]parceltest.Save {
	saves := map[*world]parceltest.Save{}
	for i := range n {
		other := newWorld(w.t, w.Org, fmt.Sprint("user", i))
		saves[other] = other.save(other.keepers()[0], 1)
	}
	w.Pass(time.Minute)
	return saves
}

func TestAQuotaCostsNoVisits(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.crowd(4)
		before := w.metric("depot_visits_total", w.Hubs...)
		must.Get(w.Admin.Staff.SetQuota(t.Context(), "user1", 100<<30))
		w.Pass(time.Minute)
		w.Check(w.Admin.Operator.SetDepotSize(t.Context(), 20<<30))
		w.Pass(time.Minute)
		if n := w.metric("depot_visits_total", w.Hubs...) - before; n > 0 {
			t.Errorf("two changes of quota have cost %d visits", n)
		}
	})
}

func TestANewListCostsVisitsOnlyForTheCirclesThatItMoves(t *testing.T) {
	run(t, 6, func(t *testing.T, w *world) {
		saves := w.crowd(16)
		for _, h := range w.Hubs[:3] { // The first moves none.
			kept := map[*world][]*hubtest.Hub{}
			for circle := range saves {
				kept[circle] = circle.keepers()
			}
			before, moved := w.metric("depot_visits_total", w.Hubs...), 0
			w.Check(w.Admin.Operator.SetSite(t.Context(), h.Addr, "north"))
			w.Pass(5 * time.Minute)
			visits := w.metric("depot_visits_total", w.Hubs...) - before
			for circle, s := range saves {
				for _, keeper := range circle.keepers() {
					if !slices.Contains(kept[circle], keeper) {
						if moved++; !w.hasSlip(home(keeper), circle.b, s) {
							t.Errorf("%s has not been given a circle that it now keeps", keeper.Host)
						}
					}
				}
			}
			if visits > 24*moved {
				t.Errorf("a list that moves %d circles has cost %d visits", moved, visits)
			}
		}
	})
}
