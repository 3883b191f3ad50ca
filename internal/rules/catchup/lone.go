package catchup

import (
	"math/big"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Lone keeps a device from passing on the firm marks that it made by itself.
//
// In a circle of one a durable save is firm, or nothing could ever be freed. But a home that is put back
// from a backup only seems to be alone, and its marks would have the others retire synced files for saves
// that have one copy. So they stay here until each has a second copy.
//
// The exception is a home that has never been put back, and that lets in its next member itself. It has
// really been alone, so its marks can retire nothing that another has. The new device needs them to list
// the folder before it has fetched all of it.
//
// A disk that is rolled back whole passes for such a home. The log shows that later, as a fork. Each
// device that learns of one withholds its marks too, since it cannot tell which were made alone.
type Lone struct {
	// Alone says that the device has known of no other member.
	Alone bool
	// Restored says that the home has meanwhile been put back from a backup, which had the headers in Backup.
	Restored bool
	Backup   causal.Set
	// Withheld has the versions whose marks no peer is to hear.
	Withheld causal.Set
	// Forks counts those that the device has heeded.
	Forks int
}

// resume is called at the start. copied says that the home is not the one that was written.
func (l *Lone) resume(h *Holdings, copied bool) {
	l.review(h, false)
	if l.Alone && copied && !l.Restored {
		l.Restored, l.Backup = true, h.Log.Frontier.Dots()
	}
}

func (l *Lone) review(h *Holdings, admitted bool) Due {
	forks := loneForks(h.Members.Records())
	if h.Members.Len() == 0 || l.Alone == h.Alone() && forks == l.Forks {
		return 0
	}
	if l.Alone && !h.Alone() && (!admitted || l.Restored) || forks > l.Forks {
		l.Withheld = l.Withheld.Union(l.Marks(h))
	}
	if l.Forks = forks; l.Alone != h.Alone() {
		*l = Lone{Alone: h.Alone(), Withheld: l.Withheld, Forks: forks}
	}
	return Record
}

// Open is called before the device writes a join that it has sponsored. If it reports true, the record is to
// be written first, since a start cannot tell that join from one that a backup had forgotten.
func (l *Lone) Open() bool {
	opens := l.Alone && !l.Restored
	l.Alone = l.Alone && !opens
	return opens
}

// Close follows Open, whether or not the join has been written.
func (l *Lone) Close(h *Holdings) Due { return l.review(h, true) }

// Marks returns the versions whose marks a lone device would withhold, if it learnt of a member.
func (l *Lone) Marks(h *Holdings) causal.Set {
	return h.Log.Frontier.Dots().Minus(h.Log.Covered().Minus(h.Log.Pending())).Minus(l.Backup)
}

// loneForks counts the joins that a device sponsored as the only member, in ignorance of another of its own.
// Parents come first among the records.
func loneForks(records []*circle.Record) (forks int) {
	past := make(map[circle.RecordID]*big.Int, len(records)) // a bit for each ancestor, and for the record itself
	var joins []int
	for i, r := range records {
		bits := new(big.Int).SetBit(new(big.Int), i, 1)
		for _, parent := range r.Parents {
			bits.Or(bits, past[parent])
		}
		if past[r.ID] = bits; r.Kind == circle.Join && !r.ForStandby() {
			joins = append(joins, i)
		}
	}
	knows := func(i, j int) bool { return past[records[i].ID].Bit(j) == 1 }
	alone := func(i int) bool {
		members := map[circle.DeviceID]bool{}
		for j, r := range records[:i] {
			switch {
			case !knows(i, j), r.ForStandby():
			case r.Kind == circle.Found, r.Kind == circle.Join:
				members[r.Subject] = true
			default:
				delete(members, r.Subject)
			}
		}
		return len(members) == 1
	}
	for _, i := range joins {
		forgotten := func(j int) bool { return records[j].Member == records[i].Member && !knows(i, j) && !knows(j, i) }
		if slices.ContainsFunc(joins, forgotten) && alone(i) {
			forks++
		}
	}
	return forks
}

// Release takes versions that have had two copies, or that another member calls firm. It returns those
// whose marks may now be passed on.
func (l *Lone) Release(dots causal.Set) causal.Set {
	if dots = dots.Intersect(l.Withheld); len(dots) > 0 {
		l.Withheld = l.Withheld.Minus(dots)
	}
	return dots
}
