package fetch

import (
	"crypto/rand"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/storage/chunks"
	"lockbox/internal/storage/store"
)

// A member answers in order, at the rate of its link.
type member struct {
	Source
	mbit float64
	trip time.Duration
	free time.Time   // when it will have sent all that it was asked for
	due  []time.Time // when each answer arrives
}

// readTime returns how long a reader takes over a film, with a window of read-ahead.
func readTime(t *testing.T, members ...*member) time.Duration {
	const count, window = 2000, 160
	s := must.Get(store.Open(store.Config{Disk: disk.Dir(t.TempDir()), Rand: rand.Reader, PackFull: func() {}, SaveDue: func() {}}))
	defer s.Close()
	x, start := &Fetcher{Stock: &chunks.Stock{Chunks: &s.Chunks}}, time.Unix(1, 0)
	for _, m := range members {
		m.Source = Source{Holds: func(causal.Dot) bool { return true }, Wake: func() {}, RoundTrip: func() time.Duration { return m.trip }}
		x.AddSource(&m.Source)
	}
	var asked []*Demand
	now := start
	for read := 0; read < count; now = now.Add(time.Millisecond) {
		for i := len(asked); i < min(read+min(window, 1+2*read), count); i++ {
			d, _ := x.Demand(content.ChunkID{1, byte(i), byte(i >> 8)}, causal.Dot{}, lane.Bulk)
			asked = append(asked, d)
		}
		for _, m := range members {
			for range x.Demands(&m.Source, lane.Bulk, now) {
				if arrives := now.Add(m.trip); m.free.Before(arrives) {
					m.free = arrives
				}
				m.free = m.free.Add(time.Duration(demandCost * 8000 / m.mbit))
				m.due = append(m.due, m.free)
			}
			for ; len(m.due) > 0 && !m.due[0].After(now); m.due = m.due[1:] {
				must.Get(0, x.Served(&m.Source, lane.Bulk, 1, false, now))
			}
		}
		for read < len(asked) && x.demands[asked[read].id] == nil {
			read++
		}
	}
	return now.Sub(start)
}

func TestSlowMembersDoNotHoldUpAReader(t *testing.T) {
	quick := func() *member { return &member{mbit: 100, trip: 30 * time.Millisecond} }
	alone := readTime(t, quick())
	if mixed := readTime(t, &member{mbit: 1, trip: 150 * time.Millisecond}, &member{mbit: 5, trip: 50 * time.Millisecond}, quick()); mixed > alone*105/100 {
		t.Errorf("a film took %v from the quick member, and %v with two slow ones beside it", alone, mixed)
	}
	if two := readTime(t, quick(), quick()); two > alone*60/100 {
		t.Errorf("a film took %v from one member, and %v from two", alone, two)
	}
}
