package check

import (
	"slices"
	"time"

	"lockbox/test/judge"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/trace"
)

// restartTime is how long after the plan's time a process may still be stopping
// or starting.
const restartTime = time.Second

// traceSteps records each step, and each change of a device's place by the plan.
func (s *story) traceSteps(t *trace.Trace) {
	for slot := range s.Founders {
		t.Memberships = append(t.Memberships, trace.Membership{Span: trace.Span{Start: 2 * setupTime, End: 2 * setupTime}, Kind: trace.Join, Node: s.Name(slot), By: s.Name(0)})
	}
	for _, step := range s.Steps {
		t.Memberships = append(t.Memberships, s.membership(trace.Try, step, step.At))
	}
	for slot := range s.Devices {
		role, doubtful := s.Role(slot, setupTime), false
		for _, at := range s.Moments(0, s.End) {
			now, doubted := s.Role(slot, at), s.Doubtful(slot, at)
			step := s.lastStep(slot, at)
			if now != role || now == plan.Member && doubtful && !doubted {
				t.Memberships = append(t.Memberships, s.membership(kindOf(now, step), step, at))
			}
			if doubted && !doubtful {
				t.Memberships = append(t.Memberships, s.membership(trace.Doubt, step, at))
			}
			role, doubtful = now, doubted
		}
		if s.mayLinger(slot) {
			t.Memberships = append(t.Memberships, s.membership(trace.Doubt, s.lastStep(slot, s.End), s.End))
		}
	}
}

func kindOf(role plan.Role, step plan.Step) string {
	switch {
	case role == plan.Member:
		return trace.Join
	case role == plan.Left:
		return trace.Leave
	case step.Do == plan.Join:
		return trace.Void
	}
	return trace.Evict
}

func (s *story) lastStep(slot int, t time.Duration) (last plan.Step) {
	for _, step := range s.Steps {
		if step.On == slot && step.At <= t {
			last = step
		}
	}
	return last
}

func (s *story) membership(kind string, step plan.Step, at time.Duration) trace.Membership {
	return trace.Membership{Span: span(at, max(at, s.stepped[step], s.accepted[step])), Kind: kind, Node: s.Name(step.On), By: s.Name(step.By), Keepers: s.keepers}
}

// mayLinger reports whether a device is out of the run only because a machine
// was destroyed. Nobody removes it for that, so it may well be listed.
func (s *story) mayLinger(slot int) bool {
	if !s.devices[slot].gone && !s.devices[slot].stranded {
		return false
	}
	evicted := false
	for _, step := range s.Steps {
		if step.On == slot && !step.Thief && (step.Do == plan.Evict || step.Do == plan.Rejoin) {
			evicted = step.Do == plan.Evict
		}
	}
	return !evicted
}

// traceFaults records the faults. The network keeps to the plan exactly. Kills and
// pauses may come late, so only the events say when they were in force.
func (s *story) traceFaults(t *trace.Trace) {
	moments := append(s.Moments(0, s.End), trace.Forever)
	for i, from := range moments[:len(moments)-1] {
		s.traceCuts(t, from, moments[i+1]-1)
	}
	for slot, d := range s.devices {
		node := []string{s.Name(slot)}
		for _, f := range slices.Concat(s.Stops(plan.Kill, slot), s.Stops(plan.Pause, slot)) {
			up := d.upAfter(f.To)
			t.Outages = append(t.Outages, unsure(span(f.From, up), string(f.Do), node, nil))
			if f.Do == plan.Kill && f.Disk != plan.Kept {
				t.Losses = append(t.Losses, trace.Loss{Span: span(f.From, up), Node: node[0], Old: f.Disk == plan.Old})
			}
		}
		for _, e := range d.events {
			if e.Kind == record.Down {
				up := d.upAfter(e.At)
				o := trace.Outage{Span: span(e.At, up), From: e.At + judge.Slack, To: up - judge.Slack, Kind: "pause", Nodes: node}
				if e.Disk != "" {
					o.Kind = "kill"
				}
				t.Outages = append(t.Outages, o)
			}
		}
		if d.gone {
			t.Outages = append(t.Outages, unsure(span(d.shard.Last, trace.Forever), "kill", node, nil))
		}
	}
}

// unsure is an outage that cannot be relied on to have been in force at any time.
func unsure(during trace.Span, kind string, nodes, others []string) trace.Outage {
	return trace.Outage{Span: during, From: during.End, To: during.Start - 1, Kind: kind, Nodes: nodes, Others: others}
}

// upAfter returns when the device was first started or resumed from time t on.
func (d *device) upAfter(t time.Duration) time.Duration {
	up := trace.Forever
	for _, e := range d.events {
		if e.Kind == record.Up && e.At >= t {
			up = min(up, e.At)
		}
	}
	return up
}

// traceCuts records the network's faults for a time in which they do not change.
func (s *story) traceCuts(t *trace.Trace, from, to time.Duration) {
	for slot := plan.Admin; slot < s.Devices; slot++ {
		_, onSite := s.Fault(plan.SiteCut, slot, from)
		deaf := s.Role(slot, from) == plan.Thief // it is kept from hearing the members
		var cut, hindered []string
		for other := plan.Admin; other < s.Devices; other++ {
			if s.Cut(slot, other, from) {
				cut = append(cut, s.Name(other))
			} else if _, also := s.Fault(plan.SiteCut, other, from); onSite && !also || deaf && other != slot || s.mayLackRelay(slot, other, from) {
				hindered = append(hindered, s.Name(other))
			}
		}
		for hub, name := range t.Hubs {
			if s.CutFromHub(slot, hub, from) {
				cut = append(cut, name)
			}
		}
		if cut != nil {
			t.Outages = append(t.Outages, trace.Outage{Span: span(from, to), From: from, To: to, Kind: "cut", Nodes: []string{s.Name(slot)}, Others: cut})
		}
		if hindered != nil {
			t.Outages = append(t.Outages, unsure(span(from, to), "cut", []string{s.Name(slot)}, hindered))
		}
	}
}

// mayLackRelay reports whether two devices need a relay while some hub fails them. Which hub
// they use is not on record.
func (s *story) mayLackRelay(a, b int, t time.Duration) bool {
	for hub := 0; s.Relayed(a, b, t) && hub < len(s.hubs.Hubs); hub++ {
		if !s.Serves(hub, a, t) {
			return true
		}
	}
	return false
}

// traceHubs returns the part of a record that all circles share. A fault from
// outside may have hit any hub.
func traceHubs(v *Verdict, run *record.Run, outside Outside) *trace.Trace {
	t := new(trace.Trace)
	if run.Shards > 1 {
		t.Skew = judge.Slack
	}
	for hub := range run.Hubs {
		name := hubName(hub)
		t.Hubs = append(t.Hubs, name)
		for _, f := range v.Plan.HubFaults(hub, run.Hubs, run.Freeze) {
			during := span(f.From, f.To+restartTime)
			if t.Outages = append(t.Outages, unsure(during, string(f.Do), []string{name}, nil)); f.Disk == plan.Empty {
				t.Losses = append(t.Losses, trace.Loss{Span: during, Node: name})
			}
		}
	}
	if v.Plan.World != nil {
		traceSites(t, v.Plan)
	}
	if len(outside.Cut) > 0 {
		t.Outages = append(t.Outages, unsure(span(outside.From, outside.To), "pause", t.Hubs, nil))
	}
	for _, last := range v.Lost {
		t.Outages = append(t.Outages, unsure(span(last, trace.Forever), "kill", t.Hubs, nil))
	}
	return t
}
