package outside

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"lockbox/internal/outside/trace"
	"lockbox/internal/proctest"
)

// An outage is a fault in force. Its index is its place in the trace.
type outage struct {
	index   int
	machine *machine // nil for a fault of the network
	undo    func()
}

const forever = time.Duration(1 << 62)

func (r *run) begin(o trace.Outage, m *machine, do, undo func()) *outage {
	o.Span, o.From = trace.Span{Round: r.round, Start: r.now(), End: forever}, forever
	r.trace.Outages = append(r.trace.Outages, o)
	active := &outage{len(r.trace.Outages) - 1, m, undo}
	do()
	r.trace.Outages[active.index].From = r.now()
	r.outages = append(r.outages, active)
	return active
}

func (r *run) end(o *outage) {
	r.outages = slices.DeleteFunc(r.outages, func(other *outage) bool { return other == o })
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

func (r *run) kill(m *machine) *outage {
	r.restore(m)
	kind, halt := "kill", m.Kill
	if r.rng.IntN(4) == 0 {
		kind, halt = "stop", m.Stop
	}
	m.running = false
	return r.begin(trace.Outage{Kind: kind, Nodes: []string{m.Name}}, m, halt, func() { r.start(m) })
}

func (r *run) pause(m *machine) *outage {
	r.restore(m)
	return r.begin(trace.Outage{Kind: "pause", Nodes: []string{m.Name}}, m,
		func() { m.Pause(); m.paused = true; m.awaitFrozen() },
		func() { m.Resume(); m.paused = false })
}

// awaitFrozen waits a while for every thread to stop, which a signal does not.
func (m *machine) awaitFrozen() {
	running := fmt.Sprintf(`grep -L '^State:.T' /proc/%d/task/*/status | grep -q .`, m.PID())
	for range 500 {
		if exec.Command("sh", "-c", running).Run() != nil {
			return
		}
	}
}

// cut parts these machines from all others. Hubs and the admin take a side at
// random, unless the machines are to be alone.
func (r *run) cut(alone bool, machines ...*machine) {
	var inside []*proctest.Node
	for _, m := range slices.Concat(r.all, r.hubs) {
		if slices.Contains(machines, m) || m.hub && !alone && r.rng.IntN(3) == 0 {
			inside = append(inside, m.Node)
		}
	}
	if r.org != nil && !alone && r.rng.IntN(2) == 0 {
		inside = append(inside, r.org.Admin)
	}
	r.part(inside)
}

// part cuts some nodes off from the rest, in place of any other network fault.
func (r *run) part(inside []*proctest.Node) {
	r.restore(nil)
	var everyone, outside []*proctest.Node
	for _, m := range slices.Concat(r.all, r.hubs) {
		everyone = append(everyone, m.Node)
	}
	if r.org != nil {
		everyone = append(everyone, r.org.Admin)
	}
	o := trace.Outage{Kind: "cut"}
	for _, n := range everyone {
		if slices.Contains(inside, n) {
			o.Nodes = append(o.Nodes, n.Name)
		} else {
			o.Others, outside = append(o.Others, n.Name), append(outside, n)
		}
	}
	r.begin(o, nil, func() { r.world.Partition(inside, outside) }, r.world.Heal)
}

// stir makes or ends one fault that destroys nothing.
func (r *run) stir() {
	a, b := pick(r.rng, r.members), pick(r.rng, slices.Concat(r.members, r.hubs))
	switch n := r.rng.IntN(9); {
	case len(r.outages) > r.rng.IntN(3):
		r.end(pick(r.rng, r.outages))
	case n < 3:
		r.kill(b)
	case n < 5:
		r.pause(b)
	case n < 6:
		r.cut(true, a)
	case n < 8 || a == b:
		r.cut(false, a, b)
	default:
		r.restore(nil)
		r.begin(trace.Outage{Kind: "drop", Nodes: []string{a.Name}, Others: []string{b.Name}}, nil,
			func() { r.world.Drop(a.Node, b.Node) }, r.world.Heal)
	}
}

func (r *run) copyHome(from, to string) {
	if out, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		r.t.Fatalf("copy %s: %v: %s", from, err, out)
	}
}

// backUp copies a frozen machine's home, as a snapshot of its disk would.
func (r *run) backUp(m *machine) {
	defer r.end(r.pause(m))
	to := fmt.Sprintf("%s.backup%d", m.Home, len(r.trace.Outages))
	r.copyHome(m.Home, to)
	m.backups = append(m.backups, to)
}

// damage empties part of a stopped machine's home, or puts back an old copy of it.
func (r *run) damage(m *machine, old bool) {
	start := r.now()
	parts := pick(r.rng, [][]string{{"store"}, {"store/chunks"}, {"store", "identity/log"}, {"store", "identity/log", "peers.json"}})
	if old {
		parts = pick(r.rng, [][]string{{"."}, {"."}, {"store"}})
	}
	if m.hub || slices.Contains(r.removed, m) {
		parts = []string{"."}
	}
	for _, part := range parts {
		r.check(os.RemoveAll(filepath.Join(m.Home, part)))
		if old {
			r.copyHome(filepath.Join(pick(r.rng, m.backups), part), filepath.Join(m.Home, part))
		}
	}
	r.trace.Losses = append(r.trace.Losses, trace.Loss{Span: r.since(start), Node: m.Name, Old: old, What: fmt.Sprint(parts)})
}

// replaceDisks restarts machines together on old or empty disks.
func (r *run) replaceDisks(old bool, machines ...*machine) {
	var down []*outage
	for _, m := range machines {
		down = append(down, r.kill(m))
		r.damage(m, old && len(m.backups) > 0)
	}
	for _, o := range down {
		r.end(o)
	}
}
