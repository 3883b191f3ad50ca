package replica

import (
	"context"
	"slices"

	"lockbox/internal/folder"
	"lockbox/internal/protocol"
)

// Ready waits while the device is getting what it missed. An intact device
// does not wait for large files, nor any device for peers that it cannot reach:
// Doubt covers what is left.
func (r *Replica) Ready(ctx context.Context) error {
	return r.await(ctx, func() (bool, error) {
		if r.err == nil && !r.cfg.Salvage && (r.expectsCall() || r.gettingMissed()) {
			return false, nil
		}
		return true, r.readable()
	})
}

// expectsCall reports whether a device that has just started, and has reached
// nobody, may yet be dialled. If its home is old, that is how it meets the members
// that have joined since.
func (r *Replica) expectsCall() bool {
	c := &r.catchUp
	if c.offered || !r.cfg.Now().Before(c.callsUntil) || r.usable() != nil {
		return false
	}
	r.signalAt(c.callsUntil)
	return true
}

// returning reports whether files of an earlier tenure may be about to appear.
func (r *Replica) returning() bool {
	return len(r.upkeep.attic) > 0 && !r.upkeep.atticTried && !r.cfg.Salvage && r.usable() == nil
}

func (r *Replica) gettingMissed() bool {
	c := &r.catchUp
	if !c.behind() {
		return r.returning()
	}
	if r.probing() {
		return true
	}
	if r.arrived(&c.awaited) || r.isFull() {
		return false
	}
	return c.phase == refilling || slices.ContainsFunc(c.awaited, func(key protocol.Key) bool {
		_, missed := c.missing[key]
		e := r.catalog.entries[key]
		return r.onItsWay(key) && (missed || e == nil || e.Content.Size <= smallFile)
	})
}

// Doubt says why an answer from the tree cannot be trusted, if it cannot. Call
// it inside View: with the version found, or else with the name that was not
// found, or with neither before a listing.
func (r *Replica) Doubt(v *folder.Version, name string) error {
	behind := r.catchUp.behind() && !r.cfg.Salvage
	if v == nil {
		if r.returning() || behind && (r.catchUp.phase == refilling || r.missesAny() || name != "" && r.coming(func(e *entry) bool { return e.Name == name })) {
			return ErrCatchingUp
		}
		return nil
	}
	// History arrives before what replaced it. Directories pass, so that saves can.
	if behind && r.catchUp.phase == refilling && v.Kind != folder.Dir && v.Run != r.author.run {
		return ErrCatchingUp
	}
	if behind && r.coming(func(e *entry) bool { return &e.Version == v || supersedes(e.Place, e.Replaces, v.Place) }) {
		return ErrCatchingUp
	}
	for key, g := range r.catchUp.missing {
		if !supersedes(g.place, g.replaces, v.Place) || r.found(key, g) || r.catalog.tree.Replaced(v.Place) {
			continue
		} else if g.damage {
			return ErrDamaged
		} else if behind {
			return ErrCatchingUp
		}
	}
	return nil
}

// coming reports whether a peer may be sending the content of a version that
// passes a test.
func (r *Replica) coming(test func(*entry) bool) bool {
	return slices.ContainsFunc(r.fetcher.fetches, func(t *fetch) bool { return !t.done && t.sources != 0 && test(t.entry) })
}

// supersedes reports whether a version at place, with that Replaces, directly
// replaces the one at old.
func supersedes(place folder.Place, replaces []folder.Place, old folder.Place) bool {
	return place.Line == old.Line && place.N > old.N ||
		slices.ContainsFunc(replaces, func(p folder.Place) bool { return p.Line == old.Line && p.N >= old.N })
}

// Incomplete reports whether a salvaged home is known to lack files: it was
// stopped before it had caught up, or has lost envelopes.
func (r *Replica) Incomplete() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.catchUp.filledOnDisk || len(r.upkeep.attic) > 0 || r.missesAny()
}
