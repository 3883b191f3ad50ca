package hub

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A hub with devices of a circle is one of its hosts, and registers with the
// first three hubs in reach. So keepers hear from every host directly. A host
// that is no keeper hears of the others from those with which it has registered.

// regroupPause gathers the changes of links that come together.
const regroupPause = 50 * time.Millisecond

// A host is another hub, and the devices of a circle that it says are online.
type host struct {
	link   *peerLink // nil for hearsay
	via    *wire.Conn
	online []wire.Introduction
}

// newest returns a device's latest connection to any of some hosts.
func newest(hosts []host, device circle.DeviceID) (who wire.Introduction, via *wire.Conn) {
	for _, h := range hosts {
		for _, there := range h.online {
			if there.Device == device && there.Stamp > who.Stamp {
				who, via = there, h.via
			}
		}
	}
	return who, via
}

// locate returns a device's newest connection, which is to this hub or to one
// that knows it. The connection is nil if the device is offline.
func (r *room) locate(device circle.DeviceID) (who wire.Introduction, conn *wire.Conn) {
	if s := r.session(device); s != nil {
		who, conn = s.introduction(), s.conn
	}
	for _, hosts := range [][]host{r.hosts, r.hearsay} {
		if there, via := newest(hosts, device); there.Stamp > who.Stamp {
			who, conn = there, via
		}
	}
	return who, conn
}

func (r *room) here() (online []wire.Introduction) {
	for _, s := range r.sessions {
		online = append(online, s.introduction())
	}
	return online
}

func without(hosts []host, via *wire.Conn) []host {
	return slices.DeleteFunc(hosts, func(h host) bool { return h.via == via })
}

// register tells the right hubs who is connected here: all of them if that has
// changed, and otherwise those that have not been told.
func (r *room) register(changed bool) {
	var team []*wire.Conn
	if len(r.sessions) > 0 {
		for _, l := range r.placement().team((*peerLink).answers) {
			if caller := l.out.Load(); caller != nil {
				team = append(team, caller.Conn)
			}
		}
	}
	if changed || !slices.Equal(team, r.registered) {
		have, send := wire.HaveOf(r.dossier()), r.store.peers.gossip()
		frame := wire.Encode(0, &wire.Presence{Have: have, Online: r.here()})
		for _, c := range team {
			if changed || !slices.Contains(r.registered, c) {
				send(c, frame)
			}
		}
		for _, c := range r.registered {
			if !slices.Contains(team, c) {
				send(c, wire.Encode(0, &wire.Presence{Have: have}))
				r.hearsay = without(r.hearsay, c)
			}
		}
		r.registered = team
	}
	r.brief()
}

// brief tells each host that is no keeper of the devices that are elsewhere.
func (r *room) brief() {
	for _, guest := range r.hosts {
		if r.placement().keeps(guest.link) {
			continue
		}
		m := &wire.Presence{Have: wire.Have{Circle: r.id}, Online: r.here()}
		for _, h := range r.hosts {
			if h.link != guest.link {
				m.Online = append(m.Online, h.online...)
			}
		}
		r.store.peers.gossip()(guest.via, wire.Encode(0, m))
	}
}

// visit takes a host's registration. Each host keeps the room open.
func (s *store) visit(l *peerLink, via *wire.Conn, m *wire.Presence) {
	r := s.open(m.Have.Circle)
	defer s.release(r)
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.dismiss(via)
	if len(m.Online) > 0 {
		s.open(r.id)
		r.hosts = append(r.hosts, host{l, via, m.Online})
		// It was sent no news between asking for the log and registering.
		if d := r.dossier(); !known && d.Log.Len() > 0 && d.Digest != m.Have.Digest && !r.placement().keeps(l) {
			via.Send(&wire.News{Update: d.Since(m.Have.Heads), Have: wire.HaveOf(d)})
		}
	}
	r.brief()
	r.introduce()
}

// dismiss removes a host, and reports whether there was one.
func (r *room) dismiss(via *wire.Conn) bool {
	before := len(r.hosts)
	if r.hosts = without(r.hosts, via); len(r.hosts) == before {
		return false
	}
	r.store.release(r)
	return true
}

// hearOf takes a briefing.
func (r *room) hearOf(via *wire.Conn, online []wire.Introduction) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.registered, via) {
		r.hearsay = append(without(r.hearsay, via), host{via: via, online: online})
		r.introduce()
	}
}

// forget drops the hosts that registered over a connection which has ended, and was last heard at some time.
func (s *store) forget(via *wire.Conn, heard time.Time) {
	for r := range s.all {
		r.mu.Lock()
		if i := slices.IndexFunc(r.hosts, func(h host) bool { return h.via == via }); i >= 0 && r.placement().keeps(nil) {
			_ = r.mergeLocked(dossier.Update{Contacts: r.hosts[i].contactsAt(heard)}, nil) // A contact is never refused.
		}
		if r.dismiss(via) {
			r.brief()
			r.introduce()
		}
		r.mu.Unlock()
	}
}

// regroup registers afresh as hubs come and go, until ctx ends.
func (p *peers) regroup(ctx context.Context) {
	var earlier *roster
	var known []*wire.Caller
	for {
		changed, ro := p.watch(), p.roster.Load()
		var callers []*wire.Caller
		for l := range ro.others {
			callers = append(callers, l.out.Load())
		}
		if ro != earlier || !slices.Equal(callers, known) {
			for r := range p.store.all {
				r.mu.Lock()
				r.register(false)
				r.introduce()
				r.mu.Unlock()
			}
		}
		earlier, known = ro, callers
		pace.Sleep(ctx, regroupPause)
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
