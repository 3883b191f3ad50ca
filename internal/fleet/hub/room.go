package hub

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A room is one circle on one hub: its dossier, and who is connected where.
// Nothing done under its lock waits for the disk or the network.
type room struct {
	id       circle.ID
	store    *store
	current  atomic.Pointer[dossier.Dossier] // replaced under mu
	seats    atomic.Pointer[[]*session]      // a copy of sessions
	watchers atomic.Pointer[[]*session]      // replaced under mu
	placed   atomic.Pointer[placement]
	users    int // those that have it open; the bucket's lock guards this
	briefing briefing
	founding sync.Mutex // held while a device's log is checked for an empty room

	mu         sync.Mutex
	summary    dossier.Summary
	arrived    int64               // when the last record or statement came, in Unix seconds, unless that was in a refill
	fed        uint64              // the store's, when its evictions last changed
	sessions   []*session          // of members only, one each
	registered []*wire.Conn        // the hubs that have been told of the sessions
	hosts      []host              // hubs that have told this one of theirs
	hearsay    []host              // what the registered hubs say of other hosts
	online     []wire.Introduction // as last sent to the sessions
	streams    []*stream
	turn       *relayTurn // made with the first stream
}

func (r *room) dossier() *dossier.Dossier { return r.current.Load() }

// queued returns the log once all of it has been queued for the disk. A record
// is in memory a moment before that.
func (r *room) queued() *circle.Log {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.dossier().Log
}

// merge takes an update from a hub or an admin, for whom from is nil.
func (r *room) merge(u dossier.Update, from *peerLink) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mergeLocked(u, from)
}

func (r *room) mergeLocked(u dossier.Update, from *peerLink) error {
	now := time.Now()
	r.undate(now) // This hub's own clock may have been put right.
	next, news, err := r.dossier().Merge(r.store.root, u.AsOf(now))
	r.commit(next, news, from)
	return err
}

// found takes a device's log that has been checked already, if the room is
// still empty.
func (r *room) found(device circle.DeviceID, log *circle.Log) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if d := r.dossier(); d.Log.Len() == 0 {
		next, news, _ := d.Hear(r.store.root, device, dossier.Update{}, log, nil) // The caller has checked the enrolment.
		r.commit(next, news, nil)
	}
}

// hear takes an update from a device.
func (r *room) hear(s *session, heads []circle.RecordID, u dossier.Update) error {
	log, err := r.judge(s.device, u.Records)
	defer r.mu.Unlock()
	next, news, err := r.dossier().Hear(r.store.root, s.device, u, log, err)
	if heads != nil {
		s.report(next.Log, heads)
	}
	r.commit(next, news, nil)
	return err
}

// judge checks a device's records against the current log, and returns with the
// lock held. The checking is done outside it: anyone who knows the circle's id
// can offer seconds of work, and an eviction must not queue behind that.
func (r *room) judge(device circle.DeviceID, records [][]byte) (*circle.Log, error) {
	for {
		old := r.dossier().Log
		log, err := old.HearAtHub(device, records, r.store.peers.mayRevive)
		if r.mu.Lock(); r.dossier().Log == old {
			return log, err
		}
		r.mu.Unlock()
	}
}

// contactNow describes a message that has just come from a device.
func (r *room) contactNow(device circle.DeviceID) dossier.Contact {
	now := r.store.peers.pauses.sentAt().Unix()
	if removed, _ := r.dossier().Log.Device(device); isGone(removed) {
		now++ // Rounded up, so that it shows as later than the removal, of which the device has been told.
	}
	return dossier.Contact{Device: device, Time: now}
}

// touch notes some contacts.
func (r *room) touch(contacts ...dossier.Contact) {
	_ = r.merge(dossier.Update{Contacts: contacts}, nil) // A contact is never refused.
}

