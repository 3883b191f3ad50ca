package device

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

const (
	undosFile = "undos-1"
	// undoPatience bounds a wait without progress, and spaces the tries after one.
	undoPatience = 30 * time.Second
	undoGap      = time.Second
	// listLife is how long a dry run's list binds the undo that follows it.
	listLife = time.Hour
	// newsLife is how long the status tells of what an undo has brought back later.
	newsLife = 7 * 24 * time.Hour
)

// An openUndo is the undo of an evicted device's changes, of which members that
// were away may still bring more. A member takes no more once it has heard of the
// eviction, so the undo ends when each has handed over what it has.
type openUndo struct {
	Device circle.DeviceID
	Since  time.Time
	// Covered has the members whose versions were all here at a run of the undo.
	Covered []circle.DeviceID
	// Unfinished is set if some of the device's versions had yet to take effect at the last run.
	// waiting has them, unless that was before a restart.
	Unfinished bool
	waiting    causal.Set

	// Restored counts what has come back since the user's command, last at RestoredAt.
	Restored   SomePaths
	RestoredAt time.Time
	// Unapproved counts what only another command will delete.
	Unapproved SomePaths
}

// SomePaths is a count of paths, with the first few unless the device has restarted. No name is stored in the clear.
type SomePaths struct {
	Count int
	First []string `json:"-"`
}

func (s *SomePaths) add(path string) {
	const most = 5
	if s.Count++; len(s.First) < most {
		s.First = append(slices.Clip(s.First), path)
	}
}

// note takes in the report of a run that no user has asked for.
func (u *openUndo) note(report []folder.Undone, now time.Time) {
	u.Unapproved = SomePaths{}
	for _, step := range report {
		switch step.Action {
		case folder.Unapproved:
			u.Unapproved.add(step.Path)
		case folder.Restored:
			u.Restored.add(step.Path)
			u.RestoredAt = now
		default:
		}
	}
}

// A LateUndo is what an undo has found since its command ended.
type LateUndo struct {
	Device               circle.DeviceID
	Since                time.Time
	Restored, Unapproved SomePaths
}

// A shownList is what a dry run has said that it would delete.
type shownList struct {
	since, at time.Time
	removes   causal.Set
}

// An Undoer takes back other devices' changes, and remembers the undos that are open.
// It is safe for concurrent use.
type Undoer struct {
	replica *replica.Replica
	files   *files.Folder
	disk    disk.FS
	key     []byte
	logger  *slog.Logger
	added   chan struct{}

	mu    sync.Mutex // held while an undo runs
	list  []openUndo
	shown map[circle.DeviceID]shownList

	late atomic.Pointer[[]LateUndo]
}

// Undoer returns the device's.
func (d *Device) Undoer() *Undoer { return d.undoer }

