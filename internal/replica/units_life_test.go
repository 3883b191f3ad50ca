package replica

import (
	"testing"
	"time"
)

func TestAHomeTakesAnotherLifeOnceEachTimeThatItForgets(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	w.run(2 * time.Second)
	restore := a.backUp()
	for i, forget := range []func(){restore, restore, func() { a.erase("store") }} {
		w.connectAll()
		a.put("file", random(100))
		w.run(2 * time.Second)
		before := a.record.Life
		forget()
		after := a.record.Life
		if a.restart(func() {}); after == before || a.record.Life != after {
			t.Errorf("loss %d: the lives are %d, %d and %d", i, before, after, a.record.Life)
		}
	}
}
