package catchup

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// This file has what commands tell the user.

// CatchingUp reports whether the device may lack something that it cannot get from the peers in reach, or
// has yet to hear from them.
func (m *Machine) CatchingUp(h *Holdings) bool { return m.Behind() || m.Stalled(h) }

// Incomplete reports whether the store is known to lack files: it has not caught up, or has lost envelopes.
func (m *Machine) Incomplete(h *Holdings) bool {
	absent := h.unarrived()
	absent = absent.Minus(h.Tree.Expected(absent))
	lost := len(h.Headless) + len(m.Nameless(h)) + len(m.Forfeited(h)) + len(h.Damaged.Intersect(h.Tree.Waiting))
	return !m.Filled || m.Partial || len(absent)+lost > 0
}

// Imperilled returns this device's saves that have lost their content here and have no known copy, and
// that have not been given up: a member that has yet to answer may have them.
func (m *Machine) Imperilled(h *Holdings) causal.Set {
	dots := m.erased.Union(h.Damaged).Intersect(h.Firm.Waiting())
	if len(dots) == 0 {
		return nil
	}
	dots = dots.Minus(h.Firm.Waived()).Minus(h.Firm.Empty()).Minus(h.Firm.Spared()).Minus(h.Stranded)
	return h.own(h.unheld(dots.Minus(h.Undurable())))
}

// OutOfReach returns the current files that have lost their content here, and that no member in reach can give back.
func (m *Machine) OutOfReach(h *Holdings) causal.Set {
	current := h.Tree.Files.Union(h.Tree.Waiting.Minus(h.Firm.Waived()).Minus(h.Firm.Spared()))
	dots := m.erased.Union(h.Damaged).Intersect(current).Minus(h.Firm.Empty())
	dots = dots.Minus(h.Copies.Content).Minus(h.Undurable())
	return dots.Minus(h.Offered(dots))
}

// GiveUp takes saves that were lost before they were synced. They count until the user has been told.
func (m *Machine) GiveUp(dots causal.Set) Due {
	if m.Untold.Includes(dots) {
		return 0
	}
	m.Untold = m.Untold.Union(dots)
	return Record
}

// Lost returns those that have not turned up since.
func (m *Machine) Lost(h *Holdings) causal.Set {
	return m.Untold.Intersect(h.Firm.Waiting()).Union(m.Untold.Intersect(h.Disproved))
}

// Told says that the user has heard of the Lost.
func (m *Machine) Told() Due {
	if len(m.Untold) == 0 {
		return 0
	}
	m.Untold = nil
	return Record | SaveIndex
}

// Harmless returns the damaged moves and touches that give no file its bytes. Those that they
// were made on may since have been replaced, and if not are damaged themselves.
func (h *Holdings) Harmless() causal.Set {
	return h.Damaged.Intersect(h.Tree.Shown).Minus(h.Tree.Files).Minus(h.Missing).Minus(h.Stranded)
}

// Forsaken returns the files whose content no member is known to have. They stay until a user replaces them.
func (h *Holdings) Forsaken() causal.Set {
	waiting := h.Firm.Waiting() // A synced file stays in effect though an old disk of its author's has waived it.
	return h.unheld(h.Tree.Files.Union(h.Damaged.Intersect(waiting)).Minus(h.Firm.Waived().Intersect(waiting)))
}

// AboutToWaive reports whether a save is: one of this device's, or one among the forsaken whose author
// is in reach. A placeholder takes its renames along as it leaves the folder.
func (m *Machine) AboutToWaive(h *Holdings, inReach []circle.DeviceID, forsaken causal.Set) bool {
	byMembers := func(dots causal.Set) causal.Set { return folder.WrittenBy(h.Tree, dots, h.Members.Live) }
	waiting := h.Firm.Waiting()
	return len(h.own(m.Inquire(h, inReach).near.Intersect(waiting))) > 0 ||
		len(inReach) == len(h.Copies.Peers) && len(byMembers(forsaken.Intersect(waiting)))+len(h.Orphans()) > 0 ||
		len(h.Tree.Shown.Intersect(waiting).Minus(h.Firm.Placeholders())) > 0
}
