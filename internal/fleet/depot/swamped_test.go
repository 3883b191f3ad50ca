package depot_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/depot"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

func (w *world) slowDown(h *hubtest.Hub, lag time.Duration) (end func()) {
	h.Lag.Store(int64(lag))
	return func() { h.Lag.Store(0); w.Pass(lag) }
}

// swamp has some members deposit at each of some hubs, which are short of processors, for some time. One that is sent
// away comes back at once, as if no other keeper were in its reach. It returns how often each member was sent away.
func (w *world) swamp(long time.Duration, hubs ...*hubtest.Hub) (sentAway []atomic.Int32) {
	const circles = 8
	var worlds []*world
	for i := range circles * len(hubs) {
		worlds = append(worlds, newWorld(w.t, w.Org, fmt.Sprint("user", i)))
	}
	for _, h := range hubs {
		defer w.slowDown(h, 200*time.Millisecond)()
	}
	ctx, cancel := context.WithTimeout(w.t.Context(), long)
	defer cancel()
	var members sync.WaitGroup
	defer members.Wait()
	sentAway = make([]atomic.Int32, 3*len(worlds))
	for i := range sentAway {
		w, h := worlds[i/3], hubs[i%len(hubs)]
		device := []*hubtest.Device{w.a, w.b, w.c}[i%3]
		members.Go(func() {
			for c := w.call(h, device); pace.Sleep(ctx, 50*time.Millisecond); {
				if err := c.Deposit(c.NewSave(1, 100)); refused(err, parcel.Behind) {
					sentAway[i].Add(1)
					c = w.call(h, device)
				} else if err != nil {
					w.t.Error(err)
					return
				}
			}
		})
	}
	return sentAway
}

func total(counts []atomic.Int32) (sum, most int32) {
	for i := range counts {
		sum, most = sum+counts[i].Load(), max(most, counts[i].Load())
	}
	return sum, most
}

func TestASwampedKeeperSendsMembersAwayButServesThoseThatComeBack(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		if sum, most := total(w.swamp(10*time.Second, w.Hubs[0])); sum == 0 || most > 1 {
			t.Errorf("members were sent away %d times, and one of them %d times", sum, most)
		}
		w.Pass(5 * time.Second)
		w.holds(w.Hubs[1], w.save(w.Hubs[0], 1))
	})
}

func TestKeepersThatAreAllSwampedKeepTheirMembers(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		if sum, _ := total(w.swamp(10*time.Second, w.Hubs...)); sum > 0 {
			t.Errorf("members were sent away %d times", sum)
		}
	})
}

func TestNoMemberIsSentToAKeeperThatIsDownOrHasNoDepot(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		w.Hubs[1].Stop()
		w.Hubs[1].Depot = depot.Options{Off: true}
		w.Hubs[1].Start()
		w.Pass(5 * time.Second)
		w.Hubs[2].Stop()
		if sum, _ := total(w.swamp(10*time.Second, w.Hubs[0])); sum > 0 {
			t.Errorf("members were sent away %d times", sum)
		}
	})
}

func TestAMemberThatWaitsForItsTurnDoesNotTakeTheHubForDead(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		c := w.call(w.Hubs[0], w.a)
		defer w.slowDown(w.Hubs[0], 3*wire.Silence)()
		for began := time.Now(); time.Since(began) < wire.Silence; {
			w.Check(c.Deposit(c.NewSave(1, chunkSize)))
		}
	})
}

func TestASlowKeepersBacklogOfOffersHasABoundAndItCatchesUp(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		const buffers = 2 << 20
		slow, worlds := w.Hubs[2], []*world{w}
		for i := range 7 {
			worlds = append(worlds, newWorld(t, w.Org, fmt.Sprint("user", i)))
		}
		w.restart(slow, func() { slow.Depot.Buffers = buffers })
		w.Pass(time.Minute)
		end, saves, most := w.slowDown(slow, time.Minute), map[*world][]parceltest.Save{}, 0
		for i := range 8 * len(worlds) {
			w := worlds[i%len(worlds)]
			saves[w] = append(saves[w], w.save(w.Hubs[i%2], 1))
			w.Pass(0)
			most = max(most, w.metric("depot_offered_bytes", slow))
		}
		end()
		if most < buffers/8 || most > buffers/4 {
			t.Errorf("up to %d bytes of offers have waited", most)
		}
		w.Pass(time.Minute)
		if left := w.metric("depot_offered_bytes", slow); left != 0 {
			t.Errorf("%d bytes still do", left)
		}
		w.Hubs[0].Stop()
		w.Hubs[1].Stop()
		for _, w := range worlds {
			w.holds(slow, saves[w]...)
		}
	})
}
