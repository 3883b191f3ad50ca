package link

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/apernet/quic-go"

	"lockbox/internal/lane"
)

// A quicCarrier gives each lane a QUIC stream in each direction, so a lost bulk
// packet holds up no save. The urgent lane's is opened first, and is sent first.
type quicCarrier struct {
	*quic.Conn
	control *control
	out     [lane.Count]*quic.SendStream
}

func (e *Endpoint) adopt(conn *quic.Conn) (*Conn, [32]byte, error) {
	q := &quicCarrier{Conn: conn}
	for l := range lane.Count {
		var err error
		if q.out[l], err = conn.OpenUniStream(); err != nil {
			q.reset()
			return nil, [32]byte{}, err
		}
		q.out[l].SetPriority(int8(l), false)
	}
	q.control = newControl(&e.uplink, conn.ConnectionStats().MinRTT, func() { _ = conn.SendDatagram([]byte{0}) })
	conn.SetCongestionControl(q.control)
	context.AfterFunc(conn.Context(), q.control.stop)
	return newConn(q, false, e.up, e.down), peerKey(conn.ConnectionState().TLS), nil
}

// reader relies on the lanes being asked for in order.
func (q *quicCarrier) reader(lane.Lane) (io.Reader, error) {
	return q.AcceptUniStream(context.Background()) // it ends with the connection
}

func (*quicCarrier) fill(r io.Reader, body []byte) error {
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

func (q *quicCarrier) closeWrite() { _ = q.out[lane.Urgent].Close() } // if this fails, so does the reader

// reset returns once QUIC has stopped, and has dropped all that it might resend.
func (q *quicCarrier) reset() { _ = q.CloseWithError(0, "") }

func (q *quicCarrier) arrivals() uint64           { return q.ConnectionStats().PacketsReceived }
func (q *quicCarrier) expect(n int) time.Duration { return q.control.expect(n) }
