package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/deposit"
)

func TestTheStatusFollowsWhatWaits(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, saved := n[0], w.now
	a.put("one", random(2<<20))
	w.run(time.Minute)
	a.put("other", random(6<<20))
	w.run(time.Second)
	if b := a.Status().Depot.Waiting; b.Bytes != 8<<20 || b.Done != 0 || !b.Since.Equal(saved) {
		t.Fatalf("with no depot in reach, %+v waits", b)
	}
	l := w.dial(a)
	w.stepUntil(func() bool { return l.up > 5<<20 })
	if b := a.Status().Depot.Waiting; b.Bytes != 8<<20 || b.Done < 4<<20 || b.Done > 6<<20 || !b.Since.After(saved) {
		t.Fatalf("after %d bytes, %+v waits", l.up, b)
	}
	w.run(time.Second)
	if b := a.Status().Depot.Waiting; b.Bytes != 0 || !b.Since.IsZero() || len(a.slow()) > 0 {
		t.Fatalf("at the end, %+v waits", b)
	}
}

// tight is a quota that a few photos fill.
const tight = 4 << 20

// photos saves some files of a twelfth of that.
func (n *node) photos(count int) map[string][]byte {
	files := map[string][]byte{}
	for i := range count {
		name := fmt.Sprint("photo", i)
		files[name] = random(tight/12 + i)
		n.put(name, files[name])
	}
	return files
}

func (n *node) wantFiles(files map[string][]byte) {
	n.w.t.Helper()
	for name, data := range files {
		n.wantFile(name, data)
	}
}

// sit has each device start and be on alone, an hour after the last. It returns the bytes that they have sent.
func (w *town) sit(nodes ...*node) (sent int) {
	for _, n := range nodes {
		w.now = w.now.Add(time.Hour)
		n.reboot()
		sent += w.visit(n).up
	}
	return sent
}

func TestAnImportOfThreeQuotasPassesASpare(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	w.depot.SetQuota(tight)
	files, sent := n[0].photos(36), 0
	for range 4 {
		sent += w.sit(n[0], n[1])
	}
	n[1].wantFiles(files)
	if sent > 3*tight*12/10 {
		t.Errorf("%d bytes were sent for %d", sent, 3*tight)
	}
	w.sit(n[0], n[1])
	if sent := w.sit(n[0], n[1]); sent > 30<<10 {
		t.Errorf("%d bytes are still sent for the spare", sent)
	}
}

func TestAThirdDeviceGetsThreeQuotasPastASpare(t *testing.T) {
	for name, old := range map[string]bool{"a hub of today": false, "a hub of 0.3.1": true} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "laptop", "desktop", "home", "spare")
			w.depot.SetQuota(tight)
			var files map[string][]byte
			w.together(n[0], n[1], func() { files = n[0].photos(36) })
			w.oldHub = old
			for range 4 + 4*btoi(old) {
				w.sit(n[0], n[1], n[2])
			}
			n[2].wantFiles(files)
		})
	}
}

func TestABacklogThatDoesNotFitIsNotSent(t *testing.T) {
	for name, old := range map[string]bool{"a hub of today": false, "a hub of 0.3.1": true} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "a", "b")
			w.oldHub = old
			w.depot.SetQuota(tight)
			n[0].photos(24)
			l := w.dial(n[0])
			w.run(3 * maxShun)
			if s := n[0].Status().Depot; l.up > tight*11/10 || !errors.Is(s.Refusal, ErrDepotFull) {
				t.Fatalf("%+v, after %d bytes", s, l.up)
			}
			note := n[0].put("note", random(5000))
			w.run(time.Second)
			n[0].wantLevel(note, Deposited, true)
			w.depot.SetQuota(3 * tight)
			w.run(time.Second)
			if s := n[0].Status(); s.Deposited != 25 || s.Depot.Refusal != nil || l.up > 2*tight*11/10 {
				t.Fatalf("%+v, after %d bytes", s, l.up)
			}
		})
	}
}

