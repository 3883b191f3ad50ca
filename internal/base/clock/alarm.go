package clock

import "time"

// LaterTime is how long things are left that usually settle by themselves.
const LaterTime = time.Second

// An Alarm says when a job is next due. Through it one part asks for another's work, and needs
// to know nothing of that part.
type Alarm struct {
	Now func() time.Time
	// Wake has the job run, to see whether it is due.
	Wake func()
	// At is zero if the job is not due at all. The job returns it to its shell.
	At time.Time
	// Hopeful is set while the job waits for something that Nudge may announce.
	Hopeful bool
}

// Within has the job done no later than delay from now.
func (a *Alarm) Within(delay time.Duration) {
	if at := a.Now().Add(delay); a.At.IsZero() || at.Before(a.At) {
		a.At = at
		a.Wake()
	}
}

// Soon has it done at once.
func (a *Alarm) Soon() { a.Within(0) }

// Later has it done once things have had time to settle.
func (a *Alarm) Later() { a.Within(LaterTime) }

// Nudge has it done shortly, if it is Hopeful.
func (a *Alarm) Nudge() {
	if a.Hopeful {
		a.Hopeful = false
		a.Within(LaterTime / 8)
	}
}

// By has it done again no later than t, unless that is zero. It wakes nothing, and so is for the job itself.
func (a *Alarm) By(t time.Time) { a.At = Earliest(a.At, t) }

// Rung reports whether the job is due, and if so clears the alarm.
func (a *Alarm) Rung(now time.Time) bool {
	if a.At.IsZero() || now.Before(a.At) {
		return false
	}
	a.At = time.Time{}
	return true
}
