package judge

import (
	"slices"
	"time"

	"lockbox/test/trace"
)

// mayCarry reports whether depots could have taken a change from a node to a peer, and then
// the peer's word back, all within a span.
func (j *judge) mayCarry(node, peer string, s trace.Span) bool {
	t := s.Start
	for _, caller := range []string{node, peer, node} {
		moments := j.moments(t, s.End)
		i := slices.IndexFunc(moments, func(t time.Duration) bool {
			return slices.ContainsFunc(j.Hubs, func(hub string) bool { return !j.apart(caller, hub, t, t) && !j.apart(hub, caller, t, t) })
		})
		if i < 0 || !j.Depots {
			return false
		}
		t = moments[i]
	}
	there := j.spreads(node, peer, s.Start, s.End)
	return there <= s.End && j.spreads(peer, node, there, s.End) <= s.End
}

// spreads returns the first moment in from..to at which a node's word could have got to a peer, by
// way of any hubs and members. Otherwise it is Forever.
func (j *judge) spreads(node, peer string, from, to time.Duration) time.Duration {
	told := []string{node}
	for _, t := range j.moments(from, to) {
		for i := 0; i < len(told); i++ {
			for _, other := range slices.Concat(j.Hubs, j.nodes) {
				if !slices.Contains(told, other) && !j.apart(other, told[i], t, t) && !j.apart(told[i], other, t, t) {
					told = append(told, other)
				}
			}
		}
		if slices.Contains(told, peer) {
			return t
		}
	}
	return trace.Forever
}

// mayRestOn reports whether a lost member could have had a part of a deposit that no other has. It
// has none if it was in touch with nobody since the last audit, and another that was audited survives.
func (j *judge) mayRestOn(c *trace.Change, node string, until time.Duration) bool {
	last := j.audit(c.Round - 1)
	if last == nil || !slices.ContainsFunc(viewers(last), func(other string) bool {
		return other != c.Node && !j.cached(other, c.Round) && !j.cached(other, last.Round) && j.lostAt(other, last.End) > until
	}) {
		return true
	}
	lost := j.lostAt(node, c.Start)
	return slices.ContainsFunc(slices.Concat(j.Hubs, j.nodes), func(other string) bool {
		return other != node && !j.apart(other, node, last.End, lost)
	})
}

// inDepot reports whether a depot still owed the members a change at some time, whatever had
// become of its author.
func (j *judge) inDepot(c *trace.Change, until time.Duration) bool {
	if c.DepositedAt == 0 || !j.Depots || j.depotsLost(c, until) {
		return false
	}
	// A lost member may have had what the parcel built on, or may have been the second copy.
	others := slices.DeleteFunc(slices.Clone(j.nodes), func(node string) bool {
		return node == c.Node || j.standing(node, c.DepositedAt).Kind == ""
	})
	if slices.ContainsFunc(others, func(node string) bool {
		m := j.standing(node, c.Start)
		return j.lostAt(node, c.Start) <= until && (!out(m) || !j.hadSeen(c.Node, m, c.Start, c.DepositedAt)) && j.mayRestOn(c, node, until)
	}) {
		return false
	}
	removal := j.removal(c.Node, c.Start)
	return slices.ContainsFunc(others, func(node string) bool {
		asked := func(r trace.Recovery) bool {
			return r.Node == node && r.Of == c.Node && c.End < r.Before && r.Start > c.DepositedAt && r.End <= until
		}
		return j.counted(c.Node, node, c.Start) && (removal == nil || removal.Start > until || slices.ContainsFunc(j.Recoveries, asked))
	})
}

// neverAnswered reports whether no depot answered any recovery of a change's author, though one still has its work.
func (j *judge) neverAnswered(c *trace.Change) bool {
	of := slices.DeleteFunc(slices.Clone(j.Recoveries), func(r trace.Recovery) bool { return r.Of != c.Node })
	return len(of) > 0 && !slices.ContainsFunc(of, func(r trace.Recovery) bool { return !r.StillHeld })
}

// counted reports whether a node had said by time t that another was a member. It then makes slips for it.
func (j *judge) counted(node, other string, t time.Duration) bool {
	return slices.ContainsFunc(j.Sightings, func(s trace.Sighting) bool {
		return s.Node == node && s.End <= t && slices.Contains(values(s.Members), other)
	})
}

// depotsLost reports whether every depot that had to hold a change may have lost its disk. Which
// hubs those were is not on record: one took it, and had to pass it to another site at once.
func (j *judge) depotsLost(c *trace.Change, until time.Duration) bool {
	return slices.ContainsFunc(j.Losses, func(l trace.Loss) bool {
		if !slices.Contains(j.Hubs, l.Node) || !l.Overlaps(c.Start, until) {
			return false
		}
		others := slices.DeleteFunc(slices.Clone(j.Hubs), func(hub string) bool { return hub == l.Node })
		beside := func(hub string) bool { return j.Sites[hub] == j.Sites[l.Node] }
		if abroad := slices.DeleteFunc(slices.Clone(others), beside); len(abroad) > 0 {
			others = abroad
		}
		return len(others) == 0 || slices.ContainsFunc(others, func(hub string) bool {
			took := c.Start <= l.Start+hearing // or else it was down already
			alongside := func(m trace.Loss) bool {
				return m.Node == hub && m.Overlaps(c.Start, until) && m.Start < j.refilled(l) && l.Start < j.refilled(m)
			}
			return slices.ContainsFunc(j.Losses, alongside) || took && j.met(l.Node, hub, c.DepositedAt, hearing) > l.Start
		})
	})
}

