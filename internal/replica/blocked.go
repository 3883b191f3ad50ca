package replica

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A copy is blocked while it would not show here after a power cut, since something that
// it follows or replaces has yet to pass, or has passed on facts that are not durable. The
// report says so, and no receipt counts it: if the author were then lost, it might never show.
// Most saves come after all that they follow, and so are clear in the commit that stores them.

// A verdict is what one commit makes of the copies that were blocked as it began, and of
// those that it adds.
type verdict struct{ blocked, cleared causal.Set }

// begin is called once the archive is loaded.
func (c *committer) begin() {
	r, a := c.r, &c.r.archive
	// A placeholder's content may have been durable, and what follows it was then clear.
	for v := range a.tree.Each(a.firm.Placeholders().Intersect(a.firm.Followed())) {
		if r.wants.Unqueue(v.Dot) {
			r.wants.consider(v, nil)
		}
	}
	a.advanceAll()
	r.snapshots.tweaks = a.showOwnTweaks(r.snapshots.tweaks) // That content may have listed their files.
	r.book.Blocked = r.book.Content.Intersect(a.firm.Unsteady(r.book.Content))
	for v := range a.tree.Each(a.tree.Waiting.Minus(r.book.Content)) {
		if mayBeTweak(v) {
			r.book.Blocked.Add(v.Dot)
		}
	}
}

// mayBeTweak reports whether v is a move or touch, or a bare header, which does not say.
func mayBeTweak(v *folder.Version) bool {
	return v.Role != folder.Edit || v.Kind == folder.Stub && !v.Strike
}

// noteBare is called with a version that has come without its content. If no member has the
// bytes of a move or touch, its header counts as a copy, and so that can be blocked too:
// while it is pending, or has settled on marks that are yet to be written.
func (c *committer) noteBare(v *folder.Version, x *arrival) {
	if (x.from != nil || x.collected) && !x.notes.Held && mayBeTweak(v) && (c.r.archive.firm.Pending().Has(v.Dot) || len(c.unrecorded) > 0) {
		c.r.book.Blocked.Add(v.Dot)
		c.tell(nil, causal.SetOf(v.Dot))
	}
}

// foresee is called before a commit of group, and appends the marks that the verdict rests on.
func (c *committer) foresee(group causal.Set) verdict {
	book, state := &c.r.book, &c.r.archive.firm
	if len(group) == 0 && len(book.Blocked.Minus(state.Waiting())) == 0 {
		return verdict{}
	} else if c.r.checkpoints.unsteady {
		return verdict{blocked: group}
	} else if len(c.unrecorded) > 0 {
		if c.mark(nil); len(c.unrecorded) > 0 { // The disk is full.
			return verdict{blocked: group}
		}
	}
	unsteady := state.Unsteady(book.Content.Intersect(state.Pending()).Union(group))
	return verdict{group.Intersect(unsteady), book.Blocked.Union(group).Minus(unsteady)}
}

// pronounce is called once that commit has ended, before its copies join the report.
func (c *committer) pronounce(v verdict, gained causal.Set) {
	book := &c.r.book
	if cleared := book.Blocked.Intersect(v.cleared); len(cleared) > 0 {
		book.Blocked.RemoveAll(cleared)
		c.tell(nil, cleared)
	}
	if book.Blocked.AddAll(gained.Intersect(v.blocked)); len(gained) > 0 {
		c.unblockSoon() // Another commit may have stored what they wait for.
	}
}

// unblockSoon is called when a blocked copy may have become clear.
func (c *committer) unblockSoon() {
	if blocked := c.r.book.Blocked; len(blocked) > 0 && !c.r.archive.firm.Waiting().Includes(blocked) {
		c.wake(lane.Urgent)
	}
}
