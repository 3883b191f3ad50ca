package replica

import (
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// loseAPack has b add a pack, delete what that has, do some more, and then lose the pack. It returns a's side.
// With atOnce b knows of the loss before the two meet, and otherwise only once it has copied its side.
func loseAPack(w *town, a, b *node, atOnce bool, more func()) (sound string) {
	a.put(".git/main", random(41))
	sound = a.sides()[".git"]
	pack := b.put(".git/pack", random(3<<20))
	b.remove(".git/object0")
	more()
	w.run(time.Second)
	b.damage(pack)
	a.ExpectDepot(false)
	b.restart(func() {})
	if atOnce {
		b.scrub()
	}
	w.connectAll()
	w.run(10 * lossDelay)
	return sound
}

func TestASideThatHasLostAFileIsNamedAsIncomplete(t *testing.T) {
	for name, atOnce := range map[string]bool{"at once": true, "once it is copied": false} {
		t.Run(name, func(t *testing.T) {
			w, n := townWithRepository(t, "a", "b")
			sound := loseAPack(w, n[0], n[1], atOnce, func() { n[1].put(".git/own", random(10)) })
			for _, n := range n {
				sides := n.sides()
				if len(sides) != 2 || sides[".git"] != sound || !strings.Contains(sides[".git (incomplete)"], "own") {
					t.Fatalf("%s has %q", n.name, sides)
				}
				part := must.Get(n.archive.tree.Lookup(".git (incomplete)"))
				if _, copies := n.archive.tree.Count(); copies != 1 || part.ConflictOf != ".git" {
					t.Errorf("%s counts %d conflict copies, and takes that for one of %q", n.name, copies, part.ConflictOf)
				}
				must.Get(0, folder.Check(n.archive.tree))
			}
		})
	}
}

func TestAnIncompleteSideWithNothingOfItsOwnGoes(t *testing.T) {
	w, n := townWithRepository(t, "a", "b")
	sound := loseAPack(w, n[0], n[1], true, func() {})
	n[0].wantSides(sound)
	n[1].wantSides(sound)
}

func TestADeletionBesideANewUnitOutlastsACheckpoint(t *testing.T) {
	w, n := newTown(t, "maker", "deleter", "third")
	maker, deleter, third := n[0], n[1], n[2]
	maker.mkdir("m")
	maker.put("m/a", random(10))
	maker.put("m/b", random(10))
	w.connectAll()
	w.run(2 * time.Second)
	w.isolate(maker)
	w.isolate(deleter)
	maker.put("m/.lockboxunit", nil)
	deleter.remove("m/b")
	want := []string{maker.sides()["m"], deleter.sides()["m"]}
	w.visit(deleter)
	w.connect(maker, third)
	w.run(2 * time.Second)
	w.dial(maker)
	w.run(time.Minute)
	maker.checkpointNow()
	w.connectAll()
	w.run(time.Minute)
	for _, n := range n {
		n.wantSides(want...)
	}
}

func TestANewCircleHasTheSideThatWasParked(t *testing.T) {
	w, n := townWithRepository(t, "a", "b")
	a, b := n[0], n[1]
	a.HoldUnit(must.Get(a.archive.tree.Lookup(".git")).Dir)
	w.together(a, b, func() { b.gitCommit(1) })
	a.gitCommit(2)
	ours := a.sides()[".git"]
	a.refound()
	a.wantSides(ours, b.sides()[".git"])
	if sides := a.sides(); sides[".git"] != ours || sides[".git (incomplete)"] != "" {
		t.Errorf("the sides are %q", sides)
	}
}
