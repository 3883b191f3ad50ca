package congestion

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Whatever a peer acknowledges, and whenever, a path may send again soon and keeps a sane rate.
func TestAnyHistoryLeavesAPathUsable(t *testing.T) {
	t.Parallel()
	pauses := []time.Duration{0, 0, 0, time.Microsecond, ms, 5 * ms, 40 * ms, time.Second, time.Hour}
	rapid.Check(t, func(t *rapid.T) {
		var (
			uplink  Uplink
			now     time.Duration
			flights [2][]Packet
			number  int64
		)
		models := [2]*Model{New(&uplink, 0, 0), New(&uplink, 0, 30*ms)}
		for range 300 {
			now += rapid.SampledFrom(pauses).Draw(t, "pause")
			i, n := rapid.IntRange(0, 1).Draw(t, "path"), rapid.IntRange(1, 12).Draw(t, "packets")
			m, flight := models[i], flights[i]
			switch step := rapid.IntRange(0, 7).Draw(t, "step"); {
			case step == 0:
				m.Press(now, n*n*n*100)
			case step < 4 || len(flight) < n:
				for ; n > 0 && len(flight)*PacketSize < m.Window() && m.NextSend() <= now; n-- {
					number++
					flight = append(flight, Packet{number, now, PacketSize})
					m.Sent(flight[len(flight)-1], len(flight)*PacketSize)
				}
			case step == 4:
				m.Lost(now, flight[0])
				flight = flight[1:]
			default:
				newest := flight[n-1]
				flight = flight[n:]
				m.Acked(Ack{At: now, RTT: now - newest.Sent, Newest: newest, Packets: n, Bytes: n * PacketSize, Flight: len(flight) * PacketSize})
			}
			flights[i] = flight
			if rate, _ := m.Rate(); m.Window() < minWindow || m.NextSend() > now+5*time.Second || !(rate > 0) || math.IsInf(rate, 0) || !(m.Loss() < 0.5) {
				t.Fatalf("the window is %d, the rate %g, the loss %g, and the next packet is %v away", m.Window(), rate, m.Loss(), m.NextSend()-now)
			}
		}
	})
}
