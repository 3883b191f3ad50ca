package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// meet has two devices talk for a while, with nobody else in reach.
func (w *world) meet(a, b *node) {
	for _, n := range w.nodes {
		w.isolate(n)
	}
	w.connect(a, b)
	w.run(4 * lossDelay)
}

func TestCheckpointsMadeApartDoNotWaitForEachOther(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c", "d")
	a, b, c, d := n[0], n[1], n[2], n[3]
	a.write("f0", "g0")
	w.run(time.Second)
	for name, pair := range map[string][]*node{"f": {a, b}, "g": {c, d}} {
		w.meet(pair[0], pair[1])
		for _, text := range []string{"1", "2", "3"} { // The last replaces what the checkpoint lists.
			if text == "3" {
				w.checkpoint(pair[0])
			}
			pair[0].write(name + text)
			w.run(time.Second)
			pair[0].expireAll()
			pair[1].expireAll()
		}
	}
	w.meet(b, d)
	save := b.write("f4")
	w.run(time.Second)
	b.wantLevel(save, Synced, true)
	for _, x := range []*node{b, d} {
		if got := fmt.Sprint(x.texts()); got != "[f4 g3]" || x.DoubtHistory() != nil {
			t.Errorf("%s has %s, and of its history says %v", x.name, got, x.DoubtHistory())
		}
	}
}

func TestLostSaveFailsEverySyncUntilMembersHaveAnsweredByTurns(t *testing.T) {
	for _, killed := range []bool{false, true} {
		w, n := newWorld(t, "a", "b", "c")
		a, synced := n[0], random(90<<10)
		a.put("f", synced)
		w.run(time.Second)
		w.isolate(a)
		a.put("f", random(90<<10))
		a.erase("store/chunks")

		w.meet(a, n[1])
		sync := a.Barrier(Synced)
		w.run(4 * lossDelay)
		a.wantLevel(sync, Synced, false)
		if unasked := a.Status().Unasked; a.Imperilled() == nil || len(unasked) != 1 || unasked[0] != n[2].self {
			t.Errorf("it says %v, and has yet to ask %v", a.Imperilled(), unasked)
		}
		if killed {
			a.kill()
		}
		a.restart(func() {})
		w.run(time.Minute)
		a.wantDoubt("f")

		w.meet(a, n[2])
		a.wantSync(ErrLost)
		a.wantFile("f", synced)
		a.wantSync(nil)
	}
}

func TestCourierCarriesAQuestionToAMemberThatIsNeverMet(t *testing.T) {
	w, n := newWorld(t, "a", "courier", "far")
	a, courier, far := n[0], n[1], n[2]
	a.write("first")
	w.run(time.Second)
	w.isolate(a)
	a.put("f", random(90<<10))
	a.erase("store/chunks")
	for _, visited := range []*node{a, a, far, a} {
		a.wantDoubt("f")
		for _, x := range n {
			x.kill()
			x.open()
		}
		w.meet(courier, visited)
	}
	a.wantSync(ErrLost)
	a.wantFile("f", []byte("first"))
}

func TestAnswerOfAMemberWithMoreToGiveIsNotKept(t *testing.T) {
	w, n := newWorld(t, "a", "holder", "stale")
	a, holder, stale := n[0], n[1], n[2]
	a.put("f", random(90<<10))
	w.run(time.Minute)
	w.isolate(stale)
	data := random(3 << 20)
	save := a.put("f", data)
	w.stepUntil(func() bool { _, ok := a.Reached(save, Synced); return ok })
	a.killAndErase()
	w.connect(a, holder).urgentOnly = true
	w.run(time.Second / 10)
	a.kill()
	a.open()
	w.meet(a, stale)
	if _, err := a.read("f"); !errors.Is(err, ErrCatchingUp) {
		t.Errorf("a read gives %v", err)
	}
	w.meet(a, holder)
	a.wantFile("f", data)
}

func TestChangeBehindAnEvictedDevicesLostSaveIsFreedByTurns(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c", "lost")
	a, lost := n[0], n[3]
	w.meet(a, lost)
	w.between(a, lost).urgentOnly = true
	lost.put("film", random(3<<20))
	lost.write("note") // This brings the header along.
	w.run(time.Second)
	w.isolate(lost)
	move := a.move("film", "renamed").Versions[0]
	a.evict(lost)
	for range 2 {
		for _, other := range n[1:3] {
			a.restart(func() {})
			w.meet(a, other)
		}
	}
	if state := &a.archive.firm; state.Pending().Has(move.Dot) && !state.Waived().Has(move.Dot) {
		t.Error("the rename still waits:", Describe(a.Replica))
	}
}

