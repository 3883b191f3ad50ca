package link

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lockbox/internal/base/must"
)

// Stripes
//
// After a moment's quiet, TCP sends ten packets and then waits for a round trip, and a
// program without privileges cannot change that. So a relayed Conn that has saves to
// send opens more connections to its peer, and deals the body of a piece out over them.
// The piece's header stays on the Conn's own connection, and so keeps the order.

const (
	maxStripes = 24
	// slice is the most that a stripe takes at once. A hub passes on only whole TLS
	// records, so several must fit TCP's firstFlight, in segments of usualSegment.
	slice       = 3500
	firstFlight = 3 * slice

	// stripeFrom is the size of the smallest frame that is worth opening stripes for.
	stripeFrom = 2 * firstFlight
	// Stripes compete as so many downloads would, so beyond a burst they carry at
	// most a third of the path's rate.
	stripeBurst = 2 << 20

	// stripeBeat keeps NATs and proxies from forgetting idle stripes.
	stripeBeat = 45 * time.Second
	// stripeLife is how long unused stripes are kept, and stripeRetry the pause after a failure.
	stripeLife, stripeRetry = time.Hour, time.Minute
	// quietTime is the pause after which a piece shows the path's rate.
	quietTime = 200 * time.Millisecond

	bindingLen = 32
)

// A StripeDialer makes another connection to the same peer, for ProtoStripe.
type StripeDialer func(context.Context) (*tls.Conn, error)

// A fan is the stripes on which one end sends.
type fan struct {
	dial   StripeDialer
	budget chan struct{}
	quota  *rate.Limiter

	mu              sync.Mutex
	stripes         []*tls.Conn // all of them, or none
	opening, closed bool
	retryAt         time.Time
	used, sent      time.Time // for a frame, and for a heartbeat
	rtt             time.Duration
	rates           [4]int // bytes a second, as the peer last measured them; a lost packet makes one too low
}

// Spread lets a Conn from NewConn open stripes when it has a use for them. A set takes a
// place in budget while it is open. Call it before Attach.
func (c *Conn) Spread(dial StripeDialer, budget chan struct{}) {
	c.carrier.(*stream).fan = &fan{dial: dial, budget: budget, quota: rate.NewLimiter(stripeBurst/8, stripeBurst)}
}

// binding ties a stripe to one connection.
func (s *stream) binding() []byte {
	state := s.ConnectionState()
	return must.Get(state.ExportKeyingMaterial("lockbox stripe 1", nil, bindingLen))
}

// widen starts to open stripes, if there are none and there may be.
func (c *Conn) widen() {
	if s, ok := c.carrier.(*stream); ok && s.fan != nil && s.fan.wanted() {
		c.tasks.Go(func() { s.fan.open(c.ctx, s.binding()) })
	}
}

// wanted reports whether the caller is to run open.
func (f *fan) wanted() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stripes != nil || f.opening || f.closed || time.Now().Before(f.retryAt) {
		return false
	}
	select {
	case f.budget <- struct{}{}:
		f.opening = true
	default:
	}
	return f.opening
}

// open dials the stripes, and then follows the peer's measurements until they are closed.
func (f *fan) open(ctx context.Context, binding []byte) {
	defer func() { <-f.budget }()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stripes, rtts := make([]*tls.Conn, maxStripes), make([]time.Duration, maxStripes)
	var dials errgroup.Group
	for i := range stripes {
		dials.Go(func() (err error) {
			if stripes[i], err = f.dial(ctx); err == nil {
				rtts[i], err = greetStripe(ctx, stripes[i], append(slices.Clip(binding), byte(i)))
			}
			return err
		})
	}
	if dials.Wait() == nil && f.adopt(stripes, slices.Min(rtts)) {
		f.follow(stripes[0])
	}
	resetAll(stripes) // before reset can miss them
	f.retire()
}

func greetStripe(ctx context.Context, t *tls.Conn, hello []byte) (rtt time.Duration, err error) {
	discardOnClose(t) // as in NewConn
	keep, began := context.AfterFunc(ctx, func() { Reset(t) }), time.Now()
	if _, err = t.Write(hello); err == nil {
		_, err = io.ReadFull(t, make([]byte, 1))
	}
	if !keep() {
		err = ctx.Err()
	}
	return time.Since(began), err
}

func (f *fan) adopt(stripes []*tls.Conn, rtt time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.closed {
		f.stripes, f.rtt, f.used, f.sent, f.rates = stripes, rtt, time.Now(), time.Now(), [4]int{}
	}
	return !f.closed
}

func (f *fan) follow(first io.Reader) {
	for b := make([]byte, 4); ; {
		if _, err := io.ReadFull(first, b); err != nil {
			return
		}
		f.mu.Lock()
		copy(f.rates[1:], f.rates[:])
		f.rates[0] = int(min(binary.BigEndian.Uint32(b), 1<<30))
		f.quota.SetLimit(rate.Limit(slices.Max(f.rates[:]) / 3))
		f.mu.Unlock()
	}
}

func (f *fan) retire() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stripes, f.opening, f.retryAt = nil, false, time.Now().Add(stripeRetry)
}

