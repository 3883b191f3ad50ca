package replica

import (
	"fmt"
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

func TestAGaugeMovesWithALaterImport(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	sender, receiver := n[0].Gauge(), n[1].Gauge()
	defer sender.Close()
	defer receiver.Close()
	w.between(n[0], n[1]).frozen = true
	for i := range 600 {
		n[0].put(fmt.Sprint("import/", i), []byte(fmt.Sprint(i)))
	}
	w.run(3 * time.Second)
	sender.Moved()
	receiver.Moved()
	w.between(n[0], n[1]).frozen = false
	if w.run(time.Second); !sender.Moved() || !receiver.Moved() {
		t.Error("an end of a link that is full of other files saw no progress")
	}
}
