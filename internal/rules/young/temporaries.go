package young

import (
	"slices"
	"time"

	"lockbox/internal/rules/order"
	"lockbox/internal/rules/withhold"
)

// Many programs save by writing a new file and renaming it, and only the rename says that it was an ignored
// file's next version. So a new file that could be one waits until it is renamed, or its program has had time to.

const (
	// mostTemporaries is how many a program's save has at once. One that makes more is not saving.
	mostTemporaries = 4
	// mostLingering bounds the saves that outlast their programs, since each has chains of its own.
	mostLingering = 8
)

// A saving is the wait of one program's latest new files.
type saving struct {
	State
	batch withhold.Batch
	by    order.Program
	names []order.Place
	// anew says that the last was made as mkstemp does, and so is waited for while it is open.
	anew bool
	// guarded says that nothing else ends that wait: see Entry.Guarded.
	guarded bool
	// hurried says that its growth no longer counts as work: see Hurry.
	hurried  bool
	counted  int64
	workedAt time.Time
	// openAt is when that was last open, and aliveAt when the program was last running.
	beganAt, openAt, aliveAt time.Time
}

func (t *Tracker) saving(is func(*saving) bool) *saving {
	if i := slices.IndexFunc(t.saves, is); i >= 0 {
		return t.saves[i]
	}
	return nil
}

func (t *Tracker) savingWith(batch withhold.Batch) *saving {
	return t.saving(func(s *saving) bool { return s.batch == batch })
}

// IsSave reports whether a batch waits for a rename, and not for a copy.
func (t *Tracker) IsSave(batch withhold.Batch) bool { return t.savingWith(batch) != nil }

func (t *Tracker) beginSaving(e Entry, now time.Time) withhold.Batch {
	s := t.saving(func(s *saving) bool { return s.by == e.By && !s.hurried })
	if s == nil {
		t.begun++
		s = &saving{batch: withhold.Apart + t.begun, by: e.By, beganAt: now}
		t.saves = append(t.saves, s)
	}
	s.anew, s.guarded = false, false
	if len(s.names) <= mostTemporaries {
		s.names = append(s.names, e.Place)
		s.State, s.anew, s.guarded, s.counted = State{Open: true}, e.Anew, e.Anew && e.Guarded, 0
		s.workedAt, s.openAt, s.aliveAt = now, now, now
	}
	return s.batch
}

// Hurry has the saves that are under way end within RestTime, for a user who asks for a sync. One may be a recording.
// Those that are guarded go on.
func (t *Tracker) Hurry() {
	for _, s := range t.saves {
		s.hurried = true
	}
}

// Vacated notes that a file has been renamed or deleted, and reports whether that has ended a wait.
func (t *Tracker) Vacated(at order.Place) bool {
	before := len(t.saves)
	t.saves = slices.DeleteFunc(t.saves, func(s *saving) bool {
		s.names = slices.DeleteFunc(s.names, func(name order.Place) bool { return name == at })
		return len(s.names) == 0
	})
	return len(t.saves) < before
}

func (s *saving) see(state State, now time.Time) {
	if s.anew && (s.Open || state.Open) {
		s.openAt = now
	}
	if s.anew && !s.hurried && state.Size >= s.counted+workBytes {
		s.counted, s.workedAt = state.Size, now
	}
	if !s.Ended {
		s.aliveAt = now
	}
	s.State = state
}

func (s *saving) over(now time.Time, mayLinger bool) bool {
	if s.guarded {
		return !s.Open && (s.ended(now, mayLinger) || now.Sub(s.openAt) >= LoneTime)
	}
	return s.ended(now, mayLinger) || (!s.anew || !s.Open) && now.Sub(s.openAt) >= LoneTime || now.Sub(s.workedAt) >= RestTime || now.Sub(s.beganAt) >= IdleTime
}

func (s *saving) ended(now time.Time, mayLinger bool) bool {
	return s.Ended && !s.Open && (!s.Scripted || !mayLinger || now.Sub(s.aliveAt) >= LingerTime)
}

// Guards reports whether some file waits for nothing but its close.
func (t *Tracker) Guards() bool {
	return t.saving(func(s *saving) bool { return s.guarded && s.Open }) != nil
}
