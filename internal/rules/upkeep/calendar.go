package upkeep

import (
	"encoding/binary"
	"slices"
	"time"

	"lockbox/internal/base/compact"
)

// leapsPerAge is how many leaps it takes to age a version out.
const leapsPerAge = 30

// A Calendar tells the time that a device has seen pass from the leaps of its clock. A month
// in a drawer looks just like a clock that is a month fast, so a leap ages history by only a
// thirtieth of its life, however long it is.
type Calendar struct {
	// seen is what the clock last said, or zero. last is that too, if it was in this run.
	seen int64
	last time.Time
	// leaps has the spans that do not count, oldest first.
	leaps []span
	// credit is what each leap has counted for, just before its span.
	credit time.Duration
}

type span struct{ from, to int64 }

// Blank reports whether it has yet to be told any time.
func (c *Calendar) Blank() bool { return c.seen == 0 }

// Begin gives a blank Calendar the last time at which the device is known to have run.
func (c *Calendar) Begin(seen int64) { c.seen = seen }

// Stretch returns how far back, by the clock, so much time reaches if leaps do not count. Within
// a run it goes by now's monotonic reading, which stops while the machine sleeps.
func (c *Calendar) Stretch(age time.Duration, now time.Time) time.Duration {
	c.credit = age / leapsPerAge
	wall, believed := now.UnixNano(), c.seen+int64(c.credit)
	if !c.last.IsZero() {
		believed += int64(now.Sub(c.last))
	}
	if !c.Blank() && believed < wall {
		c.leaps = append(c.leaps, span{believed, wall})
	}
	c.seen, c.last = wall, now
	var kept []span
	for _, leap := range slices.Backward(c.leaps) {
		if leap.to = min(leap.to, wall); leap.from < leap.to && wall-leap.to < int64(age) {
			kept, age = append(kept, leap), age+time.Duration(leap.to-leap.from)
		}
	}
	slices.Reverse(kept)
	c.leaps = kept
	return age
}

// Reach returns how far back from the last Stretch a short time reaches, for which a leap counts for nothing.
func (c *Calendar) Reach(age time.Duration) time.Duration {
	for _, leap := range slices.Backward(c.leaps) {
		if c.seen-leap.to < int64(age) {
			age += time.Duration(leap.to-leap.from) + c.credit
		}
	}
	return age
}

// Append encodes what the next run needs.
func (c *Calendar) Append(b []byte) []byte {
	return compact.AppendList(binary.AppendVarint(b, c.seen), c.leaps, func(b []byte, leap span) []byte {
		return binary.AppendVarint(binary.AppendVarint(b, leap.from), leap.to)
	})
}

// Load takes what Append wrote.
func (c *Calendar) Load(r *compact.Reader) {
	c.seen = r.Varint()
	c.leaps = compact.ReadList(r, func(r *compact.Reader) span { return span{r.Varint(), r.Varint()} })
}
