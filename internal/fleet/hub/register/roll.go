package register

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// An Entry is what the register knows of one enrolment.
type Entry struct {
	org.Enrollee
	By            string
	Account       org.Account // if it came from a sign-on
	Time, Expires int64       // Unix seconds; 0 if unknown, and for never
	Ending        *org.Notice // the last that ended it, if any

	heard   int64  // when this register first held it
	mention uint32 // the one that counts
}

// Expired reports whether the enrolment's time is up.
func (e Entry) Expired(now time.Time) bool { return e.Expires != 0 && now.Unix() > e.Expires }

// Open reports whether the enrolment can found a circle.
func (e Entry) Open(now time.Time) bool { return e.Ending == nil && !e.Expired(now) }

// roll holds the enrolments and their endings, by folded name. Every command reads it afresh, so
// it copies nothing out of the notices, and has no allocation for each user.
type roll struct {
	seed     maphash.Seed
	notices  []held
	mentions []mention
	last     map[uint32]uint32        // by the hash of a name, one more than the index of its last mention
	endings  map[string][]*org.Notice // in order
	orders   map[string][]held
	released map[org.Key]int64 // when each device last was

	standings standings
	namings   map[string]naming
	borne     map[org.Key][]string // every name that each person has had
}

// A mention is one user in one notice. Those whose names have the same hash are chained.
type mention struct{ notice, user, previous uint32 }

func newRoll() roll {
	return roll{seed: maphash.MakeSeed(), last: map[uint32]uint32{}, endings: map[string][]*org.Notice{}, orders: map[string][]held{}, released: map[org.Key]int64{}, standings: standings{}, namings: map[string]naming{}, borne: map[org.Key][]string{}}
}

// entries returns the enrolments of a folded name, without their endings.
func (l *roll) entries(name string) (entries []Entry) {
	for at := l.last[uint32(maphash.String(l.seed, name))]; at > 0; at = l.mentions[at-1].previous {
		m := l.mentions[at-1]
		n := l.notices[m.notice]
		e := Entry{Enrollee: n.Users[m.user], By: n.Admin.Name, Time: n.Time, Expires: n.Expires, heard: n.heard, mention: at - 1}
		if dossier.Fold(e.Name) != name {
			continue
		} else if int(m.user) < len(n.Accounts) {
			e.Account = n.Accounts[m.user]
		}
		if i := slices.IndexFunc(entries, func(later Entry) bool { return later.Key == e.Key }); i < 0 {
			entries = append(entries, e)
		} else if !stricter(entries[i], e) {
			entries[i] = e
		}
	}
	return entries
}

func (l *roll) add(n *org.Notice, heard int64) {
	switch n.Kind {
	case org.Enrolled:
		for i, u := range n.Users {
			hash := uint32(maphash.String(l.seed, dossier.Fold(u.Name)))
			l.mentions = append(l.mentions, mention{uint32(len(l.notices)), uint32(i), l.last[hash]})
			l.last[hash] = uint32(len(l.mentions))
		}
		l.notices = append(l.notices, held{n, heard})
	case org.Released:
		for _, device := range n.Keys {
			l.released[device] = max(l.released[device], n.Time)
		}
	case org.Named:
		l.addNames(n)
	case org.Suspended, org.Reinstated:
		l.standings.add(n, heard)
	case org.Ended, org.Offboarded:
		name := dossier.Fold(n.User)
		l.endings[name] = append(l.endings[name], n)
		slices.SortFunc(l.endings[name], Compare)
		if n.Kind == org.Offboarded {
			l.orders[name] = append(l.orders[name], held{n, heard})
		}
	default:
	}
}

// stricter chooses between two notices of one key, so that a second extends nothing.
func stricter(a, b Entry) bool {
	return cmp.Or(cmp.Compare(uint64(a.Expires-1), uint64(b.Expires-1)), cmp.Compare(a.Time, b.Time), cmp.Compare(a.By, b.By)) < 0
}

