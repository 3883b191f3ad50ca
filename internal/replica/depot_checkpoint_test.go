package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// forgettable writes a version that the next checkpoint forgets, so that nobody admits what follows without that.
func (n *node) forgettable() *Receipt {
	scratch := n.put("scratch", random(100))
	n.remove("scratch")
	return scratch
}

// checkpointWithout has a device that is alone let some versions go, and make a checkpoint.
func (n *node) checkpointWithout(saves ...*Receipt) {
	n.w.run(time.Second)
	for _, save := range saves {
		n.mu.Do(func() { n.historian.letGo(causal.SetOf(save.last)) })
	}
	n.w.checkpoint(n)
}

func (n *node) wantInEffect(save *Receipt) {
	n.w.t.Helper()
	if !n.archive.tree.Shown.Has(save.last) || !n.book.Content.Has(save.last) {
		n.w.t.Fatalf("%v does not show whole on\n%s", save.last, Describe(n.Replica))
	}
}

// Each has a bare header that the checkpoint calls dead, and neither can vouch for that to the other.
func TestTwoCollectorsOfACheckpointDoNotWaitForEachOther(t *testing.T) {
	w, n := newTown(t, "laptop", "old")
	laptop := n[0]
	w.remove(laptop, n[1])
	laptop.put("report", []byte("first"))
	draft := laptop.put("report", []byte("second"))
	scratch := laptop.forgettable()
	report := laptop.put("report", []byte("third"))
	laptop.checkpointWithout(draft, scratch)
	collectors := []*node{w.newcomer(laptop, 0), w.newcomer(laptop, 0)}
	must.Get(0, collectors[0].Merge(laptop.Log().Since(nil)))
	w.visit(laptop)
	laptop.wantLevel(report, Deposited, true)

	w.connect(collectors[0], collectors[1])
	w.run(time.Second)
	w.dial(collectors[0])
	w.dial(collectors[1])
	w.run(time.Minute)
	for _, c := range collectors {
		c.wantInEffect(report)
	}
}

// The newcomer lists the draft, and disputes the lone device's checkpoint that removes it. The deletion comes under that.
func TestNothingWaitsForADisputedVersionOnceItsSuccessorHasCome(t *testing.T) {
	w, n := newTown(t, "laptop", "old")
	laptop := n[0]
	w.remove(laptop, n[1])
	draft := laptop.put("draft", random(100))
	scratch := laptop.forgettable()
	laptop.remove("draft")
	laptop.checkpointWithout(scratch)
	newcomer := w.newcomer(laptop, 0)
	report := laptop.plan(func(p *folder.Plan) error {
		err := p.Put("report", folder.CopyOf(&draft.Versions[0].Meta))
		p.Drafts[0].Follows = []causal.Dot{draft.last}
		return err
	})
	w.visit(laptop)
	laptop.wantLevel(report, Deposited, true)
	w.shift(newcomer)
	newcomer.wantInEffect(report)
}

// The desktop disputes a checkpoint that only the laptop has signed. The successor's header comes before its content.
func TestADisputedVersionIsNotRescuedWhileItsSuccessorIsFetched(t *testing.T) {
	w, n := newWorld(t, "laptop", "desktop", "third")
	laptop, desktop, data := n[0], n[1], random(3<<20)
	laptop.put("report", random(5000))
	w.run(time.Second)
	w.isolate(desktop)
	save := laptop.put("report", data)
	w.run(time.Minute)
	var k *causal.Checkpoint
	laptop.mu.Do(func() { k = laptop.checkpoints.compute() })
	k.Sign(laptop.cfg.Sign)
	desktop.checkpoints.keep(k, func() bool { return true })
	if len(desktop.checkpoints.Disputed) == 0 {
		t.Fatal("the checkpoint is believed")
	}
	p := w.connect(laptop, desktop)
	w.stepUntil(func() bool { return desktop.archive.tree.Shown.Has(save.last) })
	p.urgentOnly = true
	w.run(2 * time.Second)
	p.urgentOnly = false
	w.run(time.Minute)
	desktop.wantFile("report", data)
	desktop.wantNames(1)
	desktop.wantUnsynced(0)
}
