package catchup

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// A device that a member has invited is filled once every member has answered, even if none is left. One that a
// standby has admitted may never have met a device with the folder, and would then take it to be empty.

// AwaitsFolder reports whether the device came in by a rescue, and has yet to be given the folder.
func (m *Machine) AwaitsFolder(h *Holdings) bool {
	return !m.Filled && m.Joined && h.Members.Rescued(h.Copies.Self)
}

// unwitnessed reports whether all who have answered such a device may be as empty as it is.
func (m *Machine) unwitnessed(h *Holdings, s *Scene) bool {
	// An older member that has something may claim nothing only because it waits for this device's headers.
	witness := func(s Source) bool {
		return s.Sound || !h.cameByRescue(s.ID) && len(s.Headers.Minus(h.own(s.Headers.Intersect(h.headers())))) > 0
	}
	return m.AwaitsFolder(h) && m.witnessed == 0 && !slices.ContainsFunc(s.Sources, witness)
}

// cameByRescue reports whether a standby has admitted a device, or one of its sponsors.
func (h *Holdings) cameByRescue(id circle.DeviceID) bool {
	for range h.Members.Len() {
		d, known := h.Members.Device(id)
		if !known || d.Sponsor == id || h.Members.Rescued(id) {
			return known && h.Members.Rescued(id)
		}
		id = d.Sponsor
	}
	return false
}

// AcceptFolder fills such a device with what it has. It has lost nothing, so it doubts nothing.
func (m *Machine) AcceptFolder(h *Holdings) Due {
	if !m.AwaitsFolder(h) {
		return 0
	}
	m.Filled, m.owed = true, h.Log.Frontier.Dots()
	return Wake | Record
}

// unmarked returns the unsure saves that no known member has, if another device has come in by a rescue. That one
// passes on no mark that it has from an inventory, so any of them may have been synced.
func (m *Machine) unmarked(h *Holdings) causal.Set {
	saves := m.unsure.Intersect(h.Tree.Waiting).Minus(h.Firm.Empty()).Minus(h.Firm.Waived()).Minus(h.Firm.Spared())
	rescued := func(d circle.Device) bool { return d.ID != h.Copies.Self && h.Members.Rescued(d.ID) }
	if len(saves) == 0 || !slices.ContainsFunc(h.Members.Machines(), rescued) {
		return nil
	}
	return h.unheld(saves.Minus(h.Undurable()))
}
