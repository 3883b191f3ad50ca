package foldersim

import (
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

// runWithout goes on until something is so, and meanwhile has no device do some jobs.
func (w *town) runWithout(done func() bool, jobs ...replica.Job) {
	for end := time.Now().Add(time.Minute); !done(); {
		synctest.Wait()
		for _, d := range w.devices {
			d.shared.mu.Lock()
			for _, job := range jobs {
				d.shared.due[job], d.shared.again[job] = false, time.Time{}
			}
			d.shared.mu.Unlock()
		}
		if time.Now().After(end) {
			w.fail("that never comes about")
		} else if !w.advance() {
			time.Sleep(tick)
		}
	}
}

// The power goes when the copy's headers are durable, and before any bulk commit. The side's author stays away.
func TestACopyOfAnothersSideOutlivesAPowerCut(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(b, true, func(u *user) { u.save("one.app/b") })
		s.use(a, true, func(u *user) { u.write("one.app/c", bytesOf(1_000_000)) })
		s.turn(a)
		s.connect(a, b)
		s.runWithout(func() (parked bool) {
			s.check(b.shared.View(func(t *folder.Tree) { parked = len(t.Parked()) > 0 }))
			return parked
		}, replica.CommitBulk, replica.Reconcile)
		s.part(a)
		for _, d := range s.devices {
			d.shared.again[replica.Reconcile] = time.Now()
		}
		s.runWithout(func() bool { return len(s.list(b).sides()) == 3 }, replica.CommitBulk)
		b.shared.Do(replica.CommitUrgent)
		s.switchOff(b)
		s.switchOn(b)
		if shown := s.list(b).sides(); len(shown) != 3 {
			s.fail("%s has only %q", b.name, shown)
		}
		a.shared.Do(replica.CommitBulk)
		s.turn(b)
	})
}
