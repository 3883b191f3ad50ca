package device

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

const (
	// undoGap is the least time between two looks, since many versions may be about to take effect.
	undoGap = time.Second
	// undoPatience bounds a wait without progress, and spaces the tries of an undo that has failed or is incomplete.
	undoPatience = 30 * time.Second
	// undoRest spaces those further in a large folder: they take no more than one part in so many of the time.
	undoRest = 20
	// watchLife is how long an undo goes on after its command, or after the last of the device's versions has come.
	// One more of those wakes it, however late.
	watchLife = 30 * 24 * time.Hour
	// newsLife is how long the status tells of what an undo has brought back later.
	newsLife = 7 * 24 * time.Hour
)

// follow runs the open undos again whenever more of what they are meant for may have taken effect, until ctx ends.
// It tries again those that are incomplete when a member comes or goes, and every so often.
func (x *Undoer) follow(ctx context.Context) {
	var tryAt time.Time
	for ctx.Err() == nil {
		changed, progressed := x.replica.Changed(replica.Membership), x.replica.Changed(replica.Progress)
		began := time.Now()
		again := !began.Before(tryAt)
		open, err := x.repeat(ctx, again)
		if err != nil {
			x.logger.Debug("cannot go on with an undo yet", "error", err)
		}
		took := time.Since(began)
		if again {
			tryAt = time.Now().Add(max(undoPatience, undoRest*took))
		}
		var retry <-chan time.Time
		if open {
			retry = time.After(time.Until(tryAt))
		} else if len(x.evicted()) == 0 { // Otherwise a peer may yet tell of an undo that this home has forgotten.
			progressed = nil
		}
		select {
		case <-progressed:
		case <-changed:
		case <-x.added:
		case <-retry:
		case <-ctx.Done():
		}
		pace.Sleep(ctx, max(undoGap, min(took, undoPatience)))
		select {
		case <-changed:
			tryAt = time.Time{}
		default:
		}
	}
}

// repeat runs those that have news and, with again, those that are incomplete. It reports whether any undo is open.
func (x *Undoer) repeat(ctx context.Context, again bool) (open bool, _ error) {
	due, open, err := x.review(again)
	if len(due) == 0 || err != nil {
		return open, err
	}
	// A member that has built on the changes may be about to say so.
	headers := files.Result{Receipts: []files.Receipt{{Receipt: x.replica.HeaderBarrier()}}}
	if _, err := x.files.Wait(ctx, headers, replica.Synced, undoPatience); err != nil {
		return open, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for i := range x.list {
		u := &x.list[i]
		if !slices.Contains(due, u.Device) || !x.isEvicted(u.Device) {
			continue
		}
		result, err := x.files.History().Undo(ctx, files.Undo{Device: u.Device, Since: u.Since, Approved: new(causal.Set), OnlyNew: true})
		if err != nil {
			return open, err
		}
		u.note(result.Undone, x.replica.Now())
		u.weighed = true // A crash may lose the run's versions, but every start runs it again.
	}
	return open, x.save()
}

// review returns the devices whose undos are to run. It drops those that are over, and news that is old.
func (x *Undoer) review(again bool) (due []circle.DeviceID, open bool, err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := len(x.list)
	x.list = slices.DeleteFunc(x.list, func(u openUndo) bool { return !x.isEvicted(u.Device) || x.isTakenBack(u.Device) })
	changed := len(x.list) < n
	for _, id := range x.evicted() {
		changed = x.recall(id) || changed
	}
	for i := range x.list {
		u := &x.list[i]
		if err := x.replica.View(func(t *folder.Tree) { u.weighed = !t.TakeNewsOf(u.Device) && u.weighed }); err != nil {
			return nil, true, err
		}
		if u.Restored.Count > 0 && x.replica.Now().Sub(u.RestoredAt) > newsLife {
			u.Restored, changed = SomePaths{}, true
		}
		switch {
		case u.weighed && (!again || !u.isIncomplete()):
		case x.isAwake(u):
			due = append(due, u.Device)
		default: // By now history has let go of what a run would need, and it would only say so.
			changed = changed || u.Beyond.Count > 0
			u.Beyond, u.weighed = SomePaths{}, true
		}
	}
	if changed {
		err = x.save()
	}
	return due, len(x.list) > 0, err
}

func (x *Undoer) evicted() (ids []circle.DeviceID) {
	for _, d := range x.replica.Log().Devices() {
		if d.State == circle.Evicted {
			ids = append(ids, d.ID)
		}
	}
	return ids
}

// recall opens again the undo of an evicted device that this one had made before its home was put back, and reports whether it has.
// One from before the eviction was never open.
func (x *Undoer) recall(id circle.DeviceID) bool {
	var since, at int64
	var found bool
	_ = x.replica.View(func(t *folder.Tree) { since, at, found = t.ForgottenUndo(id) }) // A replica that has stopped has none.
	if !found {
		return false
	}
	open := openUndo{LateUndo: LateUndo{Device: id, Since: time.Unix(0, since)}, Asked: time.Unix(0, at)}
	covers := func(u openUndo) bool { return u.Device == id && !u.Since.After(open.Since) }
	ends := func(own openUndo) bool { return !own.Since.After(open.Asked) && own.Asked.After(open.Asked) }
	if slices.ContainsFunc(x.list, covers) || slices.ContainsFunc(x.own, ends) || open.Asked.Before(x.replica.Log().EvictedAt(id)) || x.isTakenBack(id) {
		return false
	}
	x.list = append(slices.DeleteFunc(x.list, func(u openUndo) bool { return u.Device == id }), open)
	return true
}

func (x *Undoer) isTakenBack(device circle.DeviceID) (yes bool) {
	self, log := x.replica.Self(), x.replica.Log()
	_ = x.replica.View(func(t *folder.Tree) { yes = t.HasTakenBack(self, device, log.Live) }) // A replica that has stopped drops none.
	return yes
}

func (x *Undoer) isAwake(u *openUndo) bool {
	last := u.Asked.UnixNano()
	if err := x.replica.View(func(t *folder.Tree) { last = max(last, t.LastFrom(u.Device)) }); err != nil {
		return true
	}
	return u.Unapproved.Count+u.Left.Count > 0 || x.replica.Now().Sub(time.Unix(0, last)) < watchLife
}

// note takes in the report of a run that no user has asked for.
func (u *openUndo) note(report []folder.Undone, now time.Time) {
	u.Unapproved, u.Left, u.Beyond = SomePaths{}, SomePaths{}, SomePaths{}
	for _, step := range report {
		switch step.Action {
		case folder.Restored:
			u.Restored.add(step.Path)
			u.RestoredAt = now
		case folder.Unapproved:
			u.Unapproved.add(step.Path)
		case folder.BuiltOn, folder.Busy, folder.NotHere:
			u.Left.add(step.Path)
		case folder.Beyond:
			u.Beyond.add(step.Path)
		default:
		}
	}
}
