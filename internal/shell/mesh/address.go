package mesh

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/lan"
)

const (
	maxAddrs   = 8 // in one list
	maxAddrLen = 64
)

// addresses are where a peer may be found. Hearsay is kept apart, so that a
// flood of it cannot push out what the peer said itself.
type addresses struct {
	best       string   // where its last direct session ran
	own        []string // from the peer
	introduced []string // from a hub
	heard      []string // from other members or the LAN; newest first
	// near is set if its last session was direct, and neither end has moved since.
	near bool
	// overQUIC is set if that session ran over UDP.
	overQUIC bool
}

func (a *addresses) candidates() []string {
	var all []string
	for _, list := range [...][]string{{a.best}, a.own, a.introduced, a.heard} {
		for _, addr := range list {
			if addr != "" && !slices.Contains(all, addr) {
				all = append(all, addr)
			}
		}
	}
	return all
}

// hear adds hearsay, and reports whether any of it was new.
func (a *addresses) hear(addrs []string) bool {
	known := a.candidates()
	fresh := slices.DeleteFunc(usable(addrs), func(addr string) bool { return slices.Contains(known, addr) })
	a.heard = usable(slices.Concat(fresh, a.heard))
	return len(fresh) > 0
}

// usable returns the first few of addrs that are safe to dial and to print.
func usable(addrs []string) []string {
	var kept []string
	for _, addr := range addrs {
		host, port, err := net.SplitHostPort(addr)
		if err != nil || host == "" || len(addr) > maxAddrLen || slices.Contains(kept, addr) ||
			strings.ContainsFunc(addr, func(r rune) bool { return r <= ' ' || r > '~' }) {
			continue
		}
		if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
			continue
		}
		if ip, err := netip.ParseAddr(host); err == nil && (ip.IsUnspecified() || ip.IsMulticast()) {
			continue
		}
		if kept = append(kept, addr); len(kept) == maxAddrs {
			break
		}
	}
	return kept
}

// Addr returns the address that the listener is bound to.
func (m *Mesh) Addr() string { return m.port.bound.String() }

// Addrs returns the addresses at which others can dial this device.
func (m *Mesh) Addrs() []string { return m.port.inside() }

// followAddresses reacts to a change of network. Sessions from an address that
// is still ours are left alone: a new VPN or container bridge breaks nothing.
func (m *Mesh) followAddresses() {
	m.wake() // the network coming back is often the first sign of a wake-up
	local := localAddrs()
	m.mu.Lock()
	defer m.mu.Unlock()
	changed, lost := m.port.move(local)
	if !changed || m.ctx.Err() != nil {
		return
	}
	m.cfg.Logger.Info("the network changed", "addrs", m.port.inside())
	m.gossip.newRun()
	if lost && m.port.udp != nil {
		m.port.udp.Moved()
	}
	inTouch := false
	for _, p := range m.roster.peers {
		p.near, p.expected = false, true
		if s := p.session; s != nil {
			from, err := netip.ParseAddrPort(s.conn.LocalAddr().String())
			// QUIC does not know which of our addresses its dials leave from.
			ip := from.Addr().Unmap().WithZone("")
			if err == nil && !slices.Contains(local, ip) && !ip.IsLoopback() && (lost || !ip.IsUnspecified()) {
				m.drop(p, errMoved)
			}
		}
		p.lookAgain(m.port, time.Now())
		inTouch = inTouch || p.session != nil
	}
	if lost && !inTouch && m.cfg.Moved != nil {
		m.cfg.Moved()
	}
	if m.cfg.Readdressed != nil {
		m.cfg.Readdressed()
	}
	m.reached()
	if m.hub != nil {
		if m.hub.Changed(); lost {
			m.hub.Redial()
		}
	}
	if m.beacon != nil {
		m.beacon.Announce(m.port.everyNetwork())
	}
	m.gossip.tellAll()
	m.rota.hurryAll()
}

func (m *Mesh) startBeacon() {
	if !m.cfg.LAN || m.port.bound.Addr().IsLoopback() {
		return
	}
	beacon, err := lan.Start(m.roster.log.ID(), m.roster.self, m.port.everyNetwork(), m.sighted)
	if err != nil {
		m.cfg.Logger.Warn("LAN discovery is off", "err", err)
	}
	m.beacon = beacon
}

// sighted takes an announcement from the LAN. Anyone there can replay one, so
// it speeds up a dial only when it brings a new address, and once a second.
func (m *Mesh) sighted(is func(circle.DeviceID) bool, addrs []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.roster.peers {
		if p.needsDial() && is(p.id) && p.hear(addrs) && time.Since(p.sighted) >= time.Second {
			p.sighted = time.Now()
			m.rota.hurry(p)
		}
	}
}
