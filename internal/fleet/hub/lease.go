package hub

// A hub's word on a circle is a lease. Each keeper sends its news at once, so a hub that
// hears from all of them misses no eviction. It tells its devices which ones it does not
// hear from, and they watch those themselves.

import (
	"context"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/shell/hub/wire"
)

const (
	renewEvery = time.Second
	// leaseTime leaves a device time to hear of a lapse, and to ask elsewhere, within ten seconds.
	leaseTime = 4 * time.Second
	// skippedBeats makes a gap that is longer than wire.Quiet, and shorter than wire.Silence.
	skippedBeats = 2
	// giveWayTime is a little longer than a device of version 1 waits before it tries the next hub.
	giveWayTime = 3500 * time.Millisecond
)

// renew makes another hub speak, on the connection that brings its news, until ctx ends. One that gives promises does so anyway.
func (p *peers) renew(ctx context.Context, l *peerLink, peer *wire.Caller) {
	for pace.Sleep(ctx, p.untilTick(time.Now(), renewEvery)) {
		if !l.relied.Load().holds(p.roster.Load()) {
			peer.Send(&wire.Ping{})
		}
	}
}

// heard reports whether the other hub has spoken lately. A link that is new counts as heard.
func (l *peerLink) heard() bool {
	if peer := l.out.Load(); peer != nil {
		return peer.Silence() < leaseTime
	}
	return time.Since(*l.silentSince.Load()) < leaseTime
}

func (pl *placement) lease() *wire.Lease {
	lease := &wire.Lease{}
	for _, place := range keepers.First(pl.order) {
		if l := pl.links[place]; l != nil && !l.heard() {
			lease.Unheard = append(lease.Unheard, l.hub.Key)
		}
	}
	return lease
}

// lease is the placement's, but names every keeper while the disk hangs: a device's records may then lie unread.
func (r *room) lease() *wire.Lease {
	if pl := r.placement(); r.store.peers.stalled() {
		return &wire.Lease{Unheard: keysOf(keepers.Of(pl.list, r.id))}
	}
	return r.placement().lease()
}

// tellLease sends a lease, unless the device has it or could not read it.
func (s *session) tellLease(lease *wire.Lease) {
	s.leasing.Lock()
	defer s.leasing.Unlock()
	if !s.conn.Before4() && (s.lease == nil || !slices.Equal(s.lease.Unheard, lease.Unheard)) {
		s.lease = lease
		s.conn.Send(lease)
	}
}

// beat sends the lease and a heartbeat. A device that knows no leases tries the other
// hubs whenever its own goes quiet, so a lapse is shown to it by gaps. One of version 1 knows no
// beats either, and is hung up on.
func (s *session) beat(frame []byte, lease *wire.Lease) {
	s.tellLease(lease)
	switch {
	case s.conn.Version1() && !lease.Lapsed():
	case s.conn.Before4() && lease.Lapsed() && s.skipped < skippedBeats:
		s.skipped++
	case s.conn.Version1():
		s.conn.Close()
	default:
		for range 1 + s.skipped { // It answers only every second one.
			s.conn.SendFrame(frame)
		}
		s.skipped = 0
	}
}

// giveWay has a device of version 1 try the other hubs first, if the lease has lapsed. A refusal
// would leave it with no hub while those are down.
func (s *server) giveWay(ctx context.Context, c *wire.Conn, id circle.ID) {
	if !c.Version1() {
		return
	}
	if r := s.store.find(id); r != nil && r.placement().lease().Lapsed() {
		pace.Sleep(ctx, giveWayTime)
	}
}

// serveWatcher exchanges records with a member whose own hub does not hear from this one.
// A watcher gives way when the hub is full, and then learns the news at each new try.
func (s *server) serveWatcher(ctx context.Context, c *wire.Conn, id circle.DeviceID, m *wire.Watch) *wire.Refusal {
	if refusal := s.unlisted(); refusal != nil {
		return refusal
	}
	s.watchers.Add(1)
	d := &session{conn: c, device: id, heads: m.Heads, watching: true, uncount: sync.OnceFunc(func() { s.watchers.Add(-1) })}
	defer d.uncount()
	return s.serveSession(ctx, d, m.Circle, s.crowded())
}

// promote attaches a watcher over the same connection. It stays a watcher until it has a seat, so its relayed streams go on.
func (s *server) promote(ctx context.Context, watcher *session, hello *wire.Attach) *wire.Refusal {
	watcher.uncount()
	watcher.conn.Send(&wire.Done{})
	return s.serve(ctx, watcher.conn, watcher.device, hello)
}

func (s *server) crowded() bool {
	return s.devices.Load()+s.watchers.Load() > int64(s.limits.Devices) || s.shortOfFiles()
}

// watching returns the room's watchers. It needs no lock.
func (r *room) watching() []*session {
	if watchers := r.watchers.Load(); watchers != nil {
		return *watchers
	}
	return nil
}

// addWatcher keeps one for each device. The caller holds the lock.
func (r *room) addWatcher(s *session) {
	for _, old := range r.watching() {
		if old.device == s.device {
			old.conn.Close()
		}
	}
	r.watchers.Store(new(append(slices.Clone(r.watching()), s)))
	s.seated.Store(true)
}

// endWatchOn follows a promotion.
func (r *room) endWatchOn(c *wire.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.watching() {
		if s.conn == c {
			r.removeWatcher(s)
		}
	}
}

func (r *room) removeWatcher(s *session) {
	rest := slices.DeleteFunc(slices.Clone(r.watching()), func(other *session) bool { return other == s })
	r.watchers.Store(&rest)
	s.seated.Store(false)
}
