package outside

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"lockbox/test/trace"
)

// install makes a program the one that a machine's next command or daemon runs.
func (r *run) install(m *machine, program string) {
	r.check(os.Symlink(program, m.Program+".next"))
	r.check(os.Rename(m.Program+".next", m.Program))
	m.program = program
	m.outdated.Store(exec.Command(program, "pin", "--help").Run() != nil)
}

// upgrade moves the devices to the program under test, one at a time and among the
// lesser faults. Each may be killed while it converts its home.
func (r *run) upgrade() {
	r.upgradeHubs()
	r.upgradeDevices(some(r.rng, r.members, len(r.members)))
}

// upgradeHubs upgrades them in one sitting, and then the admin, as the manual asks.
func (r *run) upgradeHubs() {
	if r.program = r.Binary; r.org == nil {
		return
	}
	for _, hub := range r.hubs {
		down := r.kill(hub)
		hub.Program = r.Binary
		r.useBucket(hub)
		r.end(down)
	}
	r.admin.Lock()
	r.org.Admin.Program = r.Binary
	r.admin.Unlock()
	r.restore(nil)
	r.adminDoes("refill")
}

// evictMidUpgrade has the admin evict while some members are not upgraded. Those have to hear of it first.
func (r *run) evictMidUpgrade() {
	r.upgradeHubs()
	order := some(r.rng, r.members, len(r.members))
	r.upgradeDevices(order[:1])
	if r.org != nil {
		target := pick(r.rng, r.members)
		r.adminEvictAmid(target, func() {})
		r.restoreAll()
		r.resubmit()
		for _, m := range r.members {
			r.world.Eventually(m.Name+" has heard of the eviction", func() error {
				if s := new(trace.Status); !m.get(s, "status") || slices.Contains(s.Members, target.id) {
					return fmt.Errorf("it has %+v", s)
				}
				return nil
			})
		}
	}
	r.upgradeDevices(slices.DeleteFunc(order[1:], func(m *machine) bool { return !slices.Contains(r.members, m) }))
}

func (r *run) upgradeDevices(members []*machine) {
	for _, m := range members {
		down := r.kill(m)
		r.install(m, r.Binary)
		down.undo = func() {
			for range r.rng.IntN(3) {
				r.falseStart(m)
			}
			r.start(m)
		}
		r.end(down)
		r.rest(2 * r.Step)
		r.stir()
		r.rest(2 * r.Step)
	}
	for _, m := range r.removed {
		if m.running {
			defer r.end(r.kill(m))
		}
		r.install(m, r.Binary)
	}
}

// falseStart kills a daemon at some point of its start.
func (r *run) falseStart(m *machine) {
	m.starts.Add(1)
	cmd := m.Command(context.Background(), slices.Concat(m.Serve, []string{"--listen", m.Addr})...)
	r.check(cmd.Start())
	r.rest(r.Step)
	r.check(cmd.Process.Kill())
	_ = cmd.Wait() // It was killed.
}