// width is how many stripes fill one leg of the path. More would overflow a slow router.
func (f *fan) width() int {
	best := slices.Max(f.rates[:])
	if best == 0 {
		return maxStripes / 2
	}
	return min(max(int(float64(best)*f.rtt.Seconds()/2/firstFlight)+1, 2), maxStripes)
}

// pick returns the stripes for a piece's body, or none.
func (f *fan) pick(h header) []*tls.Conn {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch now := time.Now(); {
	case f.stripes == nil:
	case h.kind == kindUrgent && h.size > 2*slice && f.quota.AllowN(now, h.size):
		f.used = now
		return f.stripes[:f.width()]
	case h.kind != kindAck || now.Sub(f.sent) < stripeBeat:
	case now.Sub(f.used) > stripeLife:
		resetAll(f.stripes)
		f.stripes = nil
	default:
		f.sent = now
		return f.stripes
	}
	return nil
}

// reset discards what the stripes have not sent, and lets no more open.
func (f *fan) reset() {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	resetAll(f.stripes)
	f.closed = true
}

func resetAll(stripes []*tls.Conn) {
	for _, t := range stripes {
		if t != nil {
			Reset(t)
		}
	}
}

// A dealer counts the bytes that have been dealt in one direction. Each stripe takes a
// first flight in its turn. Thinner shares would leave more of them with a lost last
// packet, which TCP is slow to notice.
type dealer uint64

// deal passes the slices of a piece's body to do, each with its stripe, until do fails.
// An ack goes whole on every stripe.
func (d *dealer) deal(kind byte, body []byte, stripes []*tls.Conn, do func(*tls.Conn, []byte) error) (err error) {
	for i := 0; kind == kindAck && i < len(stripes) && err == nil; i++ {
		err = do(stripes[i], body)
	}
	for kind != kindAck && len(body) > 0 && err == nil {
		n := min(len(body), slice-int(*d%slice))
		err = do(stripes[*d/firstFlight%dealer(len(stripes))], body[:n])
		*d, body = *d+dealer(n), body[n:]
	}
	return err
}

// A comb is the stripes on which one end receives.
type comb struct {
	arrivals atomic.Uint64
	// The reader owns these.
	last time.Time // when a piece ended
	dealer

	mu      sync.Mutex
	stripes [maxStripes]*tls.Conn
	unused  *time.Timer // closes them once the peer has
	closed  bool
}

// TakeStripe takes over a connection that Server made for ProtoStripe with this Conn's
// peer. After an error it has been reset.
func (c *Conn) TakeStripe(ctx context.Context, t *tls.Conn) (err error) {
	defer context.AfterFunc(ctx, func() { Reset(t) })()
	defer func() {
		if err != nil {
			Reset(t)
		}
	}()
	s, ok := c.carrier.(*stream)
	if !ok {
		return errStrayStripe
	}
	c.down.confine(t)
	hello := make([]byte, bindingLen+1)
	if _, err := io.ReadFull(t, hello); err != nil {
		return err
	}
	if subtle.ConstantTimeCompare(s.binding(), hello[:bindingLen]) != 1 || hello[bindingLen] >= maxStripes || !s.comb.add(hello[bindingLen], t) {
		return errStrayStripe
	}
	_, err = t.Write([]byte{0})
	return err
}

var errStrayStripe = errors.New("the stripe belongs to no connection here")

func (m *comb) add(i byte, t *tls.Conn) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return false
	} else if m.unused == nil {
		m.unused = time.AfterFunc(time.Hour, func() { m.empty(false) })
	}
	m.unused.Reset(4 * stripeBeat)
	resetAll(m.stripes[i : i+1])
	m.stripes[i] = t
	return true
}

func (m *comb) empty(forGood bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	resetAll(m.stripes[:])
	if m.stripes, m.closed = [maxStripes]*tls.Conn{}, m.closed || forGood; m.unused != nil {
		m.unused.Stop()
	}
}

func (m *comb) first(width int) []*tls.Conn {
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.Contains(m.stripes[:width], nil) {
		return nil
	}
	m.unused.Reset(4 * stripeBeat)
	return slices.Clone(m.stripes[:width])
}

// fill reads a body whose header has just come. If that follows a quiet spell, the spread
// of its first slices shows the path's rate, which the sender is told.
func (m *comb) fill(h header, body []byte) error {
	stripes, began := m.first(h.width), time.Now()
	if stripes == nil {
		return fmt.Errorf("%w: a piece on stripes that are not open", errMalformed)
	}
	timing, got := began.Sub(m.last) > quietTime, 0
	err := m.deal(h.kind, body, stripes, func(t *tls.Conn, part []byte) error {
		_, err := io.ReadFull(t, part)
		m.arrivals.Add(1)
		if got += len(part); err == nil && timing && got >= stripeFrom {
			timing = false
			measured := min(float64(got)/time.Since(began).Seconds(), 1<<30)
			_, err = stripes[0].Write(binary.BigEndian.AppendUint32(nil, uint32(measured)))
		}
		return err
	})
	if m.last = time.Now(); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return err
}
