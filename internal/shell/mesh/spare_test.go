package mesh

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/rules/circle"
)

// twoSites is a relay whose own hub can be lost, with its streams.
type twoSites struct {
	relay
	lost    *atomic.Bool
	streams *sync.Map
}

func (r twoSites) DialRelay(ctx context.Context, id circle.DeviceID) (net.Conn, error) {
	if r.lost.Load() {
		return nil, errors.New("lost")
	}
	stream, err := r.relay.DialRelay(ctx, id)
	if err == nil {
		r.streams.Store(stream, true)
	}
	return stream, err
}

func (r twoSites) DialStandby(ctx context.Context, id circle.DeviceID) (net.Conn, string, error) {
	stream, err := r.relay.DialRelay(ctx, id)
	return stream, "standby", err
}

func TestASpareCarriesASessionUntilItsHubIsBack(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		var lost atomic.Bool
		var streams sync.Map
		for _, n := range d {
			n.nat = true
			n.start(twoSites{relay{n}, &lost, &streams})
		}
		for range 2 {
			time.Sleep(2 * time.Minute)
			lost.Store(true)
			dialled := false
			for stream := range streams.Range {
				dialled = true
				_ = stream.(net.Conn).Close()
			}
			if streams.Clear(); !dialled {
				t.Fatal("the session is not at the devices' own hub")
			}
			time.Sleep(10 * oneWay)
			w.converse(time.Second, d[0], d[1])
			lost.Store(false)
		}
	})
}