func TestCheckpointShowsNoConflictWhileItIsInstalled(t *testing.T) {
	w, n := newWorld(t, "a", "b", "away")
	a, away := n[0], n[2]
	saveAll := func(text string) {
		for i := range 2 * step {
			if name := fmt.Sprint("f", i); i%2 == 0 && text != "old" {
				a.remove(name) // So the name gets another file.
			}
			a.put(fmt.Sprint("f", i), []byte(text))
		}
		w.run(time.Second)
	}
	saveAll("old")
	w.isolate(away)
	saveAll("newer")
	saveAll("newest")
	a.expireAll()
	n[1].expireAll()
	w.checkpoint(a)

	most := 0
	away.mu.Measure(func() int { // The lock asks as it is taken, paced and let go.
		_, conflicts := away.archive.tree.Count()
		most = max(most, conflicts)
		return 0
	}, folder.StepRows, func(int) {})
	w.meet(a, away)
	if away.wantFile("f0", []byte("newest")); most > 0 {
		t.Errorf("it has shown %d conflicts", most)
	}
}

func TestLoneDevicesMarkRetiresNothingElsewhere(t *testing.T) {
	for _, how := range []string{"arrives", "lost", "saved by a rename"} {
		t.Log(how)
		arrives := how == "arrives"
		w, n := newWorld(t, "a")
		a := n[0]
		a.write("first")
		restore := a.backUp()
		b := w.admit(a, "b")
		w.meet(a, b)
		restore()
		data := random(3 << 20)
		if how == "saved by a rename" {
			a.put("temp", data)
			w.run(time.Second)
			a.move("temp", "f")
		} else {
			a.put("f", data)
		}
		save := must.Get(a.archive.tree.Lookup("f")).Version
		w.run(time.Second)
		a.restart(func() {})
		for range 2 {
			w.connect(a, b).urgentOnly = true
			w.run(time.Second)
			a.write("note") // This brings the header along.
			w.run(5 * time.Second)
			if !b.archive.tree.Waiting.Has(save.Dot) {
				t.Fatal("the save does not wait:", Describe(b.Replica))
			}
			a.kill()
			a.open()
		}
		if !arrives {
			a.erase("store")
			data = []byte("first")
		}
		w.meet(a, b)
		w.run(time.Minute)
		a.wantFile("f", data)
		b.wantFile("f", data)
		if a.catchUp.Lone.Withheld.Has(save.Dot) && arrives {
			t.Error("the mark of a synced save is still withheld")
		}
	}
}

func TestLoneDevicesCheckpointTakesNoSyncedFile(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	a.write("first")
	restore := a.backUp()
	b := w.admit(a, "b")
	w.meet(a, b)
	restore()
	save := a.put("f", random(8<<20)).Versions[0]
	w.run(time.Second)
	a.expireAll()
	w.checkpoint(a)
	w.connect(a, b)
	w.stepUntil(func() bool { return b.archive.tree.Get(save.Dot) != nil })
	a.erase("store")
	w.meet(a, b)
	w.run(time.Minute)
	for _, x := range w.nodes {
		kept := slices.ContainsFunc(must.Get(x.archive.tree.List("")), func(e folder.Entry) bool {
			data, _ := x.read(e.Path) // The lost save may be listed beside it.
			return string(data) == "first"
		})
		if !kept {
			t.Error("the synced version is gone:", Describe(x.Replica))
		}
	}
}

func TestDeviceThatAFounderAdmitsListsItsEditsBeforeTheyHaveCome(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	a.put("f", random(3<<20))
	last := a.put("f", random(3<<20)).Versions[0]
	w.run(time.Minute)
	b := w.admit(a, "b")
	w.connect(a, b)
	w.stepUntil(func() bool { return b.archive.log.Frontier.Has(last.Dot) })
	if e := must.Get(b.archive.tree.At(folder.DirID{}).Lookup("f")); e.Dot != last.Dot {
		t.Error("it lists an earlier version")
	}
}
