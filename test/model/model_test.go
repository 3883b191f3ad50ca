//go:build !race

package model

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var (
	allAwake   = flag.Bool("awake", false, "let the third device act in the large scenarios too")
	moreWrites = flag.Int("writes", 0, "writes to add to each scenario's bound")
	moreFaults = flag.Int("faults", 0, "faults to add to each scenario's bound")
)

// A scenario bounds one search. Two devices start with its files, synced, and the third knows of them.
type scenario struct {
	name      string
	abilities ability
	files     int
	writes    int
	faults    int
	caches    int      // How many devices do not mean to keep the files, the third first.
	newcomer  bool     // The third device starts empty.
	large     bool     // In CI, only the mutants run with the third device awake.
	alone     bool     // No device reaches another.
	program   []change // If set, the only writes.
	mutants   map[mutant]string
}

func (sc *scenario) can(a ability) bool { return sc.abilities&a != 0 }

var scenarios = []scenario{
	{name: "saves and deletions", abilities: saves | deletes | checkpoints, files: 1, writes: 2, newcomer: true, mutants: map[mutant]string{
		"eager":   "a header takes effect at once on a device that lacks what it replaces",
		"blind":   "a save replaces every live version, shown or not",
		"shallow": "a version retires only what it names, and not what those replaced",
		"half":    "a checkpoint takes effect before the headers that it lists have come",
		"hasty":   "a checkpoint forgets a save whose content its maker lacks",
	}},
	{name: "lost disks", abilities: saves | deletes | checkpoints | wipes, files: 1, writes: 1, faults: 2},
	{name: "a database and its log", large: true, abilities: wipes | checkpoints, files: 2, writes: 3,
		program: []change{{file: 0}, {file: 1}, {file: 0}}, mutants: map[mutant]string{
			"unordered":      "changes that belong together take effect as they come",
			"here-is-enough": "content that is here shows, though what it follows has not come",
			"one-at-a-time":  "a version is firm only after all that it follows is firm or dead",
			"unshown-may-go": "content may go while it waits for what it follows",
		}},
	{name: "a new pack and the deletion of the old", large: true, abilities: checkpoints | wipes | damages, files: 2, writes: 2,
		program: []change{{file: 0}, {file: 1, deletes: true}}, mutants: map[mutant]string{
			"all-strikes": "a checkpoint forgets a deletion that has not taken effect",
		}},
	{name: "an object and two changes of a reference", large: true, files: 2, writes: 3,
		program: []change{{file: 0}, {file: 1}, {file: 1}}, mutants: map[mutant]string{
			"last-only": "a change waits only for the one before it",
		}},
	{name: "another program edits on top", large: true, files: 2, writes: 3,
		program: []change{{file: 0}, {file: 1}, {file: 1, unrelated: true}}, mutants: map[mutant]string{
			"no-inheritance": "a save does not wait for what the version that it replaces waits for",
		}},
	{name: "undoing a lost save", abilities: saves | undoes | wipes | checkpoints, files: 1, writes: 2, mutants: map[mutant]string{
		"strike-over": "a save is struck though the version that should stay lies under it",
	}},
	{name: "dismissing a conflict copy", large: true, abilities: saves | dismisses, files: 1, writes: 3, mutants: map[mutant]string{
		"strike-beside": "the strike of a conflict copy does not wait for the other side",
	}},
	{name: "a false mark", large: true, abilities: saves | lies | checkpoints, files: 1, writes: 2, faults: 1, mutants: map[mutant]string{
		"trusting": "the last whole version goes on the word of a mark",
	}},
	{name: "edits on a cache", abilities: saves | drops, files: 1, writes: 2, caches: 1, mutants: map[mutant]string{
		"patch": "an edit is called saved though the rest of its file is elsewhere",
		"pin":   "as patch, and whoever hears of the edit keeps its base",
	}},
	{name: "a rename over another file", abilities: saves | copies, files: 2, writes: 2, caches: 1, mutants: map[mutant]string{
		"borrow": "a rename over a file names content that its author lacks",
	}},
	{name: "moves", abilities: saves | deletes | moves | checkpoints, files: 1, writes: 2, mutants: map[mutant]string{
		"move-on-usable": "a move counts only while its edit is usable",
	}},
	{name: "a move between two saves", abilities: saves | moves, files: 1, writes: 3, alone: true, mutants: map[mutant]string{
		"move-on-usable-or-dead": "a move stops counting when its edit gives way to an unsynced successor",
	}},
	{name: "a move of an unsynced save", large: true, abilities: saves | deletes | moves, files: 1, writes: 3, mutants: map[mutant]string{
		"bare-move": "a move needs no content, though its edit was not firm",
	}},
	{name: "an evicted author", abilities: saves | evicts | checkpoints, writes: 2, faults: 1, mutants: map[mutant]string{
		"rumour": "a placeholder is listed by who was seen to report it",
		"orphan": "a checkpoint forgets the pending save of an evicted author",
	}},
	{name: "thinned history", large: true, abilities: saves | thins | checkpoints, files: 1, writes: 2, newcomer: true, mutants: map[mutant]string{
		"no-stubs":  "a checkpoint is installed only with every envelope that it lists",
		"bare-stub": "a listed version comes as a stub without what killed it",
		"firm-stub": "a mark counts for a stub",
	}},
	{name: "many saves offline", abilities: saves | thins, files: 1, writes: 5, alone: true, mutants: map[mutant]string{
		"hoard": "only dead versions are let go",
	}},
	{name: "crashes", large: true, abilities: saves | crashes | thins, files: 1, writes: 2, caches: 3, mutants: map[mutant]string{
		"amnesia": "content is let go on the strength of a mark that is not durable",
	}},
	{name: "a refill after a crash", abilities: saves | crashes | wipes | refills, files: 1, writes: 1, faults: 2, mutants: map[mutant]string{
		"no-doubt": "a refilled device answers while its source holds a newer save",
	}},
	{name: "damaged content", abilities: saves | damages, files: 1, writes: 2, faults: 1, mutants: map[mutant]string{
		"silent": "the loss of an unsynced save is not reported",
	}},
	{name: "damaged envelopes", abilities: saves | holes | checkpoints, files: 1, writes: 1, faults: 2, mutants: map[mutant]string{
		"no-holes":     "a checkpoint waits for an envelope that its sender has lost",
		"hole-deletes": "a file whose listed version is lost counts as deleted",
	}},
}

