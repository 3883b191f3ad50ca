package link

import (
	"crypto/tls"
	"io"
	"net"
	"sync"

	"lockbox/internal/base/lane"
)

// A carrier moves a Conn's pieces.
type carrier interface {
	// reader returns what arrives on a lane, and may wait for the first byte.
	reader(lane.Lane) (io.Reader, error)
	// fill reads the body of a piece.
	fill(r io.Reader, h header, body []byte) error
	// write may leave work running on tasks. Calls for one lane never overlap,
	// and nor do any if the lanes are joined.
	write(h header, body []byte, tasks *sync.WaitGroup) error
	// press says that someone waits for the next n urgent bytes.
	press(n int)
	closeWrite()
	// reset ends the connection. No unsent byte leaves once it has returned.
	reset()
	// arrivals is a count that changes with every sign of life.
	arrivals() uint64
	progress() progress
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
}

// A stream carries both lanes in one TLS connection, which may have stripes beside it.
type stream struct {
	*tls.Conn
	sock   *socket
	header [pieceHeaderLen]byte
	fan    *fan // nil unless Spread has been called
	dealt  dealer
	comb   comb
}

// NewConn takes over a connection that Client or Server made for ProtoSync.
// The caller must call Serve or Reset.
func NewConn(t *tls.Conn, up, down *Limit) *Conn {
	// Should the process die, its kernel must not go on sending what was queued:
	// by then the restarted device may have seen an eviction.
	discardOnClose(t)
	down.confine(t)
	return newConn(&stream{Conn: t, sock: t.NetConn().(*socket)}, true, up, down)
}

func (s *stream) reader(lane.Lane) (io.Reader, error) { return s.Conn, nil }

func (s *stream) fill(r io.Reader, h header, body []byte) error {
	if h.width > 0 {
		return s.comb.fill(h, body)
	}
	s.sock.expected = len(body)
	_, err := io.ReadFull(r, body)
	s.sock.expected = 0
	return err
}

func (s *stream) write(h header, body []byte, tasks *sync.WaitGroup) error {
	if stripes := s.fan.pick(h); stripes != nil {
		return s.writeStriped(h, body, stripes)
	}
	h.put(&s.header)
	s.sock.hold(pieceHeaderLen + len(body))
	_, err := s.Write(s.header[:])
	if err == nil {
		_, err = s.Write(body)
	}
	if failed := s.sock.flush(tasks); failed != nil {
		return failed
	}
	return err
}

func (s *stream) writeStriped(h header, body []byte, stripes []*tls.Conn) error {
	h.width = len(stripes)
	h.put(&s.header)
	if _, err := s.Write(s.header[:]); err != nil {
		return err
	}
	err := s.dealt.deal(h.kind, body, stripes, func(t *tls.Conn, part []byte) error { _, err := t.Write(part); return err })
	if err != nil {
		s.reset() // or the reader might not learn of it
	}
	return err
}

func (s *stream) reset() {
	s.fan.reset()
	Reset(s.Conn)
	s.comb.empty(true)
}

func (s *stream) progress() progress { return askKernel(s.Conn).progress }

func (*stream) press(int)          {}
func (s *stream) closeWrite()      { _ = s.CloseWrite() } // if this fails, so does the reader
func (s *stream) arrivals() uint64 { return s.sock.reads.Load() + s.comb.arrivals.Load() }
