package link

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/test/wan"
)

func TestStallIsReportedOnlyWhileDataIsStuck(t *testing.T) {
	for l := range lane.Count {
		for _, size := range []int{1100, 20_000, MaxFrame} {
			overQUIC(t, office, 0, 0, func(t *testing.T, p *farPair) {
				changes := make(chan bool, 99)
				p.a.OnStall(func() { changes <- p.a.Stalled() })
				p.Reshape(wan.Shape{RTT: office.RTT, Mbit: office.Mbit, MTU: 500})
				p.a.push(l, make([]byte, size))
				if time.Sleep(1200 * time.Millisecond); len(changes) == 0 || !<-changes {
					t.Fatalf("lane %d, %d bytes: no stall was reported", l, size)
				}
				p.Reshape(office)
				<-p.b.got[l]
				if time.Sleep(time.Second); p.a.Stalled() || len(changes) == 0 {
					t.Errorf("lane %d, %d bytes: the stall did not end", l, size)
				}
			})
		}
	}
}

func TestPoorPathIsNotStalled(t *testing.T) {
	poor := wan.Shape{RTT: 200 * time.Millisecond, Mbit: 0.5, Loss: 0.03, Buffer: time.Second}
	overQUIC(t, office, 0, 0, func(t *testing.T, p *farPair) {
		p.Reshape(poor)
		p.a.OnStall(func() { t.Error("a stall was reported") })
		for range 5 {
			p.save(300_000)
			for range 20 {
				p.save(10)
			}
		}
	})
}

func TestLostPacketBehindALongQueueIsNoStall(t *testing.T) {
	const queued, empty = 1200 * time.Millisecond, 40 * time.Millisecond
	var b backlog
	b.sent(0, 84, queued)
	if b.sent(queued*3/2, 84, empty); b.stalled(2*queued, empty) {
		t.Error("it is stalled as soon as the packet has been sent again")
	} else if !b.stalled(4*queued, empty) {
		t.Error("it is never stalled")
	}
}
