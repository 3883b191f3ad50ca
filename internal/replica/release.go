package replica

import (
	"cmp"
	"errors"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/withhold"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// ErrTaken ends the wait for a change of which ignore rules have taken some file. The rest has reached its level.
var ErrTaken = errors.New("an ignore rule has arrived that covers a file of this change, which stays on this device")

// Due is some withheld versions that are to be judged by the rules.
type Due struct {
	Dots causal.Set
	// Leaves says that Release will let them out. Otherwise they will go on to wait for a peer.
	Leaves bool
}

// Due returns what waits for none of the busy batches. What waits for a peer's rules is among that
// once the device has them, or if anyway is set. busy is called under the lock.
func (r *Replica) Due(busy func(withhold.Batch) bool, anyway bool) Due {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := &r.withheld
	if len(w.Dots()) > 0 && r.cache.on() && r.space.Disk().Readable() < 0 {
		// The copy can go on only if its first files are dropped here.
		busy = func(withhold.Batch) bool { return false }
	}
	due := Due{Dots: w.Due(busy), Leaves: anyway || r.knowsRules()}
	if due.Leaves {
		due.Dots.AddAll(w.Of(withhold.Apart))
	}
	return due
}

// Release is called once the rules have taken all that they cover of what was due.
func (r *Replica) Release(due Due) {
	w := &r.withheld
	w.saving.Lock()
	defer w.saving.Unlock()
	if due.Leaves && len(due.Dots) > 0 {
		// History may have let some go before they were judged. A replay would bring them back.
		var expired causal.Set
		r.mu.Do(func() { expired = due.Dots.Intersect(r.archive.tree.Stubs).Minus(r.archive.tree.Strikes) })
		if len(expired.Minus(w.file.Recalled)) > 0 && r.Flush() != nil {
			return // The device has stopped.
		}
		w.file.Recalled.AddAll(expired)
		w.file.Dots.AddAll(due.Dots)
		_ = r.saveReleased(w.file) // A full disk must still sync. The next run would only judge them again.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !due.Leaves {
		w.Add(withhold.Apart, 0, w.Remove(due.Dots), nil)
		w.freePens()
		return
	}
	r.letOut(due.Dots)
	for f := range r.peers.flows() {
		f.endMore()
	}
	if len(due.Dots) > 0 && len(w.Dots()) > 0 { // More may have followed them meanwhile.
		w.minder.Wake()
	}
}

func (r *Replica) saveReleased(file sidecar.Released) error {
	return file.Write(r.cfg.Disk, store.IndexDir(r.cfg.Tenure), &r.store.Reserve)
}

// Retract deletes those of some versions that are withheld and current. Unlike a user's deletion,
// it follows nothing, and so holds up as little as it can of what follows them. In a unit it is a change
// of state like any other, since the seals of the states before it count what it takes.
func (r *Replica) Retract(dots causal.Set) error {
	for rest := slices.Clone(dots); len(rest) > 0; {
		some := causal.SetOf(rest.Take(step)...)
		rest.RemoveAll(some)
		_, err := r.author.change(promptPen, 0, func(t *folder.Tree) ([]folder.Draft, error) {
			strike := folder.Draft{Unordered: true}
			for v := range t.Each(some.Intersect(r.withheld.Dots())) {
				r.withheld.taken.Add(v.Dot)
				if r.archive.live(v.Dot) {
					strike.Replaces = append(strike.Replaces, v.Ref())
				}
			}
			if strike.Replaces == nil {
				return nil, nil
			}
			return []folder.Draft{strike}, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Recall retracts some withheld versions and takes them out of history, for good. Only their headers will leave.
func (r *Replica) Recall(dots causal.Set) error {
	w := &r.withheld
	w.saving.Lock()
	defer w.saving.Unlock()
	r.mu.Do(func() { dots = slices.Clone(dots.Intersect(w.Dots())) })
	if len(dots) == 0 {
		return nil
	}
	if err := r.Retract(dots); err != nil {
		return err
	}
	next := sidecar.Released{Dots: w.file.Dots, Recalled: w.file.Recalled.Union(dots)}
	err := r.Flush() // A power cut must not undo their deletion once they count as released.
	if err == nil {
		err = r.saveReleased(next)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.health.diskError(err)
	if err := cmp.Or(err, r.health.usable()); err != nil {
		return err
	}
	w.file = next
	r.erase(dots)
	return r.health.check()
}

// Flush makes all that has been written durable, without waiting for a job.
func (r *Replica) Flush() error {
	if err := r.Err(); err != nil {
		return err
	}
	err := r.store.Commit(lane.Bulk)
	r.mu.Do(func() { r.health.diskError(err) })
	return err
}

// erase leaves only the headers of those of some versions that are past. It lets go of the lock meanwhile.
func (r *Replica) erase(dots causal.Set) {
	tree := r.archive.tree
	dots = slices.Clone(dots.Intersect(tree.Past))
	if len(dots) == 0 {
		return
	}
	for v := range r.each(dots) {
		r.historian.expire(v)
	}
	tree.Prune(r.mu.Yield)
	r.cfg.Wake(Rewrap)
}
