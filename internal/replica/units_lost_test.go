package replica

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

// townWithLostPack has b lose a file that it has added to the repository, and sent nowhere.
func townWithLostPack(t *testing.T) (w *town, a, b *node) {
	w, n := townWithRepository(t, "a", "b")
	a, b = n[0], n[1]
	b.put(".git/pack", random(3<<20))
	w.run(time.Second)
	a.ExpectDepot(false)
	b.restart(func() {
		for _, name := range b.storeFiles("chunks/*") {
			must.Get(0, os.RemoveAll(name))
		}
	})
	return w, a, b
}

func (n *node) wantNoPack(sound string) {
	n.w.t.Helper()
	sides := n.sides()
	for _, side := range sides {
		if strings.Contains(side, "pack") || sides[".git"] != sound {
			n.w.t.Fatalf("%s has %q", n.name, sides)
		}
	}
}

func TestAConflictRevivesNoLostSave(t *testing.T) {
	w, a, b := townWithLostPack(t)
	a.put(".git/main", random(41))
	sound := a.sides()[".git"]
	w.connectAll()
	w.run(10 * lossDelay)
	a.wantNoPack(sound)
	b.wantNoPack(sound)
}

func TestJoiningAgainRevivesNoLostSaveOfAUnit(t *testing.T) {
	w, a, b := townWithLostPack(t)
	sound := a.sides()[".git"]
	w.connectAll()
	w.run(10 * lossDelay)
	w.isolate(b)
	b.evictAndRejoin(a)
	w.connectAll()
	w.run(10 * lossDelay)
	a.wantSides(sound)
	b.wantSides(sound)
}

func TestADepositedCommitIsNotGivenUpWhileTheDepotIsOutOfReach(t *testing.T) {
	w, n := townWithRepository(t, "a", "b")
	a, b := n[0], n[1]
	b.gitCommit(1)
	want := b.sides()[".git"]
	w.visit(b)
	b.reboot(func() { must.Get(0, os.RemoveAll(filepath.Join(b.home, "store/chunks"))) })
	w.connectAll()
	w.run(10 * lossDelay)
	w.dial(a)
	w.dial(b)
	w.run(10 * lossDelay)
	a.wantSides(want)
	b.wantSides(want)
}

// History does not keep every note by which a has deleted a file.
func TestALostDevicesSideOfADeletedUnitIsRebuiltAfterARestart(t *testing.T) {
	w, n := townWithRepository(t, "a", "b")
	a, b := n[0], n[1]
	names := strings.Fields("HEAD config a b c d e f g h i j k l m n o p q r s t object0 index main")
	w.together(a, b, func() {
		for _, name := range append([]string{"gone"}, names...) {
			b.put(".git/"+name, random(20))
		}
		b.remove(".git/gone")
	})
	b.gitCommit(1)
	want := b.sides()[".git"]
	w.visit(b)
	w.remove(a, b)
	for _, name := range names {
		a.remove(".git/" + name)
	}
	a.remove(".git")
	w.run(time.Minute)
	a.reboot()
	w.run(time.Minute)
	w.visit(a, func() { must.Get(0, a.recover(b)) })
	a.wantSides(want)
}
