package replica

import (
	"cmp"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/attic"
	"lockbox/internal/storage/fetch"
)

// An atticCopy saves in the folder what that needs of one attic. Its methods may let go of the lock.
type atticCopy struct {
	r          *Replica
	old        *attic.Folder
	sameCircle bool
	// founding says that this device has founded its circle since. It has no one else's files
	// to protect, and takes its history along too.
	founding bool
	// gap says that a checkpoint lists a version which no member has supplied. That may be
	// the successor of anything that checkpoints have forgotten.
	gap bool
	// unread is why some content could not be looked at. The attic must then stay.
	unread error
}

// copy saves the files that only the attic has, and notes what it has lost.
func (c *atticCopy) copy() error {
	r, a := c.r, &c.r.archive
	unseen := a.log.Covered().Minus(a.log.Dead()).Minus(a.log.Pending()).Minus(a.kept())
	c.gap = len(unseen.Minus(a.tree.Expected(unseen)))+len(a.missing.Intersect(a.tree.Waiting)) > 0
	var err error
	if c.founding {
		if err = r.reconciler.write(asFirm(unknown(a.tree, c.old.Tree.Carriers(c.standIn)))); err == nil {
			err = noteBroken(r)
		}
	} else {
		units, strays := c.old.Tree.StrayUnits(c.old.Tree.Strays())
		for i := 0; i < len(strays) && err == nil; i++ {
			err = c.copyStray(strays[i])
		}
		for i := 0; i < len(units) && err == nil; i++ {
			err = c.copyUnit(units[i])
		}
	}
	if err != nil {
		return err
	}
	r.catchUp.Suspect(r.holdings(), c.old.Unshown) // It may have lost them along with their marks.
	r.catchUp.do(r.catchUp.Forfeit(r.holdings(), c.old.Lost(r.cfg.Circle, a.tree)))
	return nil
}

func (c *atticCopy) whole(v *folder.Version) bool {
	if c.old.Whole.Has(v.Dot) {
		return true
	}
	walker := c.r.stock.Walker(nil)
	whole := lock.Without(&c.r.mu, func() bool { return walker.Whole(v.Content) })
	c.unread = cmp.Or(c.unread, walker.Err)
	return whole
}

// standIn returns the last whole version of a file whose current one never came here, or nil.
func (c *atticCopy) standIn(body *folder.Version) *folder.Version {
	if c.old.Marks.Has(body.Dot) || c.whole(body) {
		return nil
	}
	return c.old.Tree.LastWhole(body, c.whole)
}

// readable returns a stray at its last whole version, if it has one.
func (c *atticCopy) readable(s folder.Stray) (_ folder.Stray, ok bool) {
	if c.whole(s.Body) {
		return s, true
	} else if v := c.old.Tree.LastWhole(s.Body, c.whole); v != nil {
		return s.At(v), true
	}
	return s, false
}

func (c *atticCopy) copyStray(s folder.Stray) error {
	r := c.r
	err := c.nameAgain(s)
	if err != nil {
		return err
	}
	known, whole := c.knows(s.Body), c.whole(s.Body)
	// The circle has the rest of a file of which this device has edited a part.
	borrowed := c.sameCircle && c.old.Borrowed[s.Body.Content] && !c.old.Marks.Has(s.Body.Dot)
	switch move := s.Version; {
	case !known && (whole || borrowed),
		// Only its author's present key would look for the parts of such a version.
		borrowed && r.archive.tree.Waiting.Has(s.Body.Dot) && len(r.book.Holders(s.Body.Dot)) == 0:
		_, err = c.write(s, c.beside)
	case !known && c.old.Marks.Has(s.Body.Dot):
		// A damaged file comes back all the same, so that the user hears of the damage.
		var made []*folder.Version
		if made, err = c.write(s, c.beside); len(made) > 0 {
			r.wants.damaged.Add(made[len(made)-1].Dot)
		}
	case whole && move.Role == folder.Move && move.Kind == folder.File && !c.knows(move):
		// A name that the circle has never heard of comes back too, beside the one that it has.
		s.Body = move
		_, err = c.write(s, c.beside)
	}
	if err != nil || whole {
		return err
	} else if last, ok := c.readable(s); ok && !c.knows(last.Body) {
		_, err = c.write(last, c.beside)
	}
	return err
}

