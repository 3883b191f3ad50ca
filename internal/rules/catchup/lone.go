package catchup

import "lockbox/internal/rules/causal"

// Lone keeps a device from passing on the firm marks that it made by itself.
//
// In a circle of one a durable save is firm, or nothing could ever be freed. But a home that is put back
// from a backup only seems to be alone, and its marks would have the others retire synced files for saves
// that have one copy. So they stay here until each has a second copy.
//
// The exception is a home that has never been put back, and that lets in its next member itself. It has
// really been alone, so its marks can retire nothing that another has. The new device needs them to list
// the folder before it has fetched all of it.
type Lone struct {
	// Alone says that the device has known of no other member.
	Alone bool
	// Restored says that the home has meanwhile been put back from a backup, which had the headers in Backup.
	Restored bool
	Backup   causal.Set
	// Withheld has the versions whose marks no peer is to hear.
	Withheld causal.Set
}

// resume is called at the start. copied says that the home is not the one that was written.
func (l *Lone) resume(h *Holdings, copied bool) {
	l.review(h, false)
	if l.Alone && copied && !l.Restored {
		l.Restored, l.Backup = true, h.Log.Frontier.Dots()
	}
}

func (l *Lone) review(h *Holdings, admitted bool) Due {
	if h.Members.Len() == 0 || l.Alone == h.Alone() {
		return 0
	}
	if l.Alone && (!admitted || l.Restored) {
		marks := h.Log.Frontier.Dots().Minus(h.Log.Covered().Minus(h.Log.Pending()))
		l.Withheld = l.Withheld.Union(marks.Minus(l.Backup))
	}
	*l = Lone{Alone: h.Alone(), Withheld: l.Withheld}
	return Record
}

// Release takes versions that have had two copies, or that another member calls firm. It returns those
// whose marks may now be passed on.
func (l *Lone) Release(dots causal.Set) causal.Set {
	if dots = dots.Intersect(l.Withheld); len(dots) > 0 {
		l.Withheld = l.Withheld.Minus(dots)
	}
	return dots
}
