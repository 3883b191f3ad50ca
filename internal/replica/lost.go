package replica

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
)

// abandonDelay parts the rounds in which every member says what it lacks.
const abandonDelay = 3 * time.Second

// The rounds after which a version is given up. A device on which it waits goes first,
// since that has what it would replace. The last of several saves over one file goes
// before the others, since it takes them along.
const (
	waitingRounds    = 2
	shownRounds      = 4
	supersededRounds = 6
)

// losses gives up the saves whose content no member has, nor two ever had: their author
// is gone, or has lost them. folder.Fallback says what is saved again in their place.
type losses struct {
	r *Replica
	// suspects had no copy anywhere when ping was sent, and in the rounds before.
	suspects causal.Set
	ping     uint64
	rounds   int
	roundAt  time.Time
	// recovered has the give-ups for which this device has done its part.
	recovered causal.Set
}

// doubtful returns the versions that may never be whole. A bare header is one,
// whatever its sender said of it.
func (l *losses) doubtful() causal.Set {
	a := &l.r.archive
	return a.unproven.Union(a.missing.Intersect(a.tree.Waiting))
}

// abandon asks the members about the doubtful versions, and in the end gives them up.
func (l *losses) abandon() error {
	r, a, m := l.r, &l.r.archive, &l.r.mender
	doubtful := l.doubtful().Union(a.missing.Minus(a.kept())).Union(r.snapshots.lost).Union(l.damagedHistory()).Union(l.emptyMoves())
	none, _ := r.book.Count(doubtful.Minus(r.committer.undurable()))
	flows := slices.Collect(r.peers.flows())
	if len(none) == 0 || len(flows) < len(r.book.Peers) {
		l.suspects, l.rounds = nil, 0
		return nil
	}
	if m.hopeful = true; r.wants.checking() {
		m.later()
		return nil
	} else if slices.ContainsFunc(flows, func(f *flow) bool { return !f.reported() || f.pong < l.ping || !f.whole || f.session.patching() }) || l.patching() {
		return nil
	} else if next := l.roundAt.Add(abandonDelay); r.cfg.Now().Before(next) && len(flows) > 0 {
		m.due.at = earliest(m.due.at, next)
		return nil
	}
	var err error
	if l.suspects = l.suspects.Intersect(none); len(l.suspects) == 0 {
		// The content of a rename may have come with the version that it renames.
		l.suspects, l.rounds = none, 0
		r.wants.requeue(none.Intersect(a.unproven))
	} else if len(flows) == 0 {
		err = l.giveUp(true, true)
	} else if l.rounds >= waitingRounds {
		err = l.giveUp(l.rounds >= shownRounds, l.rounds >= supersededRounds)
	}
	l.rounds++
	l.ping, l.roundAt = r.peers.ping(), r.cfg.Now()
	if len(flows) > 0 {
		m.due.at = earliest(m.due.at, l.roundAt.Add(abandonDelay))
	} else if l.rounds == 1 {
		m.soon()
	}
	return err
}

// patching reports whether a save of this device's lacks only room, or a member that is out
// of reach. It has changed part of a file that is elsewhere, so every chunk exists though
// no member has them all.
func (l *losses) patching() bool {
	r, a := l.r, &l.r.archive
	stuck := a.unproven.Intersect(r.wants.unfit)
	if len(slices.Collect(r.peers.flows())) < len(r.book.Peers) {
		unheld, _ := r.book.Count(a.unproven.Intersect(r.author.written.Union(r.author.unsent)).Minus(r.wants.damaged))
		stuck = stuck.Union(unheld)
	}
	for v := range a.tree.Each(stuck) {
		if r.archive.madeHere(v) {
			return true
		}
	}
	return false
}

// announce tells the peers when patching has begun or ended.
func (l *losses) announce() {
	now := l.patching()
	l.r.mender.hopeful = l.r.mender.hopeful || len(l.r.archive.unproven) > 0
	for f := range l.r.peers.flows() {
		if f.session.toldPatching != now {
			f.session.sayHello()
		}
	}
}

// forsaken returns the current versions whose content no member has, once all are in
// reach to say so. Abandon gives up those that were never synced. The rest stay until
// a user replaces them.
func (l *losses) forsaken() (dots causal.Set) {
	r, a := l.r, &l.r.archive
	if len(slices.Collect(r.peers.flows())) < len(r.book.Peers) || r.space.isFull() {
		return nil
	}
	none, _ := r.book.Count(a.unproven.Union(a.tree.Shown.Intersect(a.tree.Files)))
	for v := range a.tree.Each(none) {
		if !v.Superseded {
			dots.Add(v.Dot)
		}
	}
	return dots
}

// damagedHistory returns the past versions whose content has been lost here, and
// that are let go if no peer has it either.
func (l *losses) damagedHistory() causal.Set {
	r := l.r
	if len(r.book.Peers) == 0 {
		return nil
	}
	return r.wants.damaged.Intersect(r.archive.tree.Past).Minus(r.archive.missing)
}

// emptyMoves returns the moves and touches whose bytes nobody has, though their files have
// others. They would count as unsynced for good.
func (l *losses) emptyMoves() (dots causal.Set) {
	tree := l.r.archive.tree
	none, _ := l.r.book.Count(tree.Shown.Minus(tree.Files).Minus(l.r.committer.undurable()))
	for v := range tree.Each(none) {
		if _, ok := tree.Rebased(v, l.usable); ok {
			dots.Add(v.Dot)
		}
	}
	return dots
}

