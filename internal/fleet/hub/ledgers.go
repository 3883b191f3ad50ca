package hub

import (
	"maps"
	"sync"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// ledgers knows which admins have compared their ledgers with this hub, in this run
// and under the present roster. Any other may hold an eviction that the hubs have lost.
type ledgers struct {
	mu     sync.Mutex
	roster *roster
	owed   map[org.Key]map[wire.Ref]bool // the records that each has, and this keeper lacked
}

// note records that an admin has called, and some records that were found missing.
func (l *ledgers) note(ro *roster, admin org.Key, missing []wire.Ref) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.roster != ro {
		l.roster, l.owed = ro, map[org.Key]map[wire.Ref]bool{}
	}
	if l.owed[admin] == nil {
		l.owed[admin] = map[wire.Ref]bool{}
	}
	for _, ref := range missing {
		if ro.place(ref.Circle).keeps(nil) {
			l.owed[admin][ref] = true
		}
	}
}

// refilled returns the admins that have called, and owe nothing.
func (l *ledgers) refilled(ro *roster, has func(wire.Ref) bool) (admins []org.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for admin, owed := range l.owed {
		if maps.DeleteFunc(owed, func(ref wire.Ref, _ bool) bool { return has(ref) }); len(owed) == 0 && l.roster == ro {
			admins = append(admins, admin)
		}
	}
	return admins
}
