package depot_test

import (
	"fmt"
	"io"
	"regexp"
	"strconv"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/depot"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

// metric adds one up over some hubs.
func (w *world) metric(name string, hubs ...*hubtest.Hub) (sum int) {
	for _, h := range hubs {
		conn := must.Get(w.Host("monitor").Dial(w.t.Context(), h.Host+":9400"))
		must.Get(io.WriteString(conn, "GET /metrics HTTP/1.0\r\n\r\n"))
		sum += must.Get(strconv.Atoi(string(regexp.MustCompile(`(?m)^lockbox_hub_` + name + ` (\d+)`).FindSubmatch(must.Get(io.ReadAll(conn)))[1])))
		w.Check(conn.Close())
	}
	return sum
}

func (w *world) spreadHubs(trip time.Duration) {
	for i, h := range w.Hubs {
		for _, other := range w.Hubs[:i] {
			w.Distance(h.Host, other.Host, trip)
		}
	}
}

func TestASmallSaveIsAtTheOtherKeepersInHalfARoundTrip(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		const trip = 200 * time.Millisecond
		w.spreadHubs(trip)
		watcher := w.call(w.Hubs[1], w.b)
		w.holds(w.Hubs[0])
		w.holds(w.Hubs[2])
		w.Pass(time.Minute)
		visits := w.metric("depot_visits_total", w.Hubs...)
		var saves []parceltest.Save
		for i := range 5 {
			saves = append(saves, w.save(w.Hubs[0], 1))
			w.Pass(trip / 2)
			if listed, err := watcher.Listed(); len(listed) != i+1 {
				t.Fatalf("another keeper lists %d of %d saves: %v", len(listed), i+1, err)
			}
		}
		w.release(w.Hubs[2], saves[0])
		w.Pass(time.Minute)
		if more, owed := w.metric("depot_visits_total", w.Hubs...)-visits, w.metric("depot_owed_visits", w.Hubs...); more+owed > 0 {
			t.Errorf("small saves have cost %d visits, and %d are owed", more, owed)
		}
		for _, h := range w.Hubs {
			w.holds(h, saves[1:]...)
		}
	})
}

func TestTwoKeepersNeedFourConnections(t *testing.T) {
	run(t, 2, func(t *testing.T, first *world) {
		worlds, saves := []*world{first}, [][]parceltest.Save{}
		for i := range 8 {
			worlds = append(worlds, newWorld(t, first.Org, fmt.Sprint("user", i)))
		}
		first.spreadHubs(time.Second)
		before := first.metric("handshakes_total", first.Hubs...)
		for _, w := range worlds {
			saves = append(saves, []parceltest.Save{w.save(w.Hubs[0], large), w.save(w.Hubs[1], large)})
		}
		first.Pass(5 * time.Minute)
		// The two for urgent work were there before.
		if n := first.metric("handshakes_total", first.Hubs...) - before - 2*len(worlds); n > 2 {
			t.Errorf("the keepers have made %d more connections", n)
		}
		for i, w := range worlds {
			w.holds(w.Hubs[0], saves[i]...)
			w.holds(w.Hubs[1], saves[i]...)
		}
	})
}

func TestACircleThatWaitsForTheStoreHoldsUpNoOther(t *testing.T) {
	run(t, 2, func(t *testing.T, slow *world) {
		from, to, dir := slow.Hubs[0], slow.Hubs[1], t.TempDir()
		store := &flakyStore{Store: blob.Dir(disk.Dir(dir), "hub")}
		slow.restart(from, func() { from.Depot = depot.Options{Store: store, Name: dir} })
		old := []parceltest.Save{slow.save(from, 1), slow.save(from, large)}
		slow.Pass(12 * time.Minute)
		store.fault.Store("silent")
		slow.restart(to, to.Empty)

		w := newWorld(t, slow.Org, "bob")
		for range 8 {
			small, big := w.save(from, 1), w.save(from, large)
			w.Pass(0)
			w.holds(to, small, big)
			w.release(from, small, big)
			w.Pass(time.Second)
		}
		store.fault.Store("")
		w.Pass(3 * time.Minute)
		slow.holds(to, old...)
	})
}

func TestAnOfferThatIsLostIsMadeGood(t *testing.T) {
	for name, lose := range map[string]func(*world){
		"the keeper has stopped":       func(w *world) { w.Hubs[1].Stop(); w.Hubs[1].Start() },
		"the connection is forgotten":  func(w *world) { w.Forget(time.Time{}) },
		"the keeper has lost its disk": func(w *world) { w.Hubs[1].Stop(); w.Hubs[1].Empty(); w.Hubs[1].Start() },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(_ *testing.T, w *world) {
				w.spreadHubs(time.Second)
				first := w.save(w.Hubs[0], 1)
				w.Pass(time.Minute)
				lost := w.save(w.Hubs[0], 1)
				w.Pass(time.Millisecond)
				lose(w)
				last := w.save(w.Hubs[0], 1)
				w.Pass(time.Minute)
				w.Hubs[0].Stop() // So that the other cannot ask it.
				w.holds(w.Hubs[1], first, lost, last)
			})
		})
	}
}

