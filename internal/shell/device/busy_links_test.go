package device

import (
	"slices"
	"sync"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
	"lockbox/test/wan"
)

// homeLine takes 4 s over a film.
var homeLine = wan.Shape{RTT: 40 * time.Millisecond, Mbit: 20}

const filmSize = 10_000_000

func TestNotesArePassedOnAheadOfFilms(t *testing.T) {
	farApart(t, 4, homeLine, func(c *farCircle) {
		c.warm()
		c.put(0, filmSize)
		c.put(1, filmSize)
		waits := make([]time.Duration, 12)
		var waiting sync.WaitGroup
		for i := range waits {
			time.Sleep(200 * time.Millisecond)
			note := c.put(i%4, 40_000)
			waiting.Go(func() { waits[i] = c.await(i%4, replica.All, note) })
		}
		waiting.Wait()
		slices.Sort(waits)
		within(t, "three notes in four on all", waits[8], 3*homeLine.Floor(40_000), 6)
	})
}

// Nothing passes on to a member what it has missed. It asks peers that have films to send.
func TestMissedNotesAreSentAheadOfFilms(t *testing.T) {
	farApart(t, 3, homeLine, func(c *farCircle) {
		c.warm()
		c.nodes[2].down()
		c.put(0, 2*filmSize)
		c.put(1, 2*filmSize)
		var notes []files.Result
		for range 8 {
			notes = append(notes, c.put(0, 40_000))
		}
		c.await(0, replica.Synced, notes...)
		c.nodes[2].up()
		within(t, "the notes on all", c.await(0, replica.All, notes...), homeLine.Floor(8*40_000)+4*homeLine.RTT, 8)
	})
}
