package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/storage/chunks"
)

// This file sends content that does not fit the depot, a range at a time. journal/depot-parts.md has the reasons.

// mostForebears bounds the versions that are looked at for chunks which a later one shares.
const mostForebears = 16

// parting is a session's part in that.
type parting struct {
	// awaitsNotes is set if a part was put off until the labels that are on their way have come.
	awaitsNotes bool
	// novel has the copies that had never been in the depot when this session began to send them.
	novel causal.Set
	// begun counts how often each part has been.
	begun map[partName]int
	// useful has this device's parts of replaced versions, with the heir that needs most of their chunks.
	useful map[*deposit.Item]causal.Dot
}

type partName struct {
	causal.Dot
	from int64
	to   circle.DeviceID
}

// shares says how each other member stands with a version.
func (r *Replica) shares(v *folder.Version) (shares []deposit.Share) {
	d, away := &r.depot, r.away()
	for _, p := range r.book.Peers {
		m := r.member(p.ID)
		share := deposit.Share{ID: p.ID, Takes: m.TakesParts && slices.Contains(away, p), Called: m.Called(r.lastCall(p.ID)), Has: m.RangesOf(v.Dot), Coming: d.listing.Coming(v.Dot, p.ID)}
		if m.Likely(p).Content.Has(v.Dot) {
			share.Has = content.All(v.Content.Size)
		}
		if s := d.session; s != nil {
			for _, x := range s.loads {
				if x.Part != nil && x.Part.Dot == v.Dot && slices.Contains(x.to, p.ID) {
					share.Coming = share.Coming.With(x.Part.Range)
				}
			}
		}
		shares = append(shares, share)
	}
	return shares
}

// inParts returns the versions that have begun to cross in parts, and so must end so. One that is no larger
// than a part may as well go whole.
func (r *Replica) inParts() (dots causal.Set) {
	for _, m := range r.depot.members {
		for _, u := range m.Ranges {
			dots.Add(u.Dot)
		}
	}
	dots = dots.Intersect(r.book.Content).Minus(r.depot.outgrown)
	for v := range r.archive.tree.Each(slices.Clone(dots)) {
		if v.Content.Size <= deposit.PartSize(r.depot.memory.Quota) || !deposit.Begun(v.Content.Size, r.shares(v)) {
			dots.Remove(v.Dot)
		}
	}
	return dots
}

// noteQuota lets what has begun in parts go whole, and so be deposited, once the depot has grown by half. Smaller changes come from a hub's disk.
func (r *Replica) noteQuota(was, now int64) {
	if was > 0 && now >= was+was/2 {
		r.depot.outgrown = slices.Clone(r.book.Content)
		r.depot.reconsider()
	}
}

// crossed returns the bytes of some versions that other members have, or can collect, in parts.
func (r *Replica) crossed(among causal.Set) (bytes int64) {
	ranges := map[causal.Dot]content.Ranges{}
	for _, m := range r.depot.members {
		for _, u := range m.Ranges {
			ranges[u.Dot] = ranges[u.Dot].With(u.Ranges...)
		}
	}
	for _, it := range r.depot.listing.Parts() {
		p := it.Label.Part
		ranges[p.Dot] = ranges[p.Dot].With(p.Range)
	}
	for d, some := range ranges {
		if len(r.heirsOf(d, among, hasContentOf)) > 0 {
			bytes += some.Size()
		}
	}
	return bytes
}

// takersOf reports whether some member could be sent a version in parts.
func (r *Replica) takersOf(d causal.Dot) bool {
	v := r.archive.tree.Get(d)
	return v != nil && r.depot.listing.Ranks() && slices.ContainsFunc(r.shares(v), func(s deposit.Share) bool { return s.Takes })
}

// beginPart begins a load with the next part of some content that is due, and returns nil if there is none that
// fits. A hub of 0.3.1 is sent none, since it could drop none. It may let go of the lock.
func (s *DepotSession) beginPart(p pick) *load {
	r := s.r
	if s.pressing > 0 { // A note that tells of a part comes just ahead of its release.
		s.awaitsNotes = true
		return nil
	} else if !r.depot.listing.Ranks() {
		return nil
	} else if p.Superseded && r.archive.live(p.Dot) && s.stock.Scarce.Has(p.Dot) {
		return nil // Whoever has saved over it would refuse its parts, and those would keep out the successor's.
	} else if !s.stock.Scarce.Has(p.Dot) && !r.depot.memory.Seen.Has(p.Dot) {
		s.novel.Add(p.Dot)
	}
	shares := r.shares(p.Version)
	for i := range shares {
		shares[i].Due = slices.ContainsFunc(s.demands, func(d deposit.Demand) bool {
			return d.ID == shares[i].ID && d.InUse && (d.Asked.Has(p.Dot) || d.Shared.Has(p.Dot) && s.novel.Has(p.Dot))
		})
	}
	for _, need := range deposit.Needs(p.Content.Size, shares) {
		if x := s.listPart(p.Version, need, shares); x != nil {
			s.countPart(partName{p.Dot, x.Part.From, need.For})
			s.loads = append(s.loads, x)
			s.rouse()
			return x
		}
	}
	return nil
}

// resumeParts is called when no pressing label is on its way.
func (s *DepotSession) resumeParts() {
	if s.awaitsNotes {
		s.awaitsNotes = false
		s.r.depot.reconsider()
	}
}

// notePart is called with a parcel that has changed or gone. If it is a part, its range may be due again.
func (s *DepotSession) notePart(it *deposit.Item) {
	if it.Label != nil && it.Label.Part != nil && (it.Gone || it.Damaged || len(it.Receipts) > 0) {
		s.r.depot.reconsider()
	}
}

