package circle

// A revival is a standby's join that an admin alone signs. It undoes that standby's eviction in a circle with no member, where
// nobody else could sign anything. It admits no device: that still takes the standby's keys and the phrase.

import (
	"bytes"
	"errors"
	"slices"

	"lockbox/internal/rules/org"
)

// Revive drafts a revival for an admin to sign.
func (l *Log) Revive(standby DeviceID, admin *org.Cert) (*Draft, error) {
	d, _ := l.Device(standby)
	return l.draft(Body{Kind: Join, Time: -1, Subject: standby, Name: StandbyName, KEM: d.KEM, Cert: admin})
}

func (b *Body) revives() bool { return b.Kind == Join && b.Cert != nil && !b.hasMember() }

// Revived reports whether the log has a revival, which releases up to 0.4.0 cannot read past.
func (l *Log) Revived() bool {
	return slices.ContainsFunc(l.nodes, func(n *node) bool { return n.revives() })
}

// checkRevival is asked of the record's past.
func (f *fold) checkRevival(n *node) error {
	sameKey := func(g int) bool { return f.in.has(g) && bytes.Equal(f.nodes[g].KEM, n.KEM) }
	evicted := slices.ContainsFunc(f.revocations(device(n.Subject)), func(r int) bool { return f.nodes[r].Kind == Evict })
	unvoided := slices.ContainsFunc(f.admissions(n.Subject), func(g int) bool { return f.voiders(g) == nil })
	if !f.isStandby(n.Subject) || !evicted || !unvoided || !slices.ContainsFunc(f.grants[device(n.Subject)], sameKey) {
		return errors.New("that is no evicted standby of the circle")
	}
	for h := range f.grants {
		if !h.owner && f.isMember(h.key) {
			return errors.New("the circle still has a member")
		}
	}
	return nil
}

// admissions returns the grants of a key that are no revivals.
func (f *fold) admissions(id DeviceID) []int {
	return slices.DeleteFunc(slices.Clone(f.grants[device(id)]), func(g int) bool { return !f.in.has(g) || f.nodes[g].revives() })
}

// behind returns a grant, or for a revival the latest join of its standby that has a sponsor and an owner key.
func (f *fold) behind(grant int) *node {
	if n := f.nodes[grant]; n.revives() {
		return f.nodes[f.latest(f.within(f.past[grant]).admissions(n.Subject))]
	}
	return f.nodes[grant]
}

// EveryStandby returns those that the circle has ever had, in the order of their first joins.
func (l *Log) EveryStandby() (ids []DeviceID) {
	for _, n := range l.nodes {
		if n.ForStandby() && !slices.Contains(ids, n.Subject) {
			ids = append(ids, n.Subject)
		}
	}
	return slices.DeleteFunc(ids, func(id DeviceID) bool { d, _ := l.Device(id); return !d.Standby })
}
