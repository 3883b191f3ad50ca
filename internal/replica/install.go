package replica

import (
	"slices"

	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/firm"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/sidecar"
)

// A checkpoint that removes files here takes effect whole. Otherwise a link that is cut
// midway would leave, say, a new database beside its old log. Until all that it lists has
// come, those versions are staged: stored and passed on, but waiting for a gate, which
// package firm takes for one more pending version. So is whatever builds on them. Saves,
// and headers whose past is here, go on as usual.

// gate is on no chain.
var gate = causal.Dot{Seq: causal.MaxSeq}

func (a *archive) staging() bool { return a.firm.Pending().Has(gate) }

// stage has a version wait for the gate, if it is or builds on one that a checkpoint brings.
func (a *archive) stage(v *folder.Version, f *firm.Version) {
	unshown := func(d causal.Dot) bool { return a.log.Covered().Has(d) && !a.tree.Shown.Has(d) }
	brought := unshown(v.Dot) && !a.tree.Past.Has(v.Dot) && !a.tree.Stubs.Has(v.Dot)
	// A dead version counts too, since what replaced it may be staged, and so may what it followed.
	if brought || slices.ContainsFunc(v.Needs, unshown) || slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool { return unshown(ref.Dot) }) {
		f.Bases, f.Listable = append(f.Bases, gate), false
	}
}

// obey gives effect to what the log's checkpoints vouch for, and to what that frees.
func (c *checkpoints) obey() {
	r, a := c.r, &c.r.archive
	dead, vouched := a.log.Dead(), a.log.Covered().Minus(a.log.Pending()).Minus(a.log.Dead())
	a.firm.Bury(dead.Minus(c.Disputed))
	a.firm.Settle(vouched)
	r.book.Firm.RemoveAll(vouched.Union(dead))
	// Members that have yet to get a version take back, in their next checkpoint, the word that stood in for its mark.
	a.markFirm(CheckpointsWord, a.log.Pending().Intersect(a.tree.Shown.Union(a.firm.Spared())).Minus(a.firm.Pending()).Minus(dead).Minus(r.book.Firm))
	for due := vouched.Union(dead.Minus(c.Disputed)).Intersect(a.tree.Waiting); len(due) > 0; {
		some := causal.SetOf(due.Take(step)...)
		shown := some.Minus(dead)
		for v := range a.tree.Each(some.Intersect(dead)) {
			if v.Strike { // It is dead as soon as it has settled, and has yet to do its work here.
				shown.Add(v.Dot)
			}
		}
		a.show(shown)
		if due.RemoveAll(some); !a.replaying {
			r.mu.Pace()
		}
	}
	a.advance()
}

// install ends the staging. It lets go of the lock meanwhile.
func (c *checkpoints) install() {
	r, a := c.r, &c.r.archive
	if a.staging() {
		a.firm.Withdraw(gate)
	} else if a.log.Pending().Includes(a.firm.Pending().Intersect(a.log.Covered()).Minus(a.log.Dead())) {
		return // Nothing that they vouch for has been held back.
	}
	for c.obey(); a.firm.Busy() && r.health.check() == nil; r.mu.Pace() {
		a.advance()
	}
	r.index.soon()
}

// outgoing returns the doomed versions whose place v is about to take: its like in the same file, or another file at
// its name. They go in the same step, or they would show as conflict copies until all is installed.
func (c *checkpoints) outgoing(v *folder.Version) (found []*folder.Version) {
	if len(c.going) == 0 || v.File == (folder.FileID{}) {
		return nil
	}
	a := &c.r.archive
	stays := func(old *folder.Version) bool { return !c.going.Has(old.Dot) || a.stranded.Has(old.Dot) }
	found = slices.DeleteFunc(a.tree.Siblings(&v.Meta), func(old *folder.Version) bool {
		return stays(old) || old.Role != v.Role
	})
	if e, err := a.tree.At(v.Parent).Lookup(v.Name); err == nil && !e.IsDir() && e.File != v.File {
		if other := a.tree.Siblings(&e.Meta); !slices.ContainsFunc(other, stays) {
			found = append(found, other...)
		}
	}
	return found
}

// remove puts doomed versions in history, as the work of their checkpoint's signers.
func (c *checkpoints) remove(versions ...*folder.Version) {
	r, a := c.r, &c.r.archive
	for _, v := range versions {
		by := folder.Removal{Time: r.cfg.Now().UnixNano(), Deleted: true}
		for _, k := range a.log.Checkpoints() {
			if by.Authors == nil && k.Frontier.Has(v.Dot) && !k.Live.Has(v.Dot) {
				for _, s := range k.Signers {
					by.Authors = append(by.Authors, s.ID)
				}
			}
		}
		if v = a.tree.Get(v.Dot); v != nil { // Removing another may have changed it.
			a.tree.SetNow(by.Time)
			a.tree.Remove(v, by)
		}
		r.index.touch()
		c.forgetDue = true
	}
}

// due reports whether the checkpoints have all that they list, or nothing left to remove, or
// an earlier run has begun to install them.
func (c *checkpoints) due() bool {
	r := c.r
	whole := !r.catchUp.Partial && r.puller.from == nil || c.taken
	return whole && !r.inventories.taking && !r.awaitsVouched() || r.archive.staging() && (len(r.archive.doomed()) == 0 || len(c.Doomed) == 0)
}

// finish gives effect to the checkpoints, if they are due. Their file says so first, since what
// was staged then counts as a copy, and a restart must not stage it again. It lets go of the
// lock meanwhile.
func (c *checkpoints) finish() {
	r, a := c.r, &c.r.archive
	if c.due() && a.staging() && !r.cfg.Salvage {
		lock.Without(&r.mu, func() bool { c.writing.Lock(); return true })
		if c.due() { // A full disk installs all the same, or it could free nothing.
			r.health.diskError(c.write(a.log.Checkpoints(), sidecar.Exceptions{Disputed: c.Disputed.Union(c.Doomed.Intersect(a.stranded))}))
		}
		c.writing.Unlock()
	}
	if c.due() {
		c.taken = false
		c.removeDoomed()
	}
}
