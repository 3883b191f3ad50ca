package replica

import (
	"testing"
	"time"
)

func TestTheStatusFollowsWhatWaits(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, saved := n[0], w.now
	a.put("one", random(2<<20))
	w.run(time.Minute)
	a.put("other", random(6<<20))
	w.run(time.Second)
	if b := a.Status().Depot.Waiting; b.Bytes != 8<<20 || b.Done != 0 || !b.Since.Equal(saved) {
		t.Fatalf("with no depot in reach, %+v waits", b)
	}
	l := w.dial(a)
	w.stepUntil(func() bool { return l.up > 5<<20 })
	if b := a.Status().Depot.Waiting; b.Bytes != 8<<20 || b.Done < 4<<20 || b.Done > 6<<20 || !b.Since.After(saved) {
		t.Fatalf("after %d bytes, %+v waits", l.up, b)
	}
	w.run(time.Second)
	if b := a.Status().Depot.Waiting; b.Bytes != 0 || !b.Since.IsZero() || len(a.slow()) > 0 {
		t.Fatalf("at the end, %+v waits", b)
	}
}
