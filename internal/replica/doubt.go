package replica

import (
	"cmp"
	"context"

	"lockbox/internal/replica/lookup"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/folder"
)

// This file refuses the answers that package catchup doubts, and has readers wait for those that a
// member in reach is about to put right.

// hidden returns the waiting versions that may have been synced.
func (c *catchUp) hidden() catchup.Hidden {
	if !c.Doubting() {
		return catchup.Hidden{}
	}
	hidden := c.Hidden(c.r.holdings())
	if hidden.Unread {
		c.r.clock.SignalAt(c.r.cfg.Now())
	}
	return hidden
}

// fetchOverdue starts on the history that a doubt waits for.
func (c *catchUp) fetchOverdue() {
	w, overdue := &c.r.wants, c.Overdue(c.r.holdings())
	for f := range c.r.peers.flows() {
		found, _ := w.take(&w.History, overdue.Intersect(f.report.Content), maxLarge)
		for _, v := range found {
			w.start(v, nil)
			w.poke()
		}
	}
}

// removalErr refuses drafts that what a checkpoint has yet to bring would undo.
func (c *catchUp) removalErr(drafts []folder.Draft) error {
	if len(c.r.archive.missing) > 0 && c.r.holdings().OutlivesRemoval(drafts) {
		return ErrCatchingUp
	}
	return nil
}

// settling reports whether an answer about a place is in doubt, and is about to be put right.
func (c *catchUp) settling(at lookup.Place, scope folder.Scope) bool {
	tree, hidden := c.r.archive.tree, c.hidden()
	switch {
	case hidden.Unread:
		return true
	case len(hidden.Versions) == 0 || !c.Ending(c.r.holdings(), c):
		return false
	}
	if e, err := tree.At(at.Dir).Lookup(at.Path); err == nil && scope == folder.OneName {
		return e.Version != nil && hidden.Replaces(tree, e.Version)
	}
	return hidden.Changes(tree, at.Dir, at.Path, scope)
}

// DoubtAt says why the tree may lack something at a path, which starts at dir, if it may. Call
// it inside View, before saying that nothing is there, or that nothing more is.
func (r *Replica) DoubtAt(dir folder.DirID, path string, scope folder.Scope) error {
	c := &r.catchUp
	if !r.cfg.Salvage && (!c.Filled || r.attic.unreturned() || c.hidden().Changes(r.archive.tree, dir, path, scope)) {
		return ErrCatchingUp
	}
	return nil
}

// An unfitUpdateError is ErrCatchingUp for a file that no member can bring up to date.
type unfitUpdateError struct{}

func (unfitUpdateError) Unwrap() error { return ErrCatchingUp }

func (unfitUpdateError) Error() string {
	return "another device has changed this file, and this disk has no room for the new version: free some space"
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
	case c.hidden().Replaces(r.archive.tree, v):
		return ErrCatchingUp
	case !c.overtaken(v):
	case len(c.needed(c.FoundTo(v)).Intersect(r.wants.Unfit)) > 0:
		return unfitUpdateError{}
	default:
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
	c, at := &r.catchUp, lookup.Place{Dir: dir, Path: path}
	var outdated error
	err := c.await(ctx, func() (waits bool) {
		if c.starting() || c.settling(at, scope) {
			return true
		} else if scope == folder.Entries {
			waits, outdated = c.outdatedAt(at.Listing())
		}
		return waits
	})
	if err == nil && scope == folder.Entries && r.AwaitsEdits() {
		err = r.awaitEntries(ctx, dir, path)
	}
	return cmp.Or(err, outdated)
}

// ReadyFor is ReadyAt for a reader of one name, which need not wait for all that the device has missed.
func (r *Replica) ReadyFor(ctx context.Context, dir folder.DirID, path string) error {
	c, at := &r.catchUp, lookup.Place{Dir: dir, Path: path}
	var outdated error
	err := c.await(ctx, func() (waits bool) {
		if c.starting() && (!c.Filled || !c.confirms(at)) || r.catchUp.settling(at, folder.OneName) {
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
