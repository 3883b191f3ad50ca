package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/store"
)

var invariantSeeds = flag.Int("invariant-seeds", 6, "how many random days the tests of invariants play")

// A day is three devices that save, meet, part and use the depot at random.
type day struct {
	*town
	rng   *rand.Rand
	lines map[*node]*line
}

// playDays has every other day make checkpoints, if forgetful is set.
func playDays(t *testing.T, forgetful bool, check func(*day)) {
	for seed := range *invariantSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, nodes := newTown(t, "a", "b", "c")
			held := map[*node]causal.Set{}
			for _, n := range nodes {
				if n.cfg.Tap = checkingMarks(n, held); forgetful && seed%2 == 1 {
					n.cfg.CheckpointAfter, n.cfg.Retention.Age = 2, folder.None
				}
				n.reboot()
			}
			d := &day{w, rand.New(rand.NewPCG(uint64(seed), 0)), map[*node]*line{}}
			for range 6 {
				for range 6 {
					d.act()
				}
				check(d)
			}
		})
	}
}

// checkingMarks returns a tap that fails the test at a mark whose content has not been on two devices.
func checkingMarks(n *node, held map[*node]causal.Set) func(Event) {
	return func(e Event) {
		if n.events[e.Kind]++; e.Kind == ContentHeld {
			held[n] = held[n].Union(causal.SetOf(e.Version.Dot))
		} else if e.Kind == Marked {
			var once, twice causal.Set
			for _, dots := range held {
				once, twice = once.Union(dots), twice.Union(once.Intersect(dots))
			}
			if !twice.Includes(e.Dots) {
				n.w.t.Errorf("%s marks %v on ground %d", n.name, e.Dots.Minus(twice), e.Ground)
			}
		}
	}
}

func (d *day) act() {
	i, path := d.rng.IntN(len(d.nodes)), fmt.Sprint("file", d.rng.IntN(3))
	n, other := d.nodes[i], d.nodes[(i+1)%len(d.nodes)]
	switch choice := d.rng.IntN(10); {
	case choice == 0:
		d.isolate(n)
	case choice <= 2 && d.between(n, other) == nil:
		d.connect(n, other)
		d.run(time.Second)
	case choice <= 4 && d.lines[n] == nil:
		d.lines[n] = d.dial(n)
		d.run(time.Second)
	case choice == 4:
		d.lines[n].hangUp()
		delete(d.lines, n)
	default:
		n.inOrder = d.rng.IntN(2) == 0
		if n.put(path, random(1<<d.rng.IntN(19))); choice == 5 {
			n.remove(path)
		}
	}
	for range d.rng.IntN(6) {
		d.step()
	}
}

// A wake that some change forgets to make shows here, as work that was waiting for one.
// Checkpoints are left out: one that is due may wait for the next change.
func TestWakingAQuietReplicaChangesNothing(t *testing.T) {
	t.Parallel()
	playDays(t, false, func(d *day) {
		state := func() (s string) {
			for _, n := range d.nodes {
				s += fmt.Sprintln(Describe(n.Replica), "sent", n.events[VersionSent], "deposited", n.events[VersionDeposited])
			}
			return s + fmt.Sprint(d.parcels(), " parcels")
		}
		before := ""
		for before != state() {
			before = state()
			d.run(2 * time.Minute)
		}
		for _, n := range d.nodes {
			n.mu.Do(func() {
				n.depot.stir()
				n.peers.wakeFlows()
				n.wants.poke()
				for job := range JobCount {
					n.alarms[job].At = d.now
					n.cfg.Wake(job)
				}
			})
		}
		if d.run(5 * time.Second); state() != before {
			d.t.Fatalf("before:\n%s\nafter:\n%s", before, state())
		}
	})
}

// afterAKill opens a copy of the device's disk as it is now.
func (n *node) afterAKill(keepIndex bool) *Replica {
	home, cfg := n.w.t.TempDir(), n.cfg
	must.Get(0, os.CopyFS(home, os.DirFS(n.home)))
	for _, table := range must.Get(filepath.Glob(filepath.Join(home, store.IndexDir(cfg.Tenure), "table*"))) {
		if !keepIndex {
			must.Get(0, os.RemoveAll(table))
		}
	}
	cfg.Disk, cfg.Wake, cfg.Tap = disk.Dir(home), func(Job) {}, nil
	return must.Get(Open(cfg))
}

func TestARestartClaimsNoMoreAndShowsNothingOlder(t *testing.T) {
	t.Parallel()
	playDays(t, true, func(d *day) {
		for _, n := range d.nodes {
			n.Do(CommitBulk)
			live := &n.archive
			marked := n.book.Firm.Union(live.log.Covered().Minus(live.log.Pending())).Union(live.log.Dead())
			marked = marked.Union(live.kept().Minus(n.book.Thin(live.kept()))) // One that was deleted first has two copies, and no mark.
			for _, keepIndex := range []bool{true, false} {
				r := n.afterAKill(keepIndex)
				again := r.archive.tree
				for broken, dots := range map[string]fmt.Stringer{
					"marks":           r.book.Firm.Minus(marked),
					"claims to hold":  r.book.Content.Intersect(live.bodies()).Minus(n.book.Content).Minus(n.wants.fetcher.Dots()),
					"calls synced":    live.unsynced(live.owed()).Minus(r.archive.unsynced(live.owed())),
					"no longer shows": live.tree.Files.Intersect(n.book.Content).Minus(again.Shown).Minus(again.Past),
				} {
					if dots.String() != "" {
						d.t.Errorf("restarted (index: %t), it %s %v\nlive: %s\nrestarted: %s", keepIndex, broken, dots, Describe(n.Replica), Describe(r))
					}
				}
				must.Get(0, r.Close())
			}
		}
	})
}

func TestWhatIsCalledSyncedShowsOnAnotherDiskAlone(t *testing.T) {
	t.Parallel()
	playDays(t, true, func(d *day) {
		shown := map[*node]causal.Set{}
		for _, n := range d.nodes {
			r := n.afterAKill(false)
			tree := r.archive.tree
			shown[n] = tree.Shown.Intersect(r.book.Content).Union(tree.Past).Union(tree.Stubs).Union(r.archive.log.Dead())
			must.Get(0, r.Close())
		}
		for _, n := range d.nodes {
			a := &n.archive
			synced := a.owed().Minus(a.unsynced(a.owed()))
			for _, other := range d.nodes {
				if other != n {
					synced = synced.Minus(shown[other])
				}
			}
			if len(synced) > 0 {
				d.fatal(fmt.Sprint(n.name, " calls synced what no other would show: ", synced))
			}
		}
	})
}
