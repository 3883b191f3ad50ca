package replica

import (
	"bytes"
	"os"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/storage/root"
)

// newestSegment returns the name of its file.
func (n *node) newestSegment() string {
	names := n.storeFiles("index-*/*.seg")
	return names[len(names)-1]
}

// checkpointAll puts all that a device has under a checkpoint, which takes a needless header.
func (w *world) checkpointAll(n *node) {
	n.write("z0", "z1")
	w.run(time.Second)
	n.expireAll()
	w.checkpoint(n)
}

func (n *node) wantVerifyToFail() {
	n.w.t.Helper()
	if report := n.verify(); report.Damaged == report.Repaired || len(report.Lost) == 0 {
		n.w.t.Errorf("verify passes: %+v", report)
	}
}

func (n *node) wantVerifyToPass() {
	n.w.t.Helper()
	if report := n.verify(); report.Damaged > report.Repaired || len(report.Lost) > 0 {
		n.w.t.Errorf("verify fails: %+v", report)
	}
}

func TestEnvelopeThatIsLostUnderACheckpointIsNotDenied(t *testing.T) {
	for name, lose := range map[string]func(a *node, body []byte){
		"an envelope":           func(a *node, body []byte) { a.flip("index-*/*.seg", body) },
		"the segment and marks": func(a *node, _ []byte) { must.Get(0, os.Remove(a.storeFiles("index-*/*.seg")[0])) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a := n[0]
			body := a.storedBody(a.write("f0"))
			w.run(time.Second)
			a.restart(func() {})
			w.connectAll()
			a.write("g0", "g1")
			w.run(time.Second)
			w.checkpointAll(a)
			a.restart(func() {
				lose(a, body)
				a.dropIndex()
			})
			a.restart(func() {}) // before any job has run
			for range 2 {
				w.run(5 * time.Second)
				a.wantDoubt("f")
				a.wantVerifyToFail()
				a.restart(func() {})
			}
			w.connectAll()
			w.run(5 * time.Second)
			a.wantFile("f", []byte("f0"))
			a.wantVerifyToPass()
		})
	}
}

func TestRebuildThatIsKilledHalfWayStillFindsALossUnderACheckpoint(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	body := a.storedBody(a.write("f0"))
	a.write("g0", "g1")
	w.run(time.Second)
	w.checkpointAll(a)
	a.restart(func() {
		a.flip("index-*/*.seg", body)
		a.dropIndex()
	})
	a.mu.Do(func() { // as a long replay does
		a.snapshots.rebuilding = true
		must.Get(0, a.snapshots.writeAtStart(a.archive.shelf.Position()))
		a.health.stop(ErrClosed)
	})
	a.snapshots.close()
	a.editRecord(func(r *root.Record) { r.Filled = true })
	a.open()
	w.run(5 * time.Second)
	a.wantDoubt("f")
}

func TestVerifyFailsOnALoneDeviceThatHasLostEnvelopes(t *testing.T) {
	for name, lose := range map[string]func(a *node, body []byte){
		"both tables of a segment": func(a *node, _ []byte) {
			a.kill()
			f := must.Get(os.OpenFile(a.newestSegment(), os.O_WRONLY, 0))
			must.Get(f.WriteAt(make([]byte, 4096), 0))
			must.Get(0, f.Close())
		},
		"the newest segment": func(a *node, _ []byte) {
			a.kill()
			must.Get(0, os.Remove(a.newestSegment()))
		},
		"an earlier run's segment": func(a *node, _ []byte) {
			segment := a.newestSegment()
			a.restart(func() {})
			a.write("n0")
			must.Get(0, a.Close())
			must.Get(0, os.Remove(segment))
			a.dropIndex()
		},
		"one under a checkpoint": func(a *node, body []byte) {
			a.w.checkpointAll(a)
			must.Get(0, a.Close())
			a.flip("index-*/*.seg", body)
			a.dropIndex()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a")
			a := n[0]
			a.write("e0")
			a.restart(func() {})
			body := a.storedBody(a.write("f0"))
			for _, text := range []string{"g0", "h0", "i0", "j0", "k0", "l0", "m0", "m1"} {
				a.write(text)
				w.run(time.Second / 2)
			}
			lose(a, body)
			a.open()
			if !a.Incomplete() {
				t.Error("an export would pass")
			}
			w.run(5 * time.Second)
			a.wantFile("e", []byte("e0"))
			a.wantVerifyToFail()
		})
	}
}

func TestBarrierIsSavedThoughVersionsBehindAGapNeedAMember(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	body := a.storedBody(a.write("f0"))
	a.write("g0", "h0")
	a.remove("h")
	w.run(time.Second)
	a.restart(func() {
		a.flip("index-*/*.seg", body)
		a.dropIndex()
	})
	if w.run(5 * time.Second); len(a.archive.stranded) == 0 {
		t.Fatal("nothing is stranded")
	}
	a.wantLevel(a.Barrier(Saved), Saved, true)
	a.wantLevel(a.Barrier(Synced), Synced, false)
}

func TestBarrierIsNotSavedByAForkThatCutsACommitShort(t *testing.T) {
	_, n := newWorld(t, "a", "b")
	a := n[0]
	save := a.put("f", random(1<<10))
	a.mu.Do(func() { a.archive.close(save.Versions[0].Chain) })
	a.wantLevel(a.Barrier(Saved), Saved, false)
}

