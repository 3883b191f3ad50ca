package judge

import (
	"slices"
	"strings"
	"time"

	"lockbox/test/outside/trace"
)

// acknowledgements finds changes that were called synced while no second member
// could have stored them.
func (j *judge) acknowledgements() {
	for i, c := range j.Changes {
		if synced(c) && !slices.ContainsFunc(j.peers(c.Call), func(peer string) bool { return j.mayReach(c.Call, peer) }) {
			j.fail(Durable, c.Round, "no other member was in reach of %s", describe(&j.Changes[i]))
		}
	}
}

// stranded reports whether a change may have been known only to devices that
// were removed. If it comes back, it does so beside what it replaced.
func (j *judge) stranded(c *trace.Change) bool {
	if !j.outBy(c.Device, c.Round) || j.removal(c.Device).Kind == trace.Leave {
		return false
	}
	return !synced(*c) || slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool {
		return m.Kind == trace.Void && m.Round == c.Round
	})
}

// copied reports whether a change was synced, and cannot have lost both copies.
func (j *judge) copied(c *trace.Change) bool {
	return synced(*c) && !slices.ContainsFunc(j.Losses, func(l trace.Loss) bool {
		return l.Together && l.Node == c.Node && l.Round == c.Round && l.End >= c.Start
	})
}

// binding reports whether a change must have taken effect by the end of its round.
func (j *judge) binding(c *trace.Change) bool {
	if !confirmed(c) || j.stranded(c) {
		return false
	}
	return j.copied(c) || !slices.ContainsFunc(j.Losses, func(l trace.Loss) bool {
		return l.Node == c.Node && l.Round == c.Round && l.End >= c.Start
	})
}

// owed reports whether what a change wrote must survive at an audit.
func (j *judge) owed(c *trace.Change, a *trace.Audit) bool {
	if !confirmed(c) || c.Round > a.Round {
		return false
	}
	return j.copied(c) && !j.outBy(c.Device, c.Round-1) || j.binding(c) || slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool {
		rejoined := m.Kind == trace.Join && m.Node == c.Node && m.Start > c.End && m.Round <= a.Round
		return rejoined && j.lost(c.Node, c.Start, m.End) == nil
	})
}

// replaces reports whether a change, once it has taken effect, hides an item.
func (j *judge) replaces(c *trace.Change, item trace.Item) bool {
	first := j.made[item]
	for ; c != nil && c.Old.Path != "" && (first == nil || c.End >= first.Start); c = j.made[c.Old] {
		// A change that spans the loss of its disk may name a version unknown there.
		if j.stranded(c) || j.lost(c.Node, c.Start, c.End) != nil {
			return false
		}
		if c.Old == item {
			return true
		}
	}
	return false
}

// survives reports whether an item, or something made from it, is present, or
// was deleted by someone who had it.
func (j *judge) survives(item trace.Item, present map[trace.Item]bool, by time.Duration) bool {
	return present[item] || slices.ContainsFunc(j.undone[item], func(c *trace.Change) bool {
		return c.Start < by && (c.New.Path == "" || j.survives(c.New, present, by))
	})
}

func items(v trace.View) map[trace.Item]bool {
	present := map[trace.Item]bool{}
	for _, f := range v.Files {
		if !strings.HasSuffix(f.Path, trace.Scratch) {
			present[f.Item] = true
		}
	}
	return present
}

// contents checks the folder at an audit. That all members show the same one is
// checked by agreement.
func (j *judge) contents(a *trace.Audit) {
	if len(a.Views) == 0 {
		return
	}
	present := items(a.Views[0])
	for i := range j.Changes {
		c := &j.Changes[i]
		if c.New.Path != "" && j.owed(c, a) && !j.survives(c.New, present, a.End) {
			promise := Durable
			if c.Old.Path == c.New.Path {
				promise = Kept
			}
			j.fail(promise, a.Round, "lost %s", describe(c))
		}
	}
	if a.Round > 0 && len(j.Audits[a.Round-1].Views) > 0 {
		for item := range items(j.Audits[a.Round-1].Views[0]) {
			if !j.survives(item, present, a.End) {
				j.fail(Durable, a.Round, "lost %v, which every member had", item)
			}
		}
	}
	for item := range present {
		if c := j.made[item]; c == nil || c.Start > a.End {
			j.fail(Right, a.Round, "nobody wrote %v", item)
		}
		for _, c := range j.atPath[item.Path] {
			if c.Round <= a.Round && (j.binding(c) || present[c.New]) && j.replaces(c, item) {
				j.fail(Kept, a.Round, "%v is there in spite of %s", item, describe(c))
				break
			}
		}
	}
}

// shown checks that a member which kept its disk lost nothing that it had shown
// of other devices' changes, whatever became of those devices.
func (j *judge) shown(a *trace.Audit) {
	if len(a.Views) == 0 {
		return
	}
	present := items(a.Views[0])
	for _, r := range j.Reads {
		c := j.made[r.Item]
		if r.Round != a.Round || r.Outcome != trace.OK || c == nil || c.Device == r.Device || j.outBy(r.Device, a.Round) {
			continue
		}
		if j.lost(r.Node, r.Start, a.End) == nil && !j.survives(r.Item, present, a.End) {
			j.fail(Durable, a.Round, "lost %s, which %s had shown at %v", describe(c), r.Node, r.End)
		}
	}
}

// history checks that a member can still read the deleted files that it once held.
func (j *judge) history(a *trace.Audit) {
	if a.Round == 0 {
		return
	}
	last := j.Audits[a.Round-1]
	for _, v := range a.Views {
		i := slices.IndexFunc(last.Views, func(then trace.View) bool { return then.Device == v.Device })
		if i < 0 || j.lost(v.Node, last.End, a.End) != nil {
			continue
		}
		for _, f := range last.Views[i].Files {
			if sums, asked := v.History[f.Name]; asked && !slices.Contains(sums, f.Sum) {
				j.fail(Kept, a.Round, "%s has %v in the history of deleted %v", v.Node, sums, f.Item)
			}
		}
	}
}
