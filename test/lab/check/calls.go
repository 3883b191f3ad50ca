package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/trace"
)

// The load is one round, which follows the setup.
const loadRound = 1

// setupTime stands for any time before the load.
const setupTime = -time.Hour

func span(from, to time.Duration) trace.Span {
	return trace.Span{Round: loadRound, Start: from, End: to}
}

func item(path int, content record.Hash) trace.Item {
	if content == 0 {
		return trace.Item{}
	}
	return trace.Item{Path: plan.Path(path), Sum: content.String()}
}

func texts(hashes []record.Hash) (list []string) {
	for _, h := range hashes {
		list = append(list, h.String())
	}
	return list
}

func (s *story) names(slots []int) []string {
	list := []string{}
	for _, slot := range slots {
		list = append(list, s.Name(slot))
	}
	return list
}

// trace puts the circle's events together into the record that is judged.
func (s *story) trace() *trace.Trace {
	t := &trace.Trace{Version: trace.Version, Mbit: s.link.Mbit, Skew: s.hubs.Skew, Hubs: s.hubs.Hubs, Outages: slices.Clone(s.hubs.Outages), Losses: slices.Clone(s.hubs.Losses)}
	t.Depots, t.Sites = true, s.hubs.Sites
	s.traceCalls(t)
	s.traceSteps(t)
	s.traceFaults(t)
	s.traceAudit(t)
	s.traceDepots(t)
	for slot := range s.devices {
		s.traceDevice(t, slot)
	}
	return t
}

func (s *story) traceCalls(t *trace.Trace) {
	var founders []string
	for slot := range s.Founders {
		founders = append(founders, s.Name(slot))
	}
	for k, size := range s.SetupSizes() {
		call := trace.Call{Span: trace.Span{Start: setupTime, End: setupTime}, Outcome: trace.Synced}
		t.Changes = append(t.Changes, trace.Change{Call: call, New: item(k, s.setup[k]), Size: size, Holders: founders})
	}
	for _, o := range s.ops {
		for _, e := range o.reads {
			read := trace.Read{Call: s.call(o, e.Since, e.At, trace.OK), Item: trace.Item{Path: plan.Path(o.Path), Sum: e.Content.String()}}
			if e.Miss {
				read.Outcome, read.Sum = trace.Missing, ""
			}
			t.Reads = append(t.Reads, read)
		}
		switch failed := o.done != nil && o.done.Err != ""; {
		case failed && (o.began == nil || o.Bytes == 0):
			// It has no content to show that it took effect, so it excuses nothing.
			t.Reads = append(t.Reads, trace.Read{Call: s.call(o, o.Due, o.done.At, trace.Failed), Item: trace.Item{Path: plan.Path(o.Path)}})
		case o.began != nil && (o.done == nil || !o.done.Miss):
			for slot := range s.devices {
				if at, shown := s.devices[slot].shownAt(o); shown && s.Evicts() {
					t.Arrivals = append(t.Arrivals, trace.Arrival{At: at, Node: s.Name(slot), Change: len(t.Changes)})
				}
			}
			s.traceAdmissions(t, o)
			t.Changes = append(t.Changes, s.change(o))
		}
	}
	for _, path := range slices.Sorted(maps.Keys(s.unrecorded)) {
		t.Unrecorded = append(t.Unrecorded, plan.Path(path))
	}
}

func (s *story) call(o *operation, from, to time.Duration, outcome trace.Outcome) trace.Call {
	c := trace.Call{Span: span(from, to), Node: s.Name(o.Slot), Via: "api", Outcome: outcome}
	if s.devices[o.Slot].shard.Mount {
		c.Via = "mount"
	}
	if outcome == trace.Failed && o.done != nil {
		if c.Detail = o.done.Err; o.done.CatchingUp {
			c.Outcome = trace.CatchingUp
		} else if o.done.NotHere {
			c.Outcome = trace.NotHere
		}
	}
	return c
}