func TestAMemberThatIsLongAwayGetsNoLargeCopyUntilItCalls(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	w.sit(n...)
	w.now = w.now.Add(deposit.AwayTime)
	small, large := random(5000), random(2<<20)
	w.together(n[0], n[1], func() { n[0].put("small", small); n[0].put("large", large) })
	if sent := w.sit(n[0], n[1]); sent > 100<<10 {
		t.Fatalf("%d bytes were sent for it", sent)
	}
	w.sit(n[2])
	n[2].wantFile("small", small)
	w.sit(n[0], n[2])
	n[2].wantFile("large", large)
}

func TestAnEditGoesWithoutTheBaseThatOnlyASpareLacks(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	laptop, data := n[0], random(3<<20)
	w.depot.SetQuota(tight)
	w.visit(laptop, func() { laptop.put("f", data) })
	w.sit(n[1], laptop)
	w.visit(laptop, func() { laptop.put("displaces it", random(3<<20)) })
	w.sit(n[1], laptop)
	data = slices.Concat(data, random(100))
	var save *Receipt
	if l := w.visit(laptop, func() { save = laptop.put("f", data) }); l.up > 200<<10 {
		t.Fatalf("the edit cost %d bytes", l.up)
	}
	laptop.wantLevel(save, Deposited, false)
	w.sit(n[1], n[2], laptop, n[2], laptop, n[2])
	n[1].wantFile("f", data)
	n[2].wantFile("f", data)
}

func TestTheBaseOfAnEditIsDepositedForAMemberThatLacksIt(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "home")
	laptop, data := n[0], random(3<<20)
	w.together(laptop, n[1], func() { laptop.put("f", data) })
	data = slices.Concat(data, random(100))
	laptop.put("f", data)
	w.sit(laptop, n[2])
	n[2].wantFile("f", data)
}

func TestACopyIsNotCalledDepositedOnceItsHolderHasLostIt(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "spare")
	laptop, desktop := n[0], n[1]
	w.depot.SetQuota(tight)
	w.together(laptop, desktop, func() { laptop.put("f", random(2<<20)) })
	w.sit(laptop)
	desktop.erase("store")
	desktop.ExpectDepot(true)
	l := w.dial(desktop)
	l.frozen[lane.Bulk] = true
	w.run(time.Second)
	l.hangUp()
	l = w.dial(laptop)
	l.frozen[lane.Bulk] = true
	w.run(time.Second)
	if s := laptop.Status(); s.Unsynced != 1 || s.Deposited != 0 {
		t.Fatalf("%d files are unsynced, and %d rest on a parcel that may give way", s.Unsynced, s.Deposited)
	}
	l.frozen[lane.Bulk] = false
	w.run(time.Second)
	if s := laptop.Status(); s.Deposited != 1 || l.up > 100<<10 {
		t.Fatalf("%d files are deposited, after %d bytes", s.Deposited, l.up)
	}
}

func TestASaveIsDepositedBeforeTheOldLabelsAreRead(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop := n[0]
	w.visit(laptop, func() {
		for i := range 100 {
			laptop.put(fmt.Sprint(i), random(5000))
			w.settle()
			w.run(10 * time.Millisecond)
		}
	})
	laptop.reboot(laptop.dropIndex) // It had the labels.
	save := laptop.put("todo", random(100))
	l := w.dial(laptop)
	w.stepUntil(func() bool { return w.parcels() > 100 })
	if laptop.depot.session.labelled {
		t.Error("the save has waited for the labels")
	}
	must.Get(0, laptop.during(laptop.DepositAll))
	if laptop.wantLevel(save, Deposited, true); l.up > 30<<10 {
		t.Errorf("%d bytes were sent, though the depot had the rest", l.up)
	}
}

func TestASmallSaveByRenamingIsSentOnce(t *testing.T) {
	for _, size := range []int{100_000, 400_000} {
		for _, pause := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprint(size, " bytes, renamed after ", pause), func(t *testing.T) {
				w, n := newTown(t, "laptop", "desktop")
				laptop, data := n[0], random(size)
				laptop.put("f", random(100))
				l := w.visit(laptop, func() {
					laptop.put("f.tmp", data)
					if pause > 0 {
						w.run(pause)
					}
					laptop.move("f.tmp", "f")
				})
				if l.up > size*12/10 {
					t.Errorf("%d bytes were sent", l.up)
				}
				w.visit(n[1])
				n[1].wantFile("f", data)
			})
		}
	}
}
