package faultnet

import (
	"errors"
	"os"
	"testing"
	"time"

	"lockbox/test/lab/plan"
)

func TestBordersAndNATsAreInTheWay(t *testing.T) {
	data, readErr := os.ReadFile("../../workloads/two-shores.json")
	w, err := plan.Parse(data)
	if err = errors.Join(readErr, err); err != nil {
		t.Fatal(err)
	}
	// For an hour the east is cut off, with laptops at an office with no UDP, and the rest at home.
	w.Duration, w.Scenes, w.Cuts = 3600, nil, []plan.Cut{{For: 3600, Region: "east"}}
	w.Networks[0].NAT = map[plan.NAT]float64{plan.TCPOnly: 1}
	w.Groups[0].Kit[2].Chance = 1
	for i := range w.Presence {
		p := &w.Presence[i]
		p.Away, p.Spans[0] = 0, plan.Span{To: [2]plan.Seconds{w.Day, w.Day}, Chance: 1, Network: p.Spans[0].Network}
	}
	s := &Switch{Plan: plan.New(w), Clock: plan.NewClock()}
	s.Clock.Start(time.Now())
	laptop, desktop, spare, eastern := Device(0, 0), Device(0, 1), Device(0, 2), Device(w.Groups[0].Circles, 1)
	west, east, south := Hub(0), Hub(2), Hub(4)
	for _, x := range []struct {
		a, b     Party
		tcp, udp bool
		rtt      float64
	}{
		{laptop, desktop, false, false, 38}, {laptop, west, true, false, 23}, {desktop, spare, true, true, 30},
		{south, desktop, true, true, 205}, {desktop, east, false, false, 145}, {east, eastern, true, true, 30},
		{west, east, false, false, 130}, {Admin, east, false, false, 100}, {Admin, west, true, true, 190},
	} {
		if tcp, udp, rtt := !s.cut(x.a, x.b), s.Host(x.a).passes(x.b), s.link(x.a, x.b).RTTMillis; tcp != x.tcp || udp != x.udp || rtt != x.rtt {
			t.Errorf("got TCP %t, UDP %t and %v ms, want %+v", tcp, udp, rtt, x)
		}
	}
}
