package hub

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

// queriesPerSecond keeps strangers' datagrams to about half a core. A device whose
// query is dropped gets the same answer over TCP.
const queriesPerSecond = 4000

// serveUDP answers pings and queries, and serves the depot by QUIC, until ctx ends.
func (s *server) serveUDP(ctx context.Context, addr string) error {
	var (
		work      sync.WaitGroup
		asking    sync.Map // the devices that have a query in hand
		key       = wire.NewQueryKey(s.key)
		allowance = rate.NewLimiter(queriesPerSecond, queriesPerSecond)
	)
	defer work.Wait()
	port := link.LaneServer{Key: s.key, Admit: s.admitLanes, Accept: func(l *link.Lanes, known func()) { depotHost{s}.serveLanes(ctx, l, known) }}
	port.Datagram = func(datagram []byte, send func([]byte)) {
		if s.unlisted() != nil || !allowance.Allow() {
			return
		}
		datagram = slices.Clone(datagram)
		work.Go(func() {
			q, exchange, err := key.Open(datagram)
			if err != nil {
				return
			}
			if _, busy := asking.LoadOrStore(q.Device, true); busy {
				return
			}
			defer asking.Delete(q.Device)
			if reply, ok := s.reply(ctx, q); ok {
				if sealed := exchange.SealReply(reply); sealed != nil {
					send(sealed)
				}
			}
		})
	}
	return port.Serve(ctx, s.network, addr)
}

// reply asks the keepers, and answers a member. Anyone else is told nothing.
func (s *server) reply(ctx context.Context, q *wire.Query) (wire.Reply, bool) {
	r := s.store.open(q.Circle)
	defer s.store.release(r)
	checked := s.peers.check(ctx, r) == sure
	log := r.dossier().Log
	if !log.Live(q.Device) || s.barred(&session{device: q.Device, room: r}) != nil {
		return wire.Reply{}, false
	}
	online := append([]circle.DeviceID{}, r.onlineMembers()...)
	return wire.Reply{Checked: checked, Heads: log.Heads(), Records: log.Since(q.Heads), Online: online}, true
}
