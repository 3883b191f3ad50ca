package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
)

// meters is one end of a pipe, on which a test lets bytes trickle while no frame is finished.
type meters struct {
	*pipe
	given, taken uint64
	drained      bool
}

func (m *meters) Given() uint64          { return m.given }
func (m *meters) Drained() bool          { return m.drained }
func (m *meters) Taken(lane.Lane) uint64 { return m.taken }

func (w *world) connectMetered(a, b *node) *meters {
	w.isolate(a)
	m := &meters{pipe: new(pipe)}
	m.ends = [2]*Session{a.Connect(b.self, m), b.Connect(a.self, m.pipe)}
	w.pipes = append(w.pipes, m.pipe)
	w.run(3 * time.Second)
	return m
}

func TestAGaugeMovesWhileALongFrameLeaves(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, m := n[0], w.connectMetered(n[0], n[1])
	moves := func(g *Gauge, bytes uint64) bool {
		w.run(100 * time.Millisecond)
		g.Moved()
		m.given += bytes
		return g.Moved()
	}
	earlier := a.Gauge()
	defer earlier.Close()
	m.frozen = true
	a.put("f", random(longFrame)) // The largest save that goes in one frame with its version.
	w.run(100 * time.Millisecond)
	sent := 0
	for frame := []byte{}; frame != nil; sent += len(frame) {
		frame = m.ends[0].Next(lane.Urgent, nil)
	}
	if sent < longFrame {
		t.Fatalf("the save's frames have %d bytes", sent)
	}
	g := a.Gauge()
	defer g.Close()
	if !moves(g, 5000) {
		t.Error("it missed the frame's bytes")
	} else if moves(g, 50) {
		t.Error("it took a heartbeat for progress")
	} else if moves(earlier, 5000) {
		t.Error("it took a later save for progress")
	}
	if m.drained = true; moves(g, 5000) {
		t.Error("it took the bytes that follow a frame for its progress")
	}
}

func TestADemandLastsWhileItsAnswerArrives(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	m := w.connectMetered(n[0], n[1])
	m.frozen = true
	lease := n[0].Lease(lane.Urgent)
	defer lease.Release()
	done := lease.Demand([32]byte{1})
	m.ends[0].Next(lane.Urgent, nil)
	ended := func() bool {
		select {
		case <-done:
			return true
		default:
			return false
		}
	}
	for range 60 {
		m.taken += 1000
		w.run(time.Second)
	}
	if ended() {
		t.Fatal("it gave up on a peer that is sending")
	} else if w.run(31 * time.Second); !ended() {
		t.Error("it waits on for a peer that has stopped")
	}
}

func TestATransferGetsOnOverALinkThatKeepsBreaking(t *testing.T) {
	for _, size := range []int{900_000, 3 << 20} {
		w, n := newWorld(t, "a", "b")
		a, b, data := n[0], n[1], random(size)
		w.isolate(a)
		receipt := a.put("f", data)
		for range 60 {
			p := w.connect(a, b)
			p.frozen = true
			for left, idle := 200_000, 0; left > 0 && idle < 20; idle++ {
				for i, from := range p.ends {
					for l := range lane.Count {
						frame := from.Next(l, nil)
						if left -= len(frame); frame != nil && left > 0 {
							must.Get(0, p.ends[1-i].Receive(l, frame))
							idle = 0
						}
					}
				}
				w.run(100 * time.Millisecond)
			}
			w.run(2 * time.Second)
			w.isolate(a)
		}
		a.wantLevel(receipt, Synced, true)
		b.wantFile("f", data)
	}
}
