package wire

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/link"
)

// The dialling end of a Pipe sends an empty frame at each BeatEvery for a while after
// any other, and then at each restBeats. It hangs up after missedBeats with no byte back.
const (
	restBeats   = 10
	missedBeats = 4
	// pipePatience is how long a hub waits for a byte, and either end for the other to take one step.
	pipePatience = 3 * restBeats * BeatEvery
)

// Depot is the hello of a member's conversation with a depot. It has no answer:
// from then on the connection is a Pipe.
type Depot struct {
	_      struct{} `cbor:",toarray"`
	Circle circle.ID
}

// Visits is Depot for another hub, whose Pipe is then a Trunk. Before protocol 5 it carries one visit after another.
type Visits struct {
	_ struct{} `cbor:",toarray"`
}

// A Pipe carries the frames of package parcel. One goroutine receives, and any may send.
type Pipe struct {
	Hub org.Hub // that was dialled
	// Before5 is that of its Conn.
	Before5 bool
	// Arriving, if set before Receive, is called as each part of a frame comes.
	Arriving func()
	// Bulk is the bulk lane of a connection by QUIC, whose urgent lane this is. Closing either closes both.
	Bulk *Pipe

	duct    duct
	dialled bool
	turn    chan struct{} // full while a frame is being written
	closed  chan struct{}
	closing sync.Once

	used, heard, reading atomic.Bool
	silent               *atomic.Bool // both lanes of one connection share it
	reads                atomic.Uint64
	beside               atomic.Pointer[Pipe]
	sent                 atomic.Pointer[time.Time]
}

// DialPipe connects to a hub and sends a hello, without waiting for anything more.
func DialPipe(ctx context.Context, network link.Network, key ed25519.PrivateKey, hub org.Hub, hello Message) (*Pipe, error) {
	return dial{network: network, key: key, hub: hub}.pipe(ctx, hello)
}

func (d dial) pipe(ctx context.Context, hello Message) (*Pipe, error) {
	c, err := d.connect(ctx)
	if err != nil {
		return nil, fmt.Errorf("hub %s: %w", d.hub.Addr, err)
	} else if c.Before4() {
		c.Close()
		return nil, fmt.Errorf("hub %s: %w", d.hub.Addr, &parcel.Refusal{Code: parcel.Unavailable})
	}
	c.Write(0, hello)
	return newPipe(tcpDuct{c.Stream(), 0}, c.Before5()).dialledTo(d.hub), nil
}

func (p *Pipe) dialledTo(hub org.Hub) *Pipe {
	p.Hub, p.dialled = hub, true
	go p.beat()
	return p
}

// Pipe gives up a connection that a hub has accepted. Nothing may be queued on it.
func (c *Conn) Pipe() *Pipe { return newPipe(tcpDuct{c.Stream(), pipePatience}, c.Before5()) }

func newPipe(under duct, before5 bool) *Pipe {
	p := &Pipe{Before5: before5, duct: under, turn: make(chan struct{}, 1), closed: make(chan struct{}), silent: new(atomic.Bool)}
	p.sent.Store(new(time.Now()))
	return p
}

// Send writes a frame, and waits while the other end is behind.
func (p *Pipe) Send(frame []byte) error {
	p.turn <- struct{}{}
	p.used.Store(true)
	return p.endTurn(link.WriteFrame(p.duct, frame))
}

// A Batch is frames that leave in one write.
type Batch struct{ data []byte }

// Add takes the frame that a function appends, and returns its size.
func (b *Batch) Add(appendFrame func([]byte) []byte) int {
	start := len(b.data) + 4
	b.data = appendFrame(binary.BigEndian.AppendUint32(b.data, 0))
	binary.BigEndian.PutUint32(b.data[start-4:], uint32(len(b.data)-start))
	return len(b.data) - start
}

// AddNext is Add for a function that appends to buf[:0], and returns nil if it has no frame. The size is then zero.
func (b *Batch) AddNext(next func(buf []byte) []byte) int {
	size := b.Add(func(data []byte) []byte { return append(data, next(data[len(data):])...) })
	if size == 0 {
		b.data = b.data[:len(b.data)-4]
	}
	return size
}

// SendBatch is Send for all of a Batch, which it empties.
func (p *Pipe) SendBatch(b *Batch) error {
	if len(b.data) == 0 {
		return nil
	}
	p.turn <- struct{}{}
	p.used.Store(true)
	_, err := p.duct.Write(b.data)
	b.data = b.data[:0]
	return p.endTurn(err)
}

