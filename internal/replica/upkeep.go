package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"lockbox/internal/content"
	"lockbox/internal/store"
)

const (
	// History is thinned at least this often, and the store scrubbed a little.
	upkeepPeriod = time.Hour
	// A collection walks the whole store, so it waits for this much that may
	// be garbage.
	minGarbage = 16 << 20
	minWritten = 256 << 20
)

// upkeep is the state of the work that nobody waits for.
type upkeep struct {
	// These are used without the lock.
	written     atomic.Int64 // chunk bytes since the last collection
	damaged     atomic.Bool  // a chunk was dropped, and its versions are not yet found
	everDamaged atomic.Bool

	attic       []string // index directories of earlier tenures
	atticTried  bool     // whatever is still there cannot be brought back for now
	full        bool     // something was refused for want of space
	thinnedFull bool     // history was last thinned for a full disk

	reserved  int64     // the index size that the reserve was made for
	newPast   tally     // versions replaced since the last thinning
	spared    tally     // versions that it kept until the next commit
	garbage   int64     // content forgotten since the last collection
	kept      int64     // content kept by it
	quietAt   time.Time // until when a peer may be streaming a file
	periodAt  time.Time
	scrubbed  int
	verifying map[*verification]bool

	holdersAt time.Time // when to save the holders; zero if they are saved
}

// noteGrowth is called after the index has grown.
func (r *Replica) noteGrowth() {
	if u := &r.upkeep; r.isFull() || r.journal.size() > u.reserved || r.collectionDue() {
		r.cfg.Wake(Upkeep)
	}
}

func (r *Replica) collectionDue() bool {
	u := &r.upkeep
	return u.garbage > max(minGarbage, u.kept/8) || u.muchWritten() && !r.cfg.Now().Before(u.quietAt)
}

func (u *upkeep) muchWritten() bool { return u.written.Load() > max(minWritten, u.kept) }

func (r *Replica) keepUp() time.Time {
	r.mu.Lock()
	u, now := &r.upkeep, r.cfg.Now()
	first, periodic := u.periodAt.IsZero(), !now.Before(u.periodAt)
	if periodic {
		u.periodAt = now.Add(upkeepPeriod)
	}
	if periodic || r.thinningDue() || u.full && !u.thinnedFull {
		r.thinHistory()
	}
	unused := u.garbage+u.written.Load() > 0
	collect := r.collectionDue() || unused && (u.full || periodic && !first)
	holders := !u.holdersAt.IsZero() && !now.Before(u.holdersAt)
	r.mu.Unlock()

	errs := []error{r.findDamage(), r.saveFilled(), r.bringBack()}
	if collect || periodic && r.store.Chunks.Crowded() {
		errs = append(errs, r.collect())
	}
	// A complaint from before the refill must not undo it.
	retry := store.IsFull(errors.Join(errs...))
	r.noteErrors(errs)
	errs = []error{r.refillReserve()}
	if holders {
		errs = append(errs, r.saveHolders(), r.store.Chunks.WriteListings(false))
		r.store.Rest()
	}
	if periodic && !first {
		errs = append(errs, r.scrub())
		r.store.Rest()
	}

	r.noteErrors(errs)
	r.mu.Lock()
	defer r.mu.Unlock()
	again := u.periodAt
	if u.full || retry {
		again = now.Add(retryTime)
	}
	if !u.holdersAt.IsZero() && u.holdersAt.Before(again) {
		again = u.holdersAt
	}
	if u.muchWritten() && u.quietAt.After(now) && u.quietAt.Before(again) {
		again = u.quietAt
	}
	return again
}

func (r *Replica) noteErrors(errs []error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, err := range errs {
		r.diskError(err)
	}
}

// collect frees the chunks that no version, reader or writer uses.
func (r *Replica) collect() error {
	r.store.Chunks.FinishPacks()
	r.mu.Lock()
	u := &r.upkeep
	if len(u.attic) > 0 || r.usable() != nil || r.catchUp.behind() && !u.full {
		r.mu.Unlock()
		return nil // chunks may be here ahead of their versions
	}
	collection := r.store.Chunks.BeginCollection()
	roots := r.leases.pinned()
	for _, e := range r.catalog.entries {
		if e.Content.Stored() {
			roots = append(roots, e.Content)
		}
	}
	u.garbage = 0
	u.written.Store(0)
	r.mu.Unlock()

	var kept int64
	marker := r.newWalker(func(ref content.Ref) {
		if ref.Level == 0 {
			kept += ref.Size
		}
	})
	for _, root := range roots {
		marker.whole(root)
	}
	r.locked(func() { u.kept = kept })
	if marker.err != nil {
		return marker.err
	}
	if err := collection.Sweep(); !errors.Is(err, store.ErrDamaged) {
		return err
	}
	r.noteDamage()
	return nil
}
