package circle

import (
	"cmp"
	"errors"
	"slices"

	"lockbox/internal/rules/org"
)

// ErrFlood means that Hear left records out because of MaxHeard or MaxStanding.
var ErrFlood = errors.New("too many membership records: evict the device that is signing them")

// ErrUnvouched means that a standby's revival has come from someone whose word is not enough for it.
var ErrUnvouched = errors.New("only a serving admin can vouch for a standby's revival: have the holder of the root key run `lockbox admin refill`")

// Hear is Merge for records that a device offers, and takes only what that
// device has the standing to tell:
//
//   - everything, if it is live once its records and ours are put together;
//   - its records up to the one that removes it, if it is live only in ours;
//   - otherwise nothing, which is no error.
//
// An evicted thief can still sign valid records on old parents. This keeps
// them out of every log that knows of the eviction.
//
// A revival gives standing with no member's word, and only hubs know whose
// certificate still counts. So a log that is not empty takes none this way.
func (l *Log) Hear(peer DeviceID, records [][]byte) (*Log, error) {
	return l.HearAtHub(peer, records, func(*org.Cert) bool { return l.Len() == 0 })
}

// HearAtHub is Hear, but takes a revival if its admin still serves.
func (l *Log) HearAtHub(peer DeviceID, records [][]byte, serves func(*org.Cert) bool) (*Log, error) {
	g, err := l.union(records, func(r *Record) error {
		if r.revives() && !serves(r.Cert) {
			return ErrUnvouched
		}
		return r.verify()
	})
	if g == nil {
		return l, err
	}
	take := g.prefix(len(g.nodes))
	if !g.within(take).isMember(peer) {
		if !l.Live(peer) {
			return l, err
		}
		take = g.prefix(g.removalOf(peer, l.Len()) + 1)
	}
	if f := g.within(take); f.flooded() {
		if needed := f.essential(l); !slices.Equal(needed, take) {
			take, err = needed, cmp.Or(err, ErrFlood)
		}
	}
	taken := g.records(take, g.prefix(l.Len()))
	if l.Len()+len(taken) == len(g.nodes) {
		return g.log(), err
	}
	part, _ := l.Restore(taken) // union has just accepted every one of them
	return part, err
}

// prefix returns the first n records, in a set with room for all.
func (g *graph) prefix(n int) set {
	s := newSet(len(g.nodes))
	for i := range n {
		s.add(i)
	}
	return s
}

// removalOf returns the first record, from a position on, after which a device
// is not live. The caller knows that there is one.
func (g *graph) removalOf(id DeviceID, from int) int {
	for i := from; ; i++ {
		if g.nodes[i].Kind != Join && g.within(g.prefix(i+1)).standing(device(id)) == nil {
			return i
		}
	}
}

func (f *fold) signedByMember(i int) bool {
	n := f.nodes[i]
	return n.hasMember() && f.standing(device(n.Member)) != nil
}

// standingRecords counts the records that live members have signed.
func (f *fold) standingRecords() (n int) {
	for i := range f.nodes {
		if f.in.has(i) && f.signedByMember(i) {
			n++
		}
	}
	return n
}

func (f *fold) flooded() bool {
	if len(f.nodes) <= MaxHeard {
		return false
	}
	members := 0
	for h := range f.grants {
		if !h.owner && f.standing(h) != nil {
			members++
		}
	}
	return f.standingRecords() > MaxStanding || members > MaxHeard
}

// essential returns what even a flooded log takes, with its past: whatever
// removes a device or replaces a phrase that still counts in ours, each member's
// first eviction of a device that ours knows, since two may have evicted it
// apart, and whatever no member signed, so that logs meet again after the eviction.
func (f *fold) essential(ours *Log) set {
	var keep []int
	spent := map[holder]bool{} // one revocation of a key is enough
	evicted := map[[2]DeviceID]bool{}
	for i, n := range f.nodes {
		if !f.in.has(i) {
			continue
		}
		target, counts, first := device(n.Subject), false, false
		if n.Kind == Phrase {
			target, counts = ownerKey(n.Owner), ours.IsOwner(n.Owner) || n.Cert != nil || n.Rivals != nil && !ours.HasOwner()
		} else if d, known := ours.Device(n.Subject); n.Kind == Evict && known {
			pair := [2]DeviceID{n.Member, n.Subject}
			counts, first = d.State != Evicted, !evicted[pair]
			evicted[pair] = true
		}
		if i < ours.Len() || !f.signedByMember(i) {
			keep = append(keep, i)
		} else if first || counts && !spent[target] {
			keep, spent[target] = append(keep, i), true
		}
	}
	s := newSet(len(f.nodes))
	copy(s, f.closure(keep))
	return s
}

