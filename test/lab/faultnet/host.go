package faultnet

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/wan"
)

// TCP's first waits before it sends a lost SYN or segment again. Each doubles.
const (
	synRetry     = time.Second
	segmentRetry = 200 * time.Millisecond
	longestRetry = 2 * time.Minute
)

// Host is one party's network, from its start until it is killed. It
// implements link.PacketNetwork.
type Host struct {
	sw        *Switch
	party     Party
	up, down  pacer
	upPackets pacer
	downLine  wan.Line
	frozen    atomic.Pointer[chan struct{}]

	mu      sync.Mutex
	conns   map[*conn]struct{}
	allows  func(peer Party, inbound bool) bool
	lastDue map[time.Duration]time.Time // by round trip
}

// Host attaches a party.
func (s *Switch) Host(p Party) *Host {
	return &Host{sw: s, party: p, downLine: wan.Line{Prompt: true}, conns: map[*conn]struct{}{}, lastDue: map[time.Duration]time.Time{}}
}

// Listen listens at the party's own address, whatever address is asked for.
func (h *Host) Listen(string) (net.Listener, error) {
	l := &listener{host: h, backlog: make(chan net.Conn), closed: make(chan struct{})}
	h.sw.listeners.Store(h.party, l)
	return l, nil
}

// Dial connects to a party's address. Across a partition it hangs.
func (h *Host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	peer, ok := ParseAddr(addr)
	address := h.sw.Locate(peer)
	if !ok || address == "" || !h.allowed(peer, false) {
		return nil, fmt.Errorf("dial %s: %w", addr, syscall.EHOSTUNREACH)
	}
	h.waitThaw()
	for retry := synRetry; h.sw.cut(h.party, peer) || h.losesSYN(peer); retry = min(2*retry, longestRetry) {
		if !pace.Sleep(ctx, retry) {
			return nil, ctx.Err()
		}
	}
	if !pace.Sleep(ctx, h.sw.link(h.party, peer).RTT()) {
		return nil, ctx.Err()
	}
	h.waitThaw()
	raw, err := dialReal(ctx, address, preamble{h.party, peer})
	if err != nil {
		return nil, err
	}
	c, err := h.adopt(raw, peer, false)
	if err != nil {
		abort(raw)
		return nil, err
	}
	return c, nil
}

// losesSYN decides whether a dial's first packet, or the answer, is lost.
func (h *Host) losesSYN(peer Party) bool {
	return min(rand.Float64(), rand.Float64()) < h.sw.link(h.party, peer).Loss
}

func (h *Host) allowed(peer Party, inbound bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.allows == nil || h.allows(peer, inbound)
}

func (h *Host) adopt(raw net.Conn, peer Party, inbound bool) (*conn, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.allows != nil && !h.allows(peer, inbound) {
		return nil, syscall.ECONNREFUSED
	}
	c := &conn{raw: raw, host: h, peer: peer, inbound: inbound}
	h.conns[c] = struct{}{}
	return c, nil
}

func (h *Host) forget(c *conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.conns, c)
}

// Conns counts the party's open connections.
func (h *Host) Conns() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.conns)
}

// Firewall resets and refuses every connection that allows turns down. A nil
// function allows all.
func (h *Host) Firewall(allows func(peer Party, inbound bool) bool) {
	h.mu.Lock()
	h.allows = allows
	conns := slices.Collect(maps.Keys(h.conns))
	h.mu.Unlock()
	for _, c := range conns {
		if allows != nil && !allows(c.peer, c.inbound) {
			c.reset()
		}
	}
}

// Kill drops all that the party has not sent, and lets it send nothing more.
func (h *Host) Kill() {
	h.Firewall(func(Party, bool) bool { return false })
	h.Thaw()
}

// Freeze makes the party's reads, writes and dials hang until Thaw. Its
// sockets stay open, as those of a stopped process do.
func (h *Host) Freeze() {
	thawed := make(chan struct{})
	h.frozen.CompareAndSwap(nil, &thawed)
}

// Thaw ends a Freeze.
func (h *Host) Thaw() {
	if thawed := h.frozen.Swap(nil); thawed != nil {
		close(*thawed)
	}
}

// Lag is pace.Lag for a party that gets no processor while it is frozen, and so begins no dials.
func (h *Host) Lag() time.Duration {
	h.waitThaw()
	return pace.Lag()
}

func (h *Host) waitThaw() {
	if thawed := h.frozen.Load(); thawed != nil {
		<-*thawed
	}
}

// pacer is one direction of a link, shared by all of a party's connections.
type pacer struct {
	mu   sync.Mutex
	free time.Time
}

// reserve takes the link's next turn of length d, and returns when it ends.
func (p *pacer) reserve(d time.Duration) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); p.free.Before(now) {
		p.free = now
	}
	p.free = p.free.Add(d)
	return p.free
}

// queue returns how long the next turn would wait.
func (p *pacer) queue() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Until(p.free)
}
