package judge

import (
	"maps"
	"slices"

	"lockbox/test/outside/trace"
)

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// agreement checks that an audit found the expected members, all alike and rewrapped.
func (j *judge) agreement(a *trace.Audit) {
	members := j.members(a.Round)
	if a.Agreed+a.Listed > agreeWithin {
		j.fail(Agreed, a.Round, "the members took %v to agree, and the hubs %v more", a.Agreed, a.Listed)
	}
	if a.Rewrapped > rewrapWithin {
		j.fail(Rewrapped, a.Round, "rewrapping took %v", a.Rewrapped)
	}
	if len(a.Plaintext) > 0 {
		j.fail(Opaque, a.Round, "plaintext is in %q", a.Plaintext)
	}
	var audited, listed []string
	for _, v := range a.Views {
		audited = append(audited, v.Device)
		j.alike(a.Round, v, a.Views[0], members)
		j.envelopes(a.Round, v, members)
	}
	if !sameSet(audited, members) {
		j.fail(Agreed, a.Round, "the audit covered %.8s, not %.8s", audited, members)
	}
	for id, state := range a.Roster {
		if state == "member" {
			listed = append(listed, id)
		}
	}
	if len(j.Hubs) > 0 && !sameSet(listed, members) {
		j.fail(Agreed, a.Round, "the hubs list %.8s, not %.8s", listed, members)
	}
}

func (j *judge) alike(round int, v, first trace.View, members []string) {
	s := v.Status
	if s.State != "member" || !sameSet(s.Members, members) {
		j.fail(Agreed, round, "%s is %s among %.8s, not a member among %.8s", v.Node, s.State, s.Members, members)
	}
	if v.Usurped {
		j.fail(Agreed, round, "%s did not refuse to evict without the owner's phrase", v.Node)
	}
	if s.Epoch != first.Status.Epoch || s.RecipientDigest != first.Status.RecipientDigest || !sameSet(v.Log, first.Log) {
		j.fail(Agreed, round, "%s and %s differ in their logs", v.Node, first.Node)
	}
	names := func(v trace.View) (map[string]trace.Item, int) {
		files, copies := map[string]trace.Item{}, 0
		for _, f := range v.Files {
			if files[f.Name] = f.Item; f.Name != f.Path {
				copies++
			}
		}
		return files, copies
	}
	ours, copies := names(v)
	if theirs, _ := names(first); !maps.Equal(ours, theirs) {
		both := maps.Clone(ours)
		maps.DeleteFunc(ours, func(name string, item trace.Item) bool { return theirs[name] == item })
		maps.DeleteFunc(theirs, func(name string, item trace.Item) bool { return both[name] == item })
		j.fail(Agreed, round, "after sync, only %s has %v, and only %s has %v", v.Node, ours, first.Node, theirs)
	}
	if s.Files != len(v.Files) || s.Conflicts != copies || v.Damaged > 0 {
		j.fail(Right, round, "%s counts %d files, %d conflicts and %d damaged, but lists %d and %d",
			v.Node, s.Files, s.Conflicts, v.Damaged, len(v.Files), copies)
	}
}

func (j *judge) envelopes(round int, v trace.View, members []string) {
	if v.OldWraps > 0 || !v.FoundWrap || v.Status.StaleEnvelopes > 0 {
		j.fail(Rewrapped, round, "%s has %d old wraps on disk and %d stale envelopes (a current wrap was found: %v)",
			v.Node, v.OldWraps, v.Status.StaleEnvelopes, v.FoundWrap)
	}
	if v.Status.Unsynced > 0 {
		j.fail(Durable, round, "%s has %d unsynced files after sync", v.Node, v.Status.Unsynced)
	}
	for _, f := range v.Files {
		e := f.Envelope
		if e.Epoch != v.Status.Epoch || !sameSet(e.Recipients, members) {
			j.fail(Rewrapped, round, "%s holds %s for %.8s in epoch %s", v.Node, f.Name, e.Recipients, e.Epoch)
		}
		if f.Copies < 2 || f.Copies > len(members) || slices.ContainsFunc(e.Holders, func(id string) bool { return !slices.Contains(members, id) }) {
			j.fail(Durable, round, "%s counts %d copies of %s, on %.8s", v.Node, f.Copies, f.Name, e.Holders)
		}
	}
}

// hadSeen reports whether a device knew of an eviction when it began a call.
func (j *judge) hadSeen(c trace.Call, m *trace.Membership) bool {
	intactSince := func(s trace.Span) bool { return s.End < c.Start && j.lost(c.Node, s.Start, c.End) == nil }
	if c.Device == m.Device {
		return false
	}
	if m.By == c.Device && intactSince(m.Span) || m.Round < c.Round && !j.outBy(c.Device, c.Round-1) && intactSince(j.Audits[c.Round-1].Span) {
		return true
	}
	return slices.ContainsFunc(j.Probes, func(p trace.Probe) bool {
		return p.Device == c.Device && p.Start > m.Start && intactSince(p.Span) &&
			p.Status.State == "member" && !slices.Contains(p.Status.Members, m.Device)
	})
}

// sealing checks that nothing passed between an evicted key and those who knew.
func (j *judge) sealing() {
	for _, p := range j.Probes {
		for i, m := range j.Memberships {
			if m.Kind != trace.Evict || p.Device == m.Device {
				continue
			}
			listed := slices.Contains(p.Status.Members, m.Device)
			if listed && j.hadSeen(p.Call, &j.Memberships[i]) {
				j.fail(Agreed, p.Round, "%s took %s for a member again at %v", p.Node, m.Node, p.End)
			}
			if !listed && p.Start > m.Start && p.Envelope != nil && slices.Contains(p.Envelope.Recipients, m.Device) && j.lost(p.Node, p.Start, p.End) == nil {
				j.fail(Sealed, p.Round, "%s wrapped a new file for %s at %v, having seen it evicted", p.Node, m.Node, p.End)
			}
		}
	}
	written := map[string]*trace.Change{}
	for item, c := range j.made {
		if c.Old.Sum != item.Sum {
			written[item.Sum] = c
		}
	}
	got := func(round int, device, sum string) {
		if m, c := j.removal(device), written[sum]; m != nil && m.Kind == trace.Evict && c != nil && j.hadSeen(c.Call, m) {
			j.fail(Sealed, round, "evicted %s got %s", m.Node, describe(c))
		}
	}
	for _, r := range j.Reads {
		got(r.Round, r.Device, r.Sum)
	}
	for _, l := range j.Loot {
		if len(l.Sums) == 0 {
			j.fail(Right, l.Round, "nothing could be exported from the home of removed %.8s", l.Device)
		}
		for _, sum := range l.Sums {
			got(l.Round, l.Device, sum)
		}
	}
	j.intrusions()
}

// intrusions finds writes that got in from a device that all had seen removed.
func (j *judge) intrusions() {
	arrived := map[trace.Item]int{} // the first round in which a member showed it
	for _, a := range slices.Backward(j.Audits) {
		for _, v := range a.Views {
			for _, f := range v.Files {
				arrived[f.Item] = a.Round
			}
		}
	}
	for i, c := range j.Changes {
		if j.outBy(c.Device, c.Round-1) && (synced(c) || arrived[c.New] == c.Round) {
			j.fail(Sealed, c.Round, "a removed device made %s", describe(&j.Changes[i]))
		}
	}
}
