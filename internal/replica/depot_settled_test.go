package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// The desktop has the headers, and has not fetched the video.
func TestADeletionThatIsOnlyHereMakesNoChangeDeposited(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.together(laptop, desktop, func() { laptop.put("note", random(100)) })
	desktop.SetMetered(true)
	laptop.inOrder = true
	var change *Receipt
	w.together(laptop, desktop, func() {
		laptop.put("video", random(3<<20))
		change = laptop.plan(func(p *folder.Plan) error { return p.Remove("note", false) })
	})
	laptop.wantLevel(change, Deposited, false)
	laptop.remove("video")
	w.run(time.Second)
	laptop.wantLevel(change, Deposited, false)
	w.visit(laptop)
	laptop.wantLevel(change, Deposited, true)
}

func TestAWaiverThatIsOnlyHereMakesNoChangeDeposited(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.together(laptop, desktop, func() { laptop.put("note", random(100)) })
	desktop.SetMetered(true)
	laptop.inOrder = true
	var video, change *Receipt
	w.together(laptop, desktop, func() {
		video = laptop.put("video", random(3<<20))
		change = laptop.plan(func(p *folder.Plan) error { return p.Remove("note", false) })
	})
	laptop.mu.Do(func() { must.Get(0, laptop.waive(causal.SetOf(video.last))) })
	w.run(time.Second)
	laptop.wantLevel(change, Deposited, false)
	w.visit(laptop)
	laptop.wantLevel(change, Deposited, true)
}
