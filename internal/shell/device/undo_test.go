package device

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
)

func (n *node) undo(of circle.DeviceID, since time.Time) {
	n.t.Helper()
	result, err := n.Undoer().Undo(n.ctx(), of, since)
	n.check(err)
	_, err = n.Files().Wait(n.ctx(), result, replica.Saved, 0)
	n.check(err)
}

func (n *node) awaitLateUndo(what string, holds func(LateUndo) bool) {
	n.t.Helper()
	n.eventually("said that an undo "+what, func() bool { return slices.ContainsFunc(n.undoer.found(), holds) })
}

func TestAnUndoCoversWhatComesByWayOfADepot(t *testing.T) {
	onCampus(t, 3, func(c *campus) {
		owner, thief, member := c.nodes[0], c.nodes[1], c.nodes[2]
		owner.put("report", "good", replica.All)
		owner.put("store.app/data", "good", replica.All)
		time.Sleep(time.Second) // of the bubble's clock
		id, since := thief.replica.Self(), time.Now()
		thief.put("store.app/data", "early", replica.All)
		owner.down()
		c.drop(func(from, to netip.AddrPort, _ bool) bool { return c.isHub(from) || c.isHub(to) })
		thief.put("report", "late", replica.Synced)
		thief.put("store.app/data", "late", replica.Synced)
		thief.down()
		member.down()
		c.drop(nil)
		owner.up().evict(thief)
		owner.undo(id, since)
		time.Sleep(time.Minute)
		owner.down()

		member.up()
		time.Sleep(time.Minute)
		member.down()
		owner.up()
		owner.awaitLateUndo("has brought a file back", func(u LateUndo) bool { return slices.Contains(u.Restored.First, "report") })
		time.Sleep(5 * time.Minute)
		owner.reads("report", "good")
		if owner.reads("store.app/data", "good"); owner.Status().Conflicts > 0 {
			t.Errorf("%+v", owner.Status())
		}
	})
}

func TestAnUndoCoversWhatIsRecoveredAfterIt(t *testing.T) {
	onCampus(t, 2, func(c *campus) {
		owner, thief := c.nodes[0], c.nodes[1]
		owner.put("report", "good", replica.All)
		owner.down()
		thief.put("essay", "honest", replica.Deposited)
		time.Sleep(time.Second) // of the bubble's clock
		id, since := thief.replica.Self(), time.Now()
		thief.put("report", "late", replica.Deposited)
		thief.put("ransom", "pay", replica.Deposited)
		thief.down()
		owner.up().evict(thief)
		owner.undo(id, since)
		time.Sleep(time.Minute)

		_, err := owner.replica.TakeLeft(owner.ctx(), id, time.Time{})
		owner.check(err)
		owner.awaitLateUndo("has dealt with both", func(u LateUndo) bool {
			return slices.Equal(u.Restored.First, []string{"report"}) && slices.Equal(u.Unapproved.First, []string{"ransom"})
		})
		owner.reads("report", "good")
		owner.reads("essay", "honest")
	})
}

// lateTheft leaves a member, which is off, with a change by a device that the owner has evicted and undone.
func lateTheft(t *testing.T, late func(thief, member *node)) (owner, member *node) {
	nodes := newCircle(t, "owner", "thief", "member")
	owner, thief, member := nodes[0], nodes[1], nodes[2]
	owner.put("report", "good", replica.All)
	owner.put("store.app/data", "good", replica.All)
	id, since := thief.replica.Self(), time.Now()
	owner.down()
	late(thief, member)
	thief.down()
	member.down()
	owner.up().evict(thief)
	owner.undo(id, since)
	return owner, member
}

func TestAnUndoWakesForAMemberThatWasAwayForMonths(t *testing.T) {
	owner, member := lateTheft(t, func(thief, _ *node) { thief.put("report", "late", replica.Synced) })
	var skipped atomic.Int64
	owner.down().cfg.Now = func() time.Time { return time.Now().Add(time.Duration(skipped.Load())) }
	owner.up()
	skipped.Store(int64(3 * watchLife))
	if watched := owner.undoer.watched(); len(watched) > 0 {
		t.Errorf("it still looks for more by %v", watched)
	}
	member.up()
	owner.awaitLateUndo("has brought the file back", func(u LateUndo) bool { return u.Restored.Count == 1 })
	member.reads("report", "good")
}

func TestAnUndoTellsOfALateChangeThatAMemberHasBuiltOn(t *testing.T) {
	owner, member := lateTheft(t, func(thief, member *node) {
		thief.put("store.app/data", "late", replica.Synced)
		member.reads("store.app/data", "late")
		member.put("store.app/work", "honest", replica.Synced)
	})
	member.up()
	owner.awaitLateUndo("has left the unit", func(u LateUndo) bool { return slices.Equal(u.Left.First, []string{"store.app"}) })
	owner.reads("store.app/work", "honest")
}

func TestAnUndoThatIsUndoneDoesNotGoOn(t *testing.T) {
	nodes := newCircle(t, "owner", "laptop")
	owner, laptop := nodes[0], nodes[1]
	owner.put("report", "draft", replica.All)
	id, since := laptop.replica.Self(), time.Now()
	laptop.put("report", "final", replica.All)
	laptop.down()
	owner.evict(laptop)
	for range 2 {
		mistake := time.Now()
		owner.undo(id, since)
		owner.reads("report", "draft")
		if due, open, err := owner.undoer.review(false); !open || err != nil {
			t.Fatalf("the undo is not open: %v, %v", due, err)
		}
		owner.undo(owner.replica.Self(), mistake)
		if open, err := owner.undoer.repeat(owner.ctx(), true); open || err != nil {
			t.Fatalf("the undo is still open, or %v", err)
		}
		owner.reads("report", "final")
	}
}

func TestAHomeThatIsPutBackGoesOnWithItsUndo(t *testing.T) {
	for name, early := range map[string]string{"that had found something": "early", "that had found nothing yet": ""} {
		t.Run(name, func(t *testing.T) {
			nodes := newCircle(t, "owner", "thief", "witness", "member")
			owner, thief, witness, member := nodes[0], nodes[1], nodes[2], nodes[3]
			owner.put("report", "good", replica.All)
			backup := owner.down().backUp()
			owner.up()
			id, since := thief.replica.Self(), time.Now()
			if early != "" {
				thief.put("report", early, replica.All)
			}
			owner.down()
			witness.down()
			thief.put("report", "late", replica.Synced)
			thief.down()
			member.down()
			witness.up()
			owner.up().evict(thief)
			owner.undo(id, since)
			owner.put("after", "the undo", replica.Synced)
			owner.down()
			backup.up().reads("after", "the undo")
			member.up()
			backup.awaitLateUndo("has dealt with the late change", func(u LateUndo) bool { return u.Restored.Count+u.Unapproved.Count > 0 })
			backup.reads("report", "good")
		})
	}
}
