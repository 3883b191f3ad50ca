package link

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/monotime"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/congestion"
	"lockbox/internal/rules/fec"
)

// A quicCarrier gives each lane a QUIC stream in each direction, so a lost bulk
// packet holds up no save. The urgent lane's is opened first, and is sent first.
// It runs through fec, so a save does not wait for its own lost packets either.
type quicCarrier struct {
	*quic.Conn
	control *control
	out     [lane.Count]io.Writer
	urgent  *fec.Stream
	echoes  echoes
	opened  chan struct{} // closed once the peer's first stream has been taken

	mu     sync.Mutex
	remote net.Addr // where the peer was when control was put in place
}

func (e *Endpoint) adopt(conn *quic.Conn) (*Conn, [32]byte, error) {
	q, err := newQUICCarrier(conn, &e.uplink, e.zero, e.down)
	if err != nil {
		return nil, [32]byte{}, err
	}
	return newConn(q, false, e.up, e.down), peerKey(conn.ConnectionState().TLS), nil
}

// newQUICCarrier takes over a connection. zero is that of the uplink's clock.
func newQUICCarrier(conn *quic.Conn, uplink *congestion.Uplink, zero monotime.Time, down *Limit) (*quicCarrier, error) {
	q := &quicCarrier{Conn: conn, remote: conn.RemoteAddr(), opened: make(chan struct{})}
	for l := range lane.Count {
		out, err := conn.OpenUniStream()
		if err != nil {
			q.reset()
			return nil, err
		}
		out.SetPriority(int8(l), false)
		q.out[l] = out
	}
	q.control = newControl(uplink, zero, conn.ConnectionStats().MinRTT, func() { q.keepControl(); q.probe() }, func() { q.urgent.Resend() })
	q.urgent = fec.New(q.out[lane.Urgent], q, down.within(2*MaxFrame))
	q.out[lane.Urgent] = q.urgent
	conn.SetCongestionControl(q.control)
	go q.urgent.Follow(func() (io.Reader, error) { defer close(q.opened); return q.accept() })
	go q.takeDatagrams()
	return q, nil
}

// keepControl puts our congestion control back after the peer's address has changed, since the
// library then installs its own. It is called before each write, and when acknowledgements seem
// to have stopped, as they do while another control gets them.
func (q *quicCarrier) keepControl() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now := q.RemoteAddr(); now != q.remote {
		was, _ := q.remote.(*net.UDPAddr)
		if is, _ := now.(*net.UDPAddr); was == nil || is == nil || !is.IP.Equal(was.IP) { // a new port is only a NAT's doing
			q.control.with((*congestion.Model).Moved)
		}
		q.remote = now
		q.SetCongestionControl(q.control)
	}
}

// probe sends a datagram that the peer ignores. The rest of its packet is free for the streams.
func (q *quicCarrier) probe() { _ = q.SendDatagram([]byte{0}) } // it fails only at the end

// SendDatagram implements fec.Path.
func (q *quicCarrier) SendDatagram(datagram []byte) error {
	q.control.queue(1)
	return q.Conn.SendDatagram(datagram)
}

// Hurry implements fec.Path. QUIC sends all datagrams before any stream, and a shard leaves no
// room in its packet, so a long save would hold up every message of the reliable route.
func (q *quicCarrier) Hurry(n int) {
	if q.press(n); q.control.queue(0) > 8 {
		q.probe()
	}
}

// accept returns the peer's next stream. It ends with the connection, as do the
// goroutines of newQUICCarrier.
func (q *quicCarrier) accept() (io.Reader, error) { return q.AcceptUniStream(context.Background()) }

func (q *quicCarrier) takeDatagrams() {
	defer q.control.stop()
	for {
		datagram, err := q.ReceiveDatagram(context.Background())
		if err != nil {
			return
		} else if !q.takeKnock(datagram) {
			q.urgent.Take(datagram)
		}
	}
}

var oversized [1 << 11]byte

// MaxDatagram implements fec.Path. QUIC tells its limit only by refusing.
func (q *quicCarrier) MaxDatagram() int {
	if limit, ok := errors.AsType[*quic.DatagramTooLargeError](q.Conn.SendDatagram(oversized[:])); ok {
		return int(limit.MaxDatagramPayloadSize)
	}
	return 0
}

func (q *quicCarrier) Loss() float64      { return ask(q.control, (*congestion.Model).Repair) }
func (q *quicCarrier) RTT() time.Duration { return q.ConnectionStats().SmoothedRTT }

func (q *quicCarrier) reader(l lane.Lane) (io.Reader, error) {
	if l == lane.Urgent {
		return q.urgent, nil
	}
	<-q.opened
	return q.accept()
}

func (*quicCarrier) fill(r io.Reader, _ header, body []byte) error {
	_, err := io.ReadFull(r, body)
	return err
}

func (q *quicCarrier) write(h header, body []byte, _ *sync.WaitGroup) error {
	q.keepControl()
	piece := borrow(pieceHeaderLen + len(body))
	defer giveBack(piece)
	*piece = (*piece)[:pieceHeaderLen]
	h.put((*[pieceHeaderLen]byte)(*piece))
	_, err := q.out[h.lane()].Write(append(*piece, body...))
	return err
}

func (q *quicCarrier) press(n int) {
	q.control.with(func(m *congestion.Model) { m.Press(q.control.now(), n) })
}

func (q *quicCarrier) progress() progress { return q.control.progress() }

func (q *quicCarrier) closeWrite() { _ = q.urgent.Close() } // if this fails, so does the reader

// reset returns once QUIC has stopped, and has dropped all that it might resend.
func (q *quicCarrier) reset() { _ = q.CloseWithError(0, "") }

func (q *quicCarrier) arrivals() uint64 { return q.ConnectionStats().PacketsReceived }
