package mesh

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

// A peer is a device that we want a session with, or have one with.
type peer struct {
	id      circle.DeviceID
	wanted  bool // a member, or remembered from a log that we no longer hold
	session *session
	dialler *dialler // nil until it is first dialled
	runs    runs
	trial   trial
	addresses
	schedule
}

// needsDial reports whether a new connection could be better than what p has.
func (p *peer) needsDial() bool { return p.wanted && !p.session.direct() }

// online reports whether p is a member with a session. p may be nil.
func (p *peer) online() bool { return p != nil && p.wanted && p.session.confirmed() }

// A roster is who the peers are, by the log. The Mesh's lock guards it.
type roster struct {
	self    circle.DeviceID
	log     *circle.Log
	peers   map[circle.DeviceID]*peer
	removal time.Time // when the log last removed a peer
}

// recall makes peers of a book's devices, unless the home has since founded
// another circle.
func (r *roster) recall(f bookFile, id circle.ID) {
	if f.Circle != "" && f.Circle != id.String() {
		return
	}
	for id, addrs := range f.book() {
		if id != r.self && len(addrs) > 0 {
			p := r.peer(id)
			p.wanted, p.best, p.own = true, addrs[0], addrs
			p.overQUIC, p.expected = slices.Contains(f.Far, id.String()), true
		}
	}
}

// follow decides whom to dial. A remembered peer is dropped only when the
// log says that it was removed: a log that never heard of it is lost or old,
// and that peer is the way to a newer one.
func (r *roster) follow(log *circle.Log) {
	r.log = log
	for _, d := range log.Members() {
		if d.ID != r.self {
			r.peer(d.ID).wanted = true
		}
	}
	for _, p := range r.peers {
		if r.removed(p.id) {
			if p.wanted {
				r.removal = time.Now()
			}
			p.wanted, p.addresses = false, addresses{}
			p.stopDials()
			r.forget(p)
		}
	}
}

func (r *roster) removed(id circle.DeviceID) bool {
	_, known := r.log.Device(id)
	return known && !r.log.Live(id)
}

// uninformed reports whether p has been silent since before a recent removal.
func (r *roster) uninformed(p *peer, now time.Time) bool {
	return now.Sub(r.removal) < eagerFor && p.alive.Before(r.removal) && !p.session.working()
}

// alone reports whether no member has a session that works.
func (r *roster) alone() bool {
	for _, p := range r.peers {
		if p.wanted && p.session.working() {
			return false
		}
	}
	return true
}

func (r *roster) peer(id circle.DeviceID) *peer {
	p := r.peers[id]
	if p == nil {
		p = &peer{id: id}
		r.peers[id] = p
	}
	return p
}

// forget drops a peer if there is no reason left to keep it.
func (r *roster) forget(p *peer) {
	if !p.wanted && p.session == nil {
		delete(r.peers, p.id)
	}
}

// spareStranger returns the oldest non-member with a session, if there is no room for another.
func (r *roster) spareStranger() (oldest *peer) {
	count := 0
	for _, p := range r.peers {
		if !p.wanted && p.session != nil {
			if count++; oldest == nil || p.session.began.Before(oldest.session.began) {
				oldest = p
			}
		}
	}
	if count < maxStrangers {
		return nil
	}
	return oldest
}

func (r *roster) book() Book {
	book := Book{}
	for _, p := range r.peers {
		if p.wanted {
			book[p.id] = p.candidates()
		}
	}
	return book
}
