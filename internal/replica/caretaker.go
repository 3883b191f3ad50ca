package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// This file tells the chores of units whose work may yet be completed. A removed device's still
// comes by `recover`, here or on another member.

func (r *Replica) caretaker() folder.Caretaker {
	coming := map[circle.DeviceID]bool{} // It is asked often, and reads all that is waiting.
	return folder.Caretaker{
		Rand:     r.cfg.Rand,
		Now:      r.cfg.Now().UnixNano(),
		Pause:    func() { r.mu.Pace() },
		Writing:  func(d causal.Dot) bool { return r.author.written.Has(d) },
		HasHeard: r.hasHeadersOf,
		HasAllBy: r.hasAllBy,
		HaveHad:  r.haveHad,
		Presence: func(id circle.DeviceID) folder.Presence {
			switch {
			case r.cfg.Salvage:
				return folder.Gone
			case id == r.self:
			case r.log.Live(id) && slices.Contains(r.peers.onlineIDs(), id):
				return folder.Present
			case r.log.Live(id):
				return folder.Away
			}
			if _, known := coming[id]; !known {
				coming[id] = r.hasWorkComing(id)
			}
			if !coming[id] {
				return folder.Gone
			}
			r.alarms[Reconcile].Hopeful = true
			return folder.Away
		},
	}
}

// hasHeadersOf reports whether a member is in reach, and this device has all its headers.
func (r *Replica) hasHeadersOf(id circle.DeviceID) bool {
	for f := range r.peers.flows() {
		if f.session.peer == id && f.reported() && r.archive.log.Frontier.Dots().Includes(f.report.Headers) {
			return true
		}
	}
	return false
}

// hasWorkComing reports whether the depot or a member has, or may have, what some of a removed device's changes wait for.
// This device's own count too, if they have come back to it after the loss of its store.
func (r *Replica) hasWorkComing(id circle.DeviceID) bool {
	a := &r.archive
	waiting := a.firm.Waiting()
	if id == r.self {
		waiting = waiting.Intersect(a.returned)
	} else if items, _ := r.leftBy(id); len(items)+len(r.leftUnread(id)) > 0 {
		return true
	}
	waiting = folder.WrittenBy(a.tree, waiting.Minus(a.firm.Waived()), func(by circle.DeviceID) bool { return by == id })
	if len(waiting) == 0 {
		return false
	}
	hopeless, _ := r.hopeless()
	return !hopeless.Includes(waiting) || !r.knowsDepot()
}

func (r *Replica) knowsDepot() bool {
	return (r.depot.told || !r.cfg.MayHaveDepot) && !r.depot.expected || r.depot.collected()
}

// hasAllBy reports whether no more can turn up of what a device that is gone has written.
func (r *Replica) hasAllBy(id circle.DeviceID) bool {
	all := r.knowsDepot()
	for _, p := range r.book.Peers {
		all = all && r.hasHeadersOf(p.ID)
	}
	if all = all || id == r.self || r.cfg.Salvage; !all {
		r.alarms[Reconcile].Hopeful = true
	}
	return all
}

// haveHad is as in folder.Caretaker.
func (r *Replica) haveHad(dots causal.Set, known func(circle.DeviceID) bool) (members []circle.DeviceID, all bool) {
	a := &r.archive
	for _, p := range r.book.Peers {
		if known(p.ID) || p.Showable().Includes(dots) && a.log.Frontier.Dots().Includes(p.Headers) &&
			len(folder.WrittenBy(a.tree, p.Headers.Intersect(a.tree.Waiting), func(by circle.DeviceID) bool { return by == p.ID })) == 0 {
			members = append(members, p.ID)
		} else {
			r.alarms[Reconcile].Hopeful = true
		}
	}
	return members, len(members) == len(r.book.Peers)
}
