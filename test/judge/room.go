package judge

import (
	"slices"

	"lockbox/test/trace"
)

// mayGiveWay reports whether a third member could have collected a deposit before a read. A full depot may then drop it.
func (j *judge) mayGiveWay(c *trace.Change, r trace.Read) bool {
	return slices.Contains(j.Tight, c.Round) && slices.ContainsFunc(j.peers(c.Call), func(peer string) bool {
		return peer != r.Node && slices.ContainsFunc(j.Hubs, func(hub string) bool { return !j.apart(hub, peer, c.Start, r.Start) })
	})
}

// room checks what has to get through a depot whose quota is tight.
func (j *judge) room() {
	for _, f := range j.Fits {
		if f.Outcome != trace.OK {
			j.fail(keptOut, f.Round, "%s saved %d bytes at %v, %s: %s", f.Node, f.Size, f.Start, f.Why, f.Detail)
		}
	}
	for _, c := range j.Crossings {
		for _, r := range c.Turns {
			if r.Item != c.Old && r.Item != c.New {
				j.fail(halfCrossed, r.Round, "%s answered %s %v at %v: %s", r.Node, r.Outcome, r.Item, r.End, r.Detail)
			}
		}
		// A turn is promised nearly a quota. This asks for half of one.
		allowed := 2*c.Size/c.Quota + 1
		if len(c.Turns) >= allowed && !slices.ContainsFunc(c.Turns[:allowed], func(r trace.Read) bool { return r.Item == c.New }) {
			j.fail(notCrossed, c.Turns[0].Round, "%s lacks %v after %d turns, with %d bytes and a quota of %d", c.Turns[0].Node, c.New, allowed, c.Size, c.Quota)
		}
	}
}