// commit adopts a dossier and spreads what is new in it. Members hear before
// the disk does: a signed record is true whether or not this hub survives.
func (r *room) commit(next *dossier.Dossier, news dossier.Update, from *peerLink) {
	if news.Empty() {
		return
	}
	founded := r.dossier().Log.Len() == 0
	next, news = r.store.orphans.rejoin(r.store.root, next, news)
	next, news = next.Stamp(news, time.Now(), r.store.peers.heldUnnoted(founded, from))
	if p := r.store.peers; news.Signed() && (from == nil || p.steady.Load() == p.roster.Load()) {
		r.arrived = max(r.arrived, time.Now().Unix())
	}
	// In this order a snapshot misses nothing that was appended before it.
	r.store.adopt(r, next, news)
	r.store.peers.events.push(r.store.wal, next.Log, news, r.arrived)
	r.spread(news, founded, from)
	r.noteReleases(next, news)
	if len(news.Records)+len(news.Requests) > 0 {
		for _, s := range r.sessions {
			if next.Log.Live(s.device) {
				s.tellRequests(next)
			}
		}
	}
	if len(news.Records) == 0 {
		return
	}
	r.store.peers.depot.Changed(next.Log)
	r.store.peers.shares.logChanged(r, len(news.Records))
	r.store.metrics.records.Add(int64(len(news.Records)))
	for _, s := range slices.Concat(r.sessions, r.watching()) {
		if !s.tell(next.Log) {
			r.remove(s)
		}
	}
	r.introduce()
}

// spread sends news to the other keepers, and to hubs with devices of the circle.
// Each passes on what was new to it, so news goes round a cut between two hubs.
func (r *room) spread(news dossier.Update, founded bool, from *peerLink) {
	pl, d := r.placement(), r.dossier()
	// A hub that stands in for a keeper would fetch the whole log on any news.
	standIns := from == nil && news.Signed()
	audience := slices.DeleteFunc(pl.team((*peerLink).listens), func(l *peerLink) bool { return !standIns && !pl.keeps(l) })
	// Any hub may have been a keeper once, and have a piece to erase.
	erases := func(record *circle.Record) bool {
		subject, _ := d.Log.Device(record.Subject)
		return removes(record) && (subject.Standby || r.store.peers.register.Policy() != nil)
	}
	if from == nil && !founded && len(news.Records) > 0 && slices.ContainsFunc(d.Log.Records()[d.Log.Len()-len(news.Records):], erases) {
		audience = slices.Collect(pl.others)
	}
	for _, h := range r.hosts {
		if !slices.Contains(audience, h.link) {
			audience = append(audience, h.link)
		}
	}
	if founded && !d.Open() {
		news.Records = nil // They can verify it when they have time.
	}
	send := (*wire.Conn).SendFrame
	if len(news.Records) == 0 {
		send = r.store.peers.gossip()
	}
	frame := wire.Encode(0, &wire.News{Update: news, Have: wire.HaveOf(d)})
	for _, l := range audience {
		if c := l.in.Load(); c != nil && l != from {
			send(c, frame)
		}
	}
	for _, place := range keepers.First(pl.order) {
		if l := pl.links[place]; l != nil && l != from && len(news.Records) > 0 {
			l.pledge.fence(l.in.Load())
		}
	}
}

func removes(r *circle.Record) bool { return r.Kind == circle.Evict || r.Kind == circle.Leave }

// enter tells a device what it lacks and, if it is a member, seats it.
func (r *room) enter(s *session) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.dossier()
	if !s.tell(d.Log) {
		return false
	}
	s.welcome(d)
	s.tellLease(r.lease())
	if s.watching {
		r.addWatcher(s)
		return true
	}
	if old := r.session(s.device); old != nil {
		go old.conn.Finish(errReplaced) // If the device hears this, it has a clone.
		r.sessions = slices.DeleteFunc(r.sessions, func(other *session) bool { return other == old })
	}
	r.sessions = append(r.sessions, s)
	r.seats.Store(new(slices.Clone(r.sessions)))
	s.seated.Store(true)
	r.publish(s)
	r.store.peers.shares.retell(r)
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
	if s.watching {
		r.removeWatcher(s)
	} else if i := slices.Index(r.sessions, s); i >= 0 {
		r.sessions = slices.Delete(r.sessions, i, i+1)
		r.seats.Store(new(slices.Clone(r.sessions)))
		s.seated.Store(false)
		r.register(true)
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
	r.register(true)
	r.introduce()
}

// introduce tells the sessions if the online members have changed, and cuts
// any relayed stream of a device that is no longer one.
func (r *room) introduce() {
	if len(r.sessions) == 0 && len(r.streams) == 0 {
		r.online = nil
		return
	}
	for _, st := range r.streams {
		if !r.inTouch(st.from) || !r.inTouch(st.to) {
			st.cut()
		}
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
}

func (r *room) session(device circle.DeviceID) *session {
	if i := slices.IndexFunc(r.sessions, func(s *session) bool { return s.device == device }); i >= 0 {
		return r.sessions[i]
	}
	return nil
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
