package pace_test

import (
	"testing"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/bubble"
)

func TestAStopwatchCountsAStandstillAsOneStep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var watch pace.Stopwatch
		watch.Read()
		for _, gap := range []time.Duration{pace.Step, 2 * pace.Step, time.Minute} {
			time.Sleep(gap)
			watch.Read()
		}
		if ran := watch.Read(); ran != 4*pace.Step {
			t.Errorf("it has counted %v", ran)
		}
	})
}
