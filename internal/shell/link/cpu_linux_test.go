package link

import (
	"bytes"
	"crypto/rand"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/lane"
)

func overLoopbackQUIC(t testing.TB) (a, b *end) {
	accepted := make(chan *Conn, 1)
	var endpoints [2]*Endpoint
	for i := range endpoints {
		socket, err := Internet{}.ListenPacket("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		e := NewEndpoint(socket, testKey(byte(i)), nil, nil)
		go e.Serve(t.Context(), func(Pong) {}, func(c *Conn, _ [32]byte) { accepted <- c })
		t.Cleanup(func() { _ = e.Close() })
		endpoints[i] = e
	}
	c, _, err := endpoints[0].Dial(t.Context(), endpoints[1].socket.LocalAddr().(*net.UDPAddr).AddrPort())
	if err != nil {
		t.Fatal(err)
	}
	d := <-accepted
	c.Note([]byte("greeting"))
	d.Note([]byte("greeting"))
	return serveEnd(t, c), serveEnd(t, d)
}

func processCPU(t testing.TB) time.Duration {
	var u syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &u); err != nil {
		t.Fatal(err)
	}
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkCarriers reports what both ends of a link spend on bulk frames, over loopback.
func BenchmarkCarriers(b *testing.B) {
	const size, count = 384 << 10, 256
	for name, connect := range map[string]func(testing.TB) (a, b *end){"TCP": overTCP, "QUIC": overLoopbackQUIC} {
		b.Run(name, func(b *testing.B) {
			from, to := connect(b)
			frame, before := make([]byte, size), processCPU(b)
			b.SetBytes(size * count)
			for b.Loop() {
				_, _ = rand.Read(frame)
				from.push(lane.Bulk, slices.Repeat([][]byte{frame}, count)...)
				for range count {
					if !bytes.Equal(<-to.got[lane.Bulk], frame) {
						b.Fatal("a frame has changed")
					}
				}
			}
			b.ReportMetric((processCPU(b)-before).Seconds()/(float64(b.N)*size*count/1e9), "CPU-s/GB")
		})
	}
}
