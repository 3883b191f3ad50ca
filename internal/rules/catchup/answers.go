package catchup

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Members answer one at a time, and the device may be switched off in between. So each answer is kept,
// for as long as the question is the same.

// about reports whether the members and the checkpoints are still those of the questions.
func (a *Answers) about(h *Holdings) bool {
	return a.Epoch == h.Members.Epoch() && a.Covered == h.Log.Covered().Len()
}

// askAgain is called when the device has a new question.
func (m *Machine) askAgain() { m.asked, m.Answers = nil, Answers{} }

// Asked reports whether a member has supplied all its headers in this run.
func (m *Machine) Asked(id circle.DeviceID) bool { return slices.Contains(m.asked, id) }

// Unasked returns the members that have yet to answer. One that is online must do so afresh.
func (m *Machine) Unasked(h *Holdings, online []circle.DeviceID) (ids []circle.DeviceID) {
	answered := slices.Concat(m.Answers.Spent, m.answeredAfar(h))
	for _, p := range h.Copies.Peers {
		if !m.Asked(p.ID) && (!slices.Contains(answered, p.ID) || slices.Contains(online, p.ID)) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// MembersChanged is called in each new epoch. admitted says that this device has just let the new member in.
func (m *Machine) MembersChanged(h *Holdings, admitted bool) Due {
	// A device that is gone may have handed its copies to one that had answered.
	m.Answers, m.Carried = Answers{}, Carried{}
	return m.Lone.review(h, admitted)
}

// mayAskAgain reports whether the next start would reopen a question that has ended.
func (m *Machine) mayAskAgain(h *Holdings) bool {
	return len(m.Erased)+len(m.Unsure)+len(h.unarrived()) > 0
}

// noteAnswers keeps the answers that the next run can trust without the members' reports, which a kill
// would lose: those of members that have nothing left to give.
func (m *Machine) noteAnswers(h *Holdings) {
	a := &m.Answers
	if !m.Asking(h) && !m.mayAskAgain(h) {
		a.Spent, a.Vouched = nil, nil
	} else {
		sought := m.erased.Union(m.wanted(h)).Minus(h.Copies.Content)
		a.Spent = slices.DeleteFunc(a.Spent, m.Asked)
		for _, p := range h.Copies.Peers {
			if m.Asked(p.ID) && len(sought.Intersect(p.Content))+len(h.Firm.Pending().Intersect(p.Firm)) == 0 {
				a.Spent = append(a.Spent, p.ID)
			}
		}
	}
	for i := range a.Denials {
		denied := &a.Denials[i].Versions
		*denied = h.unheld(denied.Intersect(h.Firm.Pending().Minus(h.Firm.Waived()).Union(h.Headless).Union(h.Hearsay)))
	}
	a.Denials = slices.DeleteFunc(a.Denials, func(d Denial) bool { return len(d.Versions) == 0 })
	if len(a.Spent)+len(a.Vouched)+len(a.Denials) == 0 && a.Serial == 0 {
		*a = Answers{}
	} else {
		a.Epoch, a.Covered = h.Members.Epoch(), h.Log.Covered().Len()
	}
}

func (a *Answers) deny(by circle.DeviceID, dots causal.Set) {
	i := slices.IndexFunc(a.Denials, func(d Denial) bool { return d.By == by })
	if i < 0 {
		i, a.Denials = len(a.Denials), append(a.Denials, Denial{By: by})
	}
	a.Denials[i].Versions = a.Denials[i].Versions.Union(dots)
}

// deniedBy returns those of some versions that a member has denied.
func (m *Machine) deniedBy(h *Holdings, by circle.DeviceID, among causal.Set) (denied causal.Set) {
	if q := m.ownQuestion(h); slices.Contains(q.Answered, by) {
		denied = among.Intersect(q.Versions).Minus(q.Held)
	}
	return denied.Union(m.Answers.deniedBy(by, among))
}

// deniedBy leaves out the answers that have been carried here, which last only as long as their question.
func (a *Answers) deniedBy(by circle.DeviceID, among causal.Set) causal.Set {
	for _, d := range a.Denials {
		if d.By == by {
			return among.Intersect(d.Versions)
		}
	}
	return nil
}
