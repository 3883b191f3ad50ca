package hub

import (
	"slices"
	"sync"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// maxAwaited keeps the search for a hint well under the cost of a handshake.
const maxAwaited = 1024

// awaited holds the members that have yet to see an eviction, so that they need
// not queue behind those that have missed nothing. The latest are kept.
type awaited struct {
	mu      sync.RWMutex
	members []awaitedMember // the oldest first
	added   uint64          // ever
}

type awaitedMember struct {
	circle circle.ID
	alias  wire.Alias
	number uint64
}

// follow replaces one circle's members.
func (a *awaited) follow(d *dossier.Dossier) {
	id, unaware := d.Log.ID(), d.Unaware()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.members = slices.DeleteFunc(a.members, func(m awaitedMember) bool { return m.circle == id })
	for _, device := range unaware {
		a.added++
		a.members = append(a.members, awaitedMember{id, wire.AliasOf(id, device), a.added})
	}
	a.members = a.members[max(0, len(a.members)-maxAwaited):]
}

// sent reports whether a client's first TLS record is from one of the latest most. It tries only
// those that have been added since it last set known, which starts at zero.
func (a *awaited) sent(record []byte, known *uint64, most int) bool {
	hint, ok := wire.FindHint(record)
	a.mu.RLock()
	defer a.mu.RUnlock()
	tried := *known
	*known = a.added
	return ok && slices.ContainsFunc(a.members[max(0, len(a.members)-most):], func(m awaitedMember) bool { return m.number > tried && hint.From(m.alias) })
}
