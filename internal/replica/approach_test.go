package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/circle"
)

func TestStartWaitsForAMemberWhoseAnswerIsSlow(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	a.restart(func() {})
	b.write("f0")
	w.run(5 * time.Second)
	p := w.connect(a, b)
	p.urgentOnly = true
	w.stepUntil(func() bool { return a.puller.from != nil })
	p.frozen = true
	if w.run(10 * time.Second); a.readyNow() == nil {
		t.Fatal("it answers, though a connected member has said that it has more")
	}
	w.isolate(a)
	if w.run(time.Second); a.readyNow() != nil {
		t.Error("it waits for a member that it has lost")
	}
}

func TestStartWaitsForAMemberThatIsOnItsWay(t *testing.T) {
	for name, sign := range map[string]func(a *node, far circle.DeviceID){
		"it has answered a dial": func(a *node, far circle.DeviceID) { a.DialAnswered(far, 400*time.Millisecond) },
		"a hub lists it": func(a *node, far circle.DeviceID) {
			a.HubLists([]circle.DeviceID{far})
			a.HubAnswered(true)
		},
	} {
		for _, comes := range []bool{false, true} {
			w, n := newWorld(t, "a", "near", "far")
			a, far := n[0], n[2]
			w.isolate(far)
			far.write("f0")
			a.restart(func() {})
			w.connect(a, n[1])
			w.run(400 * time.Millisecond)
			sign(a, far.self)
			barrier := a.Barrier(Synced)
			if w.run(4 * time.Second); a.readyNow() == nil || !a.ExpectsMember() {
				t.Fatalf("%s, and is not waited for", name)
			}
			a.wantLevel(barrier, Synced, false)
			if comes {
				w.connect(a, far)
			}
			if w.stepUntil(func() bool { return a.readyNow() == nil }); comes {
				a.wantFile("f", []byte("f0"))
			}
		}
	}
}

func TestSyncWaitsToBeDialledAsAReadDoes(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.restart(func() {})
	a.DialsSettled()
	barrier := a.Barrier(Synced)
	w.run(3 * time.Second)
	a.wantLevel(barrier, Synced, false)
	w.run(time.Second)
	a.wantLevel(barrier, Synced, true)
}
