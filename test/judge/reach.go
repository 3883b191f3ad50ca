package judge

import (
	"slices"
	"time"

	"lockbox/test/trace"
)

// moments returns from, and then each time up to to at which a fault or the
// membership may change. Whatever holds at all of them holds throughout.
func (j *judge) moments(from, to time.Duration) []time.Duration {
	first, _ := slices.BinarySearch(j.edges, from+1)
	last, _ := slices.BinarySearch(j.edges, max(from, to)+1)
	return append([]time.Duration{from}, j.edges[first:last]...)
}

// parts reports whether an outage keeps a node from hearing from a peer.
func parts(o trace.Outage, node, peer string) bool {
	if o.Others == nil {
		return slices.Contains(o.Nodes, peer)
	}
	return slices.Contains(o.Nodes, node) && slices.Contains(o.Others, peer) ||
		slices.Contains(o.Nodes, peer) && slices.Contains(o.Others, node)
}

// halts reports whether an outage ends a node's daemon, or all that it had in memory.
func halts(o trace.Outage, node string) bool {
	return (o.Kind == "kill" || o.Kind == "stop" || o.Kind == trace.PowerCut || o.Kind == trace.Lock) && slices.Contains(o.Nodes, node)
}

// apart reports whether faults surely kept a node from hearing from a peer for
// the whole of from..to.
func (j *judge) apart(node, peer string, from, to time.Duration) bool {
	return !slices.ContainsFunc(j.moments(from, to), func(t time.Duration) bool {
		return !slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
			return o.Kind != "drop" && o.From <= t && t <= o.To && parts(o, node, peer)
		})
	})
}

// down reports whether a node's daemon was not running at any time in from..to.
func (j *judge) down(node string, from, to time.Duration) bool {
	return slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
		return halts(o, node) && o.From <= from && o.To >= to
	})
}

// walled reports whether two devices had only the relay between them in a round.
func (j *judge) walled(node, peer string, round int) bool {
	return slices.ContainsFunc(j.Walls, func(w trace.Wall) bool {
		return w.Round == round && slices.Contains(w.Nodes, node) && slices.Contains(w.Nodes, peer)
	})
}

// mayReach reports whether a node could have heard from a peer during a span.
func (j *judge) mayReach(node, peer string, s trace.Span) bool {
	relays := func(hub string) bool { return !j.apart(node, hub, s.Start, s.End) }
	return !j.apart(node, peer, s.Start, s.End) && (!j.walled(node, peer, s.Round) || slices.ContainsFunc(j.Hubs, relays))
}

// inReach reports whether no fault came between a running node and a peer, from
// some time to the end of a call.
func (j *judge) inReach(c trace.Call, peer string, from time.Duration) bool {
	return !slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
		frozen := o.Kind == "pause" && slices.Contains(o.Nodes, c.Node)
		noRelay := func(hub string) bool { return parts(o, c.Node, hub) || parts(o, peer, hub) }
		return o.Overlaps(from, c.End) &&
			(frozen || parts(o, c.Node, peer) || j.walled(c.Node, peer, c.Round) && slices.ContainsFunc(j.Hubs, noRelay))
	})
}

// linked reports whether two nodes surely reached each other throughout from..to.
func (j *judge) linked(a, b string, from, to time.Duration) bool {
	relayed := slices.ContainsFunc(j.Walls, func(w trace.Wall) bool {
		return j.walled(a, b, w.Round) && from <= j.endOf(w.Round) && (w.Round == 1 || to >= j.endOf(w.Round-1))
	})
	return !slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
		noRelay := func(hub string) bool { return parts(o, a, hub) || parts(o, b, hub) }
		return o.Overlaps(from, to) && (parts(o, a, b) || parts(o, b, a) || relayed && slices.ContainsFunc(j.Hubs, noRelay))
	})
}

// together reports whether two nodes were members in reach throughout from..to.
func (j *judge) together(a, b string, from, to time.Duration) bool {
	stays := func(node string) bool {
		m := j.standing(node, from)
		return m.Kind == trace.Join && m.End <= from && j.lostAt(node, from) > to
	}
	return stays(a) && stays(b) && j.linked(a, b, from, to)
}

// met returns when, from time t on, two nodes had first reached each other for a
// while. That may be Forever.
func (j *judge) met(a, b string, t, while time.Duration) time.Duration {
	for _, from := range j.moments(t, trace.Forever-1) {
		if j.linked(a, b, from, from+while) {
			return from + while
		}
	}
	return trace.Forever
}
