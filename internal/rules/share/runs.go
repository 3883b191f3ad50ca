package share

import (
	"crypto/rand"
	"slices"
)

// maxOpen bounds the runs in an account.
const maxOpen = 8

// A Run names one start of a device. An image of its disk has the same key, and can sign that it
// has locked. So a lock counts only if every run that began has ended.
type Run [16]byte

// NewRun returns a name that no copy of the home can know.
func NewRun() (r Run) {
	_, _ = rand.Read(r[:]) // It never fails.
	return r
}

// An OpenRun is a hub's note that a run has begun.
type OpenRun struct {
	_    struct{} `cbor:",toarray"`
	Run  Run      // zero if it stands for several, and then nothing ends it
	Time Time
}

// Begin notes a run, unless it is known already.
func (a *Account) Begin(r Run, now Time) {
	locked, _ := a.Locked.Peek() // Word of its end may have come first.
	if slices.Contains(locked.Ended, r) || slices.ContainsFunc(a.Open, func(o OpenRun) bool { return o.Run == r }) {
		return
	}
	if len(a.Open) >= maxOpen {
		a.Open = slices.Delete(a.Open, 1, 2)
		a.Open[0].Run = Run{}
	}
	a.Open = append(a.Open, OpenRun{Run: r, Time: now})
}

// End forgets some runs.
func (a *Account) End(runs []Run) {
	var rest []OpenRun
	for _, o := range a.Open {
		if o.Run == (Run{}) || !slices.Contains(runs, o.Run) {
			rest = append(rest, o)
		}
	}
	a.Open = rest
}

// unended returns when the first run began whose end is in no account, or 0.
func unended(accounts []Account) (first Time) {
	var ended []Run
	for _, a := range accounts {
		if l, err := a.Locked.Open(); err == nil && l.Home == a.Home {
			ended = append(ended, l.Ended...)
		}
	}
	for _, a := range accounts {
		a.End(ended)
		for _, o := range a.Open {
			if first == 0 || o.Time < first {
				first = o.Time
			}
		}
	}
	return first
}
