package fetch

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
)

func TestWindowKeepsALinkBusy(t *testing.T) {
	const cost, each, roundTrip = 60_000, 5 * time.Millisecond, 30 * time.Millisecond
	var (
		x         Fetcher
		now, free time.Time
		answers   []time.Time
		idle      time.Duration
	)
	s := &Source{Wake: func() {}}
	x.AddSource(s)
	for range 4000 {
		for s.hasRoom() {
			s.send(lane.Bulk, &request{cost: cost, at: now, void: true})
			if arrives := now.Add(roundTrip); arrives.After(free) {
				idle, free = idle+arrives.Sub(free), arrives
			}
			free = free.Add(each)
			answers = append(answers, free)
		}
		now, answers = answers[0], answers[1:]
		if err := x.Served(s, lane.Bulk, 1, false, now); err != nil {
			t.Fatal(err)
		}
	}
	if queue := free.Sub(now); idle > roundTrip || queue > 3*queueTime {
		t.Errorf("the link was idle for %v, and ends with %v of requests", idle, queue)
	}
}
