package mesh

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
	"lockbox/test/bubble"
	"lockbox/test/wan"
)

// A world is a circle on an in-memory network, inside a synctest bubble.
type world struct {
	t     *testing.T
	owner ed25519.PrivateKey
	log   *circle.Log
	nodes []*node

	mu        sync.Mutex
	listeners map[string]*listener
	cut       map[*node]bool // nothing reaches these, and nothing says so
	dials     int
	udp       *wan.Memory // nil in a world without UDP
	lan       *wan.Memory // a second network, if there is one
}

// oneWay is the delay of every packet.
const oneWay = 15 * time.Millisecond

func key(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, ed25519.SeedSize))
}

// inWorld runs test on a circle of n devices, none of them started.
func inWorld(t *testing.T, n int, test func(*world, []*node)) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{t: t, owner: key(200), listeners: map[string]*listener{}, cut: map[*node]bool{}}
		for range n {
			w.join()
		}
		for _, d := range w.nodes {
			d.log = w.log
		}
		defer func() {
			for _, d := range w.nodes {
				d.stop()
			}
			time.Sleep(time.Minute) // packets in flight
		}()
		test(w, slices.Clone(w.nodes))
	})
}

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// stranger makes a device that the log does not name.
func (w *world) stranger() *node {
	i := len(w.nodes) + 1
	d := &node{w: w, key: key(i), addr: fmt.Sprintf("10.0.0.%d:7000", i), home: disk.Dir(w.t.TempDir()), log: w.log}
	d.id, d.changed, d.sessions = circle.IDOf(d.key), make(chan struct{}), map[circle.DeviceID][]*talk{}
	w.nodes = append(w.nodes, d)
	return d
}

// join admits a device. Only it knows so far.
func (w *world) join() *node {
	d := w.stranger()
	kem, err := hpke.MLKEM768X25519().GenerateKey()
	w.check(err)
	name := fmt.Sprint("d", len(w.nodes))
	if founder := w.nodes[0]; d == founder {
		w.log, err = circle.New(d.key, name, kem.PublicKey().Bytes(), w.owner, nil)
		w.check(err)
	} else {
		draft, err := w.log.Join(d.id, name, kem.PublicKey().Bytes(), founder.id, org.KeyOf(w.owner))
		w.check(err)
		w.log, err = w.log.Add(draft, d.key, founder.key, w.owner)
		w.check(err)
	}
	d.log = w.log
	return d
}

func (w *world) evict(d *node) {
	draft, err := w.log.Evict(d.id, w.nodes[0].id, org.KeyOf(w.owner))
	w.check(err)
	w.log, err = w.log.Add(draft, w.nodes[0].key, w.owner)
	w.check(err)
}

func (w *world) setCut(d *node, cut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cut[d] = cut
}

func (w *world) passes(a, b *node) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.cut[a] && !w.cut[b]
}

func (w *world) dialsDuring(d time.Duration) int {
	count := func() int { w.mu.Lock(); defer w.mu.Unlock(); return w.dials }
	before := count()
	time.Sleep(d)
	return count() - before
}

// within fails unless, by the bubble's clock, holds becomes true in time.
func (w *world) within(limit time.Duration, what string, holds func() bool) {
	w.t.Helper()
	for start := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		if synctest.Wait(); holds() {
			return
		}
		if time.Since(start) >= limit {
			w.t.Fatalf("not within %v: %s", limit, what)
		}
	}
}

// converse fails unless a frame sent now gets from each to the other in time.
func (w *world) converse(limit time.Duration, a, b *node) {
	w.t.Helper()
	word := time.Now().String()
	a.say(word)
	b.say(word)
	w.within(limit, "a frame passes both ways", func() bool { return a.heard(b) == word && b.heard(a) == word })
}

// A node is a device: a Mesh, and sessions that send the latest word said.
type node struct {
	w    *world
	key  ed25519.PrivateKey
	id   circle.DeviceID
	addr string
	home disk.FS
	mesh *Mesh
	// refuse is a peer whose first frame ends its session.
	refuse circle.DeviceID

	mu       sync.Mutex
	nat      bool // refuses incoming connections
	log      *circle.Log
	changed  chan struct{}
	word     string
	sessions map[circle.DeviceID][]*talk
	settled  []map[circle.DeviceID][]*talk // the sessions at each DialsSettled
}

