package hub

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// ledgers knows which admins have compared their ledgers with this hub, in this run
// and under the present roster. Any other may hold an eviction that the hubs have lost.
type ledgers struct {
	mu        sync.Mutex
	roster    *roster
	owed      map[org.Key]map[wire.Ref]bool // the records that each has, and this keeper lacked
	finished  map[org.Key]bool              // those that have no more to show
	bookmarks map[reader]*bookmark
}

// A reader is an admin, for whom this hub is a keeper or a stand-in.
type reader struct {
	admin   org.Key
	standIn bool
}

type bookmark struct {
	wire.Bookmark
	drops int64 // the store's count when it was made
}

func (l *ledgers) follow(ro *roster) {
	if l.roster != ro {
		l.roster, l.owed, l.bookmarks = ro, map[org.Key]map[wire.Ref]bool{}, map[reader]*bookmark{}
		l.finished = map[org.Key]bool{}
	}
}

// bookmark answers an admin. Under one roster a running hub loses no record of a circle that it
// keeps. Those for which it stands in last until the store drops one.
func (l *ledgers) bookmark(ro *roster, admin org.Key, drops int64, m *wire.Bookmark) wire.Message {
	if ro.digest != m.Roster || len(m.Absent) > len(ro.links) {
		return errOtherRoster
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.follow(ro)
	who := reader{admin, len(m.Absent) > 0}
	b := l.bookmarks[who]
	if b == nil || !slices.Equal(b.Absent, m.Absent) || who.standIn && b.drops != drops {
		b = &bookmark{wire.Bookmark{Roster: m.Roster, Absent: m.Absent, Term: rand.Uint64()}, drops}
		l.bookmarks[who] = b
	} else if m.Term == b.Term {
		b.Place = m.Place
	}
	return new(b.Bookmark)
}

// note records some records that an admin's call found missing, and whether that call may be their last.
func (l *ledgers) note(ro *roster, admin org.Key, missing []wire.Ref, last bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.follow(ro)
	l.finished[admin] = l.finished[admin] || last
	if l.owed[admin] == nil {
		l.owed[admin] = map[wire.Ref]bool{}
	}
	for _, ref := range missing {
		if ro.place(ref.Circle).keeps(nil) {
			l.owed[admin][ref] = true
		}
	}
}

// refilled returns the admins that have finished, and owe nothing.
func (l *ledgers) refilled(ro *roster, has func(wire.Ref) bool) (admins []org.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for admin, owed := range l.owed {
		if maps.DeleteFunc(owed, func(ref wire.Ref, _ bool) bool { return has(ref) }); len(owed) == 0 && l.finished[admin] && l.roster == ro {
			admins = append(admins, admin)
		}
	}
	return admins
}
