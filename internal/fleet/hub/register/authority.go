package register

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"lockbox/internal/rules/org"
)

// authority says which notices count, now that the root key may have been rotated.
//
// It holds the one exception to merging by union. Of two rotations away from one key, the first
// that is heard stands: the second may be a thief's, and nothing in them tells which is.
type authority struct {
	newest    *org.HubList // one that has every rotation, though not always the last serial
	appointed map[org.CertID]bool
	revoked   map[org.Key]bool

	rotation *org.Notice           // the last that has come; a later one may be known from a list alone
	upheld   map[org.NoticeID]bool // by that
}

// isCurrent reports whether the current root key has signed a list.
func (a *authority) isCurrent(list *org.HubList) bool {
	return list.Descends(a.newest) && a.newest.Descends(list)
}

// learn takes a verified notice, and reports whether some others may have stopped counting.
func (a *authority) learn(n *org.Notice) (narrowed bool) {
	if n.List == nil || !n.List.Rotated() || !n.List.Descends(a.newest) {
		return false
	}
	if narrowed = !a.isCurrent(n.List); narrowed {
		a.newest, a.appointed, a.revoked = n.List, map[org.CertID]bool{}, map[org.Key]bool{}
	}
	for _, id := range n.List.Admins {
		a.appointed[id] = true
	}
	for _, key := range n.List.Revoked {
		a.revoked[key] = true
	}
	if n.Rotates() && a.awaitsRotation() {
		a.rotation, a.upheld, narrowed = n, map[org.NoticeID]bool{}, true
		for _, id := range n.Upheld {
			a.upheld[id] = true
		}
	}
	return narrowed
}

// awaitsRotation reports whether the notice of the last rotation has yet to come.
func (a *authority) awaitsRotation() bool {
	return a.newest.Rotated() && (a.rotation == nil || !a.isCurrent(a.rotation.List))
}

// acknowledges is HubList.Appointed for all of the current root key's lists together.
func (a *authority) acknowledges(c *org.Cert) bool {
	return c.Root == a.newest.Root && (!a.newest.Rotated() || a.revoked[c.Key] || a.appointed[c.ID()])
}

// admits reports whether a notice that is new here counts.
func (a *authority) admits(n *org.Notice) bool {
	if n.Admin != nil {
		return a.acknowledges(n.Admin)
	}
	return a.isCurrent(n.List) || a.upheld[n.ID]
}

// keeps reports whether a notice that was admitted still counts. An earlier key's does so until
// the rotation's own notice has come, or a hub would be without a policy meanwhile.
func (a *authority) keeps(n *org.Notice) bool {
	return a.admits(n) || n.List != nil && a.newest.Descends(n.List) && (a.rotation == nil || n.List.Descends(a.rotation.List))
}

// follow learns from some notices, and forgets the held ones that no longer count. The caller holds the lock.
func (r *Register) follow(notices []held) {
	var byRoot []*org.Notice
	for _, n := range notices {
		if n.List != nil {
			byRoot = append(byRoot, n.Notice)
		}
	}
	slices.SortStableFunc(byRoot, func(a, b *org.Notice) int { return cmp.Compare(len(a.List.Rotations), len(b.List.Rotations)) })
	narrowed := false
	for _, n := range byRoot {
		narrowed = r.authority.learn(n) || narrowed
	}
	if narrowed && slices.ContainsFunc(r.lists.grounds, func(n *org.Notice) bool { return !r.authority.keeps(n) }) {
		r.rebuild()
	}
}

// CurrentRoot returns the newest root key that is known.
func (r *Register) CurrentRoot() org.Key {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.authority.newest.CurrentRoot()
}

// appointed returns the admins that the next list must name. The caller holds the lock.
func (r *Register) appointed() []org.CertID {
	ids := maps.Clone(r.authority.appointed)
	for key, c := range r.lists.admins {
		if r.lists.revoked[key] {
			delete(ids, c.ID())
		}
	}
	return slices.SortedFunc(maps.Keys(ids), func(a, b org.CertID) int { return bytes.Compare(a[:], b[:]) })
}

// Grounded returns a root key's notice, after the rotation that an empty register needs in order to take it.
func (r *Register) Grounded(n *org.Notice) [][]byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.authority.upheld[n.ID] {
		return [][]byte{r.authority.rotation.Marshal(), n.Marshal()}
	}
	return [][]byte{n.Marshal()}
}

// rotationFirst moves the last rotation to the front of some notices, since others count only after it.
func (r *Register) rotationFirst(ids []org.NoticeID) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if n := r.authority.rotation; n != nil {
		if i := slices.Index(ids, n.ID); i > 0 {
			ids[0], ids[i] = ids[i], ids[0]
		}
	}
}

func (r *Register) acknowledges(admin *org.Cert) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.authority.acknowledges(admin)
}

// ByRoot returns the ids of the root keys' notices, of whatever kind.
func (r *Register) ByRoot() (ids []org.NoticeID) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, n := range r.lists.grounds {
		if n.List != nil {
			ids = append(ids, n.ID)
		}
	}
	return ids
}
