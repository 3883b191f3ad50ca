package link

import (
	"cmp"
	"sync"
	"time"

	quiccc "github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"

	"lockbox/internal/rules/congestion"
)

// probePace is how often one packet may be sent into a path that has fallen
// silent. QUIC's own probes double their waits, which would outlast a partition.
const probePace = 250 * time.Millisecond

const (
	// ackDelay is how long QUIC holds back the acknowledgement of a lone packet.
	ackDelay = 25 * time.Millisecond
	// maxPacket is the size that every path must carry for QUIC to run at all. QUIC could
	// discover a larger one, to gain 1% of the link, but would keep it when the MTU falls.
	maxPacket = 1200
)

// A control is a path's model in the shape that QUIC calls.
type control struct {
	mu    sync.Mutex
	model *congestion.Model
	zero  monotime.Time // of the model's clock
	stats quiccc.RTTStatsProvider

	first    quiccc.PacketNumber // of sent[0]
	sent     []monotime.Time
	flight   quiccc.ByteCount
	awaiting monotime.Time // since when there has been a flight and no ack
	paired   monotime.Time // since when it has had two packets, which are acknowledged at once; or 0
	lastSent monotime.Time
	backlog  backlog
	// stalled sends a probe, in case QUIC has nothing else to send.
	stalled *time.Timer
}

func newControl(uplink *congestion.Uplink, zero monotime.Time, rtt time.Duration, stalled func()) *control {
	c := &control{model: congestion.New(uplink, monotime.Since(zero), rtt), zero: zero}
	c.stalled = time.AfterFunc(time.Hour, func() {
		c.mu.Lock()
		wait := monotime.Until(c.probeAt())
		due := c.flight > 0 && wait <= 0
		if c.flight > 0 && !due {
			c.stalled.Reset(wait)
		}
		c.mu.Unlock()
		if due {
			stalled()
		}
	})
	c.stalled.Stop()
	return c
}

func (c *control) stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flight = 0
	c.stalled.Stop()
	c.model.Close()
}

// press is the model's Press.
func (c *control) press(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.model.Press(monotime.Since(c.zero), n)
}

func (c *control) probeAt() monotime.Time {
	return max(c.lastSent, c.awaiting.Add(c.model.RTT())).Add(probePace)
}

// expect is the model's Expect.
func (c *control) expect(n int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.model.Expect(n)
}

func (c *control) silent() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.flight > 0 && monotime.Since(cmp.Or(c.paired, c.awaiting.Add(ackDelay))) > min(c.model.RTT(), c.model.Expect(0)*3/2)*6/5
}

func (c *control) progress() progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.flight == 0:
		return delivered
	case c.backlog.stalled(monotime.Since(c.zero), c.model.RTT()):
		return stalled
	}
	return moving
}

func (c *control) loss() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.model.Loss()
}

func (c *control) sentAt(number quiccc.PacketNumber) (at time.Duration, known bool) {
	i := int(number - c.first)
	if i < 0 || i >= len(c.sent) {
		return 0, false
	}
	return c.sent[i].Sub(c.zero), true
}

func (c *control) OnPacketSent(now monotime.Time, flight quiccc.ByteCount, number quiccc.PacketNumber, size quiccc.ByteCount, wantsAck bool) {
	if !wantsAck {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flight == 0 {
		c.awaiting, c.paired = now, 0
	} else if c.paired == 0 {
		c.paired = now
	}
	if c.flight == 0 || now.Sub(c.lastSent) >= probePace/2 {
		c.stalled.Reset(probePace)
	}
	if len(c.sent) == 0 {
		c.first = number
	}
	for c.first+quiccc.PacketNumber(len(c.sent)) <= number {
		c.sent = append(c.sent, now)
	}
	c.flight, c.lastSent = flight, now
	c.backlog.sent(now.Sub(c.zero), int(size))
	c.model.Sent(congestion.Packet{Sent: now.Sub(c.zero), Size: int(size)}, int(flight))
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
	c.flight = flight - quiccc.ByteCount(ack.Bytes)
	if len(acked) > 0 {
		newest := acked[len(acked)-1].PacketNumber
		if c.awaiting, c.paired = now, 0; c.flight > maxPacket {
			c.paired = now
		}
		if sent, known := c.sentAt(newest); known {
			ack.Newest.Sent, ack.Flight = sent, int(c.flight)
			c.model.Acked(ack)
			// What is older by more than QUIC's allowance for reordering is lost by now.
			done := max(int(newest-c.first)-16, 0)
			c.first, c.sent = c.first+quiccc.PacketNumber(done), c.sent[done:]
		}
	}
	if c.flight == 0 {
		c.sent = nil
		c.stalled.Stop()
	}
}

func (c *control) OnCongestionEvent(number quiccc.PacketNumber, lost, _ quiccc.ByteCount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := monotime.Since(c.zero)
	if sent, known := c.sentAt(number); known && lost > 0 {
		c.model.Lost(now, congestion.Packet{Sent: sent, Size: int(lost)})
	} else if known {
		c.model.Marked(now, sent)
	}
}

// CanSend leaves the window to TimeUntilSend, so that QUIC sets a timer for the probe.
func (*control) CanSend(quiccc.ByteCount) bool { return true }

func (c *control) TimeUntilSend(quiccc.ByteCount) monotime.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if int(c.flight) >= c.model.Window() {
		return c.probeAt()
	}
	return c.zero.Add(c.model.NextSend())
}

func (c *control) HasPacingBudget(now monotime.Time) bool {
	return !c.TimeUntilSend(0).After(now)
}

func (c *control) GetCongestionWindow() quiccc.ByteCount {
	c.mu.Lock()
	defer c.mu.Unlock()
	return quiccc.ByteCount(c.model.Window())
}

func (c *control) SetRTTStatsProvider(stats quiccc.RTTStatsProvider) { c.stats = stats }

func (*control) OnPacketAcked(quiccc.PacketNumber, quiccc.ByteCount, quiccc.ByteCount, monotime.Time) {
}
func (*control) MaybeExitSlowStart()                 {}
func (*control) OnRetransmissionTimeout(bool)        {}
func (*control) SetMaxDatagramSize(quiccc.ByteCount) {}
func (*control) InSlowStart() bool                   { return false }
func (*control) InRecovery() bool                    { return false }
