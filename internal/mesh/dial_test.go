package mesh

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/circle"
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
