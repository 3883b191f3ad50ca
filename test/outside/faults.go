package outside

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"lockbox/test/trace"
)

// An outage is a fault in force. Its index is its place in the trace, or -1 for a full disk.
type outage struct {
	index   int
	machine *machine // nil for a fault of the network
	undo    func()
}

func (r *run) begin(o trace.Outage, m *machine, do, undo func()) *outage {
	o.Span, o.From = trace.Span{Round: r.round, Start: r.now(), End: trace.Forever}, trace.Forever
	r.trace.Outages = append(r.trace.Outages, o)
	active := &outage{len(r.trace.Outages) - 1, m, undo}
	do()
	r.trace.Outages[active.index].From = r.now()
	r.outages = append(r.outages, active)
	return active
}

func (r *run) end(o *outage) {
	r.outages = slices.DeleteFunc(r.outages, func(other *outage) bool { return other == o })
	if o.index < 0 {
		o.undo()
		return
	}
	r.trace.Outages[o.index].To = r.now()
	o.undo()
	r.trace.Outages[o.index].End = r.now()
}

// restore ends the faults of one machine, or with nil those of the network.
func (r *run) restore(m *machine) {
	for _, o := range slices.Clone(r.outages) {
		if o.machine == m {
			r.end(o)
		}
	}
}

func (r *run) restoreAll() {
	for len(r.outages) > 0 {
		r.end(r.outages[0])
	}
}

// rest sleeps for a random time, up to most. An interrupted run ends here.
func (r *run) rest(most time.Duration) {
	time.Sleep(time.Duration(r.rng.Int64N(int64(most))))
	r.check(context.Cause(r.ctx))
}

// mayBeFull reports whether a device may have saves that its disk has refused. It then
// rightly fails to stop cleanly, or to lock.
func (r *run) mayBeFull(m *machine) bool {
	return slices.ContainsFunc(r.trace.Full, func(s trace.Shortage) bool { return s.Node == m.Name && s.End+trace.NoticeRoom > r.now() })
}

func (r *run) kill(m *machine) *outage {
	r.restore(m)
	if r.rng.IntN(4) == 0 && !r.mayBeFull(m) {
		return r.halt(m, "stop", m.Stop)
	} else if m.disk != nil && r.rng.IntN(3) > 0 {
		return r.cutPower(m)
	}
	return r.halt(m, "kill", m.Kill)
}

func (r *run) cutPower(m *machine) *outage {
	return r.halt(m, trace.PowerCut, func() { m.disk.CutPower(m.Node); m.endEditor() })
}

func (r *run) halt(m *machine, kind string, halt func()) *outage {
	m.running = false
	return r.begin(trace.Outage{Kind: kind, Nodes: []string{m.Name}}, m, halt, func() { r.start(m) })
}

func (r *run) pause(m *machine) *outage {
	r.restore(m)
	return r.begin(trace.Outage{Kind: "pause", Nodes: []string{m.Name}}, m, m.freeze, m.thaw)
}

// lock is a fault in which the daemon runs on without its keys.
func (r *run) lock(m *machine) {
	r.restore(m)
	r.begin(trace.Outage{Kind: trace.Lock, Nodes: []string{m.Name}}, m,
		func() { m.Run("lock"); m.locked = true },
		func() { m.starts.Add(1); m.Run("unlock"); m.locked = false })
}

func (m *machine) thaw() { m.Resume(); m.paused = false }

// freeze waits a while for every thread to stop, which a signal does not.
func (m *machine) freeze() {
	m.Pause()
	m.paused = true
	running := fmt.Sprintf(`grep -L '^State:.T' /proc/%d/task/*/status | grep -q .`, m.PID())
	for range 500 {
		if exec.Command("sh", "-c", running).Run() != nil {
			return
		}
	}
}

// stir makes or ends one fault that destroys nothing.
func (r *run) stir() {
	a, b := pick(r.rng, r.members), pick(r.rng, slices.Concat(r.members, r.hubs))
	switch n := r.rng.IntN(9); {
	case len(r.outages) > r.rng.IntN(3):
		r.end(pick(r.rng, r.outages))
	case r.Disks && r.rng.IntN(4) == 0 && !a.outdated.Load(): // The first release loses saves there.
		r.fill(a)
	case r.bucket != nil && r.rng.IntN(3) == 0:
		r.spoilBucket(bucketFaults...)
	case r.Locks && r.seizure == nil && r.rng.IntN(3) == 0 && !a.outdated.Load() && !r.mayBeFull(a):
		r.lock(a)
	case n < 3:
		r.kill(b)
	case n < 5:
		r.pause(b)
	case n < 6:
		r.cut(true, a)
	case a == b:
		r.cut(false, a)
	case n < 8:
		r.cut(false, a, b)
	default:
		r.drop(a, b)
	}
}

// blackout kills every device and hub, and starts them again in any order.
func (r *run) blackout() {
	var down []*outage
	for _, m := range slices.Concat(r.members, r.hubs) {
		down = append(down, r.kill(m))
	}
	for _, o := range some(r.rng, down, len(down)) {
		r.end(o)
	}
}