// copyUnit brings back a unit whole, unless the circle has had that state.
func (c *atticCopy) copyUnit(u folder.StrayUnit) error {
	tree := c.r.archive.tree
	if !slices.ContainsFunc(u.Changes, func(v *folder.Version) bool { return !c.knows(v) || tree.Waiting.Has(v.Dot) }) {
		return nil
	}
	plan := tree.At(folder.DirID{}).Plan(c.r.cfg.Rand, c.r.cfg.Now().UnixNano())
	if err := plan.UnitBeside(u); err != nil {
		return err
	}
	return c.r.reconciler.write(plan.Drafts)
}

func (c *atticCopy) beside(p *folder.Plan, s folder.Stray) error {
	// One that comes back though it is forgotten already has been judged by more than a later look could.
	s.MayBeGivenUp = c.mayBeGivenUp(s.Body) || c.r.archive.log.Covered().Has(s.Body.Dot)
	return p.Beside(s, c.r.Has)
}

// mayBeGivenUp reports whether members of format 2 may have given v up for want of its content. Their
// checkpoints forgot such a save just as they did a deleted one.
func (c *atticCopy) mayBeGivenUp(v *folder.Version) bool {
	outOfReach := c.old.Unsynced.Has(v.Dot) || v.Author != c.old.Self && !c.r.log.Live(v.Author)
	return outOfReach && c.old.Format2.Has(v.Dot) && v.Content.Size > fetch.Small
}

// nameAgain brings back a rename of a file whose content is not here.
func (c *atticCopy) nameAgain(s folder.Stray) error {
	if !c.sameCircle || s.IsDir() || c.knows(s.Version) || s.Version.Role != folder.Move || c.whole(s.Body) {
		return nil
	}
	synced := func(v *folder.Version) bool { return !c.r.archive.firm.Pending().Has(v.Dot) }
	_, err := c.write(s, func(p *folder.Plan, s folder.Stray) error { return p.NameAgain(s, synced) })
	return err
}

// A filler plans what to save of a stray.
type filler func(*folder.Plan, folder.Stray) error

// drafts puts a stray in the root if it cannot have its place, as when that path has become too long.
func (c *atticCopy) drafts(s folder.Stray, fill filler) []folder.Draft {
	for _, s := range [...]folder.Stray{s, s.InRoot()} {
		if plan := c.r.archive.tree.At(folder.DirID{}).Plan(c.r.cfg.Rand, s.MTime); fill(plan, s) == nil {
			return plan.Drafts
		}
	}
	return nil
}

func (c *atticCopy) write(s folder.Stray, fill filler) ([]*folder.Version, error) {
	r, drafts := c.r, c.drafts(s, fill)
	if err := cmp.Or(c.unread, r.health.check(), r.health.writable()); err != nil {
		return nil, err
	}
	made, err := r.author.writeAll(bulkPen, 0, drafts)
	return made.Versions, err
}

// ours returns the circle's record of one of the attic's versions, or of the one that it echoes, or nil.
func (c *atticCopy) ours(v *folder.Version) *folder.Version {
	tree := c.r.archive.tree
	if ours := tree.Get(v.Dot); c.sameCircle && ours != nil && ours.ID == v.ID {
		return ours
	} else if !c.sameCircle || v.Echoes() == (causal.Dot{}) {
		return nil
	}
	original := v.Extra.Origin.Echoes
	if ours := tree.Get(original.Dot); ours != nil && ours.Ref() == original && (ours.Kind == folder.Stub || ours.Content == v.Content) {
		return ours
	}
	return nil
}

