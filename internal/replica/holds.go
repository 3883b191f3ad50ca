package replica

import (
	"iter"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// MaxHoldRows bounds the rows of the index that one hold of the lock reads or writes, whatever
// the size of the folder. A row takes one or two microseconds. Only a thief's flood, or the
// repair of much damage, exceeds it.
const MaxHoldRows = 8 * folder.StepRows

// each yields those versions of a set that the tree still has, and lets go of the lock now
// and then. The set may change meanwhile.
func (r *Replica) each(dots causal.Set) iter.Seq[*folder.Version] {
	return func(yield func(*folder.Version) bool) {
		for d := range slices.Clone(dots).All() {
			r.mu.Pace()
			if v := r.archive.tree.Get(d); v != nil && !yield(v) {
				return
			}
		}
	}
}

// Work returns how often the lock has been taken, and how many rows of the index have been read or written.
func (r *Replica) Work() (holds uint64, rows int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mu.Holds(), r.archive.rows.Touched()
}

// measureHolds has the lock pace long work by the rows of the index, and report long holds to the tap.
func (r *Replica) measureHolds() {
	r.mu.Measure(r.archive.rows.Touched, folder.StepRows, func(rows int) { r.health.tap(Event{Kind: LongHold, Rows: rows}) })
}
