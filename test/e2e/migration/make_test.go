//go:build linux

package migration

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// members are the homes that are up to date with the membership, and apart.
var members = []string{"desktop", "laptop", "drawer"}

// deleted are paths that have only a history.
var deleted = []string{"deleted-early", "deleted-later", "deleted-apart", "old/inside"}

// makeHomes has the old program write these homes, and returns an archive of them:
//
//	desktop, laptop  each with changes that no other has
//	drawer           switched off early, and with changes of its own
//	backup           the desktop's home, as it was before the drawer was switched off
//	lost             evicted, with a file that no other has
//	rejoined         that home after `join`, and before it ran again
//	founded          that home after `init --new-circle`, and before it ran again
//
// Under random/, each device makes random changes at each stage.
func makeHomes(t *testing.T, seed uint64) string {
	w := proctest.New(t)
	w.Binary = *format1
	all := w.Circle("desktop", "laptop", "drawer", "lost")
	desktop, laptop, drawer, lost := all[0], all[1], all[2], all[3]
	rng := rand.New(rand.NewPCG(seed, 0))
	f := facts{Addrs: map[string]string{}, Phrase: desktop.Phrase, Views: map[string]view{}}
	clone := func(n *node, name string) *node {
		shell(t, "cp", "-a", n.Home, w.Path(name))
		copied := w.Node(name)
		copied.Addr, f.Addrs[name] = n.Addr, n.Addr
		return copied
	}
	together := func(nodes ...*node) {
		for _, n := range slices.Concat(nodes, nodes) {
			shuffle(n, rng, 4)
			w.Settle(nodes...)
		}
	}

	for _, name := range slices.Concat(deleted, strings.Fields("notes both renamed renamed-twice renamed-and-edited target plain kept/inside tampered taken-up")) {
		desktop.Put(name, "first "+name)
	}
	desktop.Put("large", proctest.Random(12<<10))
	must(t, os.Symlink("../notes", filepath.Join(w.MakeTree("tree", 2, 30), "link")))
	desktop.Run("put", w.Path("tree"), "tree")
	desktop.Run("mkdir", "random")
	w.Settle(all...)
	desktop.Stop()
	clone(desktop, "backup")
	desktop.Up()
	w.Settle(all...)
	laptop.Run("rm", "deleted-early")
	lost.Put("tampered", "by the thief")
	lost.Put("taken-up", "by the thief")
	together(all...)
	desktop.Put("taken-up", "put right")
	w.Settle(all...)

	stop(desktop, laptop, drawer)
	lost.Save("only-on-lost", "nowhere else")
	lost.Stop()
	for _, n := range all[:3] {
		n.Up()
	}
	desktop.Run("evict", "lost", "--yes")
	w.Settle(all[:3]...)
	lost.Up()
	lost.Await("knows", func(s api.Status) bool { return s.State == "evicted" })
	lost.Stop()
	clone(lost, "founded").Run("init", "--new-circle", "--name", "founded")
	clone(lost, "rejoined").Join(desktop)
	w.Eventually("all know of the join", func() error {
		if epoch := desktop.Status().Epoch; laptop.Status().Epoch != epoch || drawer.Status().Epoch != epoch {
			return fmt.Errorf("not all are at %s", epoch)
		}
		return nil
	})

	drawer.Stop()
	desktop.Put("notes", "second notes")
	desktop.Run("rm", "deleted-later")
	desktop.Run("rm", "-r", "old")
	desktop.Run("mv", "renamed-twice", "renamed-once")
	together(desktop, laptop)
	laptop.Put("notes", "third notes")
	laptop.Put("temporary", "second target")
	laptop.Run("mv", "temporary", "target")
	w.Settle(desktop, laptop)
	stop(desktop, laptop)

	alone := func(n *node, steps func()) {
		n.Up()
		steps()
		shuffle(n, rng, 10)
		n.Stop()
	}
	// A conflict, and a directory that only its new child keeps, which both have seen.
	alone(desktop, func() { desktop.Save("seen", "from the desktop"); locally(desktop, "rm", "-r", "kept") })
	alone(laptop, func() { laptop.Save("seen", "from the laptop"); laptop.Save("kept/new", "keeps it") })
	desktop.Up()
	laptop.Up()
	w.Settle(desktop, laptop)
	stop(desktop, laptop)
	alone(desktop, func() {
		desktop.Save("both", "from the desktop")
		locally(desktop, "mv", "renamed-and-edited", "moved-away")
		locally(desktop, "mv", "tree", "forest")
	})
	alone(laptop, func() {
		laptop.Save("both", "from the laptop")
		laptop.Save("notes", "fourth notes")
		laptop.Save("renamed-and-edited", "edited")
		locally(laptop, "rm", "deleted-apart")
		locally(laptop, "mv", "renamed", "has-a-new-name")
		locally(laptop, "mv", "renamed-once", "renamed-again")
	})
	alone(drawer, func() { drawer.Save("tree/from-the-drawer", "a year old") })
	for _, n := range all[:3] {
		alone := clone(n, n.Name+"-alone")
		delete(f.Addrs, alone.Name)
		alone.Up()
		f.Views[n.Name] = look(alone, deleted...)
		alone.Stop()
	}
	for _, n := range all {
		f.Addrs[n.Name] = n.Addr
	}

	out := filepath.Join(t.TempDir(), "homes.tgz")
	pack := func() {
		encoded, err := json.MarshalIndent(f, "", " ")
		must(t, err)
		w.WriteFile("facts.json", string(encoded))
		shell(t, append([]string{"tar", "-czf", out, "--owner=0", "--group=0", "-C", w.Dir, "unlock", "facts.json"}, slices.Sorted(maps.Keys(f.Addrs))...)...)
	}
	pack()
	h := thaw(t, out)
	for _, n := range h.nodes {
		n.Program = *format1
	}
	met := h.up(members...)
	f.Views["merged"] = look(met[0], deleted...)
	stop(met...)
	pack()
	return out
}

// shuffle makes random changes under random/. Many of them fail, which does no harm.
func shuffle(n *node, rng *rand.Rand, steps int) {
	pick := func() string {
		var paths []string
		for _, e := range list(n) {
			if strings.HasPrefix(e.Path, "random/") {
				paths = append(paths, e.Path)
			}
		}
		if len(paths) == 0 || rng.IntN(3) == 0 {
			return "random/" + []string{"", "", "d/", "e/", "d/e/"}[rng.IntN(5)] + string("abcde"[rng.IntN(5)])
		}
		return paths[rng.IntN(len(paths))]
	}
	for range steps {
		switch rng.IntN(7) {
		case 0:
			n.Try(nil, "rm", "-r", pick(), "--wait=saved")
		case 1, 2:
			n.Try(nil, "mv", pick(), pick(), "--wait=saved")
		default:
			n.Try(strings.NewReader(fmt.Sprint(n.Name, rng.Uint32())), "put", "-", pick(), "--wait=saved")
		}
	}
}

func needFormat1(t *testing.T) {
	t.Helper()
	if *format1 == "" {
		t.Skip("only with -format1")
	}
	t.Parallel()
}

func TestFreeze(t *testing.T) {
	if needFormat1(t); *freeze != "" {
		shell(t, "cp", makeHomes(t, 0), *freeze)
	}
}

func TestRandomHomesMergeAsTheyWouldHave(t *testing.T) {
	needFormat1(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkMerge(t, makeHomes(t, uint64(1+seed)))
		})
	}
}