func (p *Pipe) endTurn(err error) error {
	defer func() { <-p.turn }()
	p.sent.Store(new(time.Now()))
	if errors.Is(err, os.ErrDeadlineExceeded) { // After any other error, the other end's last word may still be read.
		p.Reset()
	}
	return err
}

// Ping asks the other end for a sign of life, unless a frame is on its way. It does not block.
func (p *Pipe) Ping() {
	if d, ok := p.duct.(quicDuct); ok {
		go d.lanes.Knock()
		return
	}
	select {
	case p.turn <- struct{}{}:
		go func() { _ = p.endTurn(link.WriteFrame(p.duct, nil)) }() // Failure shows as a failed Receive.
	default:
	}
}

// Receive reads the next frame into buf[:0], which may be nil. It fails once the other end has fallen silent.
func (p *Pipe) Receive(buf []byte) ([]byte, error) {
	p.reading.Store(true)
	defer p.reading.Store(false)
	for {
		frame, err := link.ReadFrame(pipeEnd{p}, buf, parcel.MaxFrame)
		if err != nil && p.silent.Load() {
			return nil, fmt.Errorf("hub %s does not answer: %w", p.Hub.Addr, os.ErrDeadlineExceeded)
		} else if err != nil || len(frame) > 0 {
			p.used.Store(true)
			return frame, err
		}
	}
}

type pipeEnd struct{ *Pipe }

// beatLen is the length of an empty frame, which shows only that the other end is alive.
const beatLen = 4

// Read answers any bytes on TCP, so that a heartbeat need not get past a large frame on a slow link. QUIC does so by itself.
func (p pipeEnd) Read(b []byte) (int, error) {
	n, err := p.duct.Read(b)
	if n > beatLen && p.Arriving != nil {
		p.Arriving()
	}
	p.heard.Store(true)
	if n > 0 {
		p.reads.Add(1)
	}
	if _, tcp := p.duct.(tcpDuct); tcp && err == nil && !p.dialled && time.Since(*p.sent.Load()) > BeatEvery/2 {
		p.Ping()
	}
	return n, err
}

func (p *Pipe) beat() {
	ticker := time.NewTicker(BeatEvery)
	defer ticker.Stop()
	for idle, missed, signs := 0, 0, p.Signs(); ; idle++ {
		select {
		case <-ticker.C:
		case <-p.closed:
			return
		}
		if used := p.used.Swap(false); used || p.Bulk != nil && p.Bulk.used.Swap(false) {
			idle = 0
		}
		if p.heard.Swap(false) || !p.reading.Load() || p.BusySince(signs) {
			missed = 0
		}
		signs = p.Signs()
		if missed == missedBeats {
			p.silent.Store(true)
			p.Reset()
		} else if missed > 0 || idle < restBeats || idle%restBeats == 0 {
			missed++
			p.Ping()
		}
	}
}

// ShareSigns has each of two connections to one hub count as alive while the other is. On a slow line, one's transfer holds up the other's heartbeats.
func (p *Pipe) ShareSigns(other *Pipe) {
	p.beside.Store(other)
	other.beside.Store(p)
}

// Signs is a count that grows with each packet from the other end. Over TCP on other systems than Linux, it grows only with each read.
func (p *Pipe) Signs() uint64 {
	signs := p.duct.signs() + p.reads.Load()
	if other := p.beside.Load(); other != nil {
		signs += other.duct.signs() + other.reads.Load()
	}
	return signs
}

// BusySince reports whether the other end has shown that it is running since Signs returned a count.
func (p *Pipe) BusySince(signs uint64) bool {
	if _, tcp := p.duct.(tcpDuct); tcp {
		signs += 2 // The kernel of a paused hub acknowledges a heartbeat on each connection.
	}
	return p.Signs() > signs
}

// Unanswered returns how long what has been sent has gone with none of it acknowledged, and the
// recent round trip. A hub that is only busy still acknowledges. Over TCP only Linux tells.
func (p *Pipe) Unanswered() (silence, rtt time.Duration) { return p.duct.unanswered() }

// Close does not block, and on TCP lets what has been sent arrive. It may be called more than once.
func (p *Pipe) Close() {
	p.closing.Do(func() { close(p.closed) })
	p.duct.close()
}

// Reset is Close that discards what has not left yet.
func (p *Pipe) Reset() {
	p.duct.reset()
	p.Close()
}