// The network's own buffer cannot be recalled, so the test counts the connections that are made again.
func TestAnEvictionResetsOnlyATrunkThatMayHoldItsSlips(t *testing.T) {
	for name, test := range map[string]struct {
		chunks int
		wait   time.Duration // between the save and the eviction
		resets bool
	}{
		"an offer is on its way": {1, 0, true},
		"so is a visit's parcel": {large, 4500 * time.Millisecond, true},
		"all has been answered":  {large, time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, func(t *testing.T, w *world) {
				from, to := w.Hubs[0], w.Hubs[1]
				first := w.save(from, large) // Both trunks are then up.
				w.Cut(w.a.Name, to.Host)
				w.Start(w.a)
				w.Pass(time.Minute)
				w.spreadHubs(time.Second)
				before := w.metric("handshakes_total", to)
				s := w.save(from, test.chunks)
				w.Pass(test.wait)
				w.Check(w.a.Evict(w.b))
				w.c.ShareLog(w.a)
				w.Check(w.a.Flush(t.Context()))
				w.Pass(time.Minute)
				if dialled := w.metric("handshakes_total", to) - before; (dialled > 0) != test.resets {
					t.Errorf("the other keeper is dialled %d times", dialled)
				}
				w.holds(to, first, s)
			})
		})
	}
}

func TestWhatIsOnItsWayBetweenKeepersHasABudget(t *testing.T) {
	const budget, circles = 32 << 20, 24
	for name, sender := range map[string]bool{"the emptied hub's": false, "the sender's": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, func(t *testing.T, w *world) {
				worlds, saves := []*world{w}, []parceltest.Save{w.save(w.Hubs[0], large)}
				for i := range circles - 1 {
					worlds = append(worlds, newWorld(t, w.Org, fmt.Sprint("user", i)))
					saves = append(saves, worlds[i+1].save(w.Hubs[0], large))
				}
				w.Pass(time.Minute)
				emptied, tight := w.Hubs[2], w.Hubs[2:]
				if sender {
					tight = w.Hubs[:2]
				}
				for _, h := range tight {
					w.restart(h, func() { h.Depot.Buffers = budget })
				}
				w.spreadHubs(time.Second)
				w.Pass(time.Minute)
				before, most := w.metric("depot_sent_bytes_total", w.Hubs[:2]...), 0
				w.restart(emptied, emptied.Empty)
				for range 600 {
					w.Pass(250 * time.Millisecond)
					most = max(most, w.metric("depot_sent_bytes_total", w.Hubs[:2]...)-before-w.metric("depot_received_bytes_total", emptied))
				}
				if held := w.metric("depot_buffer_bytes", w.Hubs...); most > budget/2 || held > 0 {
					t.Errorf("up to %d bytes were on their way, and %d are still set aside", most, held)
				}
				w.Hubs[0].Stop()
				w.Hubs[1].Stop()
				for i, w := range worlds {
					w.holds(emptied, saves[i])
				}
			})
		})
	}
}

func TestAHubThatIsCalledWhileItRefillsFetchesEachByteOnce(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		const chunks = large / 4 // which an urgent visit takes
		emptied, saves := w.Hubs[2], []parceltest.Save{w.save(w.Hubs[0], chunks), w.save(w.Hubs[0], chunks)}
		w.spreadHubs(100 * time.Millisecond)
		w.Pass(time.Minute)
		emptied.Stop()
		emptied.Empty()
		emptied.Start()
		w.Pass(10 * time.Millisecond)
		w.call(emptied, w.b)
		w.Pass(time.Minute)
		if got, want := w.metric("depot_received_bytes_total", emptied), len(saves)*chunks*chunkSize; got > want*5/4 {
			t.Errorf("it has fetched %d bytes to hold %d", got, want)
		}
		w.Hubs[0].Stop()
		w.Hubs[1].Stop()
		w.holds(emptied, saves...)
	})
}

func TestChunksThatSeveralParcelsListAreFetchedOnce(t *testing.T) {
	run(t, 2, func(t *testing.T, w *world) {
		chunks := parceltest.Chunks(large, chunkSize)
		c := must.Get(w.dial(w.Hubs[0], w.a, true))
		var saves []parceltest.Save
		for i := range 3 {
			saves = append(saves, parceltest.Save{Sealed: c.Save(chunks...), Content: chunks})
			w.Check(c.Deposit(saves[i]))
		}
		emptied := w.Hubs[1]
		w.restart(emptied, emptied.Empty)
		if got, want := w.metric("depot_received_bytes_total", emptied), large*chunkSize; got > want*5/4 {
			t.Errorf("it has fetched %d bytes to hold %d", got, want)
		}
		w.Hubs[0].Stop()
		w.holds(emptied, saves...)
	})
}

func TestASmallSaveIsRefilledAheadOfALargeOneThatIsUnderWay(t *testing.T) {
	run(t, 2, func(t *testing.T, w *world) {
		const trip = 100 * time.Millisecond
		from, emptied := w.Hubs[0], w.Hubs[1]
		w.save(from, 25*large)
		small := w.save(from, 1)
		w.spreadHubs(trip)
		emptied.Stop()
		emptied.Empty()
		emptied.Start()
		for w.Pass(trip); w.metric("depot_received_bytes_total", emptied) < chunkSize; {
			w.Pass(trip)
		}
		listed, err := w.call(emptied, w.b).Listed()
		if _, ok := listed[small.ID]; !ok || len(listed) != 1 {
			t.Errorf("the first listing has %d parcels, and the small one: %v; %v", len(listed), ok, err)
		}
	})
}
