package replica

import (
	"crypto/sha256"
	"errors"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// A checkpoint lists dots, and has no hashes below its tips. So an author can give two
// devices different versions at one listed dot, and no frontier shows it. Each device
// therefore compares the ids of the covered versions that it shows with every member,
// once. Where they differ it writes its own again, and so does the member on seeing that.

// maxCompared bounds the versions of one comparison.
const maxCompared = 4096

// comparing is a flow's part in that.
type comparing struct {
	// ours is what the peer has been asked about, and ourSum its answer.
	ours       causal.Set
	compareDue bool
	ourSum     *protocol.Sum
	// halvings narrows the next comparison, after one that found a difference.
	halvings int

	toSum  causal.Set
	sumDue *protocol.Sum
}

func (c *comparing) appendComparison(frame []byte) []byte {
	if c.compareDue {
		frame, c.compareDue = protocol.AppendCompare(frame, c.ours), false
	}
	if c.sumDue != nil {
		frame, c.sumDue = protocol.AppendSum(frame, c.sumDue), nil
	}
	return frame
}

func (c *comparing) takeComparison(d *protocol.Data, m *mender) error {
	if d.Compare.Len() > maxCompared || d.Sum != nil && !c.ours.Includes(d.Sum.Versions) {
		return errors.New("the peer compares versions that it may not")
	}
	if d.Compare != nil {
		c.toSum = d.Compare
		m.soon()
	}
	if d.Sum != nil {
		c.ourSum = d.Sum
		m.soon()
	}
	return nil
}

// sumIDs needs no lock.
func sumIDs(tree *folder.Tree, among causal.Set) *protocol.Sum {
	sum, h := new(protocol.Sum), sha256.New()
	for v := range tree.Each(among) {
		sum.Versions.Add(v.Dot)
		h.Write(v.ID[:])
	}
	h.Sum(sum.Digest[:0])
	return sum
}

// compare answers the peers and, if ask is set, goes on with this device's own
// comparisons. It lets go of the lock meanwhile.
func (m *mender) compare(ask bool) {
	r, a := m.r, &m.r.archive
	sum := func(among causal.Set) *protocol.Sum {
		return unlocked(r, func() *protocol.Sum { return sumIDs(a.tree, among) })
	}
	for _, f := range slices.Collect(r.peers.flows()) {
		c, peer := &f.comparing, f.session.peer
		if among := c.toSum; among != nil {
			c.toSum = nil
			c.sumDue = sum(among)
			f.wake(lane.Urgent)
		}
		if theirs := c.ourSum; theirs != nil {
			// What the peer lacks, it compares if it ever shows it.
			switch same := sum(theirs.Versions).Digest == theirs.Digest; {
			case same:
				c.halvings = max(c.halvings-1, 0)
				a.setCompared(peer, a.compared(peer).Union(c.ours).Union(a.log.Dead()))
			case c.ours.Len() > 1:
				c.halvings++
			default:
				a.stranded.AddAll(c.ours.Intersect(a.tree.Shown))
				m.soon()
			}
			c.ours, c.ourSum = nil, nil
		}
		if ask && c.ours == nil && f.reported() {
			due := a.tree.Shown.Intersect(a.log.Covered()).Minus(a.stranded).Minus(a.compared(peer))
			if c.ours = causal.SetOf(due.Take(max(maxCompared>>c.halvings, 1))...); c.ours != nil {
				c.compareDue = true
				f.wake(lane.Urgent)
			}
		}
	}
}

// comparedKey starts with a byte that no row of the tree's does.
func comparedKey(peer circle.DeviceID) string { return "=" + string(peer[:]) }

// compared returns the dots at which this device is known not to differ from a peer.
func (a *archive) compared(peer circle.DeviceID) causal.Set {
	return causal.ReadSet(compact.NewReader(a.rows.Get(comparedKey(peer))))
}

func (a *archive) setCompared(peer circle.DeviceID, dots causal.Set) {
	a.rows.Put(comparedKey(peer), causal.AppendSet(nil, dots))
	a.r.snapshots.touch()
}

// compareAgain is called when another version takes the place of the one at a dot.
func (a *archive) compareAgain(d causal.Dot) {
	for _, p := range a.r.book.Peers {
		if dots := a.compared(p.ID); dots.Remove(d) {
			a.setCompared(p.ID, dots)
		}
	}
}

// noteOtherBranches strands the covered versions at whose dots v replaces others.
func (a *archive) noteOtherBranches(v *folder.Version) {
	for _, ref := range v.Replaces {
		if a.tree.Shown.Has(ref.Dot) && a.log.Covered().Has(ref.Dot) && a.tree.Named(ref) == nil {
			a.stranded.Add(ref.Dot)
			a.r.mender.soon()
		}
	}
}
