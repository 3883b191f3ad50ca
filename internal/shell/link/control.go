package link

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	quiccc "github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"

	"lockbox/internal/rules/congestion"
)

// maxPacket is the size that every path must carry for QUIC to run at all. QUIC could
// discover a larger one, to gain 1% of the link, but would keep it when the MTU falls.
const maxPacket = congestion.PacketSize

// A control is a path's model in the shape that QUIC calls.
type control struct {
	uplink *congestion.Uplink
	zero   monotime.Time // of the model's clock
	stats  quiccc.RTTStatsProvider
	acked  atomic.Uint64 // bytes, in all

	mu    sync.Mutex
	model *congestion.Model

	first     quiccc.PacketNumber // of sent[0]
	sent      []congestion.Packet // with no size where QUIC's number went to a packet that asks for no ack
	count     int64               // of the packets that ask for one
	flight    quiccc.ByteCount
	datagrams int           // in QUIC's queue
	awaiting  monotime.Time // since when there has been a flight and no ack
	paired    monotime.Time // since when it has had two packets, which are acknowledged at once; or 0
	// owed is awaiting, or 0, but goes on when QUIC writes off a whole flight to probe the path.
	owed    monotime.Time
	backlog backlog

	// prober sends a probe into a silent path, in case QUIC has nothing else to send. QUIC's
	// own probes double their waits, which would outlast a gap.
	prober *time.Timer
	armed  bool
	// recovered is called, on a goroutine of its own, when a silence ends and proves to have been an outage.
	recovered func()
}

func newControl(uplink *congestion.Uplink, zero monotime.Time, rtt time.Duration, probe, recovered func()) *control {
	c := &control{uplink: uplink, model: congestion.New(uplink, monotime.Since(zero), rtt), zero: zero, recovered: recovered}
	c.prober = time.AfterFunc(time.Hour, func() {
		c.mu.Lock()
		wait := c.model.ProbeAt() - c.now()
		due := c.flight > 0 && wait <= 0
		if c.armed = c.flight > 0 && !due; c.armed {
			c.prober.Reset(wait)
		}
		c.mu.Unlock()
		if due {
			probe()
		}
	})
	c.prober.Stop()
	return c
}

func (c *control) now() time.Duration { return monotime.Since(c.zero) }

// with lends the model to f.
func (c *control) with(f func(*congestion.Model)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(c.model)
}

// ask returns what f reads from the control's model.
func ask[T any](c *control, f func(*congestion.Model) T) (answer T) {
	c.with(func(m *congestion.Model) { answer = f(m) })
	return answer
}

func (c *control) stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flight = 0
	c.prober.Stop()
	c.model.Close()
}

// queue notes that n more datagrams are given to QUIC, and returns how many were waiting.
func (c *control) queue(n int) (waiting int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.datagrams += n
	return c.datagrams - n
}

func (c *control) silent() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.flight > 0 && monotime.Since(cmp.Or(c.paired, c.awaiting.Add(congestion.AckDelay))) > c.model.Overdue()
}

// unanswered returns how long there has been a flight and no acknowledgement.
func (c *control) unanswered() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flight == 0 || c.owed == 0 {
		return 0
	}
	return monotime.Since(c.owed)
}

func (c *control) progress() progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.flight == 0:
		return delivered
	case c.backlog.stalled(c.now(), c.model.RTT()):
		return stalled
	}
	return moving
}

func (c *control) find(number quiccc.PacketNumber) (p congestion.Packet, known bool) {
	if i := int(number - c.first); i >= 0 && i < len(c.sent) {
		p = c.sent[i]
	}
	return p, p.Size > 0
}

