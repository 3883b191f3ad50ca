package hub

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/wire"
)

// A room is one circle on one hub: its dossier, and who is connected where.
// Nothing done under its lock waits for the disk or the network.
type room struct {
	id      circle.ID
	store   *store
	current atomic.Pointer[dossier.Dossier] // replaced under mu
	seats   atomic.Pointer[[]*session]      // a copy of sessions

	mu       sync.Mutex
	sessions []*session // of members only, one each
	visitors []visitor
	online   []wire.Introduction // as last sent to the sessions
	streams  []*stream
	turn     chan struct{} // full while a stream waits for bandwidth; made with the first
}

// A visitor is a device that is connected to another hub.
type visitor struct {
	wire.Introduction
	via *wire.Conn // from that hub
}

func (r *room) dossier() *dossier.Dossier { return r.current.Load() }

// queued returns the log once all of it has been queued for the disk. A record
// is in memory a moment before that.
func (r *room) queued() *circle.Log {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.dossier().Log
}

// merge takes an update from a hub or an admin. Only the hub that is told first
// passes it on, since each is connected to all the others.
func (r *room) merge(u dossier.Update, passOn bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	next, news, err := r.dossier().Merge(r.store.root, u)
	r.commit(next, news, passOn)
	return err
}

// hear takes an update from a device.
func (r *room) hear(s *session, heads []circle.RecordID, u dossier.Update) error {
	log, err := r.judge(s.device, u.Records)
	defer r.mu.Unlock()
	next, news, err := r.dossier().Hear(r.store.root, s.device, u, log, err)
	if heads != nil {
		s.report(next.Log, heads)
	}
	r.commit(next, news, true)
	return err
}

// judge checks a device's records against the current log, and returns with the
// lock held. The checking is done outside it: anyone who knows the circle's id
// can offer seconds of work, and an eviction must not queue behind that.
func (r *room) judge(device circle.DeviceID, records [][]byte) (*circle.Log, error) {
	for {
		old := r.dossier().Log
		log, err := old.Hear(device, records)
		if r.mu.Lock(); r.dossier().Log == old {
			return log, err
		}
		r.mu.Unlock()
	}
}

// touch notes that a device is in contact now.
func (r *room) touch(device circle.DeviceID) {
	_ = r.merge(dossier.Update{Contacts: []dossier.Contact{{Device: device, Time: time.Now().Unix()}}}, true) // A contact is never refused.
}

// commit adopts a dossier and spreads what is new in it. Members hear before
// the disk does: a signed record is true whether or not this hub survives.
func (r *room) commit(next *dossier.Dossier, news dossier.Update, passOn bool) {
	if news.Empty() {
		return
	}
	frame := wire.Encode(0, &wire.Push{Update: news})
	// In this order a snapshot misses nothing that was appended before it.
	r.store.adopt(r, next)
	r.store.wal.Append(frame)
	if passOn {
		r.store.peers.broadcast(frame)
	}
	if len(news.Records) == 0 {
		return
	}
	r.store.metrics.records.Add(int64(len(news.Records)))
	for _, s := range slices.Clone(r.sessions) {
		if !s.tell(next.Log) {
			r.remove(s)
		}
	}
	r.introduce()
}

// enter tells a device what it lacks and, if it is a member, seats it.
func (r *room) enter(s *session) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.dossier()
	if !s.tell(d.Log) {
		return false
	}
	s.welcome(d)
	if old := r.session(s.device); old != nil {
		old.conn.Close()
		r.sessions = slices.DeleteFunc(r.sessions, func(other *session) bool { return other == old })
	}
	r.sessions = append(r.sessions, s)
	r.seats.Store(new(slices.Clone(r.sessions)))
	s.seated.Store(true)
	r.publish(s)
	return true
}

// leave unseats a session, if it has a seat.
func (r *room) leave(s *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remove(s)
	r.introduce()
}

func (r *room) remove(s *session) {
	if i := slices.Index(r.sessions, s); i >= 0 {
		r.sessions = slices.Delete(r.sessions, i, i+1)
		r.seats.Store(new(slices.Clone(r.sessions)))
		s.seated.Store(false)
		r.store.peers.gossip(&wire.Presence{Circle: r.id, Introduction: wire.Introduction{Device: s.device}})
	}
}

// announce replaces a session's addresses.
func (r *room) announce(s *session, addrs []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.addrs = addrs; r.session(s.device) == s {
		r.publish(s)
	}
}

func (r *room) publish(s *session) {
	s.stamp = max(s.stamp+1, time.Now().UnixNano())
	r.store.peers.gossip(s.presence())
	r.introduce()
}

// visit notes that a device has come to another hub, moved there or gone.
func (r *room) visit(via *wire.Conn, who wire.Introduction) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.visitors = slices.DeleteFunc(r.visitors, func(v visitor) bool { return v.via == via && v.Device == who.Device })
	if who.Stamp != 0 {
		r.visitors = append(r.visitors, visitor{who, via})
	}
	r.introduce()
}

// forget drops the visitors of a hub that has gone.
func (r *room) forget(via *wire.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.visitors = slices.DeleteFunc(r.visitors, func(v visitor) bool { return v.via == via })
	r.introduce()
}

// describeTo tells another hub who is connected here.
func (r *room) describeTo(c *wire.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.sessions {
		c.Send(s.presence())
	}
}

// introduce tells the sessions if the online members have changed, and cuts
// any relayed stream of a device that is no longer one.
func (r *room) introduce() {
	if len(r.sessions) == 0 && len(r.streams) == 0 {
		r.online = nil
		return
	}
	var online []wire.Introduction
	for _, m := range r.dossier().Log.Members() {
		if who, _ := r.locate(m.ID); who.Stamp != 0 {
			online = append(online, who)
		}
	}
	if slices.EqualFunc(online, r.online, func(a, b wire.Introduction) bool { return a.Device == b.Device && a.Stamp == b.Stamp }) {
		return
	}
	r.online = online
	frame := wire.Encode(0, &wire.Members{Online: online})
	for _, s := range r.sessions {
		s.conn.SendFrame(frame)
	}
	for _, st := range r.streams {
		if !r.present(st.from) || !r.present(st.to) {
			st.cut()
		}
	}
}

func (r *room) session(device circle.DeviceID) *session {
	if i := slices.IndexFunc(r.sessions, func(s *session) bool { return s.device == device }); i >= 0 {
		return r.sessions[i]
	}
	return nil
}

// locate returns a device's newest connection, which is to this hub or to the
// one that knows it. The connection is nil if the device is offline.
func (r *room) locate(device circle.DeviceID) (who wire.Introduction, conn *wire.Conn) {
	if s := r.session(device); s != nil {
		who, conn = s.presence().Introduction, s.conn
	}
	for _, v := range r.visitors {
		if v.Device == device && v.Stamp > who.Stamp {
			who, conn = v.Introduction, v.via
		}
	}
	return who, conn
}

// present reports whether a device is a member and online.
func (r *room) present(device circle.DeviceID) bool {
	_, conn := r.locate(device)
	return conn != nil && r.dossier().Log.Live(device)
}

// onlineMembers is for callers that do not hold the lock.
func (r *room) onlineMembers() (online []circle.DeviceID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.dossier().Log.Members() {
		if r.present(m.ID) {
			online = append(online, m.ID)
		}
	}
	return online
}

// disagrees reports whether a member here has had a different log since before then.
func (r *room) disagrees(then time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.sessions, func(s *session) bool { return !s.differs.IsZero() && s.differs.Before(then) })
}
