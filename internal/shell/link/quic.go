package link

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/apernet/quic-go"

	"lockbox/internal/base/lane"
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
	opened  chan struct{} // closed once the peer's first stream has been taken
}

func (e *Endpoint) adopt(conn *quic.Conn) (*Conn, [32]byte, error) {
	q := &quicCarrier{Conn: conn, opened: make(chan struct{})}
	for l := range lane.Count {
		out, err := conn.OpenUniStream()
		if err != nil {
			q.reset()
			return nil, [32]byte{}, err
		}
		out.SetPriority(int8(l), false)
		q.out[l] = out
	}
	q.control = newControl(&e.uplink, e.zero, conn.ConnectionStats().MinRTT, func() { _ = conn.SendDatagram([]byte{0}) })
	conn.SetCongestionControl(q.control)
	q.urgent = fec.New(q.out[lane.Urgent], q, e.down.within(2*MaxFrame))
	q.out[lane.Urgent] = q.urgent
	go q.urgent.Follow(func() (io.Reader, error) { defer close(q.opened); return q.accept() })
	go q.takeDatagrams()
	return newConn(q, false, e.up, e.down), peerKey(conn.ConnectionState().TLS), nil
}

// accept returns the peer's next stream. It ends with the connection, as do the
// goroutines of adopt.
func (q *quicCarrier) accept() (io.Reader, error) { return q.AcceptUniStream(context.Background()) }

func (q *quicCarrier) takeDatagrams() {
	defer q.control.stop()
	for {
		datagram, err := q.ReceiveDatagram(context.Background())
		if err != nil {
			return
		}
		q.urgent.Take(datagram)
	}
}

var oversized [1 << 11]byte

// MaxDatagram implements fec.Path. QUIC tells its limit only by refusing.
func (q *quicCarrier) MaxDatagram() int {
	if limit, ok := errors.AsType[*quic.DatagramTooLargeError](q.SendDatagram(oversized[:])); ok {
		return int(limit.MaxDatagramPayloadSize)
	}
	return 0
}

func (q *quicCarrier) Loss() float64      { return q.control.loss() }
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
	piece := borrow(pieceHeaderLen + len(body))
	defer giveBack(piece)
	*piece = (*piece)[:pieceHeaderLen]
	h.put((*[pieceHeaderLen]byte)(*piece))
	_, err := q.out[h.lane()].Write(append(*piece, body...))
	return err
}

func (q *quicCarrier) press(n int) { q.control.press(n) }

func (q *quicCarrier) progress() progress { return q.control.progress() }

func (q *quicCarrier) closeWrite() { _ = q.urgent.Close() } // if this fails, so does the reader

// reset returns once QUIC has stopped, and has dropped all that it might resend.
func (q *quicCarrier) reset() { _ = q.CloseWithError(0, "") }

func (q *quicCarrier) arrivals() uint64 { return q.ConnectionStats().PacketsReceived }

// RTT returns the shortest round trip so far, or 0 if the Conn is not QUIC.
func (c *Conn) RTT() time.Duration {
	if q, ok := c.carrier.(*quicCarrier); ok {
		return q.ConnectionStats().MinRTT
	}
	return 0
}

// RoundTrip returns the recent round trip, or 0 if the Conn is not QUIC.
func (c *Conn) RoundTrip() time.Duration {
	if q, ok := c.carrier.(*quicCarrier); ok {
		return q.RTT()
	}
	return 0
}

// Expect returns how long n bytes should take to be sent and acknowledged, or 0
// if that is not known.
func (c *Conn) Expect(n int) time.Duration {
	if q, ok := c.carrier.(*quicCarrier); ok {
		return q.control.expect(n)
	}
	return 0
}

// Silent reports whether the acknowledgement of packets is known to be overdue.
func (c *Conn) Silent() bool {
	q, ok := c.carrier.(*quicCarrier)
	return ok && q.control.silent()
}