// Plan reports what Undo would do. The next Undo of those changes deletes nothing else.
func (x *Undoer) Plan(ctx context.Context, author circle.DeviceID, since time.Time) ([]folder.Undone, error) {
	report, removes, err := x.files.History().PlanUndo(ctx, files.Undo{Device: author, Since: since})
	if err != nil {
		return nil, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.shown == nil {
		x.shown = map[circle.DeviceID]shownList{}
	}
	x.shown[author] = shownList{since, x.replica.Now(), removes}
	return report, nil
}

// Undo takes back what a device has done since a time. If that device is evicted, this one goes on
// to bring back what other members' news of it has taken. It deletes nothing more by itself.
func (x *Undoer) Undo(ctx context.Context, author circle.DeviceID, since time.Time) (files.Result, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	undo := files.Undo{Device: author, Since: since}
	if list, ok := x.shown[author]; ok && !since.Before(list.since) && x.replica.Now().Sub(list.at) < listLife {
		undo.Approved = &list.removes
	}
	result, err := x.files.History().Undo(ctx, undo)
	if err != nil {
		return result, err
	}
	delete(x.shown, author)
	if !x.isEvicted(author) {
		return result, nil
	}
	i := slices.IndexFunc(x.list, func(u openUndo) bool { return u.Device == author })
	if i < 0 {
		x.list = append(x.list, openUndo{Device: author, Since: since})
	} else if !since.After(x.list[i].Since) {
		x.list[i] = openUndo{Device: author, Since: since}
	}
	select {
	case x.added <- struct{}{}:
	default:
	}
	if err := x.save(); err != nil {
		return result, fmt.Errorf("the undo is made, but may not go on after a restart: %w", err)
	}
	return result, nil
}

// unfinished returns the devices whose undos are open.
func (x *Undoer) unfinished() (ids []circle.DeviceID) {
	open, _ := x.prune() // The list is right even if it cannot be stored.
	for _, u := range open {
		if !x.hasMetAll(u) || u.Unapproved.Count > 0 {
			ids = append(ids, u.Device)
		}
	}
	return ids
}

// found returns what the undos have to tell. It does not wait for one that runs.
func (x *Undoer) found() []LateUndo {
	if late := x.late.Load(); late != nil {
		return *late
	}
	return nil
}

func (x *Undoer) publish() {
	var late []LateUndo
	for _, u := range x.list {
		if u.Restored.Count+u.Unapproved.Count > 0 {
			late = append(late, LateUndo{u.Device, u.Since, u.Restored, u.Unapproved})
		}
	}
	x.late.Store(&late)
}

// hasMetAll reports whether no member can bring more of the changes.
func (x *Undoer) hasMetAll(u openUndo) bool {
	for _, m := range x.replica.Log().Members() {
		if m.ID != x.replica.Self() && !slices.Contains(u.Covered, m.ID) {
			return false
		}
	}
	return !u.Unfinished
}

func (x *Undoer) isEvicted(id circle.DeviceID) bool {
	dev, known := x.replica.Log().Device(id)
	return known && dev.State == circle.Evicted
}

// follow runs until ctx ends.
func (x *Undoer) follow(ctx context.Context) {
	var met []circle.DeviceID
	for ctx.Err() == nil {
		changed := x.replica.Changed(replica.Membership)
		var retry <-chan time.Time
		var progress <-chan struct{}
		progressed := x.replica.Changed(replica.Progress)
		var err error
		if met, err = x.repeat(ctx, met); err == nil {
			_, err = x.prune()
		}
		if err != nil {
			x.logger.Debug("cannot go on with an undo yet", "error", err)
			retry = time.After(undoPatience)
		} else if x.awaitsVersions() {
			progress = progressed
		}
		select {
		case <-progress:
			select { // Many may be about to take effect.
			case <-time.After(undoGap):
			case <-ctx.Done():
			}
		case <-changed:
		case <-x.added:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

func (x *Undoer) awaitsVersions() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.ContainsFunc(x.list, func(u openUndo) bool { return u.Unfinished })
}

// without returns the ids that are not among those to drop.
func without(ids, drop []circle.DeviceID) []circle.DeviceID {
	return slices.DeleteFunc(slices.Clone(ids), func(id circle.DeviceID) bool { return slices.Contains(drop, id) })
}

// agreed returns the online members that have this device's log.
func (x *Undoer) agreed() (ids []circle.DeviceID) {
	for _, p := range x.replica.Status().Peers {
		if p.Agreed {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// repeat runs the open undos again if a member is online that one has yet to
// cover, or that was not there last time, and may have met an absent one since. So it
// does if more of the device's versions have taken effect. It returns the members that were there throughout.
func (x *Undoer) repeat(ctx context.Context, met []circle.DeviceID) ([]circle.DeviceID, error) {
	open, err := x.prune()
	if len(open) == 0 || err != nil {
		return nil, err
	}
	online := x.agreed()
	if len(without(online, met)) == 0 && !slices.ContainsFunc(open, func(u openUndo) bool {
		return len(without(online, u.Covered)) > 0 || u.Unfinished && (u.waiting == nil || !x.replica.UnshownFrom(u.Device).Includes(u.waiting))
	}) {
		return online, nil
	}
	headers := files.Result{Receipts: []files.Receipt{{Receipt: x.replica.HeaderBarrier()}}}
	if _, err := x.files.Wait(ctx, headers, replica.Synced, undoPatience); err != nil {
		return nil, err
	}
	online = without(online, without(online, x.agreed()))
	x.mu.Lock()
	defer x.mu.Unlock()
	for i, u := range x.list {
		if !x.isEvicted(u.Device) {
			continue
		}
		waiting := x.replica.UnshownFrom(u.Device)
		again := files.Undo{Device: u.Device, Since: u.Since, Approved: new(causal.Set), OnlyNew: true}
		result, err := x.files.History().Undo(ctx, again)
		if err == nil {
			_, err = x.files.Wait(ctx, result, replica.Saved, undoPatience)
		}
		if err != nil {
			return nil, err
		}
		if len(result.Undone) > 0 {
			x.logger.Info("went on with an undo", "device", u.Device, "steps", len(result.Undone))
		}
		x.list[i].note(result.Undone, x.replica.Now())
		x.list[i].Covered = append(u.Covered, without(online, u.Covered)...)
		if slices.ContainsFunc(result.Undone, func(step folder.Undone) bool { return step.Action == folder.NotHere }) {
			x.list[i].Covered = nil // A member that was covered earlier may be the one with the content.
		}
		x.list[i].Unfinished, x.list[i].waiting = len(waiting) > 0, waiting
	}
	return online, x.save()
}

// prune drops the undos that have covered every member and have nothing to tell, or whose device is
// back, and returns the rest.
func (x *Undoer) prune() ([]openUndo, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := len(x.list)
	x.list = slices.DeleteFunc(x.list, func(u openUndo) bool {
		quiet := u.Unapproved.Count == 0 && x.replica.Now().Sub(u.RestoredAt) > newsLife
		return !x.isEvicted(u.Device) || x.hasMetAll(u) && quiet
	})
	if len(x.list) < n {
		return slices.Clone(x.list), x.save()
	}
	return slices.Clone(x.list), nil
}

// tag keeps someone who can write to the home from having files deleted.
func (x *Undoer) tag(data []byte) []byte {
	mac := hmac.New(sha256.New, x.key)
	mac.Write(data)
	return mac.Sum(nil)
}

func (x *Undoer) save() error {
	x.publish()
	if len(x.list) == 0 {
		return disk.Remove(x.disk, undosFile)
	}
	data, err := json.Marshal(x.list)
	if err != nil {
		return err
	}
	return disk.WriteFile(x.disk, undosFile, append(x.tag(data), data...))
}

func (x *Undoer) load() {
	defer x.publish()
	data, err := disk.ReadFile(x.disk, undosFile)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	if len(data) < sha256.Size || !hmac.Equal(data[:sha256.Size], x.tag(data[sha256.Size:])) || json.Unmarshal(data[sha256.Size:], &x.list) != nil {
		x.logger.Warn("the note of an unfinished undo is unreadable: run `lockbox restore --device` again once every member has been online")
	}
}
