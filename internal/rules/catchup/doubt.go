package catchup

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A device that lacks headers doubts everything. One that has them, but has lost a disk, may have lost
// the only mark of a synced save, which now waits here as if it were unsynced. It doubts just the names
// that such versions would change. They are of two kinds:
//
//   - The erased lost their content with all the packs, or are known to have been here. Each is in doubt
//     until it is back, or every member has said that it lacks it.
//   - The unsure were merely waiting when a refill ended. They are in doubt while the members have content
//     to give, or a save to waive, that may let them show. The device is gathering them until every member
//     in reach has been heard.

// namesAtOnce is about how many versions one call of Hidden reads.
const namesAtOnce = 128

// Doubting reports whether there is any such doubt.
func (m *Machine) Doubting() bool { return len(m.erased)+len(m.unsure) > 0 }

// Resume takes up the doubts of the Memory, and those that an index of format 3 has kept.
func (m *Machine) Resume(erased, unsure causal.Set) {
	m.erased = m.erased.Union(m.Erased).Union(erased)
	m.unsure = m.unsure.Union(m.Unsure).Union(unsure)
}

// PacksErased is called when a store has been loaded that has lost its packs. A version that now
// waits may have been synced, if its marks had yet to become durable. A later waiver does
// not excuse it, even at the next start, since that may come from an old disk of its author's.
func (m *Machine) PacksErased(h *Holdings) {
	lost := h.Damaged.Union(h.waiting().Minus(h.Firm.Waived()))
	if !m.erased.Includes(lost) {
		m.askAgain()
	}
	m.erased = m.erased.Union(lost)
}

// Suspect takes versions that this device wrote, or knew to be firm, before it lost them.
// Those that now wait may have been synced, though only a member that is away knows so.
func (m *Machine) Suspect(h *Holdings, dots causal.Set) {
	m.erased = m.erased.Union(dots.Intersect(h.waiting()).Minus(h.Firm.Waived()))
}

// FoundDamaged says that some versions have failed a check, and so were not merely erased.
func (m *Machine) FoundDamaged(dots causal.Set) { m.erased = m.erased.Minus(dots) }

// Refetching returns the erased versions as of the last Review.
func (m *Machine) Refetching() causal.Set { return m.erased }

// stillErased returns those that have yet to come back, or to take effect again.
func (m *Machine) stillErased(h *Holdings) causal.Set {
	if len(m.erased) == 0 {
		return nil
	}
	return m.erased.Intersect(h.Damaged).Union(m.erased.Intersect(h.waiting())).Union(m.unvouched(h))
}

// unvouched returns those that are pending, and whose content is not in the report.
func (m *Machine) unvouched(h *Holdings) causal.Set {
	return m.erased.Intersect(h.Firm.Pending()).Minus(h.Copies.Content)
}

// endDoubts is told whether every member has answered.
func (m *Machine) endDoubts(h *Holdings, s *Scene, everyone bool) (due Due) {
	if m.gathering {
		// A bare header waits on the members too, and so they have not shown it.
		if more := h.Tree.Waiting.Minus(h.Missing).Minus(m.unsure); len(more) > 0 {
			m.unsure, due = m.unsure.Union(more), Record|SaveIndex
		}
		m.gathering = m.Starting || s.Probing()
	}
	if !m.Doubting() {
		return due
	}
	more := func() bool { return m.moreToShow(h, everyone) }
	if m.unsure = m.unsure.Intersect(h.Tree.Waiting); len(m.unsure) > 0 && !m.gathering && !more() {
		m.unsure = m.unsure.Intersect(h.behindLost())
	}
	// What every member lacks is damage from now on, unless its successor may be on the way.
	if m.erased = m.stillErased(h); everyone && len(m.erased) > 0 {
		ended, heldUp := h.unheld(m.erased.Minus(h.Undurable())), m.heldUp(h)
		if len(heldUp) > 0 && more() {
			ended = ended.Minus(heldUp)
		} else if len(heldUp) > 0 { // Nobody waives a save while this device says that it doubts.
			ended = ended.Union(heldUp)
			m.unsure = m.unsure.Union(heldUp.Intersect(h.behindLost()))
		}
		if len(ended) > 0 {
			m.erased = m.erased.Minus(ended)
			due |= Wake
		}
	}
	if !m.Doubting() {
		m.names, m.blind = folder.Unshown{}, false
		due |= Wake | SaveIndex
	}
	return due
}

// heldUp returns the erased versions that wait for others, and not for content of their own.
func (m *Machine) heldUp(h *Holdings) causal.Set {
	waiting := m.erased.Intersect(h.Tree.Waiting)
	replaced := waiting.Intersect(h.Firm.Spared()).Union(waiting.Intersect(h.Log.Dead()))
	return waiting.Intersect(h.Copies.Content).Union(replaced)
}

// behindLost returns the versions that may have their content, and wait for a save that nobody holds.
// Its author, if that is a member, will waive it.
func (h *Holdings) behindLost() causal.Set {
	none := h.unheld(h.Firm.Waiting().Minus(h.Firm.Empty()))
	lost := folder.WrittenBy(h.Tree, none.Minus(h.Firm.Waived()).Minus(h.Firm.Spared()), h.Members.Live)
	return h.Firm.Behind(lost).Minus(none)
}

