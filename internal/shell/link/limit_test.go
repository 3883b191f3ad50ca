package link

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/test/bubble"
)

func TestALimitKeepsNoDeadPeerAliveAndKillsNoLiveOne(t *testing.T) {
	overQUIC(t, office, 0, 5000, func(t *testing.T, p *farPair) {
		p.a.push(lane.Urgent, frames(3, 900_000)...)
		longest := func(beats int) (silence time.Duration) {
			for range beats {
				time.Sleep(4 * time.Second)
				p.a.Beat(time.Now())
				silence = max(silence, p.b.Beat(time.Now()))
			}
			return silence
		}
		if silence := longest(15); silence > 8*time.Second {
			t.Errorf("a live peer seems silent for %v", silence)
		}
		p.cut.Store(true)
		if silence := longest(6); silence < 20*time.Second {
			t.Errorf("24 s after the cut, the peer seems silent for %v", silence)
		}
	})
}

func TestALongUrgentFrameIsReadAtTheLimitAndShowsItsProgress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rate = 20_000
		a, b := overPipe(t, nil, newLimit(rate))
		a.push(lane.Urgent, make([]byte, 250_000))
		for s := uint64(1); s <= 10; s++ {
			time.Sleep(time.Second)
			if taken := b.Taken(lane.Urgent); taken < s*rate || taken > (s+2)*rate {
				t.Fatalf("after %d s it has taken %d bytes", s, taken)
			}
		}
		<-b.got[lane.Urgent]
	})
}

func TestAFirstTransferStaysNearALowLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rate = 20_000
		a, b := overPipe(t, nil, newLimit(rate))
		a.push(lane.Bulk, make([]byte, 300_000))
		for s := int64(1); s <= 10; s++ {
			time.Sleep(time.Second)
			b.Conn.mu.Lock()
			arrived := b.inbox.arrived
			b.Conn.mu.Unlock()
			if arrived < s*rate || arrived > s*rate+2*minWindow {
				t.Fatalf("after %d s, %d bytes have come", s, arrived)
			}
		}
		<-b.got[lane.Bulk]
	})
}

func TestOneWholePieceConfirmedOpensTheWindow(t *testing.T) {
	var w window
	now := time.Now()
	piece := int64(w.room(now))
	w.send(piece, now)
	if w.ack(piece, 0, now.Add(30*time.Millisecond)); w.size < firstWindow {
		t.Errorf("the window is %d", w.size)
	}
}

func newLimit(bytesPerSecond int64) *Limit {
	l := new(Limit)
	l.Set(bytesPerSecond)
	return l
}
