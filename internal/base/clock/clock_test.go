package clock

import (
	"testing"
	"time"

	"lockbox/internal/base/lock"
)

type world struct {
	now   time.Time
	wakes int
}

func newWorld() *world          { return &world{now: time.Unix(1e9, 0)} }
func (w *world) Now() time.Time { return w.now }
func (w *world) wake()          { w.wakes++ }

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestATopicCoversThoseBeforeIt(t *testing.T) {
	c := New(new(lock.Mutex), uint8(2), time.Now, func() {})
	narrow, wide := c.Changed(0), c.Changed(1)
	if c.Signal(1); closed(narrow) || !closed(wide) {
		t.Error("a change of the wide topic is one of that alone")
	}
	wide = c.Changed(1)
	if c.Signal(0); !closed(narrow) || !closed(wide) {
		t.Error("a change of the narrow topic is one of both")
	}
}

func TestOnlyAnEarlierDeadlineWakesTheShell(t *testing.T) {
	w := newWorld()
	c := New(new(lock.Mutex), uint8(1), w.Now, w.wake)
	soon, late := w.now.Add(time.Second), w.now.Add(time.Minute)
	if c.Passed(soon) || c.Passed(late) || !c.Passed(w.now) || w.wakes != 1 {
		t.Fatalf("%d wakes", w.wakes)
	}
	c.SignalAt(soon)
	changed, review := c.Changed(0), func() { c.Passed(late) }
	if next := c.Tick(review); next != soon || closed(changed) {
		t.Errorf("an early tick asks for one at %v", next)
	}
	w.now = soon
	if next := c.Tick(review); next != late || !closed(changed) || w.wakes != 1 {
		t.Errorf("a due tick asks for one at %v, after %d wakes", next, w.wakes)
	}
}

func TestAnAlarmRingsOnceAtTheEarliestTimeAskedFor(t *testing.T) {
	w := newWorld()
	a := Alarm{Now: w.Now, Wake: w.wake}
	if a.Nudge(); a.Rung(w.now.Add(time.Hour)) {
		t.Fatal("a nudge sets an alarm that hopes for nothing")
	}
	a.Later()
	a.Within(time.Minute)
	a.By(time.Time{})
	if a.At != w.now.Add(LaterTime) || w.wakes != 1 {
		t.Fatalf("it is set for %v, after %d wakes", a.At, w.wakes)
	}
	a.Hopeful = true
	a.Nudge()
	if at := w.now.Add(LaterTime / 8); a.Hopeful || a.Rung(at.Add(-1)) || !a.Rung(at) || a.Rung(at.Add(time.Hour)) {
		t.Error("a nudge is to make it ring shortly, and once")
	}
}
