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
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

const (
	undosFile = "undos-1"
	// listLife is how long a dry run's list binds the undo that follows it.
	listLife = time.Hour
)

// An openUndo is the undo of an evicted device's changes, of which more may come: from a member that was away, from
// a depot, or by a recovery. It is kept for as long as the device is evicted. undo_follow.go runs it again.
type openUndo struct {
	LateUndo
	// Asked is when the user last ran it, and RestoredAt when it last brought something back by itself.
	Asked, RestoredAt time.Time
	// weighed is false from the user's command, or from news of the device, until the next run has ended.
	weighed bool
}

// A LateUndo is what an undo has found since its command ended.
type LateUndo struct {
	Device circle.DeviceID
	Since  time.Time
	// Restored counts what has come back since. The others are of the last run: what only another command will
	// delete, what else that may take back, and what history lacks.
	Restored, Unapproved, Left, Beyond SomePaths
}

func (u *LateUndo) isIncomplete() bool { return u.Unapproved.Count+u.Left.Count+u.Beyond.Count > 0 }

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

	mu   turn // held while an undo runs
	list []openUndo
	// own has this device's undos of itself, which end the undos that it had made meanwhile.
	own   []openUndo
	shown map[circle.DeviceID]shownList

	late atomic.Pointer[[]LateUndo]
}

// A turn is a lock that may be held during a wait. A test's fake clock would stand still behind a sync.Mutex.
type turn chan struct{}

func (t turn) Lock()   { t <- struct{}{} }
func (t turn) Unlock() { <-t }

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
	if author == x.replica.Self() { // That takes back its undos too, and leaves no record of it.
		x.list = slices.DeleteFunc(x.list, func(u openUndo) bool { return !u.Asked.Before(since) })
		x.own = append(x.own, openUndo{LateUndo: LateUndo{Device: author, Since: since}, Asked: x.replica.Now()})
		return result, x.save()
	} else if !x.isEvicted(author) {
		return result, nil
	}
	i := slices.IndexFunc(x.list, func(u openUndo) bool { return u.Device == author })
	open := openUndo{LateUndo: LateUndo{Device: author, Since: since}, Asked: x.replica.Now()}
	if i < 0 {
		x.list = append(x.list, open)
	} else if since.After(x.list[i].Since) { // The wider one goes on.
		x.list[i].Asked, x.list[i].weighed = open.Asked, false
	} else {
		x.list[i] = open
	}
	pace.Poke(x.added)
	if err := x.save(); err != nil {
		return result, fmt.Errorf("the undo is made, but may not go on after a restart: %w", err)
	}
	return result, nil
}

// watched returns the devices whose undos still look for more.
func (x *Undoer) watched() (ids []circle.DeviceID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for i := range x.list {
		if u := &x.list[i]; x.isEvicted(u.Device) && x.isAwake(u) {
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
		if u.Restored.Count > 0 || u.isIncomplete() {
			late = append(late, u.LateUndo)
		}
	}
	x.late.Store(&late)
}

func (x *Undoer) isEvicted(id circle.DeviceID) bool {
	dev, known := x.replica.Log().Device(id)
	return known && dev.State == circle.Evicted
}

// tag keeps someone who can write to the home from having files deleted.
func (x *Undoer) tag(data []byte) []byte {
	mac := hmac.New(sha256.New, x.key)
	mac.Write(data)
	return mac.Sum(nil)
}

func (x *Undoer) save() error {
	x.publish()
	all := slices.Concat(x.list, x.own)
	if len(all) == 0 {
		return disk.Remove(x.disk, undosFile)
	}
	data, err := json.Marshal(all)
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
	for i := range x.list {
		if x.list[i].Asked.IsZero() { // Release 0.3.1 has written it.
			x.list[i].Asked = x.replica.Now()
		}
	}
	isOwn := func(u openUndo) bool { return u.Device == x.replica.Self() }
	x.own = slices.DeleteFunc(slices.Clone(x.list), func(u openUndo) bool { return !isOwn(u) })
	x.list = slices.DeleteFunc(x.list, isOwn)
}
