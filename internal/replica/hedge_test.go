package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
)

func TestOldLagDoesNotHoldASaveBackFromTheSecondPeer(t *testing.T) {
	w, nodes := newWorld(t, "a", "b", "c")
	a := nodes[0]
	for f := range a.peers.flows() {
		f.outbox.lag = 330 * time.Millisecond
	}
	a.put("save", random(2*tinySave))
	second := a.peers.byWait(w.now)[1].session
	if frame := second.Next(lane.Urgent, nil); len(frame) > tinySave {
		t.Fatal("the second peer was sent the save at once")
	}
	w.now = w.now.Add(110 * time.Millisecond)
	if frame := second.Next(lane.Urgent, nil); len(frame) < tinySave {
		t.Errorf("after 110 ms the second peer is sent %d bytes", len(frame))
	}
}
