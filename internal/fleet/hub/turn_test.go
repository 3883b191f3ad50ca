package hub_test

import (
	"runtime"
	"testing"
	"time"

	"lockbox/test/hubtest"
)

func TestAMemberThatMissedAnEvictionOvertakesACrowd(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		current := o.Circle("bob", "current")[0]
		current.Stop()
		stale, stolen := missedEviction(o)
		o.Pass(time.Minute)
		// Each of these begins a handshake, and holds a turn for as long as it may.
		for range 3 * 64 * runtime.GOMAXPROCS(0) {
			c, err := o.Host("crowd").Dial(t.Context(), o.Hubs[0].Addr)
			o.Check(err)
			defer c.Close()
			_, err = c.Write([]byte{22, 3, 1, 0, 4, 1, 0, 1, 0})
			o.Check(err)
		}
		o.Pass(100 * time.Millisecond)
		o.Start(current)
		o.Start(stale)
		if o.Pass(300 * time.Millisecond); stale.Log().Live(stolen.ID) {
			t.Error("the member has not heard")
		}
		if current.Connected() {
			t.Error("a device that had missed nothing overtook the crowd too")
		}
	})
}
