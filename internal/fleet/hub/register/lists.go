package register

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"lockbox/internal/rules/org"
)

// lists is what the root key has said, in all the hub lists that it has signed.
// A home that was restored from a backup signs lists that leave some of it out.
type lists struct {
	roles     roles
	admins    map[org.Key]*org.Cert
	revoked   map[org.Key]bool // admins
	retired   map[org.Key]bool // hubs
	unreached map[org.Key]bool // those of them that did not answer when they were removed
	changes   []*org.Notice    // of kind Relisted, by serial
	policy    *org.Notice      // the last of kind Ruled
	bounded   *org.Notice      // and of kind Bounded
	rescuing  *org.Notice      // and of kind Rescuing
	ruled     int64            // the time of the first of kind Ruled
	vouched   []*org.Notice    // all of that kind
	bare      []*org.HubList   // those that came by themselves, as all of 0.1.0's do, and that no change has made
	made      map[string]bool  // the bytes of the changes' lists
	grounds   []*org.Notice    // the root key's, and one under each certificate: while these count, all do
}

func newLists() lists {
	return lists{admins: map[org.Key]*org.Cert{}, revoked: map[org.Key]bool{}, retired: map[org.Key]bool{}, unreached: map[org.Key]bool{}, made: map[string]bool{}}
}

func (l *lists) add(n *org.Notice) {
	l.roles.add(n)
	if n.Admin == nil || !bytes.Equal(l.admins[n.Admin.Key].Marshal(), n.Admin.Marshal()) {
		l.grounds = append(l.grounds, n)
	}
	if n.Kind == org.Vouched {
		l.vouched = append(l.vouched, n)
	}
	if n.Admin != nil {
		l.admins[n.Admin.Key] = n.Admin
		return
	}
	for _, key := range n.List.Revoked {
		l.revoked[key] = true
	}
	if n.Kind == org.Ruled && (l.policy == nil || n.Time < l.ruled) {
		l.ruled = n.Time
	}
	if n.Kind == org.Ruled && (l.policy == nil || Compare(n, l.policy) > 0) {
		l.policy = n
	}
	if n.Kind == org.Bounded && (l.bounded == nil || Compare(n, l.bounded) > 0) {
		l.bounded = n
	}
	if n.Kind == org.Rescuing && (l.rescuing == nil || Compare(n, l.rescuing) > 0) {
		l.rescuing = n
	}
	if n.Kind == org.Listed && !l.made[string(n.List.Marshal())] {
		l.bare = append(l.bare, n.List)
	}
	if n.Kind == org.Relisted {
		for _, key := range n.Retired {
			l.retired[key] = true
		}
		for _, key := range n.Unreached {
			l.unreached[key] = true
		}
		l.made[string(n.List.Marshal())] = true
		l.bare = slices.DeleteFunc(l.bare, func(list *org.HubList) bool { return bytes.Equal(list.Marshal(), n.List.Marshal()) })
		l.changes = append(l.changes, n)
		slices.SortFunc(l.changes, func(a, b *org.Notice) int { return cmp.Or(cmp.Compare(a.List.Serial, b.List.Serial), Compare(a, b)) })
	}
}

func (l *lists) isRetired(h org.Hub) bool {
	if l.retired[h.Key] {
		return true
	}
	missed := l.missed()
	return missed != nil && !missed.IsHub(h.Key) &&
		!slices.ContainsFunc(l.changes, func(n *org.Notice) bool { return n.List.Serial >= missed.Serial && slices.ContainsFunc(n.Added, h.Is) })
}

// dropsUnexplained reports whether a list of no known change lacks a hub that an earlier change has added, and none has removed.
func (l *lists) dropsUnexplained(list *org.HubList) bool {
	dropped := func(h org.Hub) bool { return !list.IsHub(h.Key) && !l.isRetired(h) }
	return !l.made[string(list.Marshal())] &&
		slices.ContainsFunc(l.changes, func(n *org.Notice) bool { return n.List.Serial < list.Serial && slices.ContainsFunc(n.Added, dropped) })
}

// missed returns the newest list that no known change has made, unless it is from before them all. Its notice has been
// lost, or 0.1.0 wrote none. A home that was restored from a backup then has only that list to tell of the removals since.
func (l *lists) missed() (newest *org.HubList) {
	for _, list := range l.bare {
		if len(l.changes) > 0 && list.Serial >= l.changes[0].List.Serial && (newest == nil || list.Replaces(newest)) {
			newest = list
		}
	}
	return newest
}

