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
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/lan"
	"lockbox/internal/shell/link"
)

// Config is what a Mesh needs. Its functions must not call back into the Mesh,
// apart from Invite.
type Config struct {
	Key ed25519.PrivateKey
	// Listen is "host:port". With no port, or port 0, the port of the last run
	// is used if it is free, so that addresses which peers remember stay good.
	Listen string
	// Advertise is a further address at which members are told to dial, such as a router's
	// forwarded port. If it is empty, the last run's holds.
	Advertise string

	Network link.Network
	Disk    disk.FS // the home
	LAN     bool    // find and announce devices by mDNS
	Logger  *slog.Logger

	// Upload and Download limit all sessions together. They may be nil.
	Upload, Download *link.Limit

	// Gate, which may be nil, is passed before dials and pings.
	Gate *pace.Gate

	Log func() *circle.Log
	// Changed returns a channel that is closed when Log may have changed.
	Changed func() <-chan struct{}
	// Connect starts a session with an authenticated key, member or not.
	Connect func(circle.DeviceID, *link.Conn) link.Session
	// DialsSettled is called when the latest dial to each member has connected
	// or failed. The first session after a time alone starts new dials to all.
	DialsSettled func()
	// DialAnswered, if set, is called when a member's address has answered a dial or a ping, with
	// the round trip. A handshake follows.
	DialAnswered func(circle.DeviceID, time.Duration)
	// Moved, if set, is called when Woke or the loss of an address ends every session,
	// before any new one starts.
	Moved func()
	// Readdressed, if set, is called when the machine's addresses have changed, before any dial from the new ones.
	Readdressed func()
	// Reached, if set, is called at a sign that a time alone is over: a new address, or
	// the first pong or handshake. It must not block.
	Reached func()
	// Datagram, if set, takes what a hub answers to SendDatagram. It must neither block
	// nor keep the bytes.
	Datagram func([]byte)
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
	// DialStandby is DialRelay by way of a hub in another site, which it names as Attached would.
	DialStandby(ctx context.Context, peer circle.DeviceID) (net.Conn, string, error)
	// Absent reports whether a hub is connected, and says that peer is not.
	Absent(peer circle.DeviceID) bool
	// Attached names the connected hub, or returns "".
	Attached() string
	// Remote returns the IP address and port of the connected hub, or "".
	Remote() string
	// Changed says that Addrs has changed. It does not block.
	Changed()
	// Redial drops the connection and makes a new one. It does not block.
	Redial()
}

// A shell is what all of a Mesh's parts share. It does not change after Listen.
type shell struct {
	cfg  Config
	port *port
	ctx  context.Context // ends with Close
	work sync.WaitGroup
	poke chan struct{}
}

// wake makes the loop look at the due times again.
func (s *shell) wake() { pace.Poke(s.poke) }

// A Mesh decides which connection is each peer's session, and tells its parts of
// what happens. It is safe for concurrent use. While idle it has a few goroutines,
// and one more for each session.
type Mesh struct {
	*shell
	cancel   context.CancelFunc
	acceptor acceptor
	scribe   scribe
	joined   time.Time
	striped  chan struct{} // has a token for each session that has opened stripes

	mu       sync.Mutex
	roster   roster
	rota     rota
	gossip   gossip
	written  written
	hub      Hub
	beacon   *lan.Beacon
	lastTick time.Time
	// toldOfClone is when a member last said that another machine has this one's key.
	toldOfClone time.Time
}

// Listen opens the listener and reads the remembered addresses. Nothing is
// dialled or accepted, and no function of cfg is called, before Start.
func Listen(cfg Config) (*Mesh, error) {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	file, err := readBook(cfg.Disk)
	if err != nil {
		return nil, err
	}
	cfg.Advertise = advertising(cfg.Advertise, file.Advertise)
	s := &shell{cfg: cfg, poke: make(chan struct{}, 1)}
	if s.port, err = openPort(&cfg, file.Port); err != nil {
		return nil, err
	}
	m := &Mesh{shell: s, joined: file.Joined, striped: make(chan struct{}, maxStriped), scribe: scribe{shell: s, saved: file.marshal()}}
	s.ctx, m.cancel = context.WithCancel(context.Background())
	m.acceptor = acceptor{shell: s, serve: m.serve, conn: m.conn, slots: make(chan struct{}, maxHandshakes)}
	m.roster = roster{self: circle.IDOf(cfg.Key), peers: map[circle.DeviceID]*peer{}}
	m.rota = rota{shell: s, roster: &m.roster, launch: m.launch}
	m.gossip = gossip{shell: s, roster: &m.roster, hurry: m.rota.hurry}
	m.gossip.newRun()
	return m, nil
}

// Start begins to dial and accept. hub is nil for a circle without one.
func (m *Mesh) Start(hub Hub) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hub, m.rota.hub, m.lastTick = hub, hub, time.Now()
	changed := m.cfg.Changed()
	log := m.cfg.Log()
	file, _ := parseBook(m.scribe.saved) // Listen wrote these bytes
	m.roster.recall(file, log.ID())
	if m.port.udp != nil {
		m.work.Go(func() { m.port.udp.Serve(m.ctx, m.takePong, m.acceptor.acceptQUIC) })
	}
	m.followLog(log)
	m.rota.dialDue(time.Now())
	m.rota.settle()
	m.startBeacon()
	if m.port.everywhere() {
		m.work.Go(func() {
			if err := watchAddresses(m.ctx, m.followAddresses); err != nil {
				m.cfg.Logger.Warn("cannot watch for a change of network", "err", err)
			}
		})
	}
	m.work.Go(m.acceptor.acceptAll)
	m.work.Go(func() { m.loop(changed) })
}

