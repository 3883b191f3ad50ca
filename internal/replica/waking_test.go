package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/catchup"
)

// runPulsing is run for a device whose shell is running.
func (n *node) runPulsing(d time.Duration) {
	for ; d > 0; d -= time.Second {
		n.Pulse()
		n.w.run(min(d, time.Second))
	}
}

// sleepThrough has a device give no pulse for a minute, in which something else happens. Nothing tells it so.
func (n *node) sleepThrough(meanwhile func()) {
	n.runPulsing(catchup.LateContact + time.Second)
	n.w.isolate(n)
	meanwhile()
	n.w.run(time.Minute)
}

func TestWokenDeviceServesNothingOldWhileItsNetworkComesUp(t *testing.T) {
	for _, late := range []time.Duration{0, 3 * time.Second, catchup.NetworkTime - time.Second} {
		w, n := newWorld(t, "a", "b")
		a, b := n[0], n[1]
		b.write("f0")
		a.sleepThrough(func() { b.write("f1") })
		if a.readyNow() == nil {
			t.Fatal("it answers as it wakes")
		}
		a.DialsSettled()
		a.runPulsing(late)
		if a.readyNow() == nil {
			t.Fatalf("it answers after %v with no network", late)
		}
		w.connect(a, b)
		w.stepUntil(func() bool { return a.readyNow() == nil })
		a.wantFile("f", []byte("f1"))
	}
}

func TestWokenDeviceWithNoNetworkWaitsOnlySoLong(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	b.write("f0")
	a.sleepThrough(func() { b.write("f1") })
	a.runPulsing(catchup.NetworkTime + time.Second)
	if err := a.readyNow(); err != nil || a.Status().State == CatchingUp {
		t.Fatalf("it is %s, and answers with %v", a.Status().State, err)
	}
	a.wantFile("f", []byte("f0"))

	a.runPulsing(time.Minute)
	a.NetworkChanged()
	if a.readyNow() == nil {
		t.Error("it does not wait for the dials from its new address")
	}
	a.runPulsing(3 * time.Second)
	if a.readyNow() != nil {
		t.Error("it goes on waiting, though they have found nobody")
	}

	a.runPulsing(time.Minute)
	w.connect(a, b)
	w.stepUntil(func() bool { return a.readyNow() == nil })
	a.wantFile("f", []byte("f1"))
}

func TestDeviceThatRunsOrIsAloneNeverStartsAgain(t *testing.T) {
	_, n := newWorld(t, "a", "b")
	n[0].w.isolate(n[0])
	n[0].runPulsing(time.Minute)
	n[0].NetworkChanged()
	_, alone := newWorld(t, "alone")
	alone[0].sleepThrough(func() {})
	for _, d := range []*node{n[0], alone[0]} {
		if err := d.readyNow(); err != nil {
			t.Errorf("%s: %v", d.name, err)
		}
	}
}

func TestDevicesThatWakeTogetherWaitForTheDepot(t *testing.T) {
	w, n := newTown(t, "a", "b", "author")
	a, b, author := n[0], n[1], n[2]
	w.visit(author, func() { author.write("f0") })
	for _, d := range n[:2] {
		d.Woke()
		d.DepotUnreachable()
		d.HubLists(nil)
		d.HubAnswered(true)
	}
	w.connect(a, b)
	w.run(2 * time.Second)
	if a.readyNow() == nil {
		t.Fatal("it takes the word of a member that knows no more")
	}
	w.dial(a)
	w.stepUntil(func() bool { return a.readyNow() == nil })
	a.wantFile("f", []byte("f0"))
}

func TestAnAnswerFromBeforeASleepCountsForNothing(t *testing.T) {
	sleeper := func() (a, b *node) {
		_, n := newWorld(t, "a", "b")
		n[1].write("f0")
		n[0].sleepThrough(func() { n[1].write("f1") })
		n[0].DialAnswered(n[1].self, time.Minute+time.Millisecond) // It lay in the socket all that time.
		return n[0], n[1]
	}
	a, _ := sleeper()
	if a.runPulsing(catchup.NetworkTime + time.Second); a.readyNow() != nil {
		t.Error("it takes its sleep for a round trip, and waits for the handshake")
	}

	a, b := sleeper()
	a.runPulsing(time.Minute)
	a.w.connect(a, b)
	if a.readyNow() == nil {
		t.Error("it took the answer for a sign of a network, and does not start again when one comes up")
	}
	a.w.stepUntil(func() bool { return a.readyNow() == nil })
	a.wantFile("f", []byte("f1"))
}