// IsAdmin reports whether a verified certificate names an admin, in any role, whom no list has revoked.
func (r *Register) IsAdmin(c *org.Cert) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return c.Role.Covers(org.Auditor) && r.authority.acknowledges(c) && !r.lists.revoked[c.Key]
}

// Policy returns the newest unlock policy, or nil if none has been set.
func (r *Register) Policy() *org.Notice {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.lists.policy
}

// RuledSince returns when an unlock policy was first set. The newest one's time does not
// say since when there may be shares, for a rotation signs it again.
func (r *Register) RuledSince() int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.lists.ruled
}

// Bounded returns the newest notice of the fleet's bounds, or nil if none have been set.
func (r *Register) Bounded() *org.Notice {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.lists.bounded
}

// Rescuing returns the newest notice of that kind, or nil if there has been none.
func (r *Register) Rescuing() *org.Notice {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.lists.rescuing
}

// Admins returns every certificate that is known, revoked or not, by name.
func (r *Register) Admins() []*org.Cert {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.SortedFunc(maps.Values(r.lists.admins), func(a, b *org.Cert) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.Key[:], b.Key[:]))
	})
}

// Note enters a list's revocations, rotations, admins and removed hubs, whatever its serial. Save makes them durable.
func (r *Register) Note(list *org.HubList) {
	r.mu.RLock()
	news := list.Descends(r.authority.newest) && (!r.authority.isCurrent(list) || r.lists.dropsUnexplained(list) ||
		slices.ContainsFunc(list.Revoked, func(k org.Key) bool { return !r.lists.revoked[k] }) ||
		slices.ContainsFunc(list.Admins, func(id org.CertID) bool { return !r.authority.appointed[id] }))
	r.mu.RUnlock()
	if news {
		_ = r.enter(org.ListNotice(list)) // The list has been verified.
	}
}

// Inherit enters a list that 0.1.0 may have changed, with no notice of what it removed. Save makes that durable.
func (r *Register) Inherit(list *org.HubList) {
	if list.Root == r.root && list.Serial > 1 && len(r.Changes()) == 0 {
		_ = r.enter(org.ListNotice(list)) // The list has been verified.
	}
}

// Allows reports whether a list brings back no root key that has been replaced, and no hub that has been removed.
func (r *Register) Allows(list *org.HubList) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	// The removals that are known may be a thief's, and the listed hubs have the notice that voids them.
	return list.Descends(r.authority.newest) && (r.authority.awaitsRotation() || !slices.ContainsFunc(list.Hubs, r.lists.isRetired))
}

// Unreached reports whether a hub did not answer when it was removed.
func (r *Register) Unreached(hub org.Key) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.lists.unreached[hub]
}

// Changes returns the notices of kind Relisted, by serial.
func (r *Register) Changes() []*org.Notice {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Clone(r.lists.changes)
}

// Amend returns an unsigned successor of list, which has every change and
// revocation that is known, and reports whether list lacked any.
func (r *Register) Amend(list *org.HubList) (next org.HubList, differs bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	next = org.HubList{Root: r.root, Org: list.Org, Serial: list.Serial + 1, Hubs: slices.DeleteFunc(slices.Clone(list.Hubs), r.lists.isRetired)}
	for _, change := range slices.Backward(r.lists.changes) {
		next.Serial = max(next.Serial, change.List.Serial+1)
		for _, hub := range change.Added {
			taken := slices.ContainsFunc(next.Hubs, func(h org.Hub) bool { return h.Addr == hub.Addr })
			if !taken && !r.lists.isRetired(hub) && len(next.Hubs) < org.MaxHubs {
				next.Hubs = append(next.Hubs, hub)
			}
		}
	}
	if len(next.Hubs) == 0 { // Two homes have removed them all between them.
		next.Hubs = slices.Clone(list.Hubs)
	}
	next.SetRevoked(slices.SortedFunc(maps.Keys(r.lists.revoked), func(a, b org.Key) int { return bytes.Compare(a[:], b[:]) }))
	next.Rotations, next.RotatedAt, next.Admins = r.authority.newest.Rotations, r.authority.newest.RotatedAt, r.appointed()
	unnamed := slices.ContainsFunc(next.Admins, func(id org.CertID) bool { return !slices.Contains(list.Admins, id) })
	return next, !slices.Equal(next.Hubs, list.Hubs) || len(next.Revoked) > len(list.Revoked) || unnamed
}
