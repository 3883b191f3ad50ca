package outside

import (
	"context"
	"os"
	"slices"
)

// install makes a program the one that a machine's next command or daemon runs.
func (r *run) install(m *machine, program string) {
	r.check(os.Symlink(program, m.Program+".next"))
	r.check(os.Rename(m.Program+".next", m.Program))
	m.outdated.Store(program != r.Binary)
}

// upgrade moves the devices to the program under test, one at a time and among the
// lesser faults. Each may be killed while it converts its home.
func (r *run) upgrade() {
	r.program = r.Binary
	for _, m := range some(r.rng, r.members, len(r.members)) {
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
