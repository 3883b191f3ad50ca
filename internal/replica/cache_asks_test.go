package replica

import (
	"fmt"
	"testing"
	"time"
)

func TestANewCacheFillsThroughTheDepot(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, data := n[0], random(30<<10)
	a.put("plan", data)
	film := a.put("film", random(2<<20))
	w.meet(a, n[1])
	w.isolate(a)
	c := w.newcomer(a, 1<<20)
	for range 4 {
		w.visit(a, func() { w.run(10 * time.Second) })
		w.visit(c, func() { w.run(10 * time.Second) })
	}
	if c.wantFile("plan", data); c.book.Content.Has(film.last) || w.depot.Summary().Bytes > 1<<20 {
		t.Error("a file that the cache has no room for has been deposited")
	}
}

// It has met only its sponsor, and so can drop nothing that comes.
func TestACacheAsksForNoMoreThanItHolds(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	for i := range 20 {
		a.put(fmt.Sprint(i), random(200<<10))
	}
	w.meet(a, n[1])
	w.isolate(a)
	c := w.newcomer(a, 1<<20)
	for range 8 {
		w.visit(a, func() { w.run(10 * time.Second) })
		w.visit(c, func() { w.run(10 * time.Second) })
	}
	if stored := c.Status().Stored; stored < 200<<10 || stored > 1<<20 {
		t.Errorf("it stores %d bytes", stored)
	}
}
