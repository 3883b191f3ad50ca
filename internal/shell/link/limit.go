package link

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
)

// urgentLead is how far urgent traffic may run ahead of a limit. Bulk traffic
// then waits until the debt is paid.
const urgentLead = 500 * time.Millisecond

// receiptSize is the largest frame that may run twice as far ahead, so that one
// peer's receipts do not wait for another's saves.
const receiptSize = 2 << 10

// A Limit caps the bytes a second of all the connections that share it, in one
// direction. A nil or zero Limit is no limit.
type Limit struct{ bucket atomic.Pointer[rate.Limiter] }

// Set changes the limit, or with 0 lifts it. A connection keeps the windows that it began with, so the caller replaces those in use.
func (l *Limit) Set(bytesPerSecond int64) {
	var bucket *rate.Limiter
	if bytesPerSecond > 0 {
		bucket = rate.NewLimiter(rate.Limit(bytesPerSecond), int(min(max(bytesPerSecond/20, 256), credit)))
	}
	l.bucket.Store(bucket)
}

// current returns nil while there is no limit.
func (l *Limit) current() *rate.Limiter {
	if l == nil {
		return nil
	}
	return l.bucket.Load()
}

func (l *Limit) on() bool { return l.current() != nil }

// step returns how many of n bytes to pay for at once.
func (l *Limit) step(n int) int {
	bucket := l.current()
	if bucket == nil {
		return n
	}
	return min(n, bucket.Burst())
}

// within returns n, or if that is less, what passes in the time that urgent
// traffic may run ahead.
func (l *Limit) within(n int) int {
	bucket := l.current()
	if bucket == nil {
		return n
	}
	return min(n, max(int(float64(bucket.Limit())*urgentLead.Seconds()), 32<<10))
}

// confine keeps the kernel from taking in far more for c than the limit lets it read. Left
// alone, it grows a connection's buffer to megabytes.
func (l *Limit) confine(c net.Conn) {
	// A connection has been promised the least already. Systems refuse more than the most, and
	// at such a limit their own size is a matter of seconds.
	const least, most = 64 << 10, 208 << 10
	if tcp, ok := Bare(c).(*net.TCPConn); ok && l.within(most+1) <= most {
		_ = tcp.SetReadBuffer(max(l.within(most), least)) // It fails only if c is closed.
	}
}

// Pay waits until n more bytes are within the limit, or ctx ends.
func (l *Limit) Pay(ctx context.Context, on lane.Lane, n int) {
	var lead time.Duration
	if on == lane.Urgent {
		if lead = urgentLead; n <= receiptSize {
			lead *= 2
		}
	}
	for bucket := l.current(); bucket != nil && n > 0 && ctx.Err() == nil; bucket = l.current() {
		step := min(n, bucket.Burst())
		n -= step
		pace.Sleep(ctx, bucket.ReserveN(time.Now(), step).Delay()-lead)
	}
}
