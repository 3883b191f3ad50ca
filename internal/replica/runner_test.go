package replica

import (
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/tempo"
	"lockbox/internal/shell/runner"
	"lockbox/test/bubble"
)

// pingDuringSave returns a peer that has got a save and a ping, and committed neither.
func pingDuringSave(t *testing.T) (w *world, peer *node, answered func() bool) {
	w, n := newWorld(t, "a", "b")
	w.run(time.Second)
	n[1].stalled = true
	n[0].put("file", random(4<<10))
	barrier := n[0].Barrier(Synced)
	w.settle()
	return w, n[1], func() bool {
		_, ok := n[0].Reached(barrier, Synced)
		return ok
	}
}

func TestAPingTakesOneCommit(t *testing.T) {
	w, b, answered := pingDuringSave(t)
	if answered() {
		t.Fatal("synced before any commit")
	}
	b.Do(CommitBulk)
	if w.settle(); !answered() {
		t.Error("not synced after the peer's commit")
	}
}

type watchedLink struct {
	Link
	woken func()
}

func (l watchedLink) Wake(lane.Lane) { l.woken() }

func TestOnlyBulkDataDelaysTheNextBulkCommit(t *testing.T) {
	for data, want := range map[bool]time.Duration{false: 0, true: tempo.LongPause} {
		_, b, _ := pingDuringSave(t)
		bubble.Test(t, func(t *testing.T) {
			u, before := runner.New(JobCount), b.committer.finished
			b.Replica.cfg.Wake = u.Wake
			ask := func() { u.Wake(CommitBulk) } // as another ping does
			if data {
				ask = b.committer.wakeBulk
			}
			for f := range b.peers.flows() { // The first commit wakes the link.
				f.session.link = watchedLink{f.session.link, sync.OnceFunc(ask)}
			}
			w := &bulkCommitter{Replica: b.Replica}
			start := time.Now()
			b.committer.wakeBulk()
			u.Start(w)
			time.Sleep(time.Second)
			u.Stop()
			if paused, commits := w.last.Sub(start), b.committer.finished-before; paused != want || commits != 2 {
				t.Errorf("with bulk data %t: %d commits, %v apart", data, commits, paused)
			}
		})
	}
}

// bulkCommitter does none of a replica's other jobs.
type bulkCommitter struct {
	*Replica
	last time.Time
}

func (w *bulkCommitter) Do(job Job) time.Time {
	if job != CommitBulk {
		return time.Time{}
	}
	w.last = time.Now()
	return w.Replica.Do(job)
}