// A search explores one scenario under one mutant.
type search struct {
	scenario
	mutant mutant
	rested map[restKey]bool // The groups that are known to end well.
}

func (s *search) start() world {
	w := world{synced: 1<<s.files - 1}
	w.graph.count = uint8(s.files)
	for i := range s.files {
		w.graph.files[i] = 1 << i
	}
	holder := device{headers: w.synced, content: w.synced, marks: w.synced}
	w.devices = [3]device{{headers: w.synced, marks: w.synced}, holder, holder}
	if s.newcomer {
		w.devices[0] = device{}
	}
	w.devices[0].asleep = s.large && s.mutant == "" && !*allAwake
	for i := range s.caches {
		w.devices[i].cache = true
	}
	return w.with(0, w.devices[0])
}

// explore searches breadth first. It returns the count of states, and a shortest failure if there is one.
func explore(sc scenario, m mutant) (states int, failure string) {
	type arrival struct {
		from    int
		what    string
		version set
	}
	s := &search{sc, m, map[restKey]bool{}}
	worlds, arrivals := []world{s.start()}, []arrival{{}}
	seen := map[world]bool{worlds[0]: true}
	for at := 0; at < len(worlds) && failure == ""; at++ {
		w := worlds[at]
		s.steps(&w, func(st step) {
			if failure != "" {
				return
			}
			last := arrival{at, st.what, st.version}
			why := s.wrongStep(&st)
			if why == "" && !seen[st.world] {
				seen[st.world] = true
				worlds, arrivals = append(worlds, st.world), append(arrivals, last)
				why = s.wrongState(&st.world)
			}
			if why == "" {
				return
			}
			var trail []string
			for a := last; a.what != ""; a = arrivals[a.from] {
				text := a.what
				for i := range a.version.each() {
					text += fmt.Sprintf(" v%d", i)
				}
				trail = append(trail, text)
			}
			slices.Reverse(trail)
			failure = why + ": " + strings.Join(trail, ", ")
		})
	}
	return len(worlds), failure
}

func TestRulesHoldInEveryOrder(t *testing.T) {
	t.Parallel()
	for _, sc := range scenarios {
		sc.writes = min(sc.writes+*moreWrites, len(graph{}.replaces)-1-sc.files)
		sc.faults += *moreFaults
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			states, failure := explore(sc, "")
			if failure != "" {
				t.Fatal(failure)
			}
			t.Logf("%d states", states)
		})
	}
}

func TestEveryMutantFails(t *testing.T) {
	t.Parallel()
	for _, sc := range scenarios {
		for m, what := range sc.mutants {
			t.Run(string(m), func(t *testing.T) {
				t.Parallel()
				_, failure := explore(sc, m)
				if failure == "" {
					t.Fatalf("nothing fails if %s", what)
				}
				t.Log(failure)
			})
		}
	}
}
