// Package compare finds the forks that a checkpoint hides. A checkpoint lists dots, and has no
// hashes below its tips. So an author can give two devices different versions at one listed
// dot, and no frontier shows it. Each device therefore compares the ids of the covered versions
// that it shows with every member, once. Where they differ it writes its own again, and so does
// the member on seeing that.
package compare

import (
	"crypto/sha256"
	"errors"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/table"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// maxCompared bounds the versions of one comparison.
const maxCompared = 4096

// A Peer is one flow's part in that.
type Peer struct {
	// ours is what the peer has been asked about, and ourSum its answer.
	ours       causal.Set
	compareDue bool
	ourSum     *protocol.Sum
	// halvings narrows the next comparison, after one that found a difference.
	halvings int

	toSum  causal.Set
	sumDue *protocol.Sum
}

// Idle reports whether no comparison of this device's is under way.
func (p *Peer) Idle() bool { return p.ours == nil }

// Ask begins one of some of the given versions, and reports whether there are any.
func (p *Peer) Ask(among causal.Set) bool {
	p.ours = causal.SetOf(among.Take(max(maxCompared>>p.halvings, 1))...)
	p.compareDue = p.compareDue || p.ours != nil
	return p.ours != nil
}

// Append appends the question and the answer that are due.
func (p *Peer) Append(frame []byte) []byte {
	if p.compareDue {
		frame, p.compareDue = protocol.AppendCompare(frame, p.ours), false
	}
	if p.sumDue != nil {
		frame, p.sumDue = protocol.AppendSum(frame, p.sumDue), nil
	}
	return frame
}

// Take reports whether a frame has brought work for Answer or Judge.
func (p *Peer) Take(d *protocol.Data) (news bool, err error) {
	if d.Compare.Len() > maxCompared || d.Sum != nil && !p.ours.Includes(d.Sum.Versions) {
		return false, errors.New("the peer compares versions that it may not")
	}
	if d.Compare != nil {
		p.toSum = d.Compare
	}
	if d.Sum != nil {
		p.ourSum = d.Sum
	}
	return d.Compare != nil || d.Sum != nil, nil
}

// Answer answers the peer's question, and reports whether there was one. sum calls Sum.
func (p *Peer) Answer(sum func(causal.Set) *protocol.Sum) bool {
	among := p.toSum
	if among != nil {
		p.toSum = nil
		p.sumDue = sum(among)
	}
	return among != nil
}

// Judge ends this device's comparison, if the peer has answered. It returns the versions that
// need not be compared again, or the one that differs, or neither while it narrows that down.
func (p *Peer) Judge(sum func(causal.Set) *protocol.Sum) (agreed, differs causal.Set) {
	switch theirs := p.ourSum; {
	case theirs == nil:
		return nil, nil
	case sum(theirs.Versions).Digest == theirs.Digest: // What the peer lacks, it compares if it ever shows it.
		p.halvings, agreed = max(p.halvings-1, 0), p.ours
	case p.ours.Len() > 1:
		p.halvings++
	default:
		differs = p.ours
	}
	p.ours, p.ourSum = nil, nil
	return agreed, differs
}

// Sum digests the ids of those of some versions that a tree has. It needs no lock.
func Sum(tree *folder.Tree, among causal.Set) *protocol.Sum {
	sum, h := new(protocol.Sum), sha256.New()
	for v := range tree.Each(among) {
		sum.Versions.Add(v.Dot)
		h.Write(v.ID[:])
	}
	h.Sum(sum.Digest[:0])
	return sum
}

// key starts with a byte that no row of the tree's does.
func key(peer circle.DeviceID) string { return "=" + string(peer[:]) }

// Agreed returns the dots at which this device is known not to differ from a peer.
func Agreed(rows *table.Table, peer circle.DeviceID) causal.Set {
	return causal.ReadSet(compact.NewReader(rows.Get(key(peer))))
}

// SetAgreed replaces them.
func SetAgreed(rows *table.Table, peer circle.DeviceID, dots causal.Set) {
	rows.Put(key(peer), causal.AppendSet(nil, dots))
}
