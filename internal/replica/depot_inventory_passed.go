package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/inventory"
)

// This file looks again at what an inventory has passed over: at a unit when it has lost a file, and at the rest when kept files have left the folder.

// reviewing is a series' part in that, for one session.
type reviewing struct {
	// gone has the kept contents that are known to have left the folder. freed has their bytes, less those that have been chosen since.
	gone  causal.Set
	freed int64
}

// notePassed notes an item that has not been chosen.
func (s *DepotSession) notePassed(w *stockWork, it inventory.Item) {
	policy := s.r.policy(w)
	if policy.Alone { // Nothing else has it.
		w.Short.AddAll(it.Dots)
	}
	if policy.Wants(it) && policy.Admits(it) {
		w.Crowded.AddAll(it.Dots)
	}
	s.passUnit(w, it, false)
}

// passUnit notes an item that is not kept, if it is a unit and should be.
func (s *DepotSession) passUnit(w *stockWork, it inventory.Item, partial bool) {
	if it.Unit && s.r.policy(w).Wants(it) {
		w.Passed = slices.DeleteFunc(w.Passed, func(p inventory.Passed) bool { return len(p.Dots.Intersect(it.Dots)) > 0 })
		w.Passed = append(w.Passed, inventory.Passed{Dots: it.Dots, Partial: partial})
	}
}

// retryRefused has what the depot had no room for tried again, if more can be had now.
func (s *DepotSession) retryRefused(w *stockWork) {
	if !w.refused {
		return
	}
	room := s.reachableRoom()
	w.roomThen = min(w.roomThen, room)
	if room > w.roomThen+w.Quota/16 {
		w.refused = false
		w.tried.RemoveAll(w.Short)
	}
}

// reopenUnits has those judged afresh that have lost a file or come to be whole. What is moved out of a unit is copied and deleted.
func (s *DepotSession) reopenUnits(w *stockWork, here causal.Set) {
	tree := s.r.archive.tree
	w.Passed = slices.DeleteFunc(w.Passed, func(p inventory.Passed) bool {
		dots := p.Dots.Minus(w.Kept)
		if len(dots) > 0 && tree.Kept.Includes(dots.Minus(tree.Files)) && (!p.Partial || !here.Includes(dots)) {
			return false
		}
		w.Judged = w.Judged.Minus(dots)
		w.tried = w.tried.Minus(dots.Intersect(w.Short))
		w.Short = w.Short.Minus(dots)
		return true
	})
}

// chooseAgain returns the crowded items that fit now, beside those that have just been chosen. It lets go of the lock meanwhile.
func (s *DepotSession) chooseAgain(w *stockWork, chosen []inventory.Item, here causal.Set) []inventory.Item {
	if len(w.Crowded) == 0 {
		return nil
	}
	r, tree, policy := s.r, s.r.archive.tree, s.r.policy(w)
	gone := w.Kept.Minus(tree.Files).Minus(w.gone)
	w.gone.AddAll(gone)
	bytes, known := r.sizeOfContents(gone)
	if !known {
		bytes = w.Quota
	}
	for _, it := range chosen {
		bytes -= it.Size
	}
	w.freed = max(0, w.freed+bytes)
	if policy.IsSmall(w.freed) {
		return nil
	}
	w.freed = 0
	current, _ := r.sizeOfContents(w.Kept.Union(w.tried).Union(dotsOfItems(chosen)).Intersect(tree.Files))
	if current >= w.Quota/2 {
		return nil
	}
	items := policy.ChooseAgain(s.itemsOf(w, w.Crowded.Intersect(here).Minus(w.Kept)), current)
	dots := dotsOfItems(items)
	w.Crowded.RemoveAll(dots)
	w.Judged.RemoveAll(dots)
	return items
}

// sizeOfContents reports false if some have been forgotten. It lets go of the lock meanwhile.
func (r *Replica) sizeOfContents(dots causal.Set) (bytes int64, known bool) {
	count := 0
	for v := range r.each(dots) {
		bytes, count = bytes+v.Content.Size, count+btoi(v.Kind != folder.Stub)
	}
	return bytes, count == dots.Len()
}
