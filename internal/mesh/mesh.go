// Package mesh keeps one session open with every member of a circle. It finds
// members by remembered address, on the LAN and through a hub, falls back to the
// hub's relay, and redials when a link dies, the machine wakes or its address
// changes. What the sessions say is not its concern.
package mesh

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/disk"
	"lockbox/internal/lan"
	"lockbox/internal/link"
)

// Config is what a Mesh needs. Its functions must not call back into the Mesh,
// apart from Invite.
type Config struct {
	Key ed25519.PrivateKey
	// Listen is "host:port". With no port, or port 0, the port of the last run
	// is used if it is free, so that addresses which peers remember stay good.
	Listen  string
	Network link.Network
	Disk    disk.FS // the home
	LAN     bool    // find and announce devices by mDNS
	Logger  *slog.Logger

	// Upload and Download limit all sessions together, in bytes a second. 0 is no limit.
	Upload, Download int64

	Log func() *circle.Log
	// Changed returns a channel that is closed when Log may have changed.
	Changed func() <-chan struct{}
	// Connect starts a session with an authenticated key, member or not.
	Connect func(circle.DeviceID, *link.Conn) link.Session
	// DialsSettled is called when the latest dial to each member has connected
	// or failed. The first session after a time alone starts new dials to all.
	DialsSettled func()
	// Moved, if set, is called when the loss of an address has ended every session,
	// before any new one starts.
	Moved func()
	// Tick, if set, is called every few seconds and must not block. Periodic work
	// that shares the Mesh's timer costs an idle process no wake-up of its own.
	Tick func()
	// Hear, if set, takes what a member has passed to Say. It must neither block
	// nor keep the message.
	Hear func(circle.DeviceID, []byte)
	// Invite serves a newcomer on a goroutine of its own, and must return when
	// the context ends. The connection is closed afterwards.
	Invite func(context.Context, *tls.Conn, circle.DeviceID)
}

// A Hub is the device's connection to its organisation's hubs.
type Hub interface {
	// DialRelay fails at once unless the hub has said that peer is online.
	DialRelay(ctx context.Context, peer circle.DeviceID) (net.Conn, error)
	// Absent reports whether a hub is connected, and says that peer is not.
	Absent(peer circle.DeviceID) bool
	// Remote returns the IP address and port of the connected hub, or "".
	Remote() string
	// Changed says that Addrs has changed. It does not block.
	Changed()
	// Redial drops the connection and makes a new one. It does not block.
	Redial()
}

// A Mesh is safe for concurrent use. While idle it has a few goroutines, and
// one more for each session.
type Mesh struct {
	cfg      Config
	self     circle.DeviceID
	run      uint64 // tells this run's greetings from those of earlier runs
	listener net.Listener
	udp      *link.Endpoint // nil if there is none
	bound    netip.AddrPort
	up, down *link.Limit

	ctx        context.Context
	cancel     context.CancelFunc
	work       sync.WaitGroup
	poke       chan struct{} // makes the loop look at the peers' due times again
	handshakes chan struct{} // bounds the incoming connections that are not yet sessions

	mu        sync.Mutex
	hub       Hub
	beacon    *lan.Beacon
	log       *circle.Log
	peers     map[circle.DeviceID]*peer
	local     []netip.Addr // the machine's addresses, if we listen on them all
	addrs     []string
	public    netip.AddrPort // where a hub sees our UDP port
	reflected time.Time      // when it last said so
	recheck   time.Time      // when the answers to the last gossip are due
	greetings uint64
	asked     time.Time // when a session last ended a time alone
	removal   time.Time // when the log last removed a peer
	saved     []byte    // the book, as last read or written
	saving    bool
}

// A peer is a device that we want a session with, or have one with.
type peer struct {
	id      circle.DeviceID
	wanted  bool // a member, or remembered from a log that we no longer hold
	session *session
	addresses
	schedule
}

// Listen opens the listener and reads the remembered addresses. Nothing is
// dialled or accepted, and no function of cfg is called, before Start.
func Listen(cfg Config) (*Mesh, error) {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	m := &Mesh{
		cfg: cfg, self: circle.IDOf(cfg.Key), run: rand.Uint64(),
		up: link.NewLimit(cfg.Upload), down: link.NewLimit(cfg.Download),
		poke: make(chan struct{}, 1), handshakes: make(chan struct{}, maxHandshakes),
		peers: map[circle.DeviceID]*peer{},
	}
	file, err := readBook(cfg.Disk)
	if err != nil {
		return nil, err
	}
	if err := m.listen(file.Port); err != nil {
		return nil, err
	}
	m.listenUDP()
	m.saved = file.marshal()
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m, nil
}

