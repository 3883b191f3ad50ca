package register

import (
	"cmp"
	"maps"
	"slices"

	"lockbox/internal/rules/depot"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// quotas are the notices that say how much a circle may hold at a depot.
type quotas struct {
	sized    *org.Notice            // the last of that kind
	allotted map[string]*org.Notice // likewise, by the user's folded name
	changes  int

	offered []*org.Notice     // all of kind Allotted
	revoked map[org.Key]int64 // when each admin first was
}

func newQuotas() quotas {
	return quotas{allotted: map[string]*org.Notice{}, revoked: map[org.Key]int64{}}
}

func (q *quotas) add(n *org.Notice) {
	switch {
	case n.Kind == org.Sized && (q.sized == nil || Compare(n, q.sized) > 0):
		q.sized = n
		q.changes++
	case n.Kind == org.Allotted:
		q.offered = append(q.offered, n)
		q.weigh(n)
	case n.Kind == org.Relisted && q.noteRevoked(n):
		clear(q.allotted)
		for _, offered := range q.offered {
			q.weigh(offered)
		}
	}
}

// noteRevoked reports whether a change of the list is the earliest known to revoke some admin.
func (q *quotas) noteRevoked(n *org.Notice) (news bool) {
	for _, admin := range n.List.RevokedAdmins() {
		if at, known := q.revoked[admin]; !known || n.Time < at {
			q.revoked[admin], news = n.Time, true
		}
	}
	return news
}

// weigh keeps the later of two allotments, and the smaller of two with one date.
func (q *quotas) weigh(n *org.Notice) {
	last := q.allotted[dossier.Fold(n.User)]
	if last == nil || cmp.Or(cmp.Compare(q.date(n), q.date(last)), cmp.Compare(n.Time, last.Time), cmp.Compare(last.DepotSize, n.DepotSize), Compare(n, last)) > 0 {
		q.allotted[dossier.Fold(n.User)] = n
		q.changes++
	}
}

// date puts a revoked admin's notice before the revocation, so that no date of theirs makes a quota last for ever.
func (q *quotas) date(n *org.Notice) int64 {
	if at, revoked := q.revoked[n.Admin.Key]; revoked {
		return min(n.Time, at-1)
	}
	return n.Time
}

// DepotSize returns the bytes that each circle may hold at a depot, and when that was set, or 0.
func (r *Register) DepotSize() (size, since int64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if n := r.quotas.sized; n != nil {
		return n.DepotSize, n.Time
	}
	return depot.DefaultQuota, 0
}

// Quota returns the bytes that each circle of one user may hold. While the depots are off, they are so for all.
func (r *Register) Quota(user string) int64 {
	size, _ := r.DepotSize()
	if n := r.Allotment(user); n != nil && size > 0 {
		return max(size, n.DepotSize)
	}
	return size
}

// Allotment returns the last notice of a user's own quota, or nil.
func (r *Register) Allotment(user string) *org.Notice {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.quotas.allotted) == 0 { // A depot asks at each frame.
		return nil
	}
	return r.quotas.allotted[dossier.Fold(user)]
}

// Allotments returns those of all users that have not been taken back, by name.
func (r *Register) Allotments() []*org.Notice {
	r.mu.RLock()
	defer r.mu.RUnlock()
	all := slices.SortedFunc(maps.Values(r.quotas.allotted), func(a, b *org.Notice) int { return cmp.Compare(a.User, b.User) })
	return slices.DeleteFunc(all, func(n *org.Notice) bool { return n.DepotSize == 0 })
}

// QuotaChanges returns a number that differs once any quota may.
func (r *Register) QuotaChanges() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.quotas.changes
}
