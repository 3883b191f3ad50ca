package upkeep

import (
	"testing"
	"time"

	"lockbox/internal/base/clock"
)

func newCollector(now time.Time) *Collector {
	return &Collector{Alarm: &clock.Alarm{Now: func() time.Time { return now }, Wake: func() {}}}
}

func TestADemandDuringACollectionWaitsForTheNext(t *testing.T) {
	c := newCollector(time.Unix(1e9, 0))
	first := c.Demand()
	turn := c.TakeTurn()
	if !c.Busy() || c.Begin() {
		t.Fatal("a demanded collection is under way from its turn, and is not urged")
	}
	second := c.Demand()
	c.End()
	if c.Serve(turn); !c.Served(first) || c.Served(second) || c.TakeTurn() != second {
		t.Error("the first turn is to serve the first demand alone")
	}
}

func TestUnclaimedChunksAreLeftWhileMoreArriveUnlessTheDiskIsFull(t *testing.T) {
	now := time.Unix(1e9, 0)
	c := newCollector(now)
	c.NoteArrival(now)
	if c.Abandoned(2*MinGarbage, false, false, false, now) || c.Alarm.At != now.Add(QuietTime) {
		t.Errorf("they go at once, or are looked at again at %v", c.Alarm.At)
	} else if !c.Abandoned(2*MinGarbage, false, true, false, now) || !c.Abandoned(2*MinGarbage, false, false, false, c.Alarm.At) {
		t.Error("they stay on a full disk, or after the quiet time")
	}
}
