package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/catchup"
)

// rolledBack returns a device that has file f and is alone, for all that it can tell, and a member that it has forgotten.
func rolledBack(t *testing.T) (w *world, a, forgotten *node) {
	w, n := newWorld(t, "a")
	a = n[0]
	a.write("first")
	w.run(time.Second)
	restore := a.backUp()
	forgotten = w.admit(a, "forgotten")
	w.meet(a, forgotten)
	restore()
	a.catchUp.Lone = catchup.Lone{Alone: true} // The file system does not show its files to be copies.
	return w, a, forgotten
}

func TestRolledBackDevicePassesNoMarksThroughOneThatItAdmits(t *testing.T) {
	for _, arrives := range []bool{false, true} {
		w, a, b := rolledBack(t)
		want := random(3 << 20)
		save := a.put("f", want).Versions[0]
		w.run(time.Second)
		c := w.admit(a, "c")
		w.connect(a, c)
		w.stepUntil(func() bool { return c.book.Firm.Has(save.Dot) })
		must.Get(0, b.Merge(c.Log().Since(nil))) // as by way of a hub
		must.Get(0, c.Merge(b.Log().Since(nil)))
		w.meet(b, c)
		if b.wantFile("f", []byte("first")); !b.archive.tree.Waiting.Has(save.Dot) {
			t.Error("a save with one copy has retired a synced one:", Describe(b.Replica))
		}
		if arrives {
			w.connectAll()
			w.run(time.Minute)
			b.wantFile("f", want)
			c.wantFile("f", want)
		}
	}
}

func TestLoneDevicesDeletionWaitsForItsEarlierSave(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w, a, b := rolledBack(t)
		a.put("copy", random(3<<20))
		a.write("other")
		if w.run(time.Second); restart {
			a.restart(func() {})
			w.run(5 * time.Second)
		}
		a.remove("f")
		w.run(time.Second)
		p := w.connect(a, b)
		w.stepUntil(func() bool { return Frontier(b.Replica).Includes(Frontier(a.Replica)) })
		p.urgentOnly = true
		w.run(time.Second)
		b.wantFile("f", []byte("first"))
		w.meet(a, b)
		b.wantNames(2)
	}
}

func TestHistoryThatIsLostWithTheIndexIsMissed(t *testing.T) {
	for _, names := range [][]string{{"a"}, {"a", "b"}} {
		w, n := newWorld(t, names...)
		a := n[0]
		old := a.write("f0")
		w.run(time.Second)
		body := a.storedBody(old)
		a.write("f1", "g0")
		a.remove("g")
		w.run(time.Second)
		a.checkpointNow()
		a.restart(func() {
			a.dropIndex()
			a.flip("index-*/*.seg", body)
		})
		w.connectAll()
		if w.run(time.Minute); len(n) == 1 {
			a.wantVerifyToFail()
		} else if !a.archive.tree.Past.Has(old.Versions[0].Dot) {
			t.Error("it has not been fetched again:", Describe(a.Replica))
		}
		a.wantVerifyToPass()
	}
}

func TestSponsorThatDiesAtAJoinStillPassesItsMarks(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	save := a.put("f", random(3<<20)).Versions[0]
	w.run(5 * time.Second)
	c := w.admit(a, "c")
	a.kill()
	a.open()
	w.connect(a, c)
	if w.stepUntil(func() bool { return c.book.Firm.Has(save.Dot) }); c.Has(save) {
		t.Error("the newcomer has not heard that the save is firm ahead of its content:", Describe(c.Replica))
	}
}
