package logind

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/test/bubble"
)

func TestASleepWaitsForAllItsFollowersAtOnce(t *testing.T) {
	if err := Check(t.Context()); err != nil {
		t.Fatal(err)
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var heard [2]string
		for i := range heard {
			go Follow(ctx, "", Hooks{Sleep: func(Warning) { time.Sleep(time.Second); heard[i] += "sleep" }, Wake: func() { heard[i] += " wake" }})
		}
		synctest.Wait()
		start := time.Now()
		announce(0, suspending, 0)
		announce(0, resumed, 0)
		stop()
		synctest.Wait()
		announce(0, suspending, 0)
		if heard != [2]string{"sleep wake", "sleep wake"} || time.Since(start) != time.Second {
			t.Errorf("they heard %q in %v", heard, time.Since(start))
		}
	})
}