// countPart slows down a content of which a member takes the same part again and again, and goes on lacking it.
func (s *DepotSession) countPart(name partName) {
	const mostRemembered = 4096
	if s.begun == nil || len(s.begun) == mostRemembered {
		s.begun = map[partName]int{}
	}
	s.begun[name]++
	if s.begun[name] > 2 {
		s.shun(deposit.Goods{Content: causal.SetOf(name.Dot)}, maxShun, false)
	}
}

// listPart returns a load with the start of a need, or nil if none of it fits. It lets go of the lock meanwhile.
func (s *DepotSession) listPart(v *folder.Version, need deposit.Need, shares []deposit.Share) *load {
	r := s.r
	x := &load{lane: lane.Bulk, large: true, needers: []circle.DeviceID{need.For}, marks: parcel.Marks{Yields: true}, drops: r.store.Chunks.Drops()}
	_, x.marks.Has = deposit.Address(need.Ranges, shares)
	room := s.room(x) - s.headSize()
	if room < min(content.MaxChunk, need.Ranges.Size()) {
		return nil
	}
	had := r.hadBy(need.For, v)
	found := lock.Without(&r.mu, func() chunks.Gathering {
		skip := chunks.Set{}
		for _, h := range had {
			r.stock.AddUnder(skip, h.content, h.ranges)
		}
		return r.stock.Gather(v.Content, need.Ranges, skip, chunks.Limit{Chunks: deposit.MaxPartChunks, Bytes: min(room, deposit.PartSize(r.depot.listing.Quota))})
	})
	if s.closed || len(found.IDs) == 0 || found.Bytes > room {
		return nil
	}
	x.Part, x.size = &deposit.Part{Dot: v.Dot, Range: found.Range}, s.headSize()+found.Bytes
	x.chunks, x.unasked, x.body = found.IDs, found.IDs, deposit.PartBody(found.IDs)
	x.to, x.marks.Has = deposit.Address(need.Ranges.Intersect(content.Ranges{found.Range}), shares)
	if len(x.marks.Has) > 0 {
		x.marks.KeptFor = slices.DeleteFunc(s.keptFor(causal.SetOf(v.Dot), x.size), func(id circle.DeviceID) bool { return !slices.Contains(x.to, id) })
	}
	return x
}

// A holding is some ranges of a content.
type holding struct {
	content content.Ref
	ranges  content.Ranges
}

// hadBy returns what a member has, or can collect in parts, of the versions that one was made from.
func (r *Replica) hadBy(id circle.DeviceID, v *folder.Version) (had []holding) {
	work := r.sourcesOf(v)
	for n := 0; n < min(len(work), mostForebears); n++ {
		old := r.archive.tree.Named(work[n])
		if old == nil {
			continue
		}
		work = append(work, old.Replaces...)
		for _, share := range r.shares(old) {
			if ranges := share.Has.With(share.Coming...); share.ID == id && len(ranges) > 0 && old.Role == folder.Edit && r.Has(old) {
				had = append(had, holding{old.Content, ranges})
			}
		}
		if len(had) > 0 && had[len(had)-1].ranges.Size() == old.Content.Size {
			break
		}
	}
	return had
}

// withdrawParts takes back this device's parts that would only keep the next ones out. It may let go of the lock.
func (s *DepotSession) withdrawParts() {
	r, useful := s.r, map[*deposit.Item]causal.Dot{}
	needed := map[causal.Dot]chunks.Set{}
	for _, it := range r.depot.listing.Parts() {
		if it.Depositor != r.self || !r.depot.listing.ByMember(it) || s.told[it.ID] == parcel.Discarded || s.closed {
			continue
		}
		v := r.archive.tree.Get(it.Label.Part.Dot)
		switch {
		case v == nil || it.Damaged || s.spurned(it, v):
		case r.archive.live(v.Dot), s.due.Content.Has(v.Dot) && s.worthSending(v, s.bases()):
			continue
		default:
			heir := r.archive.liveHeir(v)
			if heir != nil && !r.elsewhere().Content.Has(heir.Dot) && (s.useful[it] == heir.Dot || s.mostlyNeeded(it, v, heir, needed)) {
				useful[it] = heir.Dot
				continue
			}
		}
		s.release(it.ID, parcel.Discarded)
	}
	s.useful = useful
}

// spurned reports whether a part that nobody has stored was refused by a member which now takes parts, and called last.
func (s *DepotSession) spurned(it *deposit.Item, v *folder.Version) bool {
	if it.Collected() || len(it.Marks.Has) > 0 || len(it.Receipts) == 0 {
		return false
	}
	last := deposit.LastTaker(s.r.shares(v))
	return last != nil && it.Verdict(last.ID) == parcel.Refused
}

// liveHeir returns the version that shows or waits in the place of a replaced one, or nil.
func (a *archive) liveHeir(v *folder.Version) *folder.Version {
	for range mostForebears {
		v = a.tree.Get(v.ReplacedBy())
		if v == nil || a.live(v.Dot) {
			return v
		}
	}
	return nil
}

// mostlyNeeded reports whether an heir has half of the chunks of a part of v. needed remembers those of each heir. It lets go of the lock meanwhile.
func (s *DepotSession) mostlyNeeded(it *deposit.Item, v, heir *folder.Version, needed map[causal.Dot]chunks.Set) bool {
	stock, ranges := &s.r.stock, content.Ranges{it.Label.Part.Range}
	return lock.Without(&s.r.mu, func() bool {
		if needed[heir.Dot] == nil {
			needed[heir.Dot] = chunks.Set{}
			stock.AddUnder(needed[heir.Dot], heir.Content, content.All(heir.Content.Size))
		}
		return 2*stock.Gather(v.Content, ranges, needed[heir.Dot], chunks.All()).Bytes < stock.Gather(v.Content, ranges, nil, chunks.All()).Bytes
	})
}
