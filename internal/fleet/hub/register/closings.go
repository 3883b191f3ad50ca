package register

// A hub that has yet to hear of a revocation takes that admin's new notices, and passes them on afterwards. Their dates
// are the signer's own. So the root key lists those that it knew of, and the rest are held, but grant nothing.

import (
	"maps"
	"slices"

	"lockbox/internal/rules/org"
)

// A closing is what the root key has upheld of one admin's grants, at one time.
type closing struct {
	total  int
	upheld map[org.NoticeID]bool
}

func (c *closing) whole() bool { return len(c.upheld) >= c.total }

// closings are by admin, and then by time. A root key's home that was restored may revoke an admin again.
type closings map[org.Key]map[int64]*closing

// add takes a notice of kind Closed.
func (all closings) add(n *org.Notice) {
	admin := n.Keys[0]
	if all[admin] == nil {
		all[admin] = map[int64]*closing{}
	}
	if all[admin][n.Time] == nil {
		all[admin][n.Time] = &closing{upheld: map[org.NoticeID]bool{}}
	}
	c := all[admin][n.Time]
	c.total = max(c.total, n.Total)
	for _, id := range n.Upheld {
		c.upheld[id] = true
	}
}

// voids reports whether a notice is a grant that some closing leaves out, and none upholds.
func (all closings) voids(n *org.Notice) (void bool) {
	if !n.Grants() {
		return false
	}
	for _, c := range all[n.Admin.Key] {
		if c.upheld[n.ID] {
			return false
		}
		void = void || c.whole()
	}
	return void
}

// misjudged reports whether some notice counts, or does not, against what the closings say by now. The caller holds the lock.
func (r *Register) misjudged() bool {
	for id, n := range r.notices {
		if r.closings.voids(n.Notice) != r.void[id] {
			return true
		}
	}
	return false
}

// rebuild works out all that follows from the notices again, without those that no longer count. The caller holds the lock.
func (r *Register) rebuild() {
	before := slices.SortedFunc(maps.Values(r.notices), func(a, b held) int { return Compare(a.Notice, b.Notice) })
	changes := r.quotas.changes
	r.contents = newContents()
	r.quotas.changes = changes + 1
	for _, closed := range []bool{true, false} {
		for _, n := range before {
			if (n.Kind == org.Closed) == closed && r.authority.keeps(n.Notice) {
				r.add(n.Notice, n.heard)
			}
		}
	}
	r.closingsChanged = false
}

// followClosings ends the entering of some notices. The caller holds the lock.
func (r *Register) followClosings() {
	if r.closingsChanged && r.misjudged() {
		r.rebuild()
	}
	r.closingsChanged = false
}

// ClosedAt returns when the root key first said which of an admin's grants stand, or 0.
func (r *Register) ClosedAt(admin org.Key) (unix int64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if times := slices.Collect(maps.Keys(r.closings[admin])); len(times) > 0 {
		return slices.Min(times)
	}
	return 0
}

// CertifiedAt returns when this register first held an admin's certificate, or 0.
func (r *Register) CertifiedAt(admin org.Key) (unix int64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, n := range r.notices {
		if n.Kind == org.Certified && n.Admin.Key == admin {
			return n.heard
		}
	}
	return 0
}

// Closing returns the unsigned notices that uphold those of an admin's grants which count now.
func (r *Register) Closing(admin org.Key, unix int64) (parts []org.Statement) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	var upheld []org.NoticeID
	for id, n := range r.notices {
		if n.Grants() && n.Admin.Key == admin && !r.void[id] {
			upheld = append(upheld, id)
		}
	}
	part := org.Statement{Kind: org.Closed, Time: unix, Keys: []org.Key{admin}, Total: len(upheld)}
	if len(upheld) == 0 {
		return []org.Statement{part}
	}
	for part.Upheld = range slices.Chunk(upheld, org.MaxUpheld) {
		parts = append(parts, part)
	}
	return parts
}
