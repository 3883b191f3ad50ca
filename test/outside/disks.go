package outside

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"lockbox/internal/front/api"
	"lockbox/test/trace"
)

// giveDisk puts a new machine's home on a disk of its own.
func (r *run) giveDisk(m *machine) {
	dir := m.Home + ".disk"
	r.check(os.Mkdir(dir, 0o700))
	m.disk, m.Home = r.world.Disk(dir), filepath.Join(dir, "home")
	m.API = api.NewClient(m.Home)
}

func (r *run) syncDisk(m *machine) {
	if m.disk != nil {
		r.check(exec.Command("sync", "-f", filepath.Dir(m.Home)).Run())
	}
}

// fill leaves a machine's disk no room, until the fault is ended.
func (r *run) fill(m *machine) {
	r.restore(m)
	at := len(r.trace.Full)
	r.trace.Full = append(r.trace.Full, trace.Shortage{Span: trace.Span{Round: r.round, Start: r.now(), End: trace.Forever}, Node: m.Name})
	free := m.disk.Fill()
	r.outages = append(r.outages, &outage{index: -1, machine: m, undo: func() { free(); r.trace.Full[at].End = r.now() }})
}

func (r *run) copyHome(from, to string) {
	if out, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		r.t.Fatalf("copy %s: %v: %s", from, err, out)
	}
}

// damaged is in the name of a backup of a store that had been altered.
const damaged = "damaged-"

// backUp copies a frozen machine's home, as a snapshot of its disk would.
func (r *run) backUp(m *machine) {
	defer r.end(r.pause(m))
	state := ""
	if r.rotten(m) {
		state = damaged
	}
	to := r.world.Path(fmt.Sprintf("%s.%sbackup-%d-of-round-%d", m.Name, state, len(r.trace.Outages), r.round))
	r.copyHome(m.Home, to)
	m.backups = append(m.backups, to)
}

// loseDisk empties part of a stopped machine's home, or puts back an old copy of
// it if there is one.
func (r *run) loseDisk(m *machine, old bool) {
	start := r.now()
	parts := pick(r.rng, [][]string{{"store"}, {"store/chunks"}, {"store", "identity/log"}, {"store", "identity/log", "peers.json"}})
	if old = old && len(m.backups) > 0; old {
		parts = pick(r.rng, [][]string{{"."}, {"."}, {"store"}})
	}
	if m.hub || slices.Contains(r.removed, m) {
		parts = []string{"."}
	}
	what := fmt.Sprint(parts)
	for _, part := range parts {
		r.check(os.RemoveAll(filepath.Join(m.Home, part)))
		if old {
			backup := pick(r.rng, m.backups)
			r.copyHome(filepath.Join(backup, part), filepath.Join(m.Home, part))
			what += " from " + filepath.Base(backup)
		}
	}
	r.noteLoss(m, trace.Loss{Span: r.since(start), Old: old, Rot: strings.Contains(what, damaged), Whole: parts[0] == ".", What: what})
}

func (r *run) noteLoss(m *machine, loss trace.Loss) {
	r.syncDisk(m) // or a power cut would undo the loss
	m.endEditor()
	loss.Node, m.restored = m.Name, m.restored || loss.Old && loss.Whole
	r.trace.Losses = append(r.trace.Losses, loss)
}

// replaceDisks restarts machines together on old or empty disks.
func (r *run) replaceDisks(old bool, machines ...*machine) {
	var down []*outage
	for _, m := range machines {
		down = append(down, r.kill(m))
		r.loseDisk(m, old)
	}
	for _, o := range down {
		r.end(o)
	}
}

// restoreDamage puts back a damaged backup, and forgets that member's sound ones.
func (r *run) restoreDamage() {
	sound := func(backup string) bool { return !strings.Contains(filepath.Base(backup), damaged) }
	for _, m := range r.members {
		if left := slices.DeleteFunc(slices.Clone(m.backups), sound); len(left) > 0 {
			m.backups = left
			r.replaceDisks(true, m)
			return
		}
	}
}

// emptyTwo has two empty devices meet, with nobody else in reach.
func (r *run) emptyTwo() {
	pair := some(r.rng, r.members, 2)
	r.cut(false, pair...)
	r.replaceDisks(false, pair...)
}

// loseMany restarts two or more members, but not all, on old and empty disks.
func (r *run) loseMany() {
	var down []*outage
	for _, m := range some(r.rng, r.members, 2+r.rng.IntN(len(r.members)-2)) {
		down = append(down, r.kill(m))
	}
	for _, o := range down {
		r.loseDisk(o.machine, r.rng.IntN(3) == 0)
	}
	for _, o := range down {
		r.end(o)
	}
}

// interruptRefill restarts a device several times before it can have refilled.
// Half the time it had been cut off, and so had saves that nobody else holds.
func (r *run) interruptRefill() {
	m := pick(r.rng, r.members)
	if r.restore(m); r.rng.IntN(2) == 0 {
		r.cut(true, m)
		r.rest(4 * r.Step)
	}
	down := r.kill(m)
	r.loseDisk(m, r.rng.IntN(3) == 0)
	if r.rng.IntN(3) > 0 {
		r.restore(nil)
	}
	r.stutter(down)
}

// stutter lets a killed device run for a few short spells on a slow link, and
// then for good. The last start may find nobody in reach.
func (r *run) stutter(down *outage) {
	m := down.machine
	m.flags = []string{"--download-limit", "1MB"}
	for range 1 + r.rng.IntN(3) {
		r.end(down)
		r.rest(2 * r.Step)
		down = r.kill(m)
	}
	m.flags = nil
	if r.rng.IntN(3) == 0 {
		r.cut(true, m)
	}
	r.end(down)
}

// rotten reports whether a machine's store has been altered in this round.
func (r *run) rotten(m *machine) bool {
	return slices.ContainsFunc(r.trace.Losses, func(l trace.Loss) bool { return l.Rot && l.Round == r.round && l.Node == m.Name })
}

// rot alters a few bytes in a stopped member's store.
func (r *run) rot() { r.alter(pick(r.rng, r.members), "store") }

// alter restarts a machine with a few bytes changed in a directory of its home.
func (r *run) alter(m *machine, dir string) {
	defer r.end(r.kill(m))
	start, store := r.now(), filepath.Join(m.Home, dir)
	var files, what []string
	r.check(fs.WalkDir(os.DirFS(store), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && name != "store" { // A hub rightly refuses to start on another bucket than that file names.
			files = append(files, name)
		}
		return err
	}))
	for _, name := range some(r.rng, files, 1+r.rng.IntN(len(files))) {
		data, err := os.ReadFile(filepath.Join(store, name))
		if r.check(err); len(data) == 0 {
			continue
		}
		for range 1 + r.rng.IntN(8) {
			at := r.rng.IntN(len(data))
			data[at]++
			what = append(what, fmt.Sprint(name, "@", at))
		}
		r.check(os.WriteFile(filepath.Join(store, name), data, 0o600))
	}
	r.noteLoss(m, trace.Loss{Span: r.since(start), Rot: true, What: fmt.Sprint(what)})
}

// devicesLost counts the devices that have lost their disks, lied or been evicted in this round.
func (r *run) devicesLost() int {
	lost := map[string]bool{}
	for _, l := range r.trace.Losses {
		if l.Round == r.round && !slices.Contains(r.trace.Hubs, l.Node) {
			lost[l.Node] = true
		}
	}
	for _, c := range r.trace.Memberships {
		if c.Round == r.round && (c.Kind == trace.Lie || c.Kind == trace.Evict) {
			lost[c.Node] = true
		}
	}
	return len(lost)
}
