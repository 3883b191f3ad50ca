package replica

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
	"lockbox/internal/storage/store"
)

// This file writes what package folder decides about units.

// writeStamped is writeAll for a user's change. The receipt has a version for each of the drafts given.
func (a *author) writeStamped(p pen, by order.Program, drafts []folder.Draft) (*Receipt, error) {
	r := a.r
	author := folder.Author{Device: r.self, Rand: r.cfg.Rand, Bulk: p == bulkPen}
	drafts, err := r.archive.tree.Stamp(drafts, author)
	if err = cmp.Or(err, r.unitErr(drafts)); err != nil {
		return new(Receipt), err
	}
	receipt, err := a.writeAll(p, by, drafts)
	asked := receipt.Versions[:0]
	for i, v := range receipt.Versions {
		if !drafts[i].Added {
			asked = append(asked, v)
		}
	}
	receipt.Versions = asked
	return receipt, err
}

// A UnitHold is a folder.UnitHold that is safe for concurrent use.
type UnitHold struct {
	r    *Replica
	hold *folder.UnitHold
}

// HoldUnit has other devices' changes to the unit that a directory is in wait. It returns nil if there is none.
func (r *Replica) HoldUnit(dir folder.DirID) *UnitHold { return r.holdUnit((*folder.Tree).Hold, dir) }

// HoldUnitName only keeps another side of a conflict from taking the unit's name.
func (r *Replica) HoldUnitName(dir folder.DirID) *UnitHold {
	return r.holdUnit((*folder.Tree).HoldName, dir)
}

func (r *Replica) holdUnit(take func(*folder.Tree, folder.DirID) *folder.UnitHold, dir folder.DirID) *UnitHold {
	r.mu.Lock()
	defer r.mu.Unlock()
	if hold := take(r.archive.tree, dir); hold != nil {
		return &UnitHold{r, hold}
	}
	return nil
}

// Loosen lets those changes in. The unit still keeps its name.
func (h *UnitHold) Loosen() { h.change((*folder.Tree).Loosen) }

// LetGo ends the hold.
func (h *UnitHold) LetGo() { h.change((*folder.Tree).LetGo) }

func (h *UnitHold) change(change func(*folder.Tree, *folder.UnitHold)) {
	r := h.r
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.health.err == nil {
		r.archive.tree.SetNow(r.cfg.Now().UnixNano())
		change(r.archive.tree, h.hold)
		r.reconciler.noteBacklog()
	}
}

// noteUnitChores sets the alarm for any, and reports whether they are about to be done.
func (r *Replica) noteUnitChores() bool {
	if !r.archive.tree.HasUnitChores() && !r.reconciler.putOff || r.cfg.Salvage {
		return false
	}
	if !r.reconciler.calm() || r.catchUp.Partial {
		r.alarms[Reconcile].Hopeful = true
		return false
	}
	r.alarms[Reconcile].Within(r.reconciler.restLeft())
	return true
}

// Units and lots may wait by the thousand, and each arrival calls for a look at them all. So after one at more than
// a step of them the device rests, for about ten times as long as that has taken, but no longer than a person would wait.
const restPerUnit, longestUnitRest = 100 * time.Microsecond, 2 * time.Second

// restLeft allows for a clock that has been set back.
func (rc *reconciler) restLeft() time.Duration {
	if left := rc.tendAt.Sub(rc.r.cfg.Now()); left > 0 && left <= longestUnitRest {
		return left
	}
	return 0
}

// tendUnlessResting is tendUnits, or else leaves that for noteUnitChores to call for.
func (rc *reconciler) tendUnlessResting() error {
	rc.putOff = rc.restLeft() > 0
	if rc.putOff {
		return nil
	}
	err := rc.tendUnits()
	if cost := rc.r.archive.tree.ReviewCost(); cost > step {
		rc.tendAt = rc.r.cfg.Now().Add(min(time.Duration(cost)*restPerUnit, longestUnitRest))
	}
	return err
}

// tendUnits does the chores of units. It lets go of the lock meanwhile.
func (rc *reconciler) tendUnits() error {
	r, tree := rc.r, rc.r.archive.tree
	rc.tending = true
	defer func() { rc.tending = false }()
	if tree.HasUnsplit() && r.health.writable() == nil { // To end a unit would take its files' other names too.
		if err := r.author.splitOldLinks(); err != nil {
			return err
		}
	}
	for again := true; again && r.health.writable() == nil; {
		again = false
		due := sync.OnceValue(r.unitsStillDue)
		for _, id := range tree.UnitsToReview() {
			if due()[id] || r.lacksOfUnit(id, func() { r.mu.Pace() }) {
				r.alarms[Reconcile].Hopeful = true
				continue
			}
			drafts, later, err := tree.UnitChore(id, r.caretaker())
			if later {
				r.alarms[Reconcile].Later()
			}
			if err == nil && len(drafts) > 0 {
				again, rc.tended = true, rc.tended+1
				if err = r.secureFetched(drafts); err == nil {
					err = rc.write(drafts)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return rc.refill()
}

// refill puts back what deletions have taken from directories that have outlived them. It lets go of the lock meanwhile.
func (rc *reconciler) refill() error {
	r, tree := rc.r, rc.r.archive.tree
	for _, id := range tree.DirsToRefill() {
		drafts, later := tree.Refill(id, r.caretaker())
		if later {
			r.alarms[Reconcile].Later()
		}
		drafts, err := tree.Stamp(drafts, folder.Author{Device: r.self, Rand: r.cfg.Rand, Bulk: true})
		if err == nil && len(drafts) > 0 {
			rc.tended++
			err = rc.write(drafts)
		}
		if err != nil {
			tree.ReviewRefillsAgain()
			return err
		}
	}
	return nil
}

// hasUnits reports whether a barrier covers the copies of units that what has come calls for. If this
// device has made some, so may its peers have, and they are asked again.
func (t *Receipt) hasUnits(r *Replica) bool {
	rc, b := &r.reconciler, t.barrier
	if rc.tending || r.noteUnitChores() {
		return false
	}
	if b.tended == rc.tended {
		return true
	}
	b.tended, b.ping, b.answered = rc.tended, r.peers.ping(), false
	t.addOwed(r)
	return b.fetched(r)
}

// An empty file says that an index has no units from before format 4.
func adoptedName(tenure [8]byte) string { return path.Join(store.IndexDir(tenure), "units") }

// adoptUnits upgrades the units of an older home, before the device meets anyone. A full disk
// puts off their copies, and other devices' changes to them wait meanwhile.
func (r *Replica) adoptUnits() error {
	name := adoptedName(r.cfg.Tenure)
	if r.cfg.Salvage {
		return nil
	} else if _, err := disk.ReadFile(r.cfg.Disk, name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = r.author.splitOldLinks() // Or tendUnits does, before it copies any.
	r.archive.tree.AdoptUnits()
	r.index.touch()
	if r.health.writable() != nil {
		return nil
	}
	err := r.reconciler.tendUnits()
	if err == nil && r.reconciler.tended > 0 {
		err = r.store.Commit(lane.Bulk)
	}
	if err == nil {
		err = store.Touch(r.cfg.Disk, name)
	}
	if store.IsFull(err) {
		return nil
	}
	return err
}
