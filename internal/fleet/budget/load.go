package budget

import (
	"time"

	"lockbox/internal/base/clock"
)

const (
	// A budget is short for shortFor after any work has waited longWait.
	longWait, shortFor = 50 * time.Millisecond, 2 * time.Second
	// It is not calm for as long after small work has waited calmWait.
	calmWait = 100 * time.Millisecond
	// It is swamped if that has gone on for swampedAfter, and small work waits swampedWait. The first outlasts a burst, and the
	// word of another hub that was calm before the same surge. The second is about what a device's move to another site costs.
	swampedAfter, swampedWait = 2 * time.Second, 400 * time.Millisecond
	// It is then recovering until it has been calm for recoveryTime, and half that wait swamps it again at once.
	// Otherwise a hub that is slow for good would take its devices back each time that it had sent them away.
	recoveryTime = 5 * time.Second
)

// small reports whether somebody is likely to be waiting for a kind of a depot's work.
func (k Kind) small() bool { return k == Collect || k == Deposit || k == Begun }

// load has when the last waits of each length ended.
type load struct {
	short, uneasy time.Time
	// swamped is the last uneasy one since it has been so.
	swamped time.Time
	// uneasySince is when the first of the present run of those did.
	uneasySince time.Time
}

// note is called as a wait ends.
func (l *load) note(kind Kind, came time.Time) {
	now := time.Now()
	if now.Sub(came) >= longWait {
		l.short = now
	}
	if !kind.small() || now.Sub(came) < calmWait {
		return
	} else if l.recovering() || l.swamps(came) {
		l.swamped = now
	} else if came.Sub(l.uneasy) >= shortFor {
		l.uneasySince = now
	}
	l.uneasy = now
}

func (l *load) recovering() bool { return time.Since(l.swamped) < recoveryTime }

// swamps reports whether that is so of a wait that has yet to be noted.
func (l *load) swamps(came time.Time) bool {
	if l.recovering() {
		return time.Since(came) >= swampedWait/2
	}
	return time.Since(came) >= swampedWait && came.Sub(l.uneasy) < shortFor && time.Since(l.uneasySince) >= swampedAfter
}

// A State says how long work has to wait for a processor.
type State struct {
	// Short says that some has lately had to wait long.
	Short bool
	// Calm says that no small work has, and that the budget is not recovering.
	Calm bool
	// Swamped says that small work has a long queue, and Recovering that it has yet to be calm for long since.
	Swamped, Recovering bool
}

// State returns the present one.
func (b *Budget) State() State {
	b.mu.Lock()
	defer b.mu.Unlock()
	l, now := &b.load, time.Now()
	oldest := now
	for kind := range kinds {
		if waiting := b.queues[kind].waiting; kind.small() && len(waiting) > 0 {
			oldest = clock.Earliest(oldest, waiting[0].came)
		}
	}
	return State{
		Short: now.Sub(l.short) < shortFor, Calm: now.Sub(l.uneasy) >= shortFor && now.Sub(oldest) < calmWait && !l.recovering(),
		Swamped: l.swamps(oldest), Recovering: l.recovering(),
	}
}
