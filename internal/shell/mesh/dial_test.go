package mesh

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/rules/circle"
)

// slowHub counts the calls for a relay, each of which hangs until it is given up.
type slowHub struct {
	relay
	calls, open, most atomic.Int32
}

func (h *slowHub) DialRelay(ctx context.Context, _ circle.DeviceID) (net.Conn, error) {
	h.calls.Add(1)
	h.most.Store(max(h.most.Load(), h.open.Add(1)))
	defer h.open.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSlowHandshakeIsLeftToFinish(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		hub := new(slowHub)
		d[1].start(nil)
		d[0].remember(d[1])
		d[0].start(hub)
		time.Sleep(oneWay) // the dial will connect, but nothing follows it for a while
		w.setCut(d[1], true)
		time.Sleep(2 * time.Second)
		w.setCut(d[1], false)
		w.converse(2*time.Second, d[0], d[1])
		if calls := hub.calls.Load(); calls > 0 {
			t.Errorf("the hub was asked for %d relays to a member that had answered", calls)
		}
	})
}

func TestSilentMemberHoldsOneRelayAtATime(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		hub := new(slowHub)
		d[1].start(nil)
		w.setCut(d[1], true)
		d[0].remember(d[1])
		d[0].start(hub)
		time.Sleep(time.Minute)
		if calls, most := hub.calls.Load(), hub.most.Load(); calls < 2 || most != 1 {
			t.Errorf("%d calls for a relay, %d of them at once", calls, most)
		}
	})
}

func TestSilentMemberThatWasNearIsNotSoughtAtOnceThroughTheHub(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		hub := new(slowHub)
		d[1].start(nil)
		d[0].remember(d[1])
		d[0].start(hub)
		w.converse(time.Second, d[0], d[1])
		w.setCut(d[1], true)
		for w.dialsDuring(10*time.Millisecond) == 0 {
			continue // until the silence is noticed
		}
		if time.Sleep(2 * time.Second); hub.calls.Load() > 0 {
			t.Error("a relay was asked for before the direct path had had a second try")
		}
		w.within(time.Second, "a relay is asked for", func() bool { return hub.calls.Load() > 0 })
	})
}

// emptyHub is connected, and has nobody else online.
type emptyHub struct{ relay }

func (emptyHub) Absent(circle.DeviceID) bool { return true }
func (emptyHub) DialRelay(context.Context, circle.DeviceID) (net.Conn, error) {
	return nil, net.ErrClosed
}

func TestMemberThatTheHubHasLostIsSeldomDialled(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		d[0].remember(d[1])
		d[0].start(emptyHub{})
		time.Sleep(time.Minute)
		if dials := w.dialsDuring(5 * time.Minute); dials < 9 || dials > 11 {
			t.Errorf("%d dials in five minutes", dials)
		}
	})
}

func TestOnlyTheLaterArrivalDials(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		d[0].start(nil)
		d[1].start(nil)
		time.Sleep(time.Minute)
		d[0].mesh.Introduce(d[1].id, []string{d[1].addr}, true)
		d[1].mesh.Introduce(d[0].id, []string{d[0].addr}, false)
		w.converse(connectTime, d[0], d[1])
		if w.dialsDuring(time.Minute); w.dials != 1 {
			t.Errorf("%d dials made one session", w.dials)
		}
	})
}

func TestEarlierArrivalDialsIfTheLaterCannot(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		d[0].nat = true
		d[0].start(nil)
		d[1].start(nil)
		time.Sleep(time.Minute)
		d[0].mesh.Introduce(d[1].id, []string{d[1].addr}, true)
		d[1].mesh.Introduce(d[0].id, []string{d[0].addr}, false)
		w.converse(arrivalLead+connectTime, d[0], d[1])
	})
}

func TestMemberThatMissedARemovalIsReachedSoonAfterAHeal(t *testing.T) {
	for extra := time.Duration(0); extra < eagerPace; extra += 700 * time.Millisecond {
		inWorld(t, 3, func(w *world, d []*node) {
			d[0].nat = true // So only its own dial can succeed, and no other can cross it.
			startAll(w, d)
			w.setCut(d[1], true)
			time.Sleep(time.Minute)
			w.evict(d[2])
			d[0].setLog(w.log)
			time.Sleep(3*time.Minute + extra)
			w.setCut(d[1], false)
			w.converse(knockPace+connectTime, d[0], d[1])

			d[2].stop()
			time.Sleep(time.Minute)
			w.setCut(d[1], true)
			time.Sleep(time.Minute)
			if dials := w.dialsDuring(time.Minute); dials > 3*23 {
				t.Errorf("%d dials in a minute, with the removal told already", dials)
			}
		})
	}
}
