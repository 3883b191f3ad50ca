package link

// A device that has shaken hands with a hub is given a ticket. With that, its next handshake needs no
// signature, and only a P-256 exchange: the ticket's secret comes from the first, hybrid one, and is mixed
// into the new keys. A ticket stands for its device's key and no more, so the hub judges it as it would that key.

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/must"
)

// ticketsKept is for each server. A device opens up to three connections to one at a time.
const ticketsKept = 4

// padding is names of no protocol. They make a resumed hello fill a segment, as a first one does, so that Prove finds a narrow path.
var padding = slices.Repeat([]string{strings.Repeat("-", 255)}, 3)

// ErrStaleTicket means that a server would not resume. Its tickets are forgotten, so another dial may succeed.
var ErrStaleTicket = errors.New("the server no longer takes this client's tickets")

var errClassical = errors.New("a first handshake needs the hybrid key exchange")

// Tickets holds one client's tickets, in memory only. The zero value is ready, and it is safe for concurrent use.
type Tickets struct {
	mu   sync.Mutex
	from map[[32]byte][]*tls.ClientSessionState // the newest last
}

func (t *Tickets) change(server [32]byte, f func([]*tls.ClientSessionState) []*tls.ClientSessionState) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.from == nil {
		t.from = map[[32]byte][]*tls.ClientSessionState{}
	}
	t.from[server] = f(t.from[server])
}

// A ticketUse is the session cache of one connection. A ticket travels in the clear, so none is used twice.
type ticketUse struct {
	tickets *Tickets
	server  [32]byte
	taken   *tls.ClientSessionState
	proved  atomic.Bool // the server is the one that was expected
}

func (u *ticketUse) Get(string) (*tls.ClientSessionState, bool) { return u.taken, u.taken != nil }

// Put is called only after the handshake, in which the server has proved that it holds its key.
func (u *ticketUse) Put(_ string, ticket *tls.ClientSessionState) {
	if ticket != nil && u.proved.Load() {
		u.tickets.change(u.server, func(kept []*tls.ClientSessionState) []*tls.ClientSessionState {
			return append(kept[max(0, len(kept)+1-ticketsKept):], ticket)
		})
	}
}

// forget drops the server's tickets, and returns ErrStaleTicket.
func (u *ticketUse) forget() error {
	u.tickets.change(u.server, func([]*tls.ClientSessionState) []*tls.ClientSessionState { return nil })
	return ErrStaleTicket
}

// offer has one handshake resume, if there is a ticket from that server, and keep those that it is given.
func (t *Tickets) offer(cfg *tls.Config, server [32]byte) *ticketUse {
	use, verify := &ticketUse{tickets: t, server: server}, cfg.VerifyConnection
	t.change(server, func(kept []*tls.ClientSessionState) []*tls.ClientSessionState {
		if last := len(kept) - 1; last >= 0 {
			use.taken, kept = kept[last], kept[:last]
		}
		return kept
	})
	cfg.SessionTicketsDisabled, cfg.ClientSessionCache = false, use
	cfg.VerifyConnection = func(s tls.ConnectionState) error {
		err := verify(s)
		use.proved.Store(err == nil && peerKey(s) == server)
		return err
	}
	if use.taken != nil {
		cfg.CurvePreferences, cfg.NextProtos = []tls.CurveID{tls.CurveP256}, append(cfg.NextProtos, padding...)
	}
	return use
}

// Client is ClientOf for one that comes often, and is Patient. It resumes if it has a ticket from the
// server that it expects. The caller must still check the key. It calls held at each Hold.
func (t *Tickets) Client(ctx context.Context, raw net.Conn, key ed25519.PrivateKey, host string, server [32]byte, held func(), protos ...string) (*tls.Conn, [32]byte, error) {
	cfg := config(key, append(slices.Clip(protos), Patient)...)
	use := t.offer(cfg, server)
	c, peer, err := client(ctx, raw, cfg, host, held)
	if use.taken != nil && (errors.Is(err, ErrNotLockbox) || errors.Is(err, errClassical)) {
		err = use.forget()
	}
	return c, peer, err
}

// A Resumer is the accepting side of Tickets.Client, and of ClientOf. It is safe for concurrent use.
type Resumer struct{ cfg *tls.Config }

// NewResumer derives the tickets' key from the server's, so they outlast its restarts and its disk, and end with that key.
func NewResumer(key ed25519.PrivateKey, protos ...string) Resumer {
	cfg := config(key, protos...)
	cfg.SessionTicketsDisabled, cfg.CurvePreferences = false, append(cfg.CurvePreferences, tls.CurveP256)
	cfg.SetSessionTicketKeys([][32]byte{[32]byte(must.Get(hkdf.Key(sha256.New, key.Seed(), nil, "lockbox tickets 1", 32)))})
	cfg.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) { // A resumption needs none.
		if !slices.Contains(hello.SupportedCurves, tls.X25519MLKEM768) {
			return nil, errClassical
		}
		return certificate(key)
	}
	return Resumer{cfg}
}

// Server is the function of that name, with no timeout but ctx. The connection's ConnectionState().DidResume says
// that the client's key rests on a ticket, which anyone with the server's key could have made.
func (r Resumer) Server(ctx context.Context, raw net.Conn) (*tls.Conn, [32]byte, error) {
	return handshake(ctx, tls.Server(&socket{Conn: raw}, r.cfg))
}
