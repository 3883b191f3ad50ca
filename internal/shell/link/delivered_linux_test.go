package link

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
)

func TestShortFramesAreNoProgressOfALongOneThatHasLeft(t *testing.T) {
	a, b := overTCP(t)
	send := func(size int) (given uint64) {
		before := a.Given()
		a.push(lane.Urgent, make([]byte, size))
		<-b.got[lane.Urgent]
		a.gate <- struct{}{} // The sender has finished.
		<-a.gate
		for deadline := time.Now().Add(time.Minute); a.carrier.progress() != delivered && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		return a.Given() - before
	}
	for range 2 {
		if given := send(2 * longFrame); given < 2*longFrame {
			t.Errorf("a long frame counts as %d bytes", given)
		}
		send(1) // A heartbeat may have been under way at the last reading.
		if given := send(3000); given != 0 {
			t.Errorf("a short frame counts as %d bytes", given)
		}
	}
}
