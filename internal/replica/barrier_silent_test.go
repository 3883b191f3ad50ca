package replica

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/circle"
)

func TestSyncPassesOverAMemberWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "laptop", "desk", "server")
	laptop, desk, server := n[0], n[1], n[2]
	wantPassed := func(barrier *Receipt, want bool) {
		t.Helper()
		if silent, passed := laptop.PassOverSilent(barrier); passed != want || !slices.Contains(silent, server.self) {
			t.Fatalf("%d are silent, passed over: %t", len(silent), passed)
		}
		laptop.wantLevel(barrier, Synced, want)
	}
	server.stalled = true
	laptop.put("file", random(100))
	barrier := laptop.Barrier(Synced)
	w.run(time.Second)
	wantPassed(barrier, false)
	w.run(answerPatience)
	laptop.wantLevel(barrier, Synced, false)
	if wantPassed(barrier, true); !slices.Equal(barrier.Asked(), []circle.DeviceID{desk.self}) {
		t.Errorf("asked: %v", barrier.Asked())
	}

	desk.stalled = true
	barrier = laptop.Barrier(Synced)
	w.run(answerPatience + time.Second)
	wantPassed(barrier, false)
}

// The server's disk hangs with its lock held, so it says nothing more.
func TestSyncPassesOverAMemberThatHangsBeforeItHasReported(t *testing.T) {
	t.Parallel()
	t.Run("at all", func(t *testing.T) {
		passOverAtAStart(t, func(f *flow) bool { return f != nil })
	})
	t.Run("the files that it has withheld", func(t *testing.T) {
		passOverAtAStart(t, func(f *flow) bool {
			return f != nil && f.pulled() && f.meeting.theirs
		})
	})
}

func passOverAtAStart(t *testing.T, hangs func(*flow) bool) {
	w, n := newWorld(t, "laptop", "desk", "server")
	laptop, desk, server := n[0], n[1], n[2]
	laptop.restart(func() {})
	server.put("news", random(100))
	hung := w.connect(laptop, server)
	w.stepUntil(func() bool {
		if f := hung.ends[1].flow; f != nil {
			f.meeting.more = true // As if a file waited for the laptop's rules.
		}
		return hangs(hung.ends[0].flow)
	})
	hung.frozen = true
	w.connect(laptop, desk)
	w.run(time.Second)
	laptop.put("file", random(100))
	barrier := laptop.Barrier(Synced)
	w.run(answerPatience + time.Second)
	laptop.wantLevel(barrier, Synced, false)
	if laptop.Status().State != CatchingUp {
		t.Fatal("the start does not wait for the server")
	} else if silent, passed := laptop.PassOverSilent(barrier); !passed || !slices.Equal(silent, []circle.DeviceID{server.self}) {
		t.Fatalf("%d are silent, passed over: %t", len(silent), passed)
	}
	w.run(time.Second)
	if laptop.wantLevel(barrier, Synced, true); !slices.Equal(barrier.Asked(), []circle.DeviceID{desk.self}) {
		t.Errorf("asked: %v", barrier.Asked())
	}
	laptop.wantLevel(laptop.Barrier(Synced), Synced, false) // Each gives the server its time.
}
