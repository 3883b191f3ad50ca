package replica

import (
	"testing"
	"time"
)

// With no hub in reach, a device that starts is held for five seconds, and its sessions are silent.
func TestStartWaitsOutAHoldAtEitherEnd(t *testing.T) {
	for name, holds := range map[string][2]time.Duration{
		"its own":       {5 * time.Second, 0},
		"the member's":  {0, 5 * time.Second},
		"both, in turn": {5 * time.Second, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a, b := n[0], n[1]
			a.restart(func() {})
			b.write("f0")
			w.run(5 * time.Second)
			a.restart(func() {})
			a.TalkFor(0)
			b.TalkFor(0)
			w.connect(a, b)
			for passed := time.Duration(0); passed <= max(holds[0], holds[1]); passed += time.Second {
				if a.readyNow() == nil {
					t.Fatalf("it answers after %v, though it has not compared with a connected member", passed)
				}
				for i, hold := range holds {
					if passed == hold {
						n[i].TalkFor(time.Hour)
					}
				}
				if passed < max(holds[0], holds[1]) {
					w.run(time.Second)
				}
			}
			w.stepUntil(func() bool { return a.readyNow() == nil })
			a.wantFile("f", []byte("f0"))
		})
	}
}

func TestMemberThatIsHeldForGoodDoesNotStopAStart(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	a.restart(func() {})
	b.TalkFor(0)
	w.connect(a, b)
	if w.run(20 * time.Second); a.readyNow() != nil {
		t.Error("it still waits")
	}
}

func TestReadsWaitOutTheHoldOfAMemberThatCallsLate(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	a.restart(func() {})
	b.write("f0")
	a.TalkFor(0)
	w.run(2500 * time.Millisecond)
	w.connect(a, b)
	if w.run(5 * time.Second); a.readyNow() == nil {
		t.Fatal("it answers, though it has not compared with a connected member")
	}
	a.TalkFor(time.Hour)
	w.stepUntil(func() bool { return a.readyNow() == nil })
	a.wantFile("f", []byte("f0"))
}
