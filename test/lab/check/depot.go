package check

import (
	"fmt"
	"slices"

	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/trace"
)

func hubName(hub int) string { return fmt.Sprint(record.HubProcess, hub) }

// hubDisks is what the searches of the hubs' homes found.
type hubDisks struct {
	slips     map[record.Hash][]*record.Event // by the key that they are for
	awaited   map[[2]record.Hash]bool
	plaintext []string
	failures  []trace.Call
}

func searchHubs(shards []*record.Shard) *hubDisks {
	h := &hubDisks{slips: map[record.Hash][]*record.Event{}, awaited: map[[2]record.Hash]bool{}}
	for _, shard := range shards {
		for _, e := range shard.Events {
			if e.Kind != record.Searched {
				continue
			}
			for _, key := range e.Recipients {
				h.slips[key] = append(h.slips[key], e)
			}
			for _, keys := range e.Awaited {
				h.awaited[keys] = true
			}
			if e.Final.Plaintext != "" {
				h.plaintext = append(h.plaintext, hubName(e.Hub)+"/"+e.Final.Plaintext)
			}
			if e.Final.Err != "" {
				h.failures = append(h.failures, trace.Call{Span: span(e.At, e.At), Node: hubName(e.Hub), Outcome: trace.Failed, Detail: e.Final.Err})
			}
		}
	}
	return h
}

// traceDepots records what the depots held for the circle's evicted devices and gave them,
// and who was asked to recover their work.
func (s *story) traceDepots(t *trace.Trace) {
	if s.Index == 0 { // What concerns no one circle is judged with the first.
		t.Audits[0].Plaintext = append(t.Audits[0].Plaintext, s.disks.plaintext...)
		t.Crashes = append(t.Crashes, s.disks.failures...)
	}
	last := map[[2]int]*record.Event{} // each member's last attempt at each recovery
	for _, e := range s.events {
		switch {
		case e.Kind == record.Tried && e.Err == "":
			t.Handouts = append(t.Handouts, trace.Handout{Span: span(e.Since, e.At), Hub: hubName(e.Hub), Node: s.Name(e.Slot)})
		case e.Kind == record.Tried && e.Miss:
			s.TurnedAway++
		case e.Kind == record.Recovered:
			call := trace.Call{Span: span(e.Since, e.At), Node: s.Name(e.Slot), Detail: e.Err}
			t.Recoveries = append(t.Recoveries, trace.Recovery{Call: call, Of: s.Name(e.Op), Before: s.Removed(e.Op), StillHeld: e.Miss && s.holds(e.Op, e.Slot)})
			last[[2]int{e.Slot, e.Op}] = e
		}
	}
	for _, e := range s.events {
		if e.Err != "" && last[[2]int{e.Slot, e.Op}] == e {
			s.Errors = append(s.Errors, fmt.Sprintf("circle %d: %s could not recover the work of %s: %s", s.Index, s.Name(e.Slot), s.Name(e.Op), e.Err))
		}
	}
	if len(s.members) == 0 {
		return
	}
	for key := range s.devices[s.members[0]].log(Never).Evicted {
		for _, e := range s.disks.slips[key] {
			t.Slips = append(t.Slips, trace.Slip{Span: span(e.At, e.At), Hub: hubName(e.Hub), Key: key.String()})
			s.SlipsLeft++
		}
	}
}

// holds reports whether a hub has ended with work of one device's that waits for another.
func (s *story) holds(from, to int) bool {
	keyOf := func(slot int) (key record.Hash) { // its last as a member, by its own account
		for _, e := range s.devices[slot].logs {
			for k, of := range e.Log.Members {
				if of == slot {
					key = k
				}
			}
		}
		return key
	}
	return s.disks.awaited[[2]record.Hash{keyOf(from), keyOf(to)}]
}

// traceAdmissions records who took the header of what will be the record's next change. A
// destroyed machine may have taken it unheard, and passed it on.
func (s *story) traceAdmissions(t *trace.Trace, o *operation) {
	if !o.saved() || slices.ContainsFunc(s.devices, func(d device) bool { return d.gone }) {
		return
	}
	for slot, d := range s.devices {
		if at, admitted := d.admitted[o.done.Version]; admitted && slot != o.Slot {
			t.Admissions = append(t.Admissions, trace.Arrival{At: at, Node: s.Name(slot), Change: len(t.Changes)})
		}
	}
}

// traceSites records where the hubs are, and the cuts between them.
func traceSites(t *trace.Trace, p *plan.Plan) {
	t.Sites = map[string]string{}
	for hub, name := range t.Hubs {
		t.Sites[name] = p.World.Site(hub)
	}
	for _, c := range p.Cuts {
		inside, outside := []string{}, []string{}
		for _, name := range t.Hubs {
			if t.Sites[name] == c.Region {
				inside = append(inside, name)
			} else {
				outside = append(outside, name)
			}
		}
		t.Outages = append(t.Outages, unsure(span(c.At.Time(), min(c.At+c.For, p.Duration).Time()), "cut", inside, outside))
	}
}
