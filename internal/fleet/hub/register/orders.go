package register

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// evictingTime is how long, in seconds, an order leaves the circles that it names to the admin who is evicting there.
const evictingTime = 60

// held is a notice as one register has it.
type held struct {
	*org.Notice
	heard int64 // when this register first held it
}

// Order returns the offboarding that closes a circle, or nil, and the time from which a hub acts on it.
// An offboarding stands for every circle of the enrolments that it ends.
func (r *Register) Order(log *circle.Log) (n *org.Notice, from time.Time) {
	user := log.Enrolment()
	if user == nil {
		return nil, from
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	name := dossier.Fold(user.Name)
	for _, o := range r.roll.orders[name] {
		returned := slices.ContainsFunc(r.roll.entries(name), func(e Entry) bool { return !ends(o.Notice, e) })
		switch {
		case !ends(o.Notice, r.roll.entry(org.Enrollee{Name: user.Name, Key: user.Key})):
		case !dossier.Closes(o.Notice, log):
		case !slices.Contains(o.Kept, [32]byte(log.ID())):
			return o.Notice, from
		case !returned: // Someone who is back may be using a circle whose eviction was cut short.
			return o.Notice, time.Unix(o.heard+evictingTime, 0)
		}
	}
	return nil, from
}

// EndsRelease reports whether an offboarding of a circle, or a suspension that is in force, has followed the release
// of one of its devices, which this hub was given at some time. That shows by the order of their coming, or of their dates.
func (r *Register) EndsRelease(log *circle.Log, device circle.DeviceID, given time.Time) bool {
	user := log.Enrolment()
	if user == nil {
		return false
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	follows := func(heard, dated int64) bool {
		return heard > given.Unix() || dated >= r.roll.released[org.Key(device)]
	}
	name := dossier.Fold(user.Name)
	if s := r.roll.standings[name]; s.Suspended() && follows(s.heard, s.Since) {
		return true
	}
	return slices.ContainsFunc(r.roll.orders[name], func(o held) bool { return follows(o.heard, o.Time) })
}

// ReleasedAt returns the date of a device's latest release, or zero.
func (r *Register) ReleasedAt(device circle.DeviceID) int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.roll.released[org.Key(device)]
}

// Offboarded returns the folded names of all who have ever been offboarded.
func (r *Register) Offboarded() (users []string) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for name := range r.roll.orders {
		users = append(users, name)
	}
	return users
}
