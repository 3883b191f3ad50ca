package wire

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

// A duct is what a Pipe runs on: a TCP connection, or one lane of a QUIC one.
type duct interface {
	io.ReadWriter
	// signs counts the packets that have come, though no read may show them yet. It is 0 if that is not known.
	signs() uint64
	// unanswered returns how long what has been sent has gone with none of it acknowledged, and the
	// recent round trip. Each is 0 if it is not known.
	unanswered() (silence, rtt time.Duration)
	close()
	reset()
}

type tcpDuct struct {
	stream Stream
	// silence, unless zero, is how long a read may wait.
	silence time.Duration
}

func (d tcpDuct) Read(b []byte) (int, error) {
	if d.silence > 0 {
		_ = d.stream.SetReadDeadline(time.Now().Add(d.silence)) // A closed connection fails the read too.
	}
	return link.ReadWhole(d.stream.Conn, b)
}

func (d tcpDuct) Write(b []byte) (n int, err error) {
	var step int
	for ; err == nil && n < len(b); n += step {
		_ = d.stream.SetWriteDeadline(time.Now().Add(pipePatience))
		step, err = link.WriteWhole(d.stream.Conn, b[n:min(len(b), n+writeStep)])
	}
	return n, err
}

func (d tcpDuct) unanswered() (silence, rtt time.Duration) { return link.Unanswered(d.stream) }

func (d tcpDuct) signs() uint64 { return link.Arrivals(d.stream) }
func (d tcpDuct) close()        { _ = d.stream.Close() }
func (d tcpDuct) reset()        { link.Reset(d.stream) }

type quicDuct struct {
	io.ReadWriter
	lanes *link.Lanes
}

func (d quicDuct) unanswered() (silence, rtt time.Duration) { return d.lanes.Unanswered() }

func (d quicDuct) signs() uint64 { return d.lanes.Arrivals() }
func (d quicDuct) close()        { d.lanes.Reset() }
func (d quicDuct) reset()        { d.lanes.Reset() }

// Lanes returns the QUIC connection under a pipe, or nil.
func (p *Pipe) Lanes() *link.Lanes {
	d, _ := p.duct.(quicDuct)
	return d.lanes
}

// Reads counts the reads that have brought bytes, on both lanes of a QUIC connection.
func (p *Pipe) Reads() uint64 { return p.reads.Load() + p.Bulk.reads.Load() }

// pipeOf returns the urgent lane.
func pipeOf(l *link.Lanes) *Pipe {
	p := newPipe(quicDuct{l.Lane(lane.Urgent), l}, false)
	p.Bulk = newPipe(quicDuct{l.Lane(lane.Bulk), l}, false)
	p.Bulk.silent = p.silent
	return p
}

// DialLanes is DialPipe by QUIC, to one of the hub's addresses. It also returns the path's round trip.
func DialLanes(ctx context.Context, from *link.Endpoint, at netip.AddrPort, hub org.Hub, hello *Depot) (*Pipe, time.Duration, error) {
	host, _, _ := net.SplitHostPort(hub.Addr) // The caller has resolved it.
	l, err := from.DialLanes(ctx, at, host, hub.Key)
	if err != nil {
		return nil, 0, fmt.Errorf("hub %s: %w", hub.Addr, err)
	}
	p := pipeOf(l)
	p.Bulk.Hub = hub
	if l.Peer != hub.Key {
		err = ErrWrongKey
	} else {
		err = p.Send(Encode(0, hello))
	}
	if err != nil {
		p.Reset()
		return nil, 0, fmt.Errorf("hub %s: %w", hub.Addr, err)
	}
	return p.dialledTo(hub), l.RTT(), nil
}

// AcceptLanes is a hub's end of DialLanes. It waits for the hello until the connection ends.
func AcceptLanes(l *link.Lanes) (*Pipe, circle.ID, error) {
	p := pipeOf(l)
	frame, err := link.ReadFrame(p.duct, nil, MaxHello)
	if err != nil {
		return nil, circle.ID{}, err
	}
	_, m, err := Decode(frame)
	hello, err := As[Depot](m, err)
	if err != nil {
		return nil, circle.ID{}, err
	}
	return p, hello.Circle, nil
}
