package news

import "time"

// atRiskAfter is how long work may be neither synced nor deposited before that is told.
const atRiskAfter = 10 * time.Minute

// Waiting is the work that is neither synced nor deposited.
type Waiting struct {
	Changes int
	// Since is when the oldest of them was saved.
	Since time.Time
	// CutOff says that neither a member nor a depot is in reach.
	CutOff bool
}

// atRisk times a spell in which some work waits so, and tells of each spell once.
type atRisk struct {
	Since time.Time
	Told  bool

	// due is when the time was seen to be over, and seen is the last look. A device that has just woken gets a moment to send.
	due, seen time.Time
}

func (a *atRisk) see(w Waiting, now time.Time) []Event {
	if w.Changes == 0 || w.Since.IsZero() {
		*a = atRisk{}
		return nil
	}
	if a.Since.IsZero() || !w.CutOff { // A file that is saved again and again, with nobody in reach, gets no younger.
		a.Since = w.Since
	}
	overdue := now.Sub(a.Since) >= atRiskAfter
	if !overdue || a.due.IsZero() || passed(patience, a.seen, now) {
		a.due = now
	}
	a.seen = now
	if a.Told || !overdue || !passed(patience, a.due, now) {
		return nil
	}
	a.Told = true
	return []Event{{Kind: AtRisk, Count: w.Changes, Since: a.Since}}
}

// unsent is the work that was last told of as left behind by a sleep. The same work is not told of again.
type unsent struct {
	Changes int
	Since   time.Time
}

func (u *unsent) see(w Waiting) []Event {
	undated := w.Since.IsZero() // It is so in a circle with no depot, where work often has nowhere to go.
	told := !undated && w.Changes == u.Changes && w.Since.Equal(u.Since)
	*u = unsent{w.Changes, w.Since}
	if w.Changes <= 0 || told || undated && w.CutOff {
		return nil
	}
	return []Event{{Kind: Unsent, Count: w.Changes, Since: w.Since}}
}