func (c *control) OnPacketSent(now monotime.Time, flight quiccc.ByteCount, number quiccc.PacketNumber, size quiccc.ByteCount, wantsAck bool) {
	if !wantsAck {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p := congestion.Packet{Number: c.count, Sent: now.Sub(c.zero), Size: int(size)}
	if flight == size && c.flight == 0 {
		c.awaiting, c.paired = now, 0
		c.uplink.SetClock(c.now(), time.Now())
	} else if c.paired == 0 {
		c.paired = now
	}
	c.owed = cmp.Or(c.owed, now)
	if len(c.sent) == 0 {
		c.first = number
	}
	for c.first+quiccc.PacketNumber(len(c.sent)) < number {
		c.sent = append(c.sent, congestion.Packet{})
	}
	c.sent, c.count, c.flight, c.datagrams = append(c.sent, p), c.count+1, flight, max(c.datagrams-1, 0)
	c.model.Sent(p, int(flight))
	if c.backlog.sent(p.Sent, p.Size, c.model.RTT()); !c.armed {
		c.armed = true
		c.prober.Reset(c.model.ProbeAt() - p.Sent)
	}
}

func (c *control) OnCongestionEventEx(flight quiccc.ByteCount, now monotime.Time, acked []quiccc.AckedPacketInfo, lost []quiccc.LostPacketInfo) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range lost {
		flight -= p.BytesLost
	}
	ack := congestion.Ack{At: now.Sub(c.zero), RTT: c.stats.LatestRTT(), Packets: len(acked)}
	for _, p := range acked {
		ack.Bytes += int(p.BytesAcked)
		c.backlog.acked(int(p.BytesAcked))
	}
	c.acked.Add(uint64(ack.Bytes))
	if c.flight = flight - quiccc.ByteCount(ack.Bytes); c.flight == 0 && len(lost) == 0 {
		c.backlog = backlog{} // QUIC drops the handshake's packets without a word, and they are not owed.
	}
	if len(acked) > 0 {
		newest := acked[len(acked)-1].PacketNumber
		if len(lost) >= 3 && now.Sub(c.awaiting) > 2*c.model.RTT()+2*congestion.AckDelay {
			go c.recovered()
		}
		if c.awaiting, c.paired = now, 0; c.flight > maxPacket {
			c.paired = now
		}
		c.owed = 0
		if c.flight > 0 {
			c.owed = now
		}
		if p, known := c.find(newest); known {
			ack.Newest, ack.Flight = p, int(c.flight)
			c.model.Acked(ack)
			// What is older by more than QUIC's allowance for reordering is lost by now.
			done := max(int(newest-c.first)-16, 0)
			c.first, c.sent = c.first+quiccc.PacketNumber(done), c.sent[done:]
		}
	}
	if c.flight == 0 {
		c.sent, c.armed = nil, false
		c.prober.Stop()
	}
}

func (c *control) OnCongestionEvent(number quiccc.PacketNumber, lost, _ quiccc.ByteCount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p, known := c.find(number); known && lost > 0 {
		c.model.Lost(c.now(), p)
	} else if known {
		c.model.Marked(c.now(), p)
	}
}

// CanSend leaves the window to TimeUntilSend, so that QUIC sets a timer for the probe.
func (c *control) CanSend(flight quiccc.ByteCount) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flight = flight // QUIC writes packets off without a word when it probes, or changes paths
	return true
}

func (c *control) TimeUntilSend(quiccc.ByteCount) monotime.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if int(c.flight) >= c.model.Window() {
		return c.zero.Add(c.model.ProbeAt())
	}
	return c.zero.Add(c.model.NextSend())
}

func (c *control) HasPacingBudget(now monotime.Time) bool {
	return !c.TimeUntilSend(0).After(now)
}

func (c *control) GetCongestionWindow() quiccc.ByteCount {
	return quiccc.ByteCount(ask(c, (*congestion.Model).Window))
}

func (c *control) SetRTTStatsProvider(stats quiccc.RTTStatsProvider) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stats = stats
}

func (*control) OnPacketAcked(quiccc.PacketNumber, quiccc.ByteCount, quiccc.ByteCount, monotime.Time) {
}
func (*control) MaybeExitSlowStart()                 {}
func (*control) OnRetransmissionTimeout(bool)        {}
func (*control) SetMaxDatagramSize(quiccc.ByteCount) {}
func (*control) InSlowStart() bool                   { return false }
func (*control) InRecovery() bool                    { return false }