// records returns the bytes of the records in want but not in have.
func (g *graph) records(want, have set) (records [][]byte) {
	for i, n := range g.nodes {
		if want.has(i) && !have.has(i) {
			records = append(records, n.raw)
		}
	}
	return records
}

// covered returns what a holder of the heads is known to have.
func (g *graph) covered(heads []RecordID) set {
	var known []int
	for _, id := range heads {
		if i, ok := g.position[id]; ok {
			known = append(known, i)
		}
	}
	return g.closure(known)
}

// Since returns the records that a holder of the heads may lack, each after
// its parents. Heads that this log does not know cover nothing.
func (l *Log) Since(heads []RecordID) [][]byte {
	if slices.Equal(heads, l.heads) {
		return nil
	}
	g := l.graph()
	return g.records(g.whole().in, g.covered(heads))
}

// Revocations returns the evictions and changes of phrase that a holder of the
// heads may lack.
func (l *Log) Revocations(heads []RecordID) []*Record { return l.kindsSince(heads, Evict, Phrase) }

// NotAfter returns a function that gives the members which have joined at least once without following a record.
// It reads the log only at the first call, and is not safe for concurrent use.
func (l *Log) NotAfter() func(RecordID) []Device {
	var g *graph
	return func(id RecordID) []Device {
		if g == nil {
			g = l.graph()
		}
		record, known := g.position[id]
		apart := func(join int) bool { return !known || !g.past[join].has(record) }
		return slices.DeleteFunc(slices.Clone(l.members), func(m Device) bool { return !slices.ContainsFunc(g.grants[device(m.ID)], apart) })
	}
}

// RemovedSince returns the devices whose eviction or departure a holder of the heads may lack. They may have joined again.
func (l *Log) RemovedSince(heads []RecordID) (ids []DeviceID) {
	for _, r := range l.kindsSince(heads, Evict, Leave) {
		ids = append(ids, r.Subject)
	}
	return ids
}

func (l *Log) kindsSince(heads []RecordID, kinds ...Kind) (records []*Record) {
	if slices.Equal(heads, l.heads) {
		return nil
	}
	have := l.graph().covered(heads)
	for i, n := range l.nodes {
		if slices.Contains(kinds, n.Kind) && !have.has(i) {
			records = append(records, n.Record)
		}
	}
	return records
}

// Tell is Since for a peer that may not be a member. A removed or held device
// gets the records that put it out, with the past it needs to check them. A
// stranger or a standby gets nothing.
func (l *Log) Tell(peer DeviceID, heads []RecordID) [][]byte {
	d, known := l.Device(peer)
	if !known || d.Standby {
		return nil
	}
	if d.State == Member {
		return l.Since(heads)
	}
	return l.graph().whole().dismissal(peer, heads)
}

// Rebut returns what Tell would if the log had taken the records that Hear has
// just declined. A device whose void join never spread is a stranger to every
// member, and this is its only way to learn that it is held.
func (l *Log) Rebut(peer DeviceID, heads []RecordID, declined [][]byte) [][]byte {
	if l.Live(peer) {
		return nil
	}
	g, _ := l.union(declined, (*Record).verify) // invalid records prove nothing
	if g == nil || g.whole().standing(device(peer)) != nil || g.whole().isStandby(peer) {
		return nil
	}
	return g.whole().dismissal(peer, heads)
}

// dismissal returns the proof that a device is not live, less what it has.
func (f *fold) dismissal(peer DeviceID, heads []RecordID) [][]byte {
	proof := f.revocations(device(peer))
	for _, grant := range f.fresh(device(peer)) {
		proof = append(append(proof, grant), f.voiders(grant)...)
	}
	return f.records(f.closure(proof), f.covered(heads))
}