// wanted returns the waiting versions whose content this device means to fetch. Those that it
// has put off, since they are replaced, count too: their successors may be lost. So do those that
// do not fit, except on a new device, which never held them and may never have room.
func (m *Machine) wanted(h *Holdings) causal.Set {
	dots := h.Lacking().Union(h.Wanted.History)
	if !m.Joined {
		dots = dots.Union(h.Wanted.Unfit)
	}
	return dots.Intersect(h.waiting())
}

// moreToShow reports whether versions are about to show, or a member has, or may have, content that
// this device waits for.
func (m *Machine) moreToShow(h *Holdings, everyone bool) bool {
	wanted := m.wanted(h)
	synced := h.Tree.Waiting.Intersect(h.Firm.KnownSynced()).Minus(h.Firm.Empty())
	elsewhere := !everyone && (len(synced) > 0 || m.blind && len(wanted.Minus(h.Firm.Waived())) > 0 || len(m.unmarked(h)) > 0)
	return h.Advancing() || h.Staging || elsewhere || !h.unheld(wanted).Includes(wanted)
}

// misleads reports whether a peer that refills from this device would serve what this one doubts. The
// folder here can be right before the report has the content that made it so. And that peer is told
// which saves are known to be synced, but not that a third member has the content of others.
// What nobody has does not count, or it would never be waived.
func (m *Machine) misleads(h *Holdings) bool {
	if len(m.erased.Intersect(h.Tree.Waiting))+len(m.unvouched(h).Minus(h.Firm.Placeholders())) > 0 {
		return true
	} else if h.Firm.KnownSynced().Includes(m.unsure) {
		return false
	}
	lacking := h.Lacking().Intersect(h.waiting())
	return !h.unheld(lacking).Includes(lacking)
}

// Stalled reports whether some doubt needs a member that is out of reach.
func (m *Machine) Stalled(h *Holdings) bool {
	if len(m.unsure) > 0 {
		if wanted := m.wanted(h); len(wanted) > 0 && len(wanted.Intersect(h.coming())) == 0 {
			return true
		} else if len(m.unmarked(h).Minus(h.Fetching())) > 0 {
			return true
		}
	}
	left := m.stillErased(h).Minus(h.Tree.Past)
	return !h.Offered(left).Includes(left)
}

// coming returns the current versions whose content a peer in reach can supply.
func (h *Holdings) coming() causal.Set {
	lacking := h.Lacking()
	return h.Offered(lacking).Union(lacking.Intersect(h.Fetching()))
}

// Overdue returns the waiting versions that were put off as history, once none of their successors
// is coming. History may never fit, and a doubt would last as long.
func (m *Machine) Overdue(h *Holdings) causal.Set {
	waiting := h.waiting()
	if putOff := h.Wanted.History.Intersect(waiting); len(putOff) > 0 && len(h.coming().Intersect(waiting)) == 0 {
		return putOff
	}
	return nil
}

// Hidden are the waiting versions that may have been synced.
type Hidden struct {
	Versions causal.Set
	// Unread says that some have yet to be read, which further calls of Machine.Hidden do.
	Unread bool

	nameless bool
	names    *folder.Unshown
}

// Hidden learns the names of a few at each call.
func (m *Machine) Hidden(h *Holdings) Hidden {
	found := Hidden{Versions: m.erased.Union(m.unsure).Intersect(h.Tree.Waiting), names: &m.names}
	if len(found.Versions) == 0 {
		m.names = folder.Unshown{}
		return Hidden{}
	}
	weight := 0
	for dot := range found.Versions.Minus(m.names.Noted).All() {
		v := h.Tree.Get(dot)
		if weight >= namesAtOnce || v == nil {
			found.Unread, found.nameless = true, true
			return found
		}
		m.names.Note(h.Tree, v)
		weight += 1 + 2*len(v.Replaces)
	}
	// One that has been replaced would show nothing by itself.
	found.nameless = len(found.Versions.Intersect(m.names.Nameless).Minus(h.Firm.Spared())) > 0
	return found
}

// Changes reports whether one of them may change what is at a path, which starts at dir.
func (x Hidden) Changes(tree *folder.Tree, dir folder.DirID, path string, scope folder.Scope) bool {
	return len(x.Versions) > 0 && (x.nameless || x.names.Changes(x.Versions, tree.At(dir), path, scope))
}

// Replaces reports whether one of them may replace v.
func (x Hidden) Replaces(tree *folder.Tree, v *folder.Version) bool {
	return len(x.Versions) > 0 && tree.Outdated(v) && (x.nameless || x.names.Replaces(x.Versions, v))
}

// Ending reports whether a doubt may be about to end, so that a reader should wait.
func (m *Machine) Ending(h *Holdings, waits Waits) bool {
	return m.gathering || h.Advancing() || waits.Expects(h.waiting())
}

// OutlivesRemoval reports whether some drafts remove a file that shows by a move alone, while a checkpoint
// has yet to bring the edit that was moved. That would outlive the removal, under its old name.
func (h *Holdings) OutlivesRemoval(drafts []folder.Draft) bool {
	coming := func(need causal.Dot) bool { return h.Missing.Has(need) && h.Tree.Get(need) == nil }
	for i := range drafts {
		for _, ref := range drafts[i].Replaces {
			v := h.Tree.Named(ref)
			moved := v != nil && v.Role == folder.Move && v.File != drafts[i].File
			if moved && slices.ContainsFunc(v.Needs, coming) && len(h.editsUnder(v)) == 0 {
				return true
			}
		}
	}
	return false
}
