package hubs

import (
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// The thief's save and the news of its eviction are both in the member's sockets when it goes on.
func TestAPausedMemberHearsOfAnEvictionBeforeItReadsTheThief(t *testing.T) {
	for _, least := range []time.Duration{0, 5 * time.Second} {
		t.Run(least.String(), func(t *testing.T) {
			t.Parallel()
			w := proctest.NewIsolated(t)
			o := w.Org(1)
			devices := o.Circle("ann", "member", "thief")
			member, thief := devices[0], devices[1]
			thief.Put("before", "1")
			w.Settle(devices...)
			w.Drop(o.Hubs[0], thief)
			member.Await("has its hub", func(s api.Status) bool { return s.HubConnected })
			member.Pause()
			paused := time.After(least)
			thief.Save("planted", "ransom")
			insist(w, o, "admin", "evict", "ann", "thief", "--yes")
			thief.Save("planted later", "ransom")
			<-paused
			member.Resume()
			member.Await("has heard", func(s api.Status) bool { return len(s.Members) == 1 })
			if files := member.Status().Files; files != 1 {
				t.Errorf("the member has %d files", files)
			}
		})
	}
}