// entry describes an enrolment, even one that no notice has announced.
func (l *roll) entry(u org.Enrollee) Entry {
	name, e := dossier.Fold(u.Name), Entry{Enrollee: u}
	for _, listed := range l.entries(name) {
		if listed.Key == u.Key {
			e = listed
		}
	}
	for _, n := range l.endings[name] {
		if ends(n, e) {
			e.Ending = n
		}
	}
	return e
}

func ends(n *org.Notice, e Entry) bool {
	return slices.Contains(n.Keys, e.Key) || n.Earlier && e.Time < n.Time
}

// Entry describes the enrolment that has a certificate. By is empty if no notice
// has announced it. A personal hub's circle has no certificate, and so the zero Entry.
func (r *Register) Entry(user *org.Cert) Entry {
	if user == nil {
		return Entry{}
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.roll.entry(org.Enrollee{Name: user.Name, Key: user.Key})
}

// Entries returns a user's enrolments or, with no user, everyone's, by name and date.
func (r *Register) Entries(user string) []Entry {
	return r.EntriesWhere(user, func(Entry) bool { return true })
}

// EntriesWhere is Entries for those that pass a test, which must not use the register.
func (r *Register) EntriesWhere(user string, wanted func(Entry) bool) (entries []Entry) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if user == "" {
		for i, m := range r.roll.mentions {
			if e := r.roll.entry(r.roll.notices[m.notice].Users[m.user]); e.mention == uint32(i) && wanted(e) {
				entries = append(entries, e)
			}
		}
	}
	for _, e := range r.roll.entries(dossier.Fold(user)) {
		if e = r.roll.entry(e.Enrollee); wanted(e) {
			entries = append(entries, e)
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Time, b.Time), bytes.Compare(a.Key[:], b.Key[:]))
	})
	return entries
}

// EnrolledBefore reports whether any enrolment is older than some time.
func (r *Register) EnrolledBefore(unix int64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.ContainsFunc(r.roll.notices, func(n held) bool { return n.Time < unix })
}

// Endings returns the notices that have ended enrolments of a user, oldest first.
func (r *Register) Endings(user string) []*org.Notice {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Clone(r.roll.endings[dossier.Fold(user)])
}

// CheckEnded refuses a circle whose enrolment has been ended, unless the ending
// keeps it. It reads no clock, so it holds however late a hub hears.
func (r *Register) CheckEnded(log *circle.Log) error {
	switch n := r.Entry(log.Enrolment()).Ending; {
	case n == nil || slices.Contains(n.Kept, [32]byte(log.ID())):
		return nil
	case n.Kind == org.Offboarded:
		return fmt.Errorf("the admin %s has offboarded this user", n.Admin.Name)
	default:
		return fmt.Errorf("the admin %s has ended this circle's enrolment: ask for a new one, and run `lockbox init --new-circle --enrol FILE`", n.Admin.Name)
	}
}

// CheckNew refuses a circle that is new to a hub, if its enrolment has expired, or is by an
// admin whom only a replaced root key has appointed.
//
// The founder chooses the date in the first record, so that can condemn a circle
// but not clear it. Yet a hub that has lost its disk, or is not sure of its
// fellows, meets old circles as new ones, and has only that date to go by.
func (r *Register) CheckNew(log *circle.Log, now time.Time, sure bool) error {
	if user := log.Enrolment(); user != nil && !r.acknowledges(user.Issuer) {
		return fmt.Errorf("this circle's enrolment is by %q, whom the organisation's current root key has not appointed: ask an admin to enrol you again", user.Issuer.Name)
	}
	e := r.Entry(log.Enrolment())
	if !e.Expired(now) || e.Ending != nil { // The ending has named the circles that count.
		return nil
	}
	watched := sure && e.heard <= e.Expires
	renewed := slices.ContainsFunc(r.Entries(e.Name), func(other Entry) bool { return other.Time >= e.Expires && other.Open(now) })
	if log.Records()[0].Time <= e.Expires && (!watched || renewed) {
		return nil
	}
	return fmt.Errorf("this circle's enrolment expired on %s, before a hub had seen the circle: ask an admin to enrol you again",
		time.Unix(e.Expires, 0).UTC().Format("2 Jan 2006"))
}
