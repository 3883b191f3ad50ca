package news

import (
	"time"

	"lockbox/internal/rules/causal"
)

const day = 24 * time.Hour

// lone times a spell in which some work has one copy, and tells of each spell once.
type lone struct {
	Since time.Time
	// Work has the versions that the spell waits for.
	Work Dots
	Told bool

	// due is when the day was seen to be over. A device that has just woken gets a moment to sync.
	due time.Time
}

func (l *lone) see(f *Folder, now time.Time) []Event {
	switch work := causal.Set(l.Work); {
	case len(f.Lone) == 0:
		*l = lone{}
		return nil
	case len(work.Intersect(f.Lone)) > 0:
	case len(work) > 0 && !f.InTouch && len(work.Intersect(f.Shown)) == 0: // It was saved again, and not synced.
		l.Work = Dots(f.Lone)
	default:
		*l = lone{Since: now, Work: Dots(f.Lone)}
	}
	if now.Before(l.Since) {
		l.Since = now
	}
	if l.Told || now.Sub(l.Since) < day {
		return nil
	}
	if l.due.IsZero() {
		l.due = now
	}
	if l.Told = passed(patience, l.due, now); !l.Told {
		return nil
	}
	return []Event{{Kind: OneCopy, Count: f.Lone.Len(), Since: l.Since}}
}
