package replica

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// meter decides what a device on a metered link fetches besides the chunks that readers demand. The
// rest stays in the queues of wants, as if its holders were away, so it is in no report and comes later.
type meter struct {
	on bool
	// asked has the versions that the user has asked for.
	asked causal.Set
	// names is told of the waiting versions when a name is missed.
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

// noteBody has a version read again, since only its header may have come before.
func (m *meter) noteBody(d causal.Dot) { m.names.Noted.Remove(d) }

// SetMetered says whether to fetch only what is read. A change replaces the connections, so that nothing queued on them comes.
func (r *Replica) SetMetered(on bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.meter.on != on {
		r.meter = meter{on: on}
		r.catchUp.publishChanges()
		r.reconnect()
		r.cache.soon()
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

// askForFollowed is called with a change made here, which cannot be synced before those that it follows.
func (r *Replica) askForFollowed(v *folder.Version) {
	if r.meter.on {
		r.askFor(causal.SetOf(r.archive.firm.Awaited(v.Dot, maxFollowed)...))
	}
}

// askForUpdates asks for the edits of the files that are pinned, with what they follow. It lets go of the lock meanwhile.
func (r *Replica) askForUpdates() {
	if !r.meter.on {
		return
	}
	var updates causal.Set
	for v := range r.each(r.archive.tree.Waiting.Intersect(r.pins.Versions()).Minus(r.meter.asked)) {
		updates.AddAll(r.withFollowed(v.Dot))
	}
	r.askFor(updates)
}
