package device

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/disk"
	"lockbox/internal/files"
	"lockbox/internal/replica"
)

const (
	undosFile = "undos-1"
	// undoPatience bounds a wait without progress, and spaces the tries after one.
	undoPatience = 30 * time.Second
)

// An openUndo is the undo of an evicted device's changes, of which members that
// were away may still bring more. A member takes no more once it has heard of the
// eviction, so the undo ends when each has handed over what it has.
type openUndo struct {
	Device circle.DeviceID
	Since  time.Time
	// Covered has the members whose versions were all here at a run of the undo.
	Covered []circle.DeviceID
}

// openUndos is safe for concurrent use. Its lock is held while an undo runs.
type openUndos struct {
	mu    sync.Mutex
	list  []openUndo
	added chan struct{}
}

// Undo takes back what a device has done since a time. If that device is evicted,
// this one goes on to take back what other members bring of it later.
func (d *Device) Undo(ctx context.Context, author circle.DeviceID, since time.Time) (files.Result, error) {
	d.undos.mu.Lock()
	defer d.undos.mu.Unlock()
	result, err := d.files.History().Undo(ctx, author, since)
	if err != nil || !d.isEvicted(author) {
		return result, err
	}
	i := slices.IndexFunc(d.undos.list, func(u openUndo) bool { return u.Device == author })
	if i < 0 {
		d.undos.list = append(d.undos.list, openUndo{Device: author, Since: since})
	} else if since.Before(d.undos.list[i].Since) {
		d.undos.list[i] = openUndo{Device: author, Since: since}
	}
	select {
	case d.undos.added <- struct{}{}:
	default:
	}
	if err := d.saveUndos(); err != nil {
		return result, fmt.Errorf("the undo is made, but may not go on after a restart: %w", err)
	}
	return result, nil
}

func (d *Device) isEvicted(id circle.DeviceID) bool {
	dev, known := d.Log().Device(id)
	return known && dev.State == circle.Evicted
}

// followUndos runs until the device stops.
func (d *Device) followUndos() {
	var met []circle.DeviceID
	for d.ctx.Err() == nil {
		changed := d.replica.Changed(replica.Membership)
		var retry <-chan time.Time
		var err error
		if met, err = d.repeatUndos(met); err != nil {
			d.home.Logger.Debug("cannot go on with an undo yet", "error", err)
			retry = time.After(undoPatience)
		}
		select {
		case <-changed:
		case <-d.undos.added:
		case <-retry:
		case <-d.ctx.Done():
		}
	}
}

// without returns the ids that are not among those to drop.
func without(ids, drop []circle.DeviceID) []circle.DeviceID {
	return slices.DeleteFunc(slices.Clone(ids), func(id circle.DeviceID) bool { return slices.Contains(drop, id) })
}

// agreed returns the online members that have this device's log.
func (d *Device) agreed() (ids []circle.DeviceID) {
	for _, p := range d.replica.Status().Peers {
		if p.Agreed {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// repeatUndos runs the open undos again if a member is online that one has yet to
// cover, or that was not there last time, and may have met an absent one since. It
// returns the members that were there throughout.
func (d *Device) repeatUndos(met []circle.DeviceID) ([]circle.DeviceID, error) {
	open, err := d.closeUndos()
	if len(open) == 0 || err != nil {
		return nil, err
	}
	online := d.agreed()
	if len(without(online, met)) == 0 && !slices.ContainsFunc(open, func(u openUndo) bool { return len(without(online, u.Covered)) > 0 }) {
		return online, nil
	}
	if err := d.files.Sync(d.ctx, replica.Saved, undoPatience); err != nil {
		return nil, err
	}
	online = without(online, without(online, d.agreed()))
	d.undos.mu.Lock()
	defer d.undos.mu.Unlock()
	for i, u := range d.undos.list {
		if !d.isEvicted(u.Device) {
			continue
		}
		result, err := d.files.History().Undo(d.ctx, u.Device, u.Since)
		if err == nil {
			_, err = d.files.Wait(d.ctx, result, replica.Saved, undoPatience)
		}
		if err != nil {
			return nil, err
		}
		if len(result.Undone) > 0 {
			d.home.Logger.Info("went on with an undo", "device", u.Device, "steps", len(result.Undone))
		}
		d.undos.list[i].Covered = append(u.Covered, without(online, u.Covered)...)
	}
	return online, d.saveUndos()
}

// closeUndos drops the undos that have covered every member, or whose device is
// back, and returns the rest.
func (d *Device) closeUndos() ([]openUndo, error) {
	var others []circle.DeviceID
	for _, m := range d.Log().Members() {
		if m.ID != d.id {
			others = append(others, m.ID)
		}
	}
	d.undos.mu.Lock()
	defer d.undos.mu.Unlock()
	n := len(d.undos.list)
	d.undos.list = slices.DeleteFunc(d.undos.list, func(u openUndo) bool {
		return !d.isEvicted(u.Device) || len(without(others, u.Covered)) == 0
	})
	if len(d.undos.list) < n {
		return slices.Clone(d.undos.list), d.saveUndos()
	}
	return slices.Clone(d.undos.list), nil
}

// undosTag keeps someone who can write to the home from having files deleted.
func (d *Device) undosTag(data []byte) []byte {
	mac := hmac.New(sha256.New, d.LocalKey(undosFile))
	mac.Write(data)
	return mac.Sum(nil)
}

func (d *Device) saveUndos() error {
	if len(d.undos.list) == 0 {
		return disk.Remove(d.home.Disk, undosFile)
	}
	data, err := json.Marshal(d.undos.list)
	if err != nil {
		return err
	}
	return disk.WriteFile(d.home.Disk, undosFile, append(d.undosTag(data), data...))
}

func (d *Device) loadUndos() {
	d.undos.added = make(chan struct{}, 1)
	data, err := disk.ReadFile(d.home.Disk, undosFile)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	if len(data) < sha256.Size || !hmac.Equal(data[:sha256.Size], d.undosTag(data[sha256.Size:])) || json.Unmarshal(data[sha256.Size:], &d.undos.list) != nil {
		d.home.Logger.Warn("the note of an unfinished undo is unreadable: run `lockbox restore --device` again once every member has been online")
	}
}