// knows reports whether the circle has had a version, whatever has become of it.
func (c *atticCopy) knows(v *folder.Version) bool {
	r, a := c.r, &c.r.archive
	if ours := c.ours(v); ours != nil {
		if a.live(ours.Dot) {
			r.wants.requeue(causal.SetOf(ours.Dot).Minus(r.book.Content)) // Its content may be nowhere else.
		}
		return ours.Kind != folder.Stub || !a.tree.Waiting.Has(ours.Dot) // Otherwise only its header ever came.
	} else if !c.sameCircle || a.tree.Get(v.Dot) != nil || !a.log.Covered().Has(v.Dot) {
		return false
	}
	heads := a.tree.Siblings(&v.Meta)
	if !a.log.Dead().Has(v.Dot) { // A checkpoint lists it, and it never came.
		return len(heads) > 0 && a.tree.Expects(v.Ref())
	} else if c.mayBeGivenUp(v) && (v.Author == c.old.Self || len(heads) == 0) {
		return false
	} else if len(heads) == 0 {
		return !c.gap
	}
	replaced := c.old.Tree.Ancestors(causal.SetOf(v.Dot))
	return !slices.ContainsFunc(heads, func(h *folder.Version) bool { return replaced.Has(h.Dot) })
}

// A risk is a file that the attic has whole and the circle knows of, but that could not
// be read here without the attic. fill saves it.
type risk struct {
	folder.Stray
	fill filler
}

// risks returns those, and the versions whose content may end them.
func (c *atticCopy) risks() (risks []risk, awaited causal.Set) {
	r, tree := c.r, c.r.archive.tree
	waits := false
	_, strays := c.old.Tree.StrayUnits(c.old.Tree.Strays())
	for _, s := range strays {
		s, ok := c.readable(s)
		if r.mu.Pace(); !ok || s.IsDir() {
			continue
		}
		ours := c.ours(s.Body)
		if ours != nil && tree.Waiting.Has(ours.Dot) { // It follows a change that may never come.
			waits, risks = true, append(risks, risk{s, c.beside})
			continue
		} else if ours != nil && tree.Shown.Has(ours.Dot) || !s.Content.Stored() {
			continue
		}
		next := c.absentSuccessor(s)
		recall := func(p *folder.Plan, s folder.Stray) error { return p.Recall(s, next, r.cfg.Now().UnixNano()) }
		switch {
		case next == nil:
		case ours != nil && tree.Past.Has(ours.Dot):
			c.keepAsEarlier(ours)
		case len(c.drafts(s, recall)) > 0:
			awaited.Add(next.Dot)
			risks = append(risks, risk{s, recall})
		}
	}
	if waits {
		awaited.AddAll(tree.Waiting)
	}
	return risks, awaited
}

// absentSuccessor returns an edit that has taken a stray's place, and whose content should be here and is not.
func (c *atticCopy) absentSuccessor(s folder.Stray) *folder.Version {
	r := c.r
	for _, v := range r.archive.tree.Successors(s) {
		if v.Role != folder.Edit || v.Content == s.Content || r.Has(v) {
			continue
		} else if r.archive.meansToKeep(v) || len(r.book.Holders(v.Dot)) < 2 { // A cache is the second holder, too.
			return v
		}
	}
	return nil
}

// keepAsEarlier has a past version, which is whole, stand in for its successor until that is.
func (c *atticCopy) keepAsEarlier(v *folder.Version) {
	if r := c.r; !r.Has(v) {
		r.wants.arrived(v.Dot, lane.Bulk)
	}
	c.r.earlier.Retired(v, false)
}

// secure saves the files at risk, so that the attic can go.
func (c *atticCopy) secure(risks []risk) error {
	for _, k := range risks {
		made, err := c.write(k.Stray, k.fill)
		if err != nil {
			return err
		}
		for _, v := range made {
			if tree := c.r.archive.tree; tree.Past.Has(v.Dot) {
				c.keepAsEarlier(tree.Get(v.Dot))
			}
		}
	}
	return nil
}

// unknown leaves out the carriers that a folder has already, so that copying which
// was cut short can be taken up again.
func unknown(tree *folder.Tree, drafts []folder.Draft) []folder.Draft {
	return slices.DeleteFunc(drafts, func(d folder.Draft) bool { return tree.Repeats(&d.Meta) })
}

// asFirm has drafts take effect even if their content is damaged, so that the user hears of that.
func asFirm(drafts []folder.Draft) []folder.Draft {
	for i := range drafts {
		drafts[i].Firm = true
	}
	return drafts
}
