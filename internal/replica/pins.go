package replica

import (
	"context"
	"fmt"
	"syscall"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/pins"
)

var errNoRoom = fmt.Errorf("this device's disk has no room for it: %w", syscall.ENOSPC)

func (r *Replica) openPins() error {
	return r.pins.Open(pins.Config{
		Lock: &r.mu, Tree: r.archive.tree, Disk: r.cfg.Disk, Reserve: &r.store.Reserve, KEM: r.cfg.KEM, Rand: r.cfg.Rand,
		Unsorted: func(all bool) {
			if all {
				r.alarms[Cache].Soon()
			} else {
				r.cache.soon()
			}
		},
	})
}

// Pins returns what the device has been told to keep.
func (r *Replica) Pins() *pins.Keeper { return &r.pins }

// AwaitPinned returns once those of some versions that are pinned are durably here, and so are
// the edits of them that are on their way. If some cannot come, it fails once the rest have.
func (r *Replica) AwaitPinned(ctx context.Context, dots causal.Set) error {
	return r.clock.Await(ctx, func() (bool, error) {
		if err := r.health.usable(); err != nil || r.pins.Sorting() {
			return false, err
		} else if !r.askForArrivals() {
			r.clock.SignalAt(r.cfg.Now())
			return false, nil
		}
		w := &r.wants
		left := dots.Intersect(r.pins.Versions()).Intersect(r.archive.tree.Shown).Minus(r.book.Content)
		switch r.askFor(left); {
		case len(left) == 0:
			return !r.pinnedEditsComing(dots), nil
		case r.space.Full():
			return false, errNoRoom
		case len(left.Intersect(w.coming().Union(r.committer.undurable()).Union(r.cache.parked).Union(r.fence.Leaving()))) > 0:
		case len(left.Intersect(w.Unfit)) == 0 && !w.reconnecting():
			return false, w.whoHas(left[0].First())
		case len(left.Intersect(w.Unfit)) > 0 && !r.cache.makingRoom():
			return false, errNoRoom
		}
		return false, nil
	})
}

// pinnedEditsComing reports whether one of some versions is about to be replaced by an edit that waits for content.
func (r *Replica) pinnedEditsComing(dots causal.Set) bool {
	a := &r.archive
	needed := r.absentArrivals()
	for d := range a.tree.Waiting.Intersect(r.pins.Versions()).All() {
		if len(a.tree.Ancestors(causal.SetOf(d)).Intersect(dots)) > 0 {
			needed.AddAll(r.withFollowed(d))
		}
	}
	r.askFor(needed)
	return len(needed) > 0 && r.catchUp.advances(needed) || len(r.committer.undurable().Intersect(r.pins.Versions()).Intersect(r.meter.asked)) > 0
}

// AwaitingPinned returns the directories under which some file that may be pinned is not here.
func (r *Replica) AwaitingPinned() map[folder.DirID]bool {
	dirs := map[folder.DirID]bool{}
	r.mu.Lock()
	defer r.mu.Unlock()
	absent := r.archive.tree.Files.Minus(r.book.Content).Minus(r.committer.undurable())
	for v := range r.each(r.pins.MayCover(absent)) {
		r.archive.tree.MarkAbove(v, dirs)
	}
	return dirs
}
