package replica

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func TestStalePeerDoesNotEndTheWaitForACheckpointsVersions(t *testing.T) {
	w, n := newWorld(t, "a", "b", "away", "away too")
	a, away, too := n[0], n[2], n[3]
	a.write("f0", "g0")
	w.run(time.Second)
	w.isolate(away)
	w.isolate(too)
	w.connect(away, too)
	a.write("f1")
	a.write("f2")
	a.remove("g")
	w.ageHistory()
	w.checkpoint(a)
	w.connect(a, away)
	w.run(5 * time.Second)
	w.wantEverywhere(n, "f2")
}

func halfAdopted(t *testing.T) (w *world, n []*node) {
	w, n = newWorld(t, "a", "b", "away")
	a, away := n[0], n[2]
	a.write("f0")
	w.run(2 * snapshotDelay)
	w.isolate(away)
	a.write("f1")
	a.write("f2", "g0")
	a.remove("g")
	w.run(time.Second)
	w.checkpoint(a)
	w.connect(a, away)
	w.stepUntil(func() bool { return away.catchUp.Partial })
	w.isolate(away)
	return w, n
}

func TestKillJustAfterACheckpointKeepsTheFile(t *testing.T) {
	for _, how := range []string{"restart", "kill", "rebuild"} {
		t.Run(how, func(t *testing.T) {
			w, n := halfAdopted(t)
			away := n[2]
			switch how {
			case "restart":
				away.restart(func() {})
			case "kill":
				away.kill()
				away.open()
			default:
				away.restart(away.dropIndex)
			}
			w.run(10 * time.Second)
			if got, err := away.read("f"); os.IsNotExist(err) {
				t.Errorf("read %q and %v; the state is %s, and whole is %v", got, err, away.Status().State, away.catchUp.Claim.Whole())
			}
			n[0].erase("store")
			n[1].erase("store")
			w.wantEverywhere(n, "f0")
		})
	}
}

func TestFileSurvivesACheckpointWhoseVersionsAreLost(t *testing.T) {
	w, n := newWorld(t, "a", "b", "away")
	a, b, away := n[0], n[1], n[2]
	a.write("f0")
	w.run(time.Second)
	w.isolate(away)
	a.write("f1")
	a.write("f2", "g0")
	a.remove("g")
	w.run(time.Second)
	w.checkpoint(a)
	w.connect(a, away)
	w.stepUntil(func() bool { return away.catchUp.Partial })
	w.isolate(away)
	a.erase("store")
	b.erase("store")
	w.wantEverywhere(n, "f0")
}

func TestCheckpointTakesEffectWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"running", "restart", "kill", "rebuild"} {
		t.Run(how, func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "away")
			a, away := n[0], n[2]
			a.write("d0", "w0")
			w.run(2 * snapshotDelay)
			w.isolate(away)
			a.write("d1", "d2")
			a.remove("w")
			for i := range 4 * maxItems {
				a.put(fmt.Sprint("later", i), nil)
			}
			w.ageHistory()
			w.checkpoint(a)
			w.connect(a, away)
			w.stepUntil(func() bool { return away.archive.kept().Len() > maxItems/2 })
			w.isolate(away)
			switch how {
			case "restart":
				away.restart(func() {})
			case "kill":
				away.kill()
				away.open()
			case "rebuild":
				away.restart(away.dropIndex)
			}
			away.write("n0")
			if w.run(time.Minute); fmt.Sprint(away.texts()) != "[d0 n0 w0]" {
				t.Fatalf("halfway, it has %.10q", away.texts())
			}
			w.wantEverywhere(n, append(make([]string, 4*maxItems), "d2", "n0")...)
		})
	}
}
