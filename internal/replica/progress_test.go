package replica

import (
	"testing"
	"time"
)

func TestAGaugeFollowsOnlyWhatWasAheadOfIt(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	pipe := w.between(a, b)
	pipe.frozen = true
	a.put("mine", []byte("waited for"))
	w.run(100 * time.Millisecond)
	g := a.Gauge()
	defer g.Close()
	if g.Moved(); g.Moved() {
		t.Error("it moved on a frozen link")
	}
	pipe.frozen = false
	if w.run(5 * time.Second); !g.Moved() {
		t.Error("it missed the save's transfer")
	}
	a.put("later", []byte("here"))
	b.put("elsewhere", []byte("there"))
	if w.run(time.Second); g.Moved() {
		t.Error("it took later saves for progress")
	}
}
