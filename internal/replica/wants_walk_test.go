package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
)

func TestAFetchEndsAfterAReaderHasBroughtAllItsChunks(t *testing.T) {
	w, n := newTown(t, "a", "b")
	data := random(170 << 20) // more chunks than one walk passes
	w.visit(n[0], func() { n[0].put("film", data) })
	l := w.dial(n[1])
	w.stepUntil(func() bool { return l.down > 200_000 })
	l.frozen[lane.Bulk] = true
	n[1].wantFile("film", data)
	// The fetch's own requests are answered, and it is looked over, before it may make more.
	for frames := l.pull(l.conns[lane.Bulk]); frames != nil; frames = l.pull(l.conns[lane.Bulk]) {
		if err := l.session.ReceiveAll(lane.Bulk, frames); err != nil {
			t.Fatal(err)
		}
	}
	w.run(time.Minute)
	l.frozen[lane.Bulk] = false
	w.run(time.Minute)
	if s := n[1].Status(); s.Absent != 0 {
		t.Fatal("every chunk is here, and the file is not whole")
	}
}
