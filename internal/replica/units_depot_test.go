package replica

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/unit"
)

var unitTurns = flag.Uint64("unit-turns", 4, "how many schedules TestUnitsByTurnsThroughTheDepot plays")

func describeUnit(w folder.View) (text string) {
	for _, e := range must.Get(w.List("")) {
		if e.IsDir() {
			text += fmt.Sprintf(" %s(%s)", e.Name, describeUnit(w.At(e.Dir)))
		} else if e.Name == "index" { // A look keeps its size.
			text += fmt.Sprint(" index:", e.Size())
		} else {
			text += fmt.Sprintf(" %s:%x", e.Name, e.Content.Sum[:4])
		}
	}
	return text
}

// sides describes each directory in the root.
func (n *node) sides() map[string]string {
	sides := map[string]string{}
	must.Get(0, n.View(func(t *folder.Tree) {
		for _, top := range must.Get(t.List("")) {
			sides[top.Name] = describeUnit(t.At(top.Dir))
		}
	}))
	return sides
}

func (n *node) wantSides(want ...string) {
	n.w.t.Helper()
	if slices.Sort(want); !slices.Equal(slices.Sorted(maps.Values(n.sides())), want) {
		n.w.t.Fatalf("%s has %q, want %q", n.name, n.sides(), want)
	}
}

// gitCommit changes a repository as git would, and returns each state on the way.
func (n *node) gitCommit(number int) (states []string) {
	writeIndex := func() { // The second time that is a look.
		must.Get(n.tryPutAs(".git/index", random(10+number), folder.Write{Meaning: unit.Meaning(fmt.Sprint(number))}))
	}
	for _, step := range []func(){
		func() { n.put(".git/tmp", random(100+number%2*100<<10)) },
		func() { n.move(".git/tmp", fmt.Sprint(".git/object", number)) },
		writeIndex,
		func() { n.put(".git/main", random(41)) },
		writeIndex,
	} {
		step()
		states = append(states, n.sides()[".git"])
	}
	return states
}

func townWithRepository(t *testing.T, names ...string) (*town, []*node) {
	w, n := newTown(t, names...)
	for _, n := range n {
		n.inOrder = true
	}
	n[0].mkdir(".git")
	n[0].gitCommit(0)
	w.connectAll()
	w.run(time.Second)
	for _, n := range n {
		w.isolate(n)
	}
	return w, n
}

func (w *town) commitApart(a, b *node) (ours, theirs string) {
	for i := range 3 {
		a.gitCommit(1 + i)
		b.gitCommit(4 + i)
	}
	return a.sides()[".git"], b.sides()[".git"]
}

func TestASideFromTheDepotShowsWithoutItsAuthor(t *testing.T) {
	w, n := townWithRepository(t, "a", "b")
	ours, theirs := w.commitApart(n[0], n[1])
	w.visit(n[0])
	w.visit(n[1])
	n[1].wantSides(ours, theirs)
}

func TestASideThatCannotBeRebuiltIsListedWithItsAuthor(t *testing.T) {
	w, n := townWithRepository(t, "a", "b")
	a, b := n[0], n[1]
	b.reboot(func() { b.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
	w.connectAll()
	w.run(depotDialTime)
	w.isolate(a)
	b.remove(".git/object0")
	w.run(5 * time.Minute)
	ours, theirs := w.commitApart(a, b)
	w.visit(a)
	w.visit(b)
	if b.wantSides(theirs); !slices.Equal(b.Status().AwaitedSides, []folder.AwaitedSide{{Path: ".git", Author: a.self}}) {
		t.Fatalf("b awaits %v", b.Status().AwaitedSides)
	}
	w.visit(a)
	w.visit(b)
	if b.wantSides(ours, theirs); b.Status().AwaitedSides != nil {
		t.Fatalf("b still awaits %v", b.Status().AwaitedSides)
	}
}

func TestAStateThatHasLostAFileEndsNoOther(t *testing.T) {
	w, n := townWithRepository(t, "a", "b")
	a, b := n[0], n[1]
	sound := a.sides()[".git"]
	pack := b.put(".git/pack", random(3<<20))
	b.remove(".git/object0")
	w.run(time.Second)
	b.damage(pack)
	a.ExpectDepot(false)
	b.restart(func() {})
	w.connectAll()
	w.run(10 * lossDelay)
	for _, n := range n {
		if sides := n.sides(); sides[".git"] != sound || len(sides) != 1 {
			t.Errorf("%s has %q", n.name, sides)
		}
	}
}

// The program's ids lead to the copy only while the old directory stays hidden.
func TestAProgramFindsNoOtherSideOnceItsUnitIsCopied(t *testing.T) {
	w, n := townWithRepository(t, "a", "b", "c")
	c := n[2]
	for _, n := range n {
		n.ExpectDepot(false)
	}
	c.put(".git/c", nil)
	w.connect(n[0], c)
	w.run(time.Second)
	top, held := must.Get(c.archive.tree.Lookup(".git")).Dir, c.sides()[".git"]
	defer c.HoldUnit(top).LetGo()
	n[0].put(".git/a", nil)
	n[1].put(".git/b", nil)
	w.run(time.Second)
	w.connectAll()
	w.settleChecking(func() {
		if got := describeUnit(c.archive.tree.At(top)); got != held {
			t.Fatalf("the program finds%s", got)
		}
	})
}

// Devices commit with no network, and are never on together. Each must only show states that some device
// has had. After its turn, each side that was deposited before must show, or be listed.
func TestUnitsByTurnsThroughTheDepot(t *testing.T) {
	t.Parallel()
	for seed := range *unitTurns {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, nodes := townWithRepository(t, []string{"a", "b", "c", "d"}[:2+seed%3]...)
			dice := rand.New(rand.NewPCG(seed, 0))
			from := map[string]string{nodes[0].sides()[".git"]: ""}
			var deposited []string
			turn := func(n *node) (listed bool) {
				w.visit(n)
				reached := map[string]bool{}
				for name, state := range n.sides() {
					if _, had := from[state]; !had {
						t.Fatalf("on %s, %s is in a state that no device has had:%s", n.name, name, state)
					}
					for deposited = append(deposited, state); state != "" && !reached[state]; state = from[state] {
						reached[state] = true
					}
				}
				listed = n.Status().AwaitedSides != nil
				for _, state := range deposited {
					if !reached[state] && !listed {
						t.Fatalf("%s has %q, and says nothing of%s", n.name, n.sides(), state)
					}
				}
				return listed
			}
			for i := range 14 {
				n := nodes[dice.IntN(len(nodes))]
				if dice.IntN(2) == 0 {
					t.Logf("%s takes a turn, and awaits a side: %v", n.name, turn(n))
					continue
				}
				t.Logf("%s makes commit %d", n.name, 1+i)
				before := n.sides()[".git"]
				for _, state := range slices.Compact(n.gitCommit(1 + i)) {
					from[state], before = before, state
				}
			}
			for round := range 3 {
				for _, n := range nodes {
					if turn(n) && round == 2 {
						t.Errorf("%s still awaits a side", n.name)
					}
				}
			}
		})
	}
}
