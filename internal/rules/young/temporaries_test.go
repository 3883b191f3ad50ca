package young

import (
	"testing"
	"time"

	"lockbox/internal/rules/order"
)

func TestHowLongAFileInAUsedDirectoryWaits(t *testing.T) {
	temporary, anew := Entry{MayBeTemporary: true}, Entry{MayBeTemporary: true, Anew: true}
	for name, c := range map[string]struct {
		entry Entry
		state State
		want  time.Duration
	}{
		"nothing is ignored":      {Entry{}, State{}, 0},
		"its program runs on":     {temporary, State{}, LoneTime},
		"a log":                   {temporary, State{Open: true}, LoneTime},
		"its program has ended":   {anew, State{Ended: true}, tick},
		"its script runs on":      {temporary, State{Ended: true, Scripted: true}, tick + LingerTime},
		"mkstemp's, closed":       {anew, State{}, tick + LoneTime},
		"mkstemp's, open":         {anew, State{Open: true}, RestTime},
		"a file manager has done": {Entry{Copied: true}, State{}, RestTime},
	} {
		var s scene
		c.entry.By = 1
		began := s.now
		for batch := s.Begin(c.entry, s.now); s.Busy(batch); s.Review(s.now) {
			s.now = s.now.Add(tick)
			s.See(1, c.state, s.now)
		}
		if got := s.now.Sub(began); got != c.want {
			t.Errorf("%s: %v, not %v", name, got, c.want)
		}
	}
}

func TestHurryBoundsTheWaitOfFilesThatGrow(t *testing.T) {
	var s scene
	e, began := Entry{By: 1, MayBeTemporary: true, Anew: true}, s.now
	before := s.Begin(e, s.now)
	s.Hurry()
	after := s.Begin(e, s.now)
	for size := int64(workBytes); s.Busy(before); size += workBytes {
		s.now = s.now.Add(tick)
		s.See(1, State{Open: true, Size: size}, s.now)
		s.Review(s.now)
	}
	if got := s.now.Sub(began); got != RestTime || !s.Busy(after) {
		t.Errorf("the earlier file waited for %v, and the later still waits: %v", got, s.Busy(after))
	}
}

func TestRenameEndsTheWait(t *testing.T) {
	var s scene
	at := order.Place{Name: "temporary"}
	batch := s.Begin(Entry{Place: at, By: 1, MayBeTemporary: true}, s.now)
	if s.Vacated(order.Place{Name: "other"}) || !s.Busy(batch) || !s.Vacated(at) || s.Busy(batch) {
		t.Error("its own rename, and only that, is to end it")
	}
}

func TestProgramThatKeepsMakingFilesHasThemSent(t *testing.T) {
	var s scene
	e, began := Entry{By: 1, MayBeTemporary: true, Anew: true}, s.now
	for first := s.Begin(e, s.now); s.Busy(first); s.Review(s.now) {
		if s.now = s.now.Add(tick); s.now.Sub(began) > 2*LoneTime {
			t.Fatal("the first is still waiting")
		}
		s.Begin(e, s.now)
		s.See(1, State{Open: true}, s.now)
	}
}

func TestNoTimeEndsTheWaitOfWhatIsKnownToBeUnfinished(t *testing.T) {
	for name, e := range map[string]Entry{
		"mkstemp's":     {By: 1, MayBeTemporary: true, Anew: true, Guarded: true},
		"an unpacker's": {By: 1, Copied: true, ByCopier: true},
	} {
		var s scene
		batch := s.Begin(e, s.now)
		for range 100 {
			s.Hurry()
			s.now = s.now.Add(IdleTime)
			s.See(1, State{Open: true}, s.now)
			s.Review(s.now)
		}
		if !s.Busy(batch) || !s.Insists(batch) {
			t.Errorf("%s has stopped waiting", name)
		}
		s.See(1, State{Ended: true}, s.now)
		if s.Review(s.now); s.Busy(batch) {
			t.Errorf("%s outlasts its program", name)
		}
	}
}

func TestACopyWaitsForTheRenameOfASlowGuardedFile(t *testing.T) {
	var s scene
	began, batch := s.now, s.Begin(Entry{By: 1, InEmpty: true}, s.now)
	s.now = s.now.Add(RestTime - tick)
	s.Review(s.now)
	s.AwaitRename(batch, began, s.now)
	closed := s.now
	for s.Busy(batch) && s.Insists(batch) {
		s.now = s.now.Add(tick)
		s.See(1, State{}, s.now)
		s.Review(s.now)
	}
	if got := s.now.Sub(closed); got != LoneTime || s.Busy(batch) {
		t.Errorf("it has waited for %v, and still does: %v", got, s.Busy(batch))
	}
}
