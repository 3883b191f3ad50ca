package mesh

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/rules/circle"
)

// maxOthers keeps a note within link.MaxNote, however far concurrent joins have
// taken a circle past its limit.
const maxOthers = 40

// A note says where its sender and the other members listen. The first on a
// connection is the greeting. Only members are told any address.
type note struct {
	_      struct{} `cbor:",toarray"`
	Run    uint64
	Number uint64
	Port   uint16 // set if the sender listens on all its addresses
	Addrs  []string
	Others []sighting
}

type sighting struct {
	_     struct{} `cbor:",toarray"`
	ID    circle.DeviceID
	Addrs []string
}

func parseNote(b []byte) (*note, error) {
	n := new(note)
	if err := cbor.Unmarshal(b, n); err != nil {
		return nil, fmt.Errorf("read the peer's note: %w", err)
	}
	n.Addrs = usable(n.Addrs)
	n.Others = slices.Clone(n.Others[:min(len(n.Others), maxOthers)])
	for i := range n.Others {
		n.Others[i].Addrs = usable(n.Others[i].Addrs)
	}
	return n, nil
}

// A gossip exchanges addresses over the sessions. The Mesh's lock guards it.
type gossip struct {
	*shell
	roster    *roster
	hurry     func(*peer) // has a peer dialled at once
	run       uint64      // tells this run's greetings from those of earlier runs
	greetings uint64
	recheck   time.Time // when the answers to the last notes are due
}

// newRun is called at the start, and whenever this machine may be a copy of a running
// one: after a sleep, and on a new address. A copy's crypto/rand is seeded anew.
func (g *gossip) newRun() {
	var b [8]byte
	_, _ = rand.Read(b[:]) // It never fails.
	g.run = binary.BigEndian.Uint64(b[:])
}

// greet returns the number of a new connection's greeting.
func (g *gossip) greet() uint64 {
	g.greetings++
	return g.greetings
}

func (g *gossip) tell(p *peer) {
	n := note{Run: p.session.run, Number: p.session.greeting}
	if p.wanted {
		if n.Addrs = g.port.told(); g.port.everywhere() {
			n.Port = g.port.bound.Port()
		}
	}
	for _, other := range g.roster.peers {
		if other != p && len(other.own) > 0 && len(n.Others) < maxOthers && g.roster.log.Live(p.id) && g.roster.log.Live(other.id) {
			n.Others = append(n.Others, sighting{ID: other.id, Addrs: other.own})
		}
	}
	b, err := cbor.Marshal(n)
	if err != nil {
		panic(err) // a note holds nothing that CBOR cannot encode
	}
	p.session.conn.Note(b)
}

func (g *gossip) tellAll() {
	for _, p := range g.roster.peers {
		if p.wanted && p.session != nil {
			if g.tell(p); p.session.impatient && g.recheck.IsZero() {
				g.recheck = time.Now().Add(noteTime)
				g.wake()
			}
		}
	}
}

// learn takes the addresses in p's last note, and reports whether p's own have
// changed. Only those are passed on, so gossip cannot loop.
func (g *gossip) learn(p *peer) bool {
	s := p.session
	if !p.wanted {
		return false
	}
	for _, seen := range s.last.Others {
		if other := g.roster.peers[seen.ID]; other != nil && other.needsDial() && other.hear(seen.Addrs) {
			g.hurry(other)
		}
	}
	if !s.relayed {
		// A NAT with a forwarded port shows an address that the peer cannot know.
		from, err := netip.ParseAddrPort(s.conn.RemoteAddr().String())
		if s.dialled != "" {
			p.best = s.dialled
		} else if err == nil && s.conn.QUIC() {
			p.best = netip.AddrPortFrom(from.Addr().Unmap(), from.Port()).String()
		} else if err == nil && s.last.Port != 0 {
			p.best = netip.AddrPortFrom(from.Addr().Unmap(), s.last.Port).String()
		} else if len(s.last.Addrs) > 0 && !slices.Equal(p.own, s.last.Addrs) {
			p.best = ""
		}
		p.heard = nil
	}
	if len(s.last.Addrs) == 0 || slices.Equal(p.own, s.last.Addrs) {
		return false
	}
	if p.own = s.last.Addrs; s.relayed {
		g.hurry(p)
	}
	p.lookAgain(g.port, time.Now())
	return true
}