// Start begins to dial and accept. hub is nil for a circle without one.
func (m *Mesh) Start(hub Hub) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hub = hub
	changed := m.cfg.Changed()
	log := m.cfg.Log()
	m.recall(log.ID())
	m.followLog(log)
	m.dialDue(time.Now())
	m.settle()
	m.startBeacon()
	if m.bound.Addr().IsUnspecified() {
		m.work.Go(func() {
			if err := watchAddresses(m.ctx, m.followAddresses); err != nil {
				m.cfg.Logger.Warn("cannot watch for a change of network", "err", err)
			}
		})
	}
	m.work.Go(m.acceptAll)
	if m.udp != nil {
		m.work.Go(func() { m.udp.Serve(m.ctx, m.takePong, m.acceptQUIC) })
	}
	m.work.Go(func() { m.loop(changed) })
}

// closeWait is how long Close lets sessions deliver their last urgent frames.
const closeWait = 500 * time.Millisecond

// Close ends every session and waits for every goroutine.
func (m *Mesh) Close() error {
	m.cancel()
	_ = m.listener.Close() // fails only if it is closed already
	m.mu.Lock()
	beacon := m.beacon
	m.beacon = nil
	for _, p := range m.peers {
		if s := p.session; s != nil {
			s.conn.Close()
			defer time.AfterFunc(closeWait, s.conn.Reset).Stop()
		}
	}
	m.mu.Unlock()
	if beacon != nil {
		beacon.Close()
	}
	m.work.Wait()
	if m.udp != nil {
		_ = m.udp.Close() // fails only if it is closed already
	}
	return nil
}

// Peer is what the Mesh knows of the way to a member.
type Peer struct {
	ID      circle.DeviceID
	Online  bool
	Relayed bool     // the session runs through a hub
	QUIC    bool     // it runs over UDP
	Addr    string   // the far end of the session's connection
	Addrs   []string // where it would be dialled
	Err     error    // why the last dial or session failed; nil while Online
}

// Peers returns the devices that the Mesh keeps sessions with, sorted by ID.
func (m *Mesh) Peers() []Peer {
	m.mu.Lock()
	defer m.mu.Unlock()
	var peers []Peer
	for _, p := range m.peers {
		if !p.wanted {
			continue
		}
		info := Peer{ID: p.id, Addrs: p.candidates(), Err: p.err}
		if s := p.session; s.confirmed() {
			info.Online, info.Relayed, info.Addr, info.Err = true, s.relayed, s.conn.RemoteAddr().String(), nil
			info.QUIC = s.conn.QUIC()
		}
		peers = append(peers, info)
	}
	slices.SortFunc(peers, func(a, b Peer) int { return circle.Compare(a.ID, b.ID) })
	return peers
}

// Online reports whether there is a session with a member.
func (m *Mesh) Online(id circle.DeviceID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peers[id]
	return p != nil && p.wanted && p.session.confirmed()
}

// Introduce says that a member is online, perhaps at addrs. The addresses need
// not be trusted, since a dial checks the key. Of two members, the one that
// arrived later dials first.
func (m *Mesh) Introduce(id circle.DeviceID, addrs []string, arrivedLater bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.log == nil {
		return
	}
	m.followLog(m.cfg.Log()) // a hub sends a join and its introduction together
	p := m.peers[id]
	if p == nil || !p.wanted {
		return
	}
	addrs = usable(addrs)
	if p.introduced != nil && !slices.Equal(p.introduced, addrs) {
		p.near = false
	}
	if p.introduced = addrs; p.needsDial() {
		if m.hurry(p); arrivedLater {
			p.due = time.Now().Add(arrivalLead)
		}
	}
	m.save()
}

// Redial dials every absent member now, whatever the back-off.
func (m *Mesh) Redial() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hurryAll()
}

// followLog decides whom to dial. A remembered peer is dropped only when the
// log says that it was removed: a log that never heard of it is lost or old,
// and that peer is the way to a newer one.
func (m *Mesh) followLog(log *circle.Log) {
	if log == m.log {
		return
	}
	m.log = log
	for _, d := range log.Members() {
		if d.ID != m.self {
			m.peer(d.ID).wanted = true
		}
	}
	for _, p := range m.peers {
		if m.removed(p.id) {
			if p.wanted {
				m.removal = time.Now()
			}
			p.wanted, p.addresses = false, addresses{}
			p.stopDials()
			m.forget(p)
		}
	}
	for _, p := range m.peers {
		if p.session.confirmed() {
			m.learn(p) // its last note may be from, or about, a device that we only now know
		}
	}
	m.gossip()
	m.hurryAll()
	m.save()
	if m.beacon != nil {
		m.beacon.Ask()
	}
}

func (m *Mesh) removed(id circle.DeviceID) bool {
	_, known := m.log.Device(id)
	return known && !m.log.Live(id)
}

func (m *Mesh) peer(id circle.DeviceID) *peer {
	p := m.peers[id]
	if p == nil {
		p = &peer{id: id}
		m.peers[id] = p
	}
	return p
}

// forget drops a peer if there is no reason left to keep it.
func (m *Mesh) forget(p *peer) {
	if !p.wanted && p.session == nil {
		delete(m.peers, p.id)
	}
}
