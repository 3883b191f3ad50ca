package link

import (
	"crypto/tls"
	"encoding/binary"
	"runtime"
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

func (s *load) Stage(l lane.Lane, frame []byte) func() error {
	return func() error { return s.Receive(l, frame) }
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

// carry serves s on c until the benchmark ends.
func carry(b *testing.B, t *tls.Conn, s *load) {
	c := NewConn(t, nil, nil)
	s.wake = c.Wake
	c.Attach(s)
	var serving sync.WaitGroup
	serving.Go(func() { _ = c.Serve(nil) })
	b.Cleanup(func() { c.Reset(); serving.Wait() })
}

// BenchmarkIdle reports the time to connect, and the memory of each idle end.
func BenchmarkIdle(b *testing.B) {
	inUse := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // the second empties the pools
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	before := inUse()
	for b.Loop() {
		dialled, accepted := socketPair(b)
		client, server := secure(b, dialled, accepted)
		carry(b, client, &load{})
		carry(b, server, &load{})
	}
	b.ReportMetric((inUse()-before)/1024/float64(2*b.N), "KiB/end")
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
		b.Run(p.name, func(b *testing.B) {
			dialled, accepted := p.connect(b)
			sender := &load{source: make([]byte, 512<<10), urgent: make(chan []byte, 1000), start: time.Now()}
			receiver := &load{urgent: make(chan []byte, 1000)}
			client, server := secure(b, dialled, accepted)
			carry(b, client, sender)
			carry(b, server, receiver)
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
