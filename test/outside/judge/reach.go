package judge

import (
	"slices"
	"time"

	"lockbox/test/outside/trace"
)

// parts reports whether an outage keeps a node from hearing from a peer.
func parts(o trace.Outage, node, peer string) bool {
	if o.Others == nil {
		return slices.Contains(o.Nodes, peer)
	}
	return slices.Contains(o.Nodes, node) && slices.Contains(o.Others, peer) ||
		slices.Contains(o.Nodes, peer) && slices.Contains(o.Others, node)
}

// halts reports whether an outage ends a node's daemon.
func halts(o trace.Outage, node string) bool {
	return (o.Kind == "kill" || o.Kind == "stop") && slices.Contains(o.Nodes, node)
}

// apart reports whether one fault kept a node from hearing from a peer for the
// whole of a span.
func (j *judge) apart(node, peer string, s trace.Span) bool {
	return slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
		return o.Kind != "drop" && o.From <= s.Start && o.To >= s.End && parts(o, node, peer)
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

// mayReach reports whether a device could have heard from a peer during a call.
func (j *judge) mayReach(c trace.Call, peer string) bool {
	relays := func(hub string) bool { return !j.apart(c.Node, hub, c.Span) }
	return !j.apart(c.Node, peer, c.Span) && (!j.walled(c.Node, peer, c.Round) || slices.ContainsFunc(j.Hubs, relays))
}

// inReach reports whether no fault came between a device and a peer, from some
// time to the end of a call.
func (j *judge) inReach(c trace.Call, peer string, from time.Duration) bool {
	return !slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
		frozen := o.Kind == "pause" && slices.Contains(o.Nodes, c.Node)
		noRelay := func(hub string) bool { return parts(o, c.Node, hub) || parts(o, peer, hub) }
		return o.Overlaps(from, c.End) &&
			(frozen || parts(o, c.Node, peer) || j.walled(c.Node, peer, c.Round) && slices.ContainsFunc(j.Hubs, noRelay))
	})
}
