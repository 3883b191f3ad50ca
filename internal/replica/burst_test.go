package replica

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/rules/tempo"
)

func TestBurstIsCommittedAfterAMomentOrAWait(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	burst := func(prefix string) (last *Receipt) {
		for i := range 2 * tempo.BurstLength {
			last = n[0].put(fmt.Sprint(prefix, i), []byte(prefix))
			w.settle()
		}
		if n[0].Status().Unsynced == 0 {
			t.Fatal("each change of a burst had a commit of its own")
		}
		return last
	}
	burst("unawaited")
	w.now = w.now.Add(tempo.BurstDelay)
	w.settle()
	if s := n[0].Status(); s.Unsynced != 0 || n[1].Status().Files != s.Files {
		t.Fatalf("after the delay the status is %+v", s)
	}

	last := burst("awaited")
	n[0].wantLevel(last, Saved, false)
	w.settle() // with no time passing
	n[0].wantLevel(last, Synced, true)
}

func TestAWakeUpForSomethingElseDoesNotSendABurstsDeletions(t *testing.T) {
	const files = 2 * tempo.BurstLength
	w, n := newWorld(t, "a", "b")
	for i := range files {
		n[0].put(fmt.Sprint(i), nil)
	}
	w.run(time.Second)
	for i := range files {
		n[0].remove(fmt.Sprint(i))
		n[0].Do(Timers)
		w.settle()
	}
	n[1].wantNames(files - tempo.BurstLength)
	w.now = w.now.Add(tempo.BurstDelay)
	w.settle()
	n[1].wantNames(0)
}
