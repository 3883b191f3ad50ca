package hub

import (
	"context"
	"sync"
	"time"

	"lockbox/internal/fleet/budget"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

// admitLanes reports whether to take a QUIC connection. Its handshake cannot keep a place in line, so
// in a storm the device is sent to TCP, where evictions go first. So it is while the hub is short of CPU: TCP costs
// less, and its packets are acknowledged however late the hub runs.
func (s *server) admitLanes() bool {
	if turns := s.turns.Load(); turns == nil || turns.busy() || s.lanes.Load() >= int64(s.limits.Devices) {
		return false
	}
	s.budget.Spend(budget.Handshake, budget.HandshakeCost)
	return true
}

// serveLanes holds a conversation on each lane that a device uses. The first to end ends the other.
func (h depotHost) serveLanes(ctx context.Context, l *link.Lanes, known func()) {
	h.metrics.handshakes.Add(1)
	h.lanes.Add(1)
	defer h.lanes.Add(-1)
	late := time.AfterFunc(helloTimeout, l.Reset)
	pipe, id, err := wire.AcceptLanes(l)
	if !late.Stop() || err != nil || h.personal != nil && !h.personal.allows(&wire.Depot{Circle: id}) {
		return
	}
	device := circle.DeviceID(l.Peer)
	if h.Log(id).Live(device) {
		known()
	}
	var bulk sync.WaitGroup
	defer bulk.Wait()
	bulk.Go(func() {
		if l.AwaitBulk() == nil {
			h.serveMember(ctx, pipe.Bulk, device, id)
		}
	})
	defer l.Reset()
	h.serveMember(ctx, pipe, device, id)
}