// refilled returns when a hub that lost its disk had to have all its parcels again. That may be Forever.
func (j *judge) refilled(l trace.Loss) time.Duration {
	if l.Rot { // Damage is found only when it is read.
		return trace.Forever
	}
	return j.metHubs(l.Node, l.End, copyWithin)
}

// metHubs returns when, from time t on, a hub had reached each of the others for a while.
func (j *judge) metHubs(hub string, t, while time.Duration) time.Duration {
	at := t
	for _, other := range j.Hubs {
		if other != hub {
			at = max(at, j.met(hub, other, t, while))
		}
	}
	return at
}

// collected reports whether, before a read, its device had said that it had collected from a depot
// which had to hold a change. One that may have gone straight to a member need be in none.
func (j *judge) collected(r trace.Read, c *trace.Change) bool {
	asked := func(s trace.Collection) bool {
		return s.Node == r.Node && s.Outcome == trace.OK && s.Round == c.Round && c.DepositedAt < s.Start && s.End < r.Start &&
			slices.ContainsFunc(s.Hubs, func(hub string) bool { return j.metHubs(hub, c.DepositedAt, hearing) < s.Start })
	}
	if c.DepositedAt == 0 || c.Node == r.Node || !slices.ContainsFunc(j.Collections, asked) || j.mayGiveWay(c, r) {
		return false
	}
	waiting := trace.Span{Round: c.Round, Start: c.Start, End: c.DepositedAt}
	recovered := func(s trace.Recovery) bool {
		return s.Node == r.Node && s.Of == c.Node && s.End < r.Start && !s.StillHeld
	}
	return j.inDepot(c, r.End) && (j.member(c.Node, r.End) || slices.ContainsFunc(j.Recoveries, recovered)) &&
		!slices.ContainsFunc(j.peers(c.Call), func(peer string) bool { return j.mayReach(c.Node, peer, waiting) })
}

// told returns when a hub surely knew of an eviction, if it could not have forgotten by time t.
// Otherwise it is Forever. An emptied hub has to ask the others before it serves.
func (j *judge) told(hub string, m *trace.Membership, t time.Duration) time.Duration {
	at := j.met(m.By, hub, m.End, hearing)
	wiped := slices.DeleteFunc(slices.Clone(j.Hubs), func(hub string) bool { return j.wiped(hub, m.Start, t) == nil })
	if m.By != trace.Admin && j.lostAt(m.By, m.Start) < at || len(wiped) >= min(2, len(j.Hubs)) && slices.Contains(wiped, hub) {
		return trace.Forever
	}
	return at
}

// depots checks what hubs kept for evicted devices, and gave them.
func (j *judge) depots() {
	for _, s := range j.Slips {
		if m := j.evictionOf(s.Key, s.Start); m != nil && j.told(s.Hub, m, s.Start) < s.Start-rewrapWithin {
			j.fail(slipKept, s.Round, "%s had one for %s at %v, which was evicted at %v", s.Hub, m.Node, s.Start, m.End)
		}
	}
	for _, h := range j.Handouts {
		if m := j.standing(h.Node, h.End); m.Kind == trace.Evict && j.told(h.Hub, m, h.End) < h.Start {
			j.fail(handedOut, h.Round, "%s answered %s at %v, which was evicted at %v", h.Hub, h.Node, h.End, m.End)
		}
	}
}

// admissions checks how a removed device's changes, whenever made, first got to another. One that
// has seen the removal takes them only from a member, or when its owner asks.
func (j *judge) admissions() {
	byChange := make([][]trace.Arrival, len(j.Changes))
	for _, a := range j.Admissions {
		byChange[a.Change] = append(byChange[a.Change], a)
	}
	for i, admissions := range byChange {
		c := &j.Changes[i]
		for _, a := range admissions {
			source := func(other trace.Arrival) bool { return other.At <= a.At+j.Skew && j.mayAdmit(other, c) }
			if !slices.ContainsFunc(admissions, source) {
				j.fail(takenUnasked, c.Round, "%s took %s at %v", a.Node, describe(c), a.At)
				break
			}
		}
	}
}

// mayAdmit reports whether a node could take a change that no other member had.
func (j *judge) mayAdmit(a trace.Arrival, c *trace.Change) bool {
	m := j.standing(c.Node, a.At+Slack)
	return m.Kind != trace.Evict || !j.member(a.Node, a.At) || !j.hadSeen(a.Node, m, a.At-1, a.At) ||
		slices.ContainsFunc(j.Recoveries, func(r trace.Recovery) bool {
			return r.Node == a.Node && r.Of == c.Node && r.Start <= a.At && c.Start <= r.Before+j.Skew
		})
}