// giveUp may let go of the lock.
func (l *losses) giveUp(shownToo, supersededToo bool) error {
	r, a, tree, dots := l.r, &l.r.archive, l.r.archive.tree, l.suspects
	if len(r.book.Peers) > 0 {
		a.missing.RemoveAll(dots.Minus(a.kept()))
		r.snapshots.lost.RemoveAll(dots)
	}
	if len(r.wants.watching) == 0 { // Verify would call them repaired.
		for _, v := range slices.Collect(tree.Each(dots.Intersect(l.damagedHistory()))) {
			r.historian.expire(v)
		}
	}
	var rebased []folder.Draft
	for v := range tree.Each(dots.Intersect(tree.Shown).Minus(tree.Files)) {
		if d, ok := tree.Rebased(v, l.usable); ok {
			rebased = append(rebased, d)
		}
	}
	if err := r.mender.write(rebased); err != nil {
		return err
	}
	for left := dots.Intersect(l.doubtful()); len(left) > 0; r.mu.Yield() {
		var earlier []*folder.Version
		var lost []causal.Ref
		for _, d := range left.Take(step) {
			v := tree.Get(d)
			if left.Remove(d); v == nil || !a.unproven.Has(d) && (v.Kind != folder.Stub || !tree.Waiting.Has(d)) {
				continue
			} else if (supersededToo || !v.Superseded) && (shownToo || !tree.Shown.Has(d)) {
				earlier, lost = append(earlier, tree.Fallback(v, l.usable)...), append(lost, v.Ref())
			}
		}
		if err := r.mender.write(append(l.reinstate(earlier), folder.GiveUps(lost)...)); err != nil {
			return err
		}
	}
	return nil
}

// giveUpOne gives up a version at once, unless it has been replaced. It may let go of the lock.
func (l *losses) giveUpOne(d causal.Dot) error {
	a := &l.r.archive
	if !a.live(d) {
		return nil
	}
	v := a.tree.Get(d)
	return l.r.mender.write(append(l.reinstate(a.tree.Fallback(v, l.usable)), folder.GiveUps([]causal.Ref{v.Ref()})...))
}

func (l *losses) here(v *folder.Version) bool {
	if l.r.committer.has(v.Dot) {
		return true
	}
	_, found := l.r.wants.fetcher.Try(v.Content)
	return found == fetch.Whole
}

func (l *losses) usable(v *folder.Version) bool { return len(l.r.book.Holders(v.Dot)) > 0 || l.here(v) }

// restsOn reports whether v is whole nowhere, and replaces content that only the given member has.
func (l *losses) restsOn(v *folder.Version, id circle.DeviceID) bool {
	return !l.usable(v) && slices.ContainsFunc(l.r.archive.tree.Fallback(v, l.usable), func(old *folder.Version) bool {
		return slices.Equal(l.r.book.Holders(old.Dot), []circle.DeviceID{id})
	})
}

func (l *losses) reinstate(versions []*folder.Version) (drafts []folder.Draft) {
	var seen causal.Set
	for _, v := range versions {
		if !seen.Has(v.Dot) {
			seen.Add(v.Dot)
			drafts = append(drafts, l.r.archive.tree.Reinstatement(v))
		}
	}
	return drafts
}

// begin is called after a replay. That brings up old give-ups, which were seen to before
// their checkpoint.
func (l *losses) begin() { l.recovered = l.r.archive.tree.GiveUps.Intersect(l.r.archive.log.Covered()) }

// recover saves again what this device has and the author of a give-up had not: an
// earlier version, or the very one, if this device was out of the circle just then. A
// give-up is seen to until every member has its header, so that each gets its turn
// before a checkpoint hides it. It may let go of the lock.
func (l *losses) recover() error {
	r, tree := l.r, l.r.archive.tree
	if len(tree.GiveUps) == 0 {
		return nil
	} else if r.mender.hopeful = true; r.wants.checking() || r.catchUp.partial {
		r.mender.later()
		return nil
	}
	for d := range tree.GiveUps.Minus(l.recovered).All() {
		if strike := tree.Get(d); strike != nil {
			found := slices.DeleteFunc(tree.Fallback(strike, l.usable), func(v *folder.Version) bool { return !l.here(v) })
			if err := r.mender.write(l.reinstate(found)); err != nil {
				return err
			}
		}
		l.recovered.Add(d)
		r.mu.Yield()
	}
	done := l.recovered.Intersect(r.archive.log.Frontier.Dots())
	for _, p := range r.book.Peers {
		done = done.Intersect(p.Headers)
	}
	if done = done.Union(l.recovered.Minus(r.archive.log.Frontier.Dots().Minus(r.archive.log.Covered()))); len(done) > 0 {
		tree.GiveUps.RemoveAll(done)
		l.recovered.RemoveAll(done)
		r.checkpoints.forgetDue = true
		r.snapshots.touch()
		r.mender.later()
	}
	return nil
}

// mayFallBackTo reports whether a past version whose content is here may be needed,
// since what has replaced it may be lost.
func (l *losses) mayFallBackTo(v *folder.Version) bool {
	r, a := l.r, &l.r.archive
	if !r.committer.has(v.Dot) {
		return false
	}
	for range step {
		d := v.ReplacedBy()
		if a.tree.GiveUps.Has(d) || a.unproven.Has(d) {
			return true
		} else if r.committer.has(d) {
			return false
		} else if a.live(d) {
			return len(r.book.Holders(d)) == 0 // A peer may think it unproven.
		} else if v = a.tree.Get(d); v == nil {
			return false
		}
	}
	return true
}
