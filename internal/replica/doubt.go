package replica

import (
	"cmp"
	"context"
	"slices"

	"lockbox/internal/replica/lookup"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// doubts refuses the answers that could be wrong, and has readers wait for those that a member
// in reach is about to put right.
//
// A device that lacks headers doubts everything. One that has them, but has lost a disk, may
// have lost the only mark of a synced save, which now waits here as if it were unsynced. It
// doubts just the names that such versions would change.
type doubts struct {
	r *Replica
	// unsure has the versions that were waiting when a refill ended. They are in doubt while
	// the members have content to give, or a save to waive, that may let them show. gathering is set from that
	// moment until every member in reach has been heard.
	unsure    causal.Set
	gathering bool
	names     folder.Unshown
}

// refilled is called when an empty or old store has got its headers back.
func (d *doubts) refilled() {
	r := d.r
	d.gathering = true
	r.erasure.suspect(r.archive.own(r.erasure.waiting()).Union(r.catchUp.mark.Firm))
}

// save makes the doubts durable. It is called without the lock, before the disk forgets their cause.
func (d *doubts) save() (err error) {
	var some bool
	if d.r.mu.Do(func() { some = len(d.unsure)+len(d.r.erasure.dots) > 0 }); some {
		_, err = d.r.snapshots.saveIndex()
	}
	return err
}

// review ends the doubts that are over.
func (d *doubts) review() {
	r, a := d.r, &d.r.archive
	if d.gathering {
		// A bare header waits on the members too, and so they have not shown it.
		d.unsure.AddAll(a.tree.Waiting.Minus(a.missing))
		d.gathering = r.catchUp.Starting || r.catchUp.probing()
	}
	if len(d.unsure) > 0 {
		if d.unsure = d.unsure.Intersect(a.tree.Waiting); !d.gathering && !r.erasure.moreToShow() {
			d.unsure = d.unsure.Intersect(d.behindLost())
		}
		if len(d.unsure) == 0 {
			r.index.touch()
			r.clock.Signal(Membership)
		}
	}
	if dots, _ := d.hidden(); len(dots) > 0 {
		d.fetchReplaced()
	}
}

// misleads reports whether a peer that refills from this device would serve what this one doubts. That peer
// is told which saves are known to be synced, but not that a third member has the content of others.
// What nobody has does not count, or it would never be waived.
func (d *doubts) misleads() bool {
	r := d.r
	if len(d.unsure) == 0 || r.archive.firm.KnownSynced().Includes(d.unsure) {
		return false
	}
	lacking := r.wants.lacking().Intersect(r.erasure.waiting())
	none, _ := r.book.Count(lacking)
	return !none.Includes(lacking)
}

// behindLost returns the versions that may have their content, and wait for a save that nobody holds.
// Its author, if that is a member, will waive it.
func (d *doubts) behindLost() causal.Set {
	r, a := d.r, &d.r.archive
	none, _ := r.book.Count(a.firm.Waiting().Minus(a.firm.Empty()))
	return a.firm.Behind(folder.WrittenBy(a.tree, none.Minus(a.firm.Waived()).Minus(a.firm.Spared()), r.log.Live)).Minus(none)
}

// fetchReplaced starts on the waiting versions that were put off as history, once none of their
// successors is coming. History may never fit, and the doubt would last as long.
func (d *doubts) fetchReplaced() {
	w, waiting := &d.r.wants, d.r.erasure.waiting()
	if len(w.History.Intersect(waiting)) == 0 || len(w.coming().Intersect(waiting)) > 0 {
		return
	}
	for f := range d.r.peers.flows() {
		found, _ := w.take(&w.History, waiting.Intersect(f.report.Content), maxLarge)
		for _, v := range found {
			w.start(v, nil)
			w.poke()
		}
	}
}

// hidden returns the waiting versions that may have been synced, and whether it knows their
// names. It learns a step's worth of those at each call.
func (d *doubts) hidden() (dots causal.Set, named bool) {
	r, a := d.r, &d.r.archive
	if dots = r.erasure.awaited().Union(d.unsure).Intersect(a.tree.Waiting); len(dots) == 0 {
		d.names = folder.Unshown{}
		return nil, true
	}
	weight := 0
	for dot := range dots.Minus(d.names.Noted).All() {
		v := a.tree.Get(dot)
		if weight >= step || v == nil {
			r.clock.SignalAt(r.cfg.Now())
			return dots, false
		}
		d.names.Note(a.tree, v)
		weight += 1 + 2*len(v.Replaces)
	}
	// One that has been replaced would show nothing by itself.
	return dots, len(dots.Intersect(d.names.Nameless).Minus(a.firm.Spared())) == 0
}

// lacksHeaders reports whether anything at all may be missing.
func (d *doubts) lacksHeaders() bool { return !d.r.catchUp.Filled || d.r.attic.unreturned() }

// hides reports whether a version that may have been synced would change what is at a place.
func (d *doubts) hides(at lookup.Place, scope folder.Scope) bool {
	dots, named := d.hidden()
	return len(dots) > 0 && (!named || d.names.Changes(dots, d.r.archive.tree.At(at.Dir), at.Path, scope))
}

// hidesSuccessor reports whether such a version replaces v.
func (d *doubts) hidesSuccessor(v *folder.Version) bool {
	dots, named := d.hidden()
	return len(dots) > 0 && d.r.archive.tree.Outdated(v) && (!named || d.names.Replaces(dots, v))
}

// removalErr refuses to remove a file that shows by a move alone, while a checkpoint has yet to bring
// the edit that was moved. That would outlive the removal, under its old name.
func (d *doubts) removalErr(drafts []folder.Draft) error {
	a := &d.r.archive
	coming := func(need causal.Dot) bool { return a.missing.Has(need) && a.tree.Get(need) == nil }
	for i := 0; i < len(drafts) && len(a.missing) > 0; i++ {
		for _, ref := range drafts[i].Replaces {
			if v := a.tree.Named(ref); v != nil && v.Role == folder.Move && v.File != drafts[i].File &&
				slices.ContainsFunc(v.Needs, coming) && len(a.editsUnder(&v.Meta)) == 0 {
				return ErrCatchingUp
			}
		}
	}
	return nil
}

// stalled reports whether some doubt needs a member that is out of reach.
func (d *doubts) stalled() bool {
	e := &d.r.erasure
	if wanted := e.wanted(); len(d.unsure) > 0 && len(wanted) > 0 && len(wanted.Intersect(d.r.wants.coming())) == 0 {
		return true
	}
	return e.stalled()
}

// settling reports whether an answer about a place is in doubt, and is about to be put right.
func (d *doubts) settling(at lookup.Place, scope folder.Scope) bool {
	r, a := d.r, &d.r.archive
	dots, named := d.hidden()
	if len(dots) == 0 {
		return false
	} else if !named && !d.names.Noted.Includes(dots) {
		return true
	} else if !d.gathering && !r.erasure.advancing() && !r.catchUp.expects(r.erasure.waiting()) {
		return false
	} else if e, err := a.tree.At(at.Dir).Lookup(at.Path); err == nil && scope == folder.OneName {
		return e.Version != nil && d.hidesSuccessor(e.Version)
	}
	return d.hides(at, scope)
}

// DoubtAt says why the tree may lack something at a path, which starts at dir, if it may. Call
// it inside View, before saying that nothing is there, or that nothing more is.
func (r *Replica) DoubtAt(dir folder.DirID, path string, scope folder.Scope) error {
	if !r.cfg.Salvage && (r.doubts.lacksHeaders() || r.doubts.hides(lookup.Place{Dir: dir, Path: path}, scope)) {
		return ErrCatchingUp
	}
	return nil
}

// Doubt says why a version that has been found may not be the current one. With nil it is
// DoubtAt for the whole folder. Call it inside View.
func (r *Replica) Doubt(v *folder.Version) error {
	c := &r.catchUp
	switch {
	case v == nil:
		return r.DoubtAt(folder.DirID{}, "", folder.Subtree)
	case r.cfg.Salvage:
	case !c.Filled && v.Kind != folder.Dir && !r.author.justSaved(v):
		return ErrCatchingUp // A version may arrive before what replaced it.
	case r.doubts.hidesSuccessor(v), len(c.awaited) > 0 && r.peers.anyFlow() && r.archive.tree.Outdated(v):
		return ErrCatchingUp
	}
	return nil
}

// Ready waits while the device is getting what it missed, for a caller that may look anywhere.
// It does not wait for peers that it cannot reach, nor for large files unless it has lost a
// disk: Doubt covers what is left.
func (r *Replica) Ready(ctx context.Context) error {
	return r.ReadyAt(ctx, folder.DirID{}, "", folder.Subtree)
}

// ReadyAt is Ready for a caller whose answer rests only on what is at a path, which starts at dir.
func (r *Replica) ReadyAt(ctx context.Context, dir folder.DirID, path string, scope folder.Scope) error {
	return r.catchUp.await(ctx, func() bool {
		return r.catchUp.starting() || r.doubts.settling(lookup.Place{Dir: dir, Path: path}, scope)
	})
}

// ReadyFor is ReadyAt for a reader of one name, which need not wait for all that the device has missed.
func (r *Replica) ReadyFor(ctx context.Context, dir folder.DirID, path string) error {
	c, at := &r.catchUp, lookup.Place{Dir: dir, Path: path}
	var outdated error
	err := c.await(ctx, func() (waits bool) {
		if c.starting() && (!c.Filled || !c.confirms(at)) || r.doubts.settling(at, folder.OneName) {
			return true
		}
		waits, outdated = c.outdatedAt(at)
		return waits
	})
	return cmp.Or(err, outdated)
}

// AwaitSame waits until the members in reach have at a path what this device has. Unlike
// ReadyFor, it can return while Doubt still refuses every answer.
func (r *Replica) AwaitSame(ctx context.Context, path string) error {
	c := &r.catchUp
	return c.await(ctx, func() bool { return c.starting() && !c.confirms(lookup.Place{Path: path}) })
}
