package replica

import (
	"fmt"
	"maps"
	"syscall"

	"lockbox/internal/replica/lookup"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A device whose disk is full can read the depot's parcels, and cannot store their headers. It then knows what is old here.

var errUnstored = fmt.Errorf("the depot has changes that this device's disk has no room for: free some space: %w", syscall.ENOSPC)

// unstored has the versions of those parcels. A session's own list will not do, since it is empty
// while they are tried again, and while the depot is dialled again.
type unstored struct {
	from    *DepotSession
	parcels map[*delivery][]*arrival
	// more is set if others did not fit in memory.
	more bool
}

// noteUnstored takes in what the depot's session has had to leave out, and forgets what is no longer to come.
func (c *catchUp) noteUnstored() {
	u, s, full := &c.unstored, c.r.depot.open(), c.r.space.KnownFull()
	if s == nil && !full || s != nil && s.collected && s != u.from {
		*u = unstored{from: s}
	}
	maps.DeleteFunc(u.parcels, func(d *delivery, _ []*arrival) bool { return d.item.Taken || d.item.Gone })
	if !full || s == nil || s != u.from {
		return
	} else if u.parcels == nil {
		u.parcels = map[*delivery][]*arrival{}
	}
	u.more = len(s.overflow) > 0
	for _, d := range s.stalled {
		u.parcels[d] = d.versions
	}
}

// eachUnstored yields those that this device still lacks.
func (c *catchUp) eachUnstored(yield func(*arrival) bool) {
	for _, versions := range c.unstored.parcels {
		for _, x := range versions {
			if !c.r.archive.log.Frontier.Has(x.Header.Dot) && !yield(x) {
				return
			}
		}
	}
}

// hasUnstored reports whether one of them waits for no other, and so only for room.
func (c *catchUp) hasUnstored() bool {
	if !c.r.space.KnownFull() && c.r.depot.open() == nil {
		return false
	}
	for x := range c.eachUnstored {
		if verdict := c.r.archive.log.Judge(&x.Header); verdict == causal.Next || verdict == causal.Unready && x.notes.Loose {
			return true
		}
	}
	return false
}

// depotOutdates reports whether they may change a place. Those that did not fit in memory may change any.
func (c *catchUp) depotOutdates(at lookup.Place) bool {
	news := func(yield func(*causal.Header, *folder.Meta) bool) {
		c.eachUnstored(func(x *arrival) bool { return yield(&x.Header.Header, &x.meta) })
	}
	return c.hasUnstored() && (c.unstored.more && at.Path != "" || lookup.Changes(c.r.archive.tree, news, at))
}
