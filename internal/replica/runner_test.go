package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/lane"
)

func TestOnlyBulkDataDelaysTheNextBulkCommit(t *testing.T) {
	for _, streaming := range []bool{false, true} {
		w, n := newWorld(t, "a", "b")
		w.run(time.Second)
		// A ping that comes while a save is being committed takes two bulk commits.
		b := n[1]
		b.stalled = true
		n[0].put("file", random(4<<10))
		barrier := n[0].Barrier(Synced)
		w.settle()
		synctest.Test(t, func(t *testing.T) {
			u, wake := &Runner{replica: b.Replica}, b.cfg.Wake
			b.Replica.cfg.Wake = func(job Job) {
				if job == CommitBulk {
					if streaming {
						b.committer.streaming.Store(true)
					}
					u.Wake(job)
				}
			}
			start := time.Now()
			b.committer.wake(lane.Bulk)
			u.running.Wait()
			if paused := time.Since(start); paused > 0 != streaming {
				t.Errorf("with streaming %t, the answer to a ping waited %v", streaming, paused)
			}
			b.Replica.cfg.Wake = wake
		})
		w.settle()
		n[0].wantLevel(barrier, Synced, true)
	}
}