func (s *story) change(o *operation) trace.Change {
	c := trace.Change{Old: item(o.Path, o.began.Base), New: item(o.Result(), o.began.Content), Size: o.began.Size, Keys: texts(o.keys)}
	switch {
	case o.done == nil:
		c.Call = s.call(o, o.began.At, s.devices[o.Slot].endOfLife(o.began.At), trace.Failed)
	case !o.saved():
		c.Call = s.call(o, o.began.At, o.done.At, trace.Failed)
	case o.synced != nil:
		c.Call = s.call(o, o.began.At, min(o.done.At, o.synced.At), trace.Synced)
		c.SyncedAt, c.Holders = o.synced.At, s.names(o.synced.Holders)
	case o.durable:
		c.Call = s.call(o, o.began.At, o.done.At, trace.Saved)
	default:
		c.Call = s.call(o, o.began.At, o.done.At, trace.OK)
	}
	if o.deposited != nil {
		c.DepositedAt = o.deposited.At
	}
	c.Blind = c.Via == "mount" && o.Bytes == 0
	if o.saved() && o.Bytes > 0 {
		c.Unshared = trace.Forever
		if o.synced != nil {
			c.Unshared = o.synced.At
		}
		for slot := range s.devices {
			if at, shown := s.devices[slot].shownAt(o); shown {
				c.Unshared = min(c.Unshared, at)
			} else if s.devices[slot].gone { // Its record may be cut short.
				c.Unshared = 0
			}
		}
	}
	return c
}

// endOfLife returns when the device was first killed after time t, or else when
// its shard was last heard from.
func (d *device) endOfLife(t time.Duration) time.Duration {
	if i := slices.IndexFunc(d.events, func(e *record.Event) bool { return e.Kind == record.Down && e.Disk != "" && e.At >= t }); i >= 0 {
		return d.events[i].At
	}
	return max(t, d.shard.Last)
}

func (s *story) sighting(slot int, at time.Duration, log *record.Log) trace.Sighting {
	nodes := func(slots map[record.Hash]int) map[string]string {
		byKey := map[string]string{}
		for key, slot := range slots {
			byKey[key.String()] = s.Name(slot)
		}
		return byKey
	}
	return trace.Sighting{
		Span: span(at, at), Node: s.Name(slot), Log: log.Epoch.String() + " " + log.Digest.String(),
		Members: nodes(log.Members), Evicted: nodes(log.Evicted),
	}
}

// traceDevice records what a device said of its log, and which keys it wrapped for.
func (s *story) traceDevice(t *trace.Trace, slot int) {
	d := &s.devices[slot]
	for i, e := range d.logs {
		seen := s.sighting(slot, e.At, e.Log)
		if seen.Until = t.Audits[0].End; i+1 < len(d.logs) {
			seen.Until = d.logs[i+1].At
		}
		t.Sightings = append(t.Sightings, seen)
	}
	for _, e := range d.events {
		switch e.Kind {
		case record.Looked:
			if !e.Miss && !e.Copy {
				call := trace.Call{Span: span(e.Since, e.At), Node: s.Name(slot), Via: "api", Outcome: trace.OK}
				t.Reads = append(t.Reads, trace.Read{Call: call, Item: item(e.Path, e.Content)})
			}
		case record.Wrapped:
			t.Wraps = append(t.Wraps, trace.Wrap{Span: span(e.At, e.At), Node: s.Name(slot), Way: e.Way, Recipients: texts(e.Recipients)})
		case record.Rewrapped:
			t.Claims = append(t.Claims, trace.Claim{Sighting: s.sighting(slot, e.At, e.Log), Recipients: texts(e.Recipients)})
		case record.Crashed:
			t.Crashes = append(t.Crashes, trace.Call{Span: span(e.At, e.At), Node: s.Name(slot), Outcome: trace.Failed, Detail: e.Err})
		default:
		}
	}
}

// traceAudit records the end state of each device.
func (s *story) traceAudit(t *trace.Trace) {
	a := trace.Audit{Span: span(s.End, s.End)}
	for _, e := range s.events {
		a.End = max(a.End, e.At)
	}
	for _, w := range s.Rewrapped {
		a.Rewrapped = max(a.Rewrapped, w.Took)
	}
	for slot, d := range s.devices {
		final := cmp.Or(d.final, &record.Final{Err: "it reported none"})
		if final.Plaintext != "" {
			a.Plaintext = append(a.Plaintext, s.Name(slot)+"/"+final.Plaintext)
		}
		if len(final.Loot) > 0 {
			t.Loot = append(t.Loot, trace.Loot{Span: a.Span, Node: s.Name(slot), Sums: texts(final.Loot)})
		}
		if !slices.Contains(s.members, slot) {
			continue
		}
		v := trace.View{Sighting: s.sighting(slot, a.End, d.log(Never)), Envelopes: final.Envelopes, Err: final.Err}
		for name, content := range final.Files {
			v.Files = append(v.Files, trace.File{Item: trace.Item{Path: cmp.Or(final.Copies[name], name), Sum: content.String()}, Name: name})
		}
		for _, recipients := range final.Wraps {
			v.Wraps = append(v.Wraps, texts(recipients))
		}
		a.Views = append(a.Views, v)
	}
	t.Audits = []trace.Audit{a}
}
