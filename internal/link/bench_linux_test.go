package link

import (
	"encoding/binary"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/lane"
)

// A load is a Session that sends endless bulk, or takes it and answers saves.
type load struct {
	wake     func(lane.Lane)
	source   []byte // nil on the receiving side
	urgent   chan []byte
	received atomic.Int64
	start    time.Time

	mu    sync.Mutex
	waits []time.Duration
}

func (s *load) Next(l lane.Lane, buf []byte) []byte {
	if l == lane.Bulk && s.source != nil {
		return append(buf, s.source...)
	}
	if l == lane.Bulk || len(s.urgent) == 0 {
		return nil
	}
	return append(buf, <-s.urgent...)
}

func (s *load) Receive(l lane.Lane, frame []byte) error {
	switch {
	case l == lane.Bulk:
		s.received.Add(int64(len(frame)))
	case s.source == nil:
		s.urgent <- slices.Clone(frame[:8])
		s.wake(lane.Urgent)
	default:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.waits = append(s.waits, time.Since(s.start)-time.Duration(binary.BigEndian.Uint64(frame)))
	}
	return nil
}

func (*load) Close() {}

// oneLane shows a Conn a single lane of a Session.
type oneLane struct {
	Session
	only lane.Lane
}

func (s oneLane) Next(l lane.Lane, buf []byte) []byte {
	if l != s.only {
		return nil
	}
	return s.Session.Next(l, buf)
}

// A design is a way to carry two lanes.
type design struct {
	name        string
	connections int
	steered     bool
}

func (d design) carry(b *testing.B, dialled, accepted []net.Conn, sender, receiver *load) {
	var serving sync.WaitGroup
	b.Cleanup(serving.Wait)
	conns := map[*load][]*Conn{}
	for i := range d.connections {
		client, server := secure(b, dialled[i], accepted[i])
		conns[sender] = append(conns[sender], NewConn(client, nil, nil))
		conns[receiver] = append(conns[receiver], NewConn(server, nil, nil))
	}
	for s, own := range conns {
		s.wake = func(l lane.Lane) { own[int(l)%len(own)].Wake(l) }
		for i, c := range own {
			if !d.steered {
				c.window = window{size: credit, mark: math.MaxInt64, base: time.Second, baseUntil: time.Now().Add(time.Hour)}
			}
			if len(own) == 1 {
				c.Attach(s)
			} else {
				c.Attach(oneLane{s, lane.Lane(i)})
			}
			serving.Go(func() { _ = c.Serve(nil) })
			b.Cleanup(c.Reset)
		}
	}
}

// BenchmarkLanes sends bulk for ten seconds, beside a 4 KiB save every 20 ms.
// It reports the bulk rate and the saves' round trips. Use -benchtime 1x.
func BenchmarkLanes(b *testing.B) {
	const ms = time.Millisecond
	for _, p := range []path{
		{name: "loopback"},
		{"100M-30ms-bbr", 100, 30 * ms, 30 * ms, 0, "bbr"},
		{"100M-30ms-cubic", 100, 30 * ms, 30 * ms, 0, "cubic"},
		{"100M-30ms-bloated", 100, 30 * ms, 250 * ms, 0, "cubic"},
		{"100M-30ms-loss0.1", 100, 30 * ms, 30 * ms, 0.001, "bbr"},
		{"100M-30ms-loss1", 100, 30 * ms, 30 * ms, 0.01, "bbr"},
		{"10M-30ms-bloated", 10, 30 * ms, 500 * ms, 0, "cubic"},
	} {
		for _, d := range []design{{"shared-steered", 1, true}, {"shared-fixed", 1, false}, {"own-fixed", 2, false}, {"own-steered", 2, true}} {
			b.Run(p.name+"/"+d.name, func(b *testing.B) {
				dialled, accepted := p.connect(b, d.connections)
				sender := &load{source: make([]byte, 512<<10), urgent: make(chan []byte, 1000), start: time.Now()}
				receiver := &load{urgent: make(chan []byte, 1000)}
				d.carry(b, dialled, accepted, sender, receiver)
				start := time.Now()
				for time.Since(start) < 10*time.Second {
					time.Sleep(20 * ms)
					save := make([]byte, 4096)
					binary.BigEndian.PutUint64(save, uint64(time.Since(sender.start)))
					sender.urgent <- save
					sender.wake(lane.Urgent)
				}
				b.ReportMetric(float64(receiver.received.Load())/1e6/time.Since(start).Seconds(), "MB/s")
				sender.mu.Lock()
				defer sender.mu.Unlock()
				slices.Sort(sender.waits)
				for unit, share := range map[string]int{"p50-ms": 50, "p99-ms": 99} {
					b.ReportMetric(sender.waits[len(sender.waits)*share/100].Seconds()*1000, unit)
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
