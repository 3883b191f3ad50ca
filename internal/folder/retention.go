package folder

import (
	"cmp"
	"slices"
	"time"
	"unique"

	"lockbox/internal/circle"
	"lockbox/internal/content"
)

// Retention says how much history to keep. A zero field takes its default.
type Retention struct {
	// Age is how long a version is kept after it was replaced.
	Age time.Duration
	// Bytes bounds the history, leaving aside the versions that a thief must
	// not be able to push out: those stay for the whole Age.
	Bytes int64
}

// None, as a field of a Retention, keeps nothing on that account.
const None = -1

// The default Retention.
const (
	DefaultAge   = 30 * day
	DefaultBytes = 4 << 30
)

const (
	day         = 24 * time.Hour
	keepNewest  = 10          // versions of each name that are never thinned
	settleTime  = time.Hour   // a version current for this long is never thinned
	scratchTime = time.Minute // a file renamed sooner than this was a temporary one
	versionCost = 1 << 10     // what a version counts for, apart from its content
)

// describeReplacement returns what retention needs to know of how v, which was
// current for the given time, came to be replaced.
func describeReplacement(v, by *Version, stood int64) (s state) {
	if stood >= int64(settleTime) {
		s |= settled
	}
	if by != nil && v.Kind == File && by.Kind == File && by.Content == v.Content {
		s |= shared
		if stood < int64(scratchTime) && by.Name != v.Name {
			s |= scratch
		}
	}
	return s
}

// Past returns the number of replaced versions that have not been forgotten.
func (t *Tree) Past() int { return t.pastCount }

// Expired returns the replaced versions that r no longer keeps, for the caller
// to Forget on the device self. It sorts the whole history, so call it now and
// then, not on each save.
func (t *Tree) Expired(now int64, r Retention, self circle.DeviceID) []*Version {
	t.past = slices.DeleteFunc(t.past, func(v *Version) bool { return !v.is(retired) })
	for _, v := range t.past {
		if v.went == 0 || v.went > now {
			v.went = now
		}
	}
	slices.SortFunc(t.past, ageOrder)
	t.past = slices.Compact(t.past) // a version forgotten and then held again is there twice

	var expired, optional, foreign []*Version
	daily := dailyKeeper{unique.Make(self), map[fileName]int64{}}
	for _, v := range t.past {
		switch age := time.Duration(now - v.went); {
		case age > cmp.Or(r.Age, DefaultAge):
			expired = append(expired, v)
		case t.protected(v), daily.keeps(v):
		case v.Author != daily.self && (!v.is(scratch) || len(v.behind()) > 0):
			foreign = append(foreign, v)
		case v.is(scratch) && age > scratchTime:
			expired = append(expired, v)
		default:
			optional = append(optional, v)
		}
	}
	room := cmp.Or(r.Bytes, DefaultBytes)
	foreign, used := t.guardHistory(foreign, room/2)
	optional = append(optional, foreign...)
	slices.SortFunc(optional, ageOrder)
	optional, expired = thin(optional, expired, now)
	return bound(optional, expired, room-used, daily.self)
}

// protected reports whether v is the last that is held of a file before another
// device replaced it. No amount of writing by that device can push it out.
// History that was carried over from an earlier circle stays too.
func (t *Tree) protected(v *Version) bool {
	l := t.lines[v.Place.Line]
	if slices.Contains(v.Replaces, carried) {
		return true
	}
	if l.rare == nil {
		return false
	}
	if l.rare.mixed {
		return true
	}
	return slices.ContainsFunc(l.rare.marks, func(m mark) bool {
		return m.by != v.Author && l.lastShown(m.n) == v.Place.N
	})
}

type fileName struct {
	dir  DirID
	name string
}

// dailyKeeper protects what another device wrote and then replaced itself, since
// a stolen laptop is the author of most of its owner's files. It keeps one
// settled version of a name for each day, and a thief cannot hurry either.
type dailyKeeper struct {
	self author
	last map[fileName]int64 // the latest day that has one
}

// keeps is called on history oldest first.
func (k dailyKeeper) keeps(v *Version) bool {
	name, today := fileName{v.Parent, v.Name}, v.went/int64(day)+1
	if v.Author == k.self || !v.is(settled) || !v.Kind.hasBody() && v.Kind != Dir || k.last[name] == today {
		return false
	}
	k.last[name] = today
	return true
}

// lastShown returns the last place up to n whose content is here, or 0.
func (l *line) lastShown(n uint32) uint32 {
	for n = l.floor(n); n > 0; n = l.floor(n - 1) {
		if slices.ContainsFunc(l.nearest(nil, n), func(v *Version) bool { return v.is(shown) }) {
			break
		}
	}
	return n
}

// thin keeps the first version of each name in each period, which is what the
// file was before a burst of saves, and the newest few. history is oldest first.
func thin(history, expired []*Version, now int64) (kept, _ []*Version) {
	type progress struct {
		left   int
		period int64
	}
	of := make(map[fileName]progress, len(history))
	for _, v := range history {
		k := fileName{v.Parent, v.Name}
		of[k] = progress{left: of[k].left + 1}
	}
	for _, v := range history {
		k := fileName{v.Parent, v.Name}
		p, period := of[k], v.went-v.went%int64(spacing(time.Duration(now-v.went)))
		if p.left <= keepNewest || period != p.period || v.is(settled) {
			kept = append(kept, v)
		} else {
			expired = append(expired, v)
		}
		of[k] = progress{p.left - 1, period}
	}
	return kept, expired
}

func spacing(age time.Duration) time.Duration {
	switch {
	case age < time.Hour:
		return time.Minute
	case age < day:
		return time.Hour
	}
	return day
}

// bound keeps what fits in room: this device's versions before those of others,
// settled ones before fleeting ones, and the newest first. Versions are counted at
// full size, though they may share chunks.
func bound(history, expired []*Version, room int64, self author) []*Version {
	kept := map[content.ChunkID]bool{}
	for _, v := range expired {
		kept[v.Content.ID] = false
	}
	type claim struct {
		own   bool
		class state
	}
	for _, turn := range []claim{
		{true, settled}, {true, 0}, {false, settled}, {false, 0},
		{true, shared | settled}, {true, shared}, {false, shared | settled}, {false, shared},
	} {
		for _, v := range slices.Backward(history) {
			if (claim{v.Author == self, v.state & (shared | settled)}) != turn {
				continue
			}
			// A shared version is free unless history has let its content go.
			paid, met := kept[v.Content.ID]
			size := v.Content.Size
			if paid || !v.Content.Stored() || v.is(shared) && !met {
				size = 0
			}
			fits := size <= room-versionCost
			if fits {
				room -= size + versionCost
			} else {
				expired = append(expired, v)
			}
			kept[v.Content.ID] = paid || fits
		}
	}
	return expired
}
