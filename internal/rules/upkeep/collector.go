package upkeep

import (
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/rules/content"
)

// QuietTime is how long after the last bulk chunk a collection leaves alone those that no
// version has claimed yet.
const QuietTime = 10 * time.Second

// A Collector says when to collect chunks, and keeps track of who is waiting for that.
type Collector struct {
	Garbage
	// Alarm is that of the job which collects.
	Alarm *clock.Alarm

	quietAt time.Time
	// againAt, unless zero, is when the chunks that a collection has had to leave have stopped coming and going.
	againAt time.Time
	// demanded counts the calls of Demand, and served those that have been seen to.
	demanded, served int
	running, urged   bool
	passing          int64
}

// NoteArrival is called when chunks may be coming ahead of their versions.
func (c *Collector) NoteArrival(now time.Time) { c.quietAt = now.Add(QuietTime) }

// Urge has a collection begin, however little it frees.
func (c *Collector) Urge() {
	c.urged = true
	c.Alarm.Soon()
}

// GiveUp is Urge for a fetch that has been stopped. A second collection frees what was still on its way.
func (c *Collector) GiveUp(now time.Time) {
	c.againAt = now.Add(QuietTime)
	c.Urge()
}

// Freed is called after a collection that was to free about so many released bytes. Chunks stay if a
// peer reads or sends them meanwhile, and nothing releases them again. So if much is left, a second follows.
func (c *Collector) Freed(freed, released int64, now time.Time) {
	if released-freed > MinGarbage/4 {
		c.againAt = now.Add(QuietTime)
		c.Alarm.By(c.againAt)
	}
}

// Again reports, once, that it is time for a second collection. Until then it sets the alarm.
func (c *Collector) Again(now time.Time) bool {
	if c.againAt.IsZero() {
		return false
	} else if now.Before(c.againAt) {
		c.Alarm.By(c.againAt)
		return false
	}
	c.againAt = time.Time{}
	return true
}

// Urged reports whether that one has yet to begin.
func (c *Collector) Urged() bool { return c.urged }

// Busy reports whether room is about to be freed.
func (c *Collector) Busy() bool { return c.urged || c.running }

// Demand has a thorough collection begin soon, and returns its turn.
func (c *Collector) Demand() (turn int) {
	c.demanded++
	c.Alarm.Soon()
	return c.demanded
}

// Demanded reports whether any turn has yet to be served.
func (c *Collector) Demanded() bool { return c.demanded > c.served }

// TakeTurn is called as the job begins. It returns the turn to Serve, or zero.
func (c *Collector) TakeTurn() int {
	if c.running = c.Demanded(); c.running {
		return c.demanded
	}
	return 0
}

// Serve ends a turn, and those before it.
func (c *Collector) Serve(turn int) { c.served = turn }

// Served reports whether a turn has ended.
func (c *Collector) Served(turn int) bool { return c.served >= turn }

// Pass is called when a reader asks for a chunk that is not meant to stay. It reports whether
// such chunks have outgrown the room that readers have.
func (c *Collector) Pass(room int64) bool {
	c.passing += content.MaxChunk
	return c.Passing() && c.passing > room
}

// Passing reports whether they are enough to be worth a collection.
func (c *Collector) Passing() bool { return c.passing > 1<<20 }

// Begin is called before each collection, and reports whether it was urged.
func (c *Collector) Begin() (urged bool) {
	urged, c.running, c.urged, c.passing = c.urged, true, false, 0
	return urged
}

// End is called after it.
func (c *Collector) End() { c.running = false }

// Abandoned is Unclaimed, once chunks have stopped arriving or if the disk is full. Otherwise it
// sets the alarm for then.
func (c *Collector) Abandoned(packs int64, short, full, periodic bool, now time.Time) bool {
	unclaimed := c.Unclaimed(packs, short, periodic)
	if unclaimed && now.Before(c.quietAt) && !full {
		c.Alarm.By(c.quietAt)
		return false
	}
	return unclaimed
}
