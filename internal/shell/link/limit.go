package link

import (
	"context"
	"net"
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
// direction. A nil *Limit is no limit.
type Limit struct{ bucket *rate.Limiter }

// NewLimit returns a limit, or nil if bytesPerSecond is not positive.
func NewLimit(bytesPerSecond int64) *Limit {
	if bytesPerSecond <= 0 {
		return nil
	}
	burst := min(max(bytesPerSecond/20, 256), credit)
	return &Limit{rate.NewLimiter(rate.Limit(bytesPerSecond), int(burst))}
}

// step returns how many of n bytes to pay for at once.
func (l *Limit) step(n int) int {
	if l == nil {
		return n
	}
	return min(n, l.bucket.Burst())
}

// within returns n, or if that is less, what passes in the time that urgent
// traffic may run ahead.
func (l *Limit) within(n int) int {
	if l == nil {
		return n
	}
	return min(n, max(int(float64(l.bucket.Limit())*urgentLead.Seconds()), 32<<10))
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
	for l != nil && n > 0 && ctx.Err() == nil {
		step := l.step(n)
		n -= step
		pace.Sleep(ctx, l.bucket.ReserveN(time.Now(), step).Delay()-lead)
	}
}