func locked[T any](d *node, get func() T) T {
	d.mu.Lock()
	defer d.mu.Unlock()
	return get()
}

func (d *node) remember(others ...*node) {
	book := Book{}
	for _, o := range others {
		book[o.id] = []string{o.addr}
	}
	d.w.check(Remember(d.home, book))
}

func (d *node) start(hub Hub) {
	m, err := Listen(Config{
		Key: d.key, Listen: d.addr, Network: d.network(), Disk: d.home,
		Log:          func() *circle.Log { return locked(d, func() *circle.Log { return d.log }) },
		Changed:      func() <-chan struct{} { return locked(d, func() chan struct{} { return d.changed }) },
		DialsSettled: func() { locked(d, func() int { d.settled = append(d.settled, maps.Clone(d.sessions)); return 0 }) },
		Invite:       func(_ context.Context, c *tls.Conn, _ circle.DeviceID) { _, _ = io.WriteString(c, "welcome") },
		Connect: func(id circle.DeviceID, c *link.Conn) link.Session {
			s := &talk{node: d, peer: id, conn: c}
			return locked(d, func() *talk { d.sessions[id] = append(d.sessions[id], s); return s })
		},
	})
	d.w.check(err)
	m.Start(hub)
	locked(d, func() bool { d.mesh = m; return true })
}

func (d *node) stop() {
	if d.mesh != nil {
		d.w.check(d.mesh.Close())
	}
}

func (d *node) setLog(log *circle.Log) {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.changed)
	d.log, d.changed = log, make(chan struct{})
}

func (d *node) say(word string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.word = word
	for _, all := range d.sessions {
		all[len(all)-1].conn.Wake(lane.Urgent)
	}
}

func (d *node) heard(from *node) string {
	return locked(d, func() string {
		if all := d.sessions[from.id]; len(all) > 0 {
			return all[len(all)-1].got
		}
		return ""
	})
}

// count returns how many sessions with other are open, and how many have ever
// delivered a frame.
func (d *node) count(other *node) (open, used int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.sessions[other.id] {
		if !s.closed {
			open++
		}
		if s.got != "" {
			used++
		}
	}
	return open, used
}

type talk struct {
	*node
	peer      circle.DeviceID
	conn      *link.Conn
	sent, got string
	closed    bool
}

func (s *talk) Next(l lane.Lane, buf []byte) []byte {
	return locked(s.node, func() []byte {
		if l != lane.Urgent || s.sent == s.word {
			return nil
		}
		s.sent = s.word
		return append(buf, s.word...)
	})
}

func (s *talk) Stage(l lane.Lane, frame []byte) func() error {
	return func() error { return s.Receive(l, frame) }
}

func (s *talk) Receive(_ lane.Lane, frame []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.got = string(frame); s.peer == s.refuse {
		return errors.New("refused")
	}
	return nil
}

func (s *talk) Close() { locked(s.node, func() bool { s.closed = true; return true }) }

// relay is a Hub through which from reaches every running device.
type relay struct{ from *node }

func (r relay) DialRelay(_ context.Context, id circle.DeviceID) (net.Conn, error) {
	for _, to := range r.from.w.nodes {
		if m := locked(to, func() *Mesh { return to.mesh }); to.id == id && m != nil {
			near, far := r.from.w.pipe(r.from, to)
			m.Accept(far)
			return near, nil
		}
	}
	return nil, errors.New("offline")
}

func (relay) DialStandby(context.Context, circle.DeviceID) (net.Conn, string, error) {
	return nil, "", errors.New("no sites")
}

func (relay) Absent(circle.DeviceID) bool { return false }
func (relay) Attached() string            { return "hub" }
func (relay) Remote() string              { return "" }
func (relay) Changed()                    {}
func (relay) Redial()                     {}

func tcpAddr(addr string) net.Addr { return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(addr)) }