func TestEnvelopeThatWasPendingAtACheckpointIsNotDenied(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	a.put("old", []byte("first"))
	w.run(time.Second)
	a.restart(func() {})
	w.connectAll()
	w.run(time.Second)
	w.between(a, b).urgentOnly = true
	data := random(3 << 20)
	saves := []*Receipt{a.put("new", data), a.put("old", data)}
	w.run(time.Second)
	segment := a.newestSegment()
	a.restart(func() {})
	k := a.checkpoints.local().Propose(nil, 100)
	for _, signer := range n {
		k.Sign(signer.cfg.Sign)
	}
	for _, signer := range n {
		signer.checkpoints.keep(k, func() bool { return true })
	}
	w.connectAll()
	w.run(5 * time.Second)
	for _, save := range saves {
		if d := save.Versions[0].Dot; !a.archive.log.Pending().Has(d) || a.archive.firm.Pending().Has(d) {
			t.Fatal("a save was not synced just after the checkpoint")
		}
	}
	a.restart(func() {
		must.Get(0, os.Remove(segment))
		a.dropIndex()
	})
	for range 2 {
		w.run(5 * time.Second)
		a.wantDoubt("new")
		a.wantDoubt("old")
		a.wantVerifyToFail()
		a.restart(func() {})
	}
	w.connectAll()
	w.stepUntil(func() bool { return a.catchUp.Filled })
	if len(a.archive.unarrived()) > 0 {
		t.Error("the store is filled before the envelopes are back")
	}
	w.run(5 * time.Second)
	a.wantFile("new", data)
	a.wantFile("old", data)
	a.wantVerifyToPass()
}

func TestVerifyFailsUntilALostNewestSegmentIsBack(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.write("e0")
	a.restart(func() {})
	w.connectAll()
	a.write("f0")
	w.run(5 * time.Second)
	a.restart(func() {
		must.Get(0, os.Remove(a.newestSegment()))
		a.dropIndex()
	})
	for range 2 {
		w.run(5 * time.Second)
		a.wantVerifyToFail()
		a.restart(func() {})
	}
	w.connectAll()
	a.wantVerifyToPass()
	a.wantFile("f", []byte("f0"))
}

func TestVerifyTellsAKilledFirstSaveFromALostOne(t *testing.T) {
	for _, lost := range []string{"", "index-*/*.seg", "index-*"} {
		w, n := newWorld(t, "a", "b")
		a := n[0]
		w.isolate(a)
		if data := random(3 << 20); lost != "" {
			a.put("f", data)
		} else if _, _, err := w.codec.Write(a.Lease(lane.Urgent), bytes.NewReader(data)); err != nil {
			t.Fatal(err)
		}
		a.committer.commit(lane.Bulk)
		a.kill()
		for _, name := range a.storeFiles("index-*/table.manifest") {
			must.Get(0, os.Remove(name))
		}
		if lost != "" {
			for _, name := range a.storeFiles(lost) {
				must.Get(0, os.RemoveAll(name))
			}
		}
		a.open()
		w.run(5 * time.Second)
		if lost == "" {
			must.Get(0, a.Doubt(nil))
			a.wantVerifyToPass()
		} else {
			a.wantDoubt("f")
			a.wantVerifyToFail()
		}
	}
}

func TestASyncedChangeThatNobodyGivesBackIsToldOf(t *testing.T) {
	w, n := newWorld(t, "a", "b", "stale")
	a, b := n[0], n[1]
	w.isolate(n[2])
	a.put("thesis", random(1000))
	w.run(5 * time.Second)
	w.isolate(a)
	b.erase("store")
	b.evict(a)
	w.connect(b, n[2])
	w.run(10 * time.Second)
	b.wantVanished()
}

func TestAJoinMakesNoLossForgotten(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	body := a.storedBody(a.write("f0"))
	a.write("g0", "g1")
	w.run(time.Second)
	w.checkpointAll(a)
	a.restart(func() {
		a.flip("index-*/*.seg", body)
		a.dropIndex()
	})
	if w.run(5 * time.Second); a.Status().Vanished != 1 {
		t.Error("the lone device's status tells of no loss")
	}
	w.admit(a, "b")
	w.connectAll()
	w.run(10 * lossDelay)
	a.wantVanished()
}

// wantVanished requires that all commands tell of one lost change, until Verify has.
func (n *node) wantVanished() {
	n.w.t.Helper()
	n.restart(func() {})
	if status, sync := n.Status().Vanished, n.TellNameless(); status != 1 || sync != 1 {
		n.w.t.Errorf("status counts %d lost changes, and sync %d", status, sync)
	}
	n.wantVerifyToFail()
	n.wantVerifyToPass()
}

func TestAnEmptiedDeviceKnowsWhomItHasNotHeard(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	b := n[1]
	b.erase("store")
	w.connect(b, n[2])
	if w.run(10 * time.Second); !b.Unheard(n[0].self) || b.Unheard(n[2].self) {
		t.Error("it would give the wrong warning of an eviction")
	}
}

func TestALoneDeviceTellsOfALostEnvelopeAfterASecondJoins(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	body := a.storedBody(a.write("f0"))
	a.write("g0", "g1")
	w.run(time.Second)
	w.checkpointAll(a)
	a.restart(func() {
		a.flip("index-*/*.seg", body)
		a.dropIndex()
	})
	w.run(5 * time.Second)
	w.admit(a, "b")
	w.connectAll()
	w.run(10 * lossDelay)
	a.restart(func() {})
	w.connectAll()
	w.run(10 * lossDelay)
	a.wantVerifyToFail()
}
