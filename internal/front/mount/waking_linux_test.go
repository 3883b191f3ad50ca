package mount_test

import (
	"os"
	"testing"
	"time"
)

func TestAWakingFollowsNoOldSymbolicLink(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir 1 2; echo old > 1/f; echo new > 2/f; ln -s 1 current`)
	sync(a, b)
	a.Stop()
	b.expect("current/f", "old\n")
	b.Pause()
	a.up()
	a.sh(`ln -sfn 2 current`)
	a.Stop()
	b.Resume()

	woke := time.Now()
	must(t, b.API.Wake(t.Context()))
	done := make(chan struct{})
	go func() {
		defer close(done)
		// A device that reaches nobody for ten seconds gives what it has.
		if got, err := os.ReadFile(b.path("current/f")); string(got) != "new\n" && time.Since(woke) < 10*time.Second {
			t.Errorf("it reads %q, %v", got, err)
		}
	}()
	a.up()
	<-done
}
