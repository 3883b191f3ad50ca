package replica

import (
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
