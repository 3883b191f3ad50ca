package replica

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/circle"
)

// after has time pass while a call waits, a second at each step, and then does something.
func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(d)
	w.others = append(w.others, func() bool {
		if do == nil {
			return false
		} else if w.now.Before(at) {
			w.now = w.now.Add(time.Second)
			return true
		}
		do()
		do = nil
		return true
	})
}

func removedWithWork(t *testing.T, data []byte) (w *town, laptop, desktop *node) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop = n[0], n[1]
	w.visit(laptop, func() { laptop.put("file", data) })
	w.remove(desktop, laptop)
	return w, laptop, desktop
}

func TestRecoveryWaitsForADeviceThatIsStillConnecting(t *testing.T) {
	data := random(5000)
	w, laptop, desktop := removedWithWork(t, data)
	w.after(10*depotDialTime, func() { w.dial(desktop) })
	if err := desktop.recover(laptop); err != nil {
		t.Fatal(err)
	}
	desktop.wantFile("file", data)
}

func TestRecoveryGivesUpOnceNoKeeperIsLeftOrNoneEverServes(t *testing.T) {
	for name, c := range map[string]struct {
		wait time.Duration
		end  func(*node)
	}{
		"every keeper has been tried": {10 * time.Second, func(n *node) { n.DepotUnreachable() }},
		"the shell never says":        {connectingTime, func(*node) {}},
	} {
		t.Run(name, func(t *testing.T) {
			w, laptop, desktop := removedWithWork(t, random(100))
			began := w.now
			w.after(c.wait, func() { c.end(desktop) })
			if err := desktop.recover(laptop); !errors.Is(err, ErrNoDepot) || w.now.Sub(began) != c.wait {
				t.Errorf("after %v, recovery says %v", w.now.Sub(began), err)
			}
		})
	}
}

func TestRecoveryOutlastsAChangeOfSession(t *testing.T) {
	for steps := range 24 {
		t.Run("", func(t *testing.T) {
			data := random(300_000)
			w, laptop, desktop := removedWithWork(t, data)
			l := w.dial(desktop)
			w.run(time.Second)
			w.others = append(w.others, func() bool {
				steps--
				if steps == -1 {
					l.hangUp()
					w.dial(desktop)
				}
				return steps >= -1
			})
			if err := desktop.recover(laptop); err != nil {
				t.Fatal(err)
			}
			desktop.wantFile("file", data)
		})
	}
}

func TestAReadWaitsForAHolderThatIsStillAskingForTheLog(t *testing.T) {
	for name, c := range map[string]struct {
		asksFor time.Duration
		comes   bool
	}{
		"it is cleared": {5 * time.Second, true},
		"it never is":   {2 * heldTime, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "c")
			holder, reader := n[0], n[2]
			halfSent(w, n, func() { holder.put("f", random(3<<20)) })
			holder.TalkFor(0)
			w.connect(holder, reader)
			w.settle()
			w.after(c.asksFor, func() { holder.TalkFor(time.Hour); holder.HubVouched() })
			var came bool
			err := reader.during(func(ctx context.Context) (err error) {
				came, err = reader.awaitSupplier(ctx, reader.wants.flows)
				return err
			})
			if came != c.comes || err != nil {
				t.Errorf("that the holder has come is %t: %v", came, err)
			}
		})
	}
}

func TestOnlyABacklogWaitsForAMemberThatAHubLists(t *testing.T) {
	for name, c := range map[string]struct {
		saves     int
		deposited bool
	}{"one save": {1, true}, "a backlog": {100, false}} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "a", "asleep")
			var last *Receipt
			for i := range c.saves {
				last = n[0].put(strconv.Itoa(i), random(100))
			}
			n[0].HubLists([]circle.DeviceID{n[1].self})
			w.dial(n[0])
			w.run(reconnectTime / 4)
			n[0].wantLevel(last, Deposited, c.deposited)
			w.run(reconnectTime)
			n[0].wantLevel(last, Deposited, true)
		})
	}
}

func TestRecoveryNeedsNoEarlierVersionThatAnotherMemberHasRecovered(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "server")
	laptop, desktop, server, data := n[0], n[1], n[2], random(5000)
	var last *Receipt
	w.visit(laptop, func() { laptop.put("file", random(8<<20)) }, func() { last = laptop.put("file", data) })
	w.remove(desktop, laptop)
	if err := server.Merge(desktop.Log().Since(nil)); err != nil {
		t.Fatal(err)
	}
	l := w.dial(server)
	w.run(time.Second)
	overtaken := false
	w.others = append(w.others, func() bool {
		if overtaken || !server.book.Content.Has(last.Versions[0].Dot) {
			return false
		}
		overtaken, l.frozen[lane.Bulk] = true, true
		w.visit(desktop, func() {
			if err := desktop.recover(laptop); err != nil {
				t.Error(err)
			}
		})
		w.run(10 * time.Second)
		w.wantParcels(0)
		l.frozen[lane.Bulk] = false
		return true
	})
	if err := server.recover(laptop); err != nil {
		t.Error(err)
	}
	server.wantFile("file", data)
}
