package catchup

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// A rest is a later state of a file of which a part shows. One by a former member keeps readers from that part
// until every member has denied it. It is not waived then: what follows it may delete the original of a copy.

// UndeniedRests returns the rests among some waiting versions that a member has yet to deny.
func (m *Machine) UndeniedRests(h *Holdings, among causal.Set) (rests causal.Set) {
	denied := among
	for _, p := range h.Copies.Peers {
		denied = m.Answers.deniedBy(p.ID, denied)
	}
	for v := range h.Tree.Each(among.Minus(denied).Minus(h.Firm.Placeholders())) {
		if h.Tree.OutgrowsPart(v) {
			rests.Add(v.Dot)
		}
	}
	return rests
}

// unsettledRests returns the rests of former members that the members are to be asked for.
func (m *Machine) unsettledRests(h *Holdings) causal.Set {
	former := func(id circle.DeviceID) bool { return !h.Members.Live(id) }
	waiting := folder.WrittenBy(h.Tree, h.Firm.Waiting().Intersect(h.Tree.Waiting).Minus(h.Firm.Waived()), former)
	if h.Staging || len(waiting) == 0 {
		return nil
	}
	return m.UndeniedRests(h, h.unheld(waiting).Minus(h.Fetching()).Minus(h.Undurable()))
}

// NoteRests puts them in the question that is carried to the members, and reports whether there are any.
// It reads each lost edit of a former member, which is too slow for every Review.
func (m *Machine) NoteRests(h *Holdings) bool {
	m.rests = m.unsettledRests(h)
	return len(m.rests) > 0
}

// settleRests keeps every member's denial of those that are lost.
func (m *Machine) settleRests(h *Holdings, rests, lost causal.Set) Due {
	lost = rests.Intersect(lost)
	if len(lost) == 0 {
		return 0
	}
	for _, p := range h.Copies.Peers {
		m.Answers.deny(p.ID, lost)
	}
	return Record
}
