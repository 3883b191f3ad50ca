package link

import (
	"cmp"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
)

// readAhead is the most that is read at once. It fits a core's own cache.
const readAhead = 256 << 10

// A socket lies under TLS and turns its system call for every 16 KiB record
// into one for a whole piece. Until a Conn directs it, it passes calls through.
type socket struct {
	net.Conn
	reads atomic.Uint64 // counts reads that brought bytes, as a sign of life

	// The reading goroutine owns these.
	expected int     // bytes known to be on their way
	ahead    *[]byte // read from the network, not yet by TLS
	offset   int

	mu     sync.Mutex // TLS also writes from its Read, to answer a key update
	batch  *[]byte
	behind chan error // the outcome of a write that flush left running
}

// WriteWhole is t.Write. That takes one system call however many records it makes.
// Calls must not overlap.
func WriteWhole(t *tls.Conn, b []byte) (int, error) {
	s, ok := t.NetConn().(*socket)
	if !ok || len(b) <= recordLen {
		return t.Write(b)
	}
	s.hold(len(b))
	n, err := t.Write(b)
	return n, cmp.Or(s.flush(nil), err)
}

// ReadWhole is t.Read for a caller who knows that enough is on its way to fill b.
// It asks the kernel for that at once.
func ReadWhole(t *tls.Conn, b []byte) (int, error) {
	if s, ok := t.NetConn().(*socket); ok && len(b) > recordLen {
		s.expected = len(b)
		defer func() { s.expected = 0 }()
	}
	return t.Read(b)
}

// NetConn returns the connection underneath.
func (s *socket) NetConn() net.Conn { return s.Conn }

func (s *socket) Read(p []byte) (int, error) {
	if s.ahead == nil {
		if s.expected <= len(p) {
			return s.read(p)
		}
		b := borrow(min(s.expected+recordLen, readAhead))
		n, err := s.read((*b)[:cap(*b)])
		if n == 0 {
			giveBack(b)
			return 0, err
		}
		*b = (*b)[:n]
		s.ahead, s.offset = b, 0
	}
	n := copy(p, (*s.ahead)[s.offset:])
	if s.offset += n; s.offset == len(*s.ahead) {
		giveBack(s.ahead)
		s.ahead = nil
	}
	return n, nil
}

func (s *socket) read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.reads.Add(1)
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batch == nil {
		if err := s.settle(); err != nil {
			return 0, err
		}
		return s.Conn.Write(p)
	}
	*s.batch = append(*s.batch, p...)
	return len(p), nil
}

// hold collects the records of n bytes of plaintext, until flush.
func (s *socket) hold(n int) {
	const recordOverhead = 22
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batch = borrow(n + (n/recordLen+2)*recordOverhead)
}

// flush writes the records that were held. A large batch is written on one of
// tasks, if there are any, while the caller encrypts the next, and its error comes with that.
func (s *socket) flush(tasks *sync.WaitGroup) error {
	const large = 128 << 10
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := s.batch
	s.batch = nil
	if err := s.settle(); err != nil {
		return err
	}
	if len(*batch) < large || tasks == nil {
		return s.writeBatch(batch)
	}
	done := make(chan error, 1)
	s.behind = done
	tasks.Go(func() { done <- s.writeBatch(batch) })
	return nil
}

func (s *socket) writeBatch(batch *[]byte) error {
	defer giveBack(batch)
	_, err := s.Conn.Write(*batch)
	return err
}

// settle waits for the write that was left running, so that bytes keep their order.
func (s *socket) settle() (err error) {
	if s.behind != nil {
		err, s.behind = <-s.behind, nil
	}
	return err
}

// settled reports, without waiting, whether no write is under way.
func (s *socket) settled() bool {
	if !s.mu.TryLock() {
		return false
	}
	defer s.mu.Unlock()
	return s.behind == nil || len(s.behind) > 0
}