// closeWait is how long Close lets sessions deliver their last urgent frames.
const closeWait = 500 * time.Millisecond

// Close ends every session and waits for every goroutine.
func (m *Mesh) Close() error { return m.CloseBy(context.Background()) }

// CloseBy is Close, but waits for no peer once ctx has ended.
func (m *Mesh) CloseBy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, closeWait)
	defer cancel()
	m.cancel()
	_ = m.port.listener.Close() // fails only if it is closed already
	m.mu.Lock()
	beacon := m.beacon
	m.beacon = nil
	for _, p := range m.roster.peers {
		if s := p.session; s != nil {
			s.conn.Close()
			defer context.AfterFunc(ctx, s.conn.Reset)()
		}
	}
	m.mu.Unlock()
	if beacon != nil {
		beacon.Close()
	}
	m.work.Wait()
	m.mu.Lock()
	if m.roster.log != nil {
		m.scribe.writeNow(m.bookFile())
	}
	m.mu.Unlock()
	if m.port.udp != nil {
		_ = m.port.udp.Close() // fails only if it is closed already
	}
	return nil
}

// Peer is what the Mesh knows of the way to a member.
type Peer struct {
	ID      circle.DeviceID
	Online  bool
	Relayed bool      // the session runs through a hub
	QUIC    bool      // it runs over UDP
	Addr    string    // the far end of the session's connection
	Addrs   []string  // where it would be dialled
	Err     error     // why the last dial or session failed; nil while Online
	Alive   time.Time // when a session last had a sign of life, even a heartbeat; zero if none has
}

// Peers returns the devices that the Mesh keeps sessions with, sorted by ID.
func (m *Mesh) Peers() []Peer {
	m.mu.Lock()
	defer m.mu.Unlock()
	var peers []Peer
	for _, p := range m.roster.peers {
		if !p.wanted {
			continue
		}
		info := Peer{ID: p.id, Addrs: p.candidates(), Err: p.err, Alive: p.alive.Round(0)}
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
func (m *Mesh) Online(id circle.DeviceID) bool { return m.conn(id) != nil }

func (m *Mesh) conn(id circle.DeviceID) *link.Conn {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.roster.peers[id]; p.online() {
		return p.session.conn
	}
	return nil
}

// Introduce says that a member is online, perhaps at addrs. The addresses need
// not be trusted, since a dial checks the key. Of two members, the one that
// arrived later dials first.
func (m *Mesh) Introduce(id circle.DeviceID, addrs []string, arrivedLater bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.roster.log == nil {
		return
	}
	m.followLog(m.cfg.Log()) // a hub sends a join and its introduction together
	p := m.roster.peers[id]
	if p == nil || !p.wanted {
		return
	}
	addrs = usable(addrs)
	if known := p.introduced; !slices.Equal(known, addrs) {
		p.introduced, p.near = addrs, p.near && known == nil
		p.lookAgain(m.port, time.Now())
	}
	if p.needsDial() {
		if m.rota.hurry(p); arrivedLater {
			p.due = time.Now().Add(arrivalLead)
		}
	}
	m.save()
}

// Redial dials every absent member now, whatever the back-off.
func (m *Mesh) Redial() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rota.hurryAll()
}

// HubAttached says that the device has come to a hub. Only that hub's heartbeats are
// watched, so a session that this device had another hub relay is replaced.
func (m *Mesh) HubAttached() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rota.lastHub = m.hub.Remote()
	for _, p := range m.roster.peers {
		m.followHub(p)
		p.dialler.useSpare(func(hub string) bool { return hub == m.hub.Attached() })
	}
}

// followHub has p dialled if its session was dialled through another hub than the device's own.
func (m *Mesh) followHub(p *peer) {
	if s := p.session; s != nil && s.relay != "" {
		s.stranded = s.relay != m.hub.Attached()
		if s.check(time.Now()); s.stranded {
			m.rota.hurry(p)
		}
	}
}

// Hurry says that someone is waiting for a session. If there is none, the end of a
// gap in the network is looked for more often.
func (m *Mesh) Hurry() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rota.wanted = time.Now()
	m.wake()
}

// SendDatagram returns the function that sends a hub a datagram, or nil if there is no UDP.
func (m *Mesh) SendDatagram() func(netip.AddrPort, []byte) {
	if m.port.udp == nil {
		return nil
	}
	return m.port.udp.Send
}

// UDP returns the device's UDP port, or nil if it has none.
func (m *Mesh) UDP() *link.Endpoint { return m.port.udp }

// Accept takes a connection that a hub relays from another device.
func (m *Mesh) Accept(raw net.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.roster.log == nil || m.ctx.Err() != nil || !m.acceptor.acceptRelayed(raw) {
		link.Reset(raw)
	}
}

// followLog acts on a change of the members.
func (m *Mesh) followLog(log *circle.Log) {
	if log == m.roster.log {
		return
	}
	m.roster.follow(log)
	for _, p := range m.roster.peers {
		if p.session.confirmed() {
			m.gossip.learn(p) // its last note may be from, or about, a device that we only now know
		}
	}
	m.gossip.tellAll()
	m.rota.hurryAll()
	m.save()
	if m.beacon != nil {
		m.beacon.Ask()
	}
}
