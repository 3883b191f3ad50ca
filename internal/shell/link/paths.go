package link

import (
	"net"
	"sync"

	"lockbox/internal/rules/congestion"
)

// maxPaths is about twice the devices that a hub takes at once.
const maxPaths = 1 << 17

// paths has what is known of the way to each peer, from one connection to the next. The zero
// value knows nothing, and it is safe for concurrent use.
type paths struct {
	mu sync.Mutex
	to map[[32]byte]knownPath
}

type knownPath struct {
	ip net.IP
	// open is that of the latest connection, until it ends. One whose peer has gone to sleep may outlive the sleep.
	open *control
	past congestion.Past
}

// follow gives a new connection's control what the last has found, if the peer is still at that address.
// The result must be called when the connection has ended.
func (p *paths) follow(peer [32]byte, at net.Addr, c *control) (ended func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last, next := p.to[peer], knownPath{ip: at.(*net.UDPAddr).IP, open: c}
	if last.open != nil {
		last.past = ask(last.open, (*congestion.Model).Past)
	}
	if last.ip.Equal(next.ip) {
		c.with(func(m *congestion.Model) { m.Recall(c.now(), last.past) })
	}
	if p.to == nil {
		p.to = map[[32]byte]knownPath{}
	}
	for other := range p.to {
		if len(p.to) < maxPaths {
			break
		}
		delete(p.to, other)
	}
	p.to[peer] = next
	return func() { p.end(peer, c) }
}

func (p *paths) end(peer [32]byte, c *control) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last, past := p.to[peer], ask(c, (*congestion.Model).Past)
	switch {
	case last.open != c:
	case past == congestion.Past{}:
		delete(p.to, peer)
	default:
		p.to[peer] = knownPath{ip: last.ip, past: past}
	}
}

func (p *paths) forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.to = nil
}
