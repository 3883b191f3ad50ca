package upkeep

import (
	"testing"
	"time"

	"lockbox/internal/base/compact"
)

func TestALeapCountsForADayAtMost(t *testing.T) {
	const day = 24 * time.Hour
	var c Calendar
	now := time.Unix(1_800_000_000, 0)
	for i, step := range []struct{ off, on, want time.Duration }{
		{0, 0, 30 * day},
		{day / 2, day, 30 * day},
		{101 * day, 0, 130 * day},
		{-101 * day, 0, 30 * day},
		{11 * day, 20 * day, 40 * day},
		{3 * day, 0, 42 * day},
		{0, 10 * day, 32 * day},
		{0, 20 * day, 30 * day},
	} {
		state := c.Append(nil)
		c = Calendar{}
		c.Load(compact.NewReader(state))
		now = now.Add(step.off)
		c.Stretch(30*day, now)
		now = now.Add(step.on)
		if got := c.Stretch(30*day, now); got != step.want {
			t.Errorf("step %d: history reaches back %v, want %v", i, got, step.want)
		}
	}
}
