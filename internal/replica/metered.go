package replica

import (
	"math"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
)

// meter decides what a device on a metered link fetches besides the chunks that readers demand. The
// rest stays in the queues of wants, as if its holders were away, so it is in no report and comes later.
type meter struct {
	on bool
	// asked has the versions that the user has asked for.
	asked causal.Set
	// arrivals has what must come before the waiting versions that would come under a pin can show.
	arrivals causal.Set
	// names is told of the waiting versions when a name is missed, or something is pinned.
	names folder.Unshown
}

// namesAtOnce is how many versions one call of readNames reads.
const namesAtOnce = 128

// readNames reports whether names has been told of them all.
func (m *meter) readNames(tree *folder.Tree) bool {
	if m.names.Noted.Len() > 2*tree.Waiting.Len() {
		m.names = folder.Unshown{}
	}
	unread := tree.Waiting.Minus(m.names.Noted)
	for _, d := range unread.Take(namesAtOnce) {
		if v := tree.Get(d); v != nil {
			m.names.Note(tree, v)
		}
		m.names.Noted.Add(d)
	}
	return unread.Len() <= namesAtOnce
}

// noteBody has a waiting version read again, since only its header may have come before. On a metered link
// the pins are told of it, for it may never show unless they ask for it.
func (r *Replica) noteBody(v *folder.Version) {
	if r.meter.names.Noted.Remove(v.Dot); r.meter.on {
		r.pins.Changed(v)
	}
}

// SetMetered says whether to fetch only what is read. A change replaces the connections, so that nothing queued on them comes.
func (r *Replica) SetMetered(on bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.meter.on != on {
		r.meter = meter{on: on}
		r.catchUp.publishChanges()
		r.reconnect()
		r.cache.soon()
		r.depot.reconsider()
		r.clock.Signal(Membership)
	}
}

// metered reports whether the peer is to be sent only the content that it asks for.
func (s *Session) metered() bool { return s.theirs != nil && s.theirs.Metered }

// OnlyMetered reports whether some members are online, and all of them are metered.
func (r *Replica) OnlyMetered() (only bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.peers.sessions {
		if s.online() && !s.metered() {
			return false
		}
		only = only || s.online()
	}
	return only
}

// affordable returns those of some versions that may be fetched. On a metered link they are the ones that
// were asked for or pinned, and those without which a change made here, a damaged file or a name in doubt would not work.
func (r *Replica) affordable(among causal.Set) causal.Set {
	if !r.meter.on {
		return among
	}
	dots := among.Intersect(r.wants.damaged).Minus(r.catchUp.Refetching())
	for _, more := range []causal.Set{r.meter.asked, r.pins.Versions(), r.author.written, r.catchUp.hidden().Versions} {
		dots = dots.Union(among.Intersect(more))
	}
	return dots
}

// tooCostly is the opposite of affordable, for one version.
func (r *Replica) tooCostly(d causal.Dot) bool {
	return r.meter.on && len(r.affordable(causal.SetOf(d))) == 0
}

// askFor has some versions fetched, even on a metered link.
func (r *Replica) askFor(dots causal.Set) {
	if r.meter.on && !r.meter.asked.Includes(dots) {
		r.meter.asked.AddAll(dots)
		r.wants.poke()
	}
}

// askForHeirs asks for the waiting versions that replace some which nobody has, with all that they follow.
func (r *Replica) askForHeirs(unheld causal.Set) {
	if !r.meter.on {
		return
	}
	tree, line := r.archive.tree, unheld
	for _, v := range deposit.Oldest(tree, tree.Waiting, tree.Waiting.Len()) {
		if len(folder.Victims(tree, v).Intersect(line)) > 0 {
			line = line.Union(causal.SetOf(v.Dot))
		}
	}
	heirs := line.Minus(unheld)
	r.askFor(heirs.Union(r.archive.firm.Ahead(heirs)))
}

// askForFollowed is called with a change made here, which cannot be synced before those that it follows.
func (r *Replica) askForFollowed(v *folder.Version) {
	if r.meter.on {
		r.askFor(causal.SetOf(r.archive.firm.Awaited(v.Dot, maxFollowed)...))
	}
}

// askForArrivals asks for what is waiting to enter a pinned directory or to take a pinned name, with all that it follows.
// The pins do not cover it, since it has no name there yet. known is false if the waiting versions have not all been read.
func (r *Replica) askForArrivals() (known bool) {
	m, a := &r.meter, &r.archive
	if !m.on || !r.pins.Any() {
		m.arrivals = nil
		return true
	} else if !m.readNames(a.tree) {
		return false
	}
	m.arrivals = m.arrivals.Intersect(a.tree.Waiting)
	fresh := m.names.Entering(r.pins.HasDir).Union(r.takingPinnedNames()).Intersect(a.tree.Waiting).Minus(m.arrivals)
	for _, d := range slices.Backward(slices.Collect(fresh.All())) { // The last of a program's saves follows the others.
		if !m.arrivals.Has(d) {
			m.arrivals.AddAll(causal.SetOf(append(a.firm.Awaited(d, math.MaxInt), d)...))
		}
	}
	r.askFor(m.arrivals)
	return true
}

// takingPinnedNames returns the waiting versions that would put something at a pinned path, as when
// a program saves by deleting a file and writing another.
func (r *Replica) takingPinnedNames() (dots causal.Set) {
	tree := r.archive.tree
	for _, path := range r.pins.Paths() {
		for v := range tree.Each(r.meter.names.Giving(tree.At(folder.DirID{}), path).Intersect(tree.Waiting).Minus(r.meter.arrivals)) {
			if v.Kind != folder.Stub {
				dots.Add(v.Dot)
			}
		}
	}
	return dots
}

// absentArrivals returns the content that those wait for, and that some member or depot has offered.
func (r *Replica) absentArrivals() causal.Set {
	return r.peers.offered(r.meter.arrivals.Intersect(r.archive.tree.Waiting).Minus(r.book.Content))
}

// askForUpdates asks for the edits of the files that are pinned, and for new ones, with what they follow. It lets go of the lock meanwhile.
func (r *Replica) askForUpdates() {
	if !r.meter.on {
		return
	}
	for !r.askForArrivals() {
		r.mu.Yield()
	}
	var updates causal.Set
	for v := range r.each(r.archive.tree.Waiting.Intersect(r.pins.Versions()).Minus(r.meter.asked)) {
		updates.AddAll(r.withFollowed(v.Dot))
	}
	r.askFor(updates)
}
