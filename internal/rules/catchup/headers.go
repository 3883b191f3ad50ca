package catchup

import "lockbox/internal/rules/causal"

// This file compares the headers that a store has with those that it has had. Bytes would not do: a
// rewrite shortens a segment on purpose, and nothing says whether a member has given lost bytes back.

// Findings is what else a start has found.
type Findings struct {
	// Copy says that the home is not the very one that was written, as after a restore from a backup.
	Copy bool
	// Rebuilt says that there was no index.
	Rebuilt bool
	// Bare says that the store has packs or checkpoints, and no header.
	Bare bool
	// Gaps says that marks or checkpoints name versions which the replay did not find.
	Gaps bool
	// Salvage says that the home is only being read, so that nobody will refill it.
	Salvage bool
}

// Weigh is called after the replay. A store that has lost headers is not filled, since there is no
// telling what they replaced.
func (m *Machine) Weigh(h *Holdings, found Findings) {
	m.loaded = true
	unshared := m.Saved.Union(m.Received).Minus(h.kept())
	gone := m.Shared.Union(unshared).Minus(h.headers()).Minus(m.Mended)
	unused := m.Complete && (m.Filled || m.Joined) && len(gone) == 0 // as after a kill in the first save
	m.emptied = found.Bare && !unused && len(h.Copies.Peers) > 0
	fresh := found.Gaps || !m.Gone.Includes(gone)
	if fresh || found.Copy || found.Rebuilt || m.Overcount || !m.Answers.about(h) {
		m.Answers = Answers{}
	}
	if fresh || m.emptied || found.Copy || m.Carried.Epoch != h.Members.Epoch() {
		m.Carried = Carried{} // It may have lost what came with the answers.
	}
	m.Revision = len(m.Carried.Questions)
	m.Gone = gone
	if m.LacksShared(h) && !found.Salvage {
		m.Before = m.Before.Union(m.Shared)
	}
	if h.Alone() {
		m.Saved, m.Replaced = m.Saved.Union(gone), false // Nobody can refill it, so this is damage.
	} else if fresh || m.emptied {
		m.Filled = false
	}
	m.blind = len(m.unsure) > 0 && (m.Unreported || m.Overcount || found.Rebuilt)
	m.Lone.resume(h, found.Copy)
}

// LacksShared reports whether the store lacks a header that it once shared with a member.
func (m *Machine) LacksShared(h *Holdings) bool {
	return len(m.Gone) > 0 && !h.headers().Includes(m.Gone.Intersect(m.Shared).Minus(m.Mended))
}

// Refilling reports whether the store has lost headers that a member may yet give back.
func (m *Machine) Refilling(h *Holdings) bool {
	return !m.Filled && (m.emptied || len(m.Gone) > 0 && !h.headers().Includes(m.Gone))
}

// RolledBack says that a peer has brought a version which this device wrote, and no longer knows.
func (m *Machine) RolledBack() Due {
	m.Joined = false
	if !m.Filled {
		return 0
	}
	m.Filled, m.Carried = false, Carried{}
	m.askAgain()
	return Wake | Record
}

// Mend says that some versions are not to be missed: they have been said again, or their loss has been told.
func (m *Machine) Mend(dots causal.Set) Due {
	if len(dots) == 0 {
		return 0
	}
	m.Mended = m.Mended.Union(dots)
	return Record
}

// Nameless returns the changes that were saved here, of which damage has left not even a header, and that the
// refill has not brought back.
func (m *Machine) Nameless(h *Holdings) causal.Set {
	if !m.Filled || m.Replaced {
		return nil
	}
	return m.goneSaves(h)
}

// Forgone is Nameless for those that went with a whole store. The one in its place is sound.
func (m *Machine) Forgone(h *Holdings) causal.Set {
	if !m.Filled || !m.Replaced {
		return nil
	}
	return m.goneSaves(h)
}

func (m *Machine) goneSaves(h *Holdings) causal.Set {
	if len(m.Gone) == 0 {
		return nil
	}
	return m.Gone.Intersect(m.Saved).Minus(m.Mended).Minus(h.headers()).Minus(h.kept())
}

// LostUnshared reports whether the store has lost changes that no member is known to have.
func (m *Machine) LostUnshared(h *Holdings) bool {
	return !m.Shared.Includes(m.goneSaves(h)) || len(m.Forfeited(h)) > 0
}

// Forfeit takes versions that were durable here, in this tenure or an earlier one, and that nobody has
// given back. Their files may have come back at older versions, and nothing says which. So they count as
// damage until a member supplies them, or the user has been told.
func (m *Machine) Forfeit(h *Holdings, dots causal.Set) Due {
	if dots = h.unheardOf(dots); len(dots) == 0 {
		return 0
	}
	m.Forfeits = m.Forfeits.Union(dots)
	return Record
}

// Forfeited returns those that the circle has not had.
func (m *Machine) Forfeited(h *Holdings) causal.Set { return h.unheardOf(m.Forfeits) }

// ToldForfeits says that the user has heard of them.
func (m *Machine) ToldForfeits() Due {
	if len(m.Forfeits) == 0 {
		return 0
	}
	m.Forfeits = nil
	return Record
}

func (h *Holdings) unheardOf(dots causal.Set) causal.Set {
	if len(dots) == 0 {
		return nil
	}
	return dots.Minus(h.kept()).Minus(h.Log.Dead())
}

// noteHeaders adds what has become durable, and forgets what every member has failed to supply.
func (m *Machine) noteHeaders(h *Holdings, online bool) {
	durable, admitted := h.Copies.Frontier.Dots(), h.Log.Frontier.Dots()
	for _, p := range h.Copies.Peers {
		m.Shared = m.Shared.Union(durable.Intersect(p.Headers))
	}
	if h.Alone() && online { // One copy is all that a save can have.
		m.Shared = m.Shared.Union(durable)
	}
	if m.Filled {
		m.Gone = m.goneSaves(h)
		m.Replaced = m.Replaced && len(m.Gone) > 0
		m.Shared = m.Shared.Intersect(admitted)
		m.Received = m.Received.Intersect(admitted)
		m.Saved = m.Saved.Intersect(admitted).Union(m.Gone)
	} else {
		m.Gone = m.Gone.Minus(durable)
	}
	m.Saved = m.Saved.Union(durable.Intersect(h.Written)).Minus(h.Log.Covered())
	m.Received = m.Received.Union(durable).Minus(m.Shared).Minus(m.Saved)
	m.Lone.Withheld = m.Lone.Withheld.Minus(h.Log.Dead())
	m.Firm = m.Firm.Union(h.firmOf(durable.Minus(m.Firm))).Intersect(m.Shared)
	m.Mended = m.Mended.Minus(durable)
	if m.Claim.Whole() && online { // Programs are given those, so nothing that the store has lost came after them.
		m.Before = m.Before.Minus(m.Before.Intersect(h.Tree.Files).Intersect(h.Copies.Content))
	}
}

// firmOf returns those of some versions that have a mark, or a checkpoint's word, or have settled and need no content.
// The rest of the settled went under a successor, and may never have had two copies.
func (h *Holdings) firmOf(dots causal.Set) causal.Set {
	dots = dots.Minus(h.Firm.Pending())
	vouched := dots.Intersect(h.Log.Covered()).Minus(h.Log.Pending())
	empty := dots.Intersect(h.Tree.Shown).Minus(h.Tree.Files).Union(dots.Intersect(h.Tree.Strikes))
	return dots.Intersect(h.Copies.Firm).Union(vouched).Union(empty)
}
