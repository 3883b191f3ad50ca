package replica

import (
	"context"
	"slices"
	"testing"

	"lockbox/internal/base/must"
)

func TestWhatIsLeftListsTheNamesThatItTakesAway(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.visit(laptop, func() {
		laptop.put("taxes/return", random(100))
		laptop.put("contract", random(100))
	})
	w.visit(desktop)
	w.visit(laptop, func() {
		laptop.move("taxes", "junk")
		laptop.move("contract", "scratch")
	})
	w.remove(desktop, laptop)
	var taken []string
	w.visit(desktop, func() {
		must.Get(0, desktop.during(func(ctx context.Context) error {
			list, err := desktop.LeftBy(ctx, laptop.self)
			for _, change := range list {
				taken = append(taken, change.Takes...)
			}
			return err
		}))
	})
	if !slices.Equal(taken, []string{"taxes", "contract"}) {
		t.Errorf("it is said to take away %q", taken)
	}
}
