package drafts

import (
	"cmp"
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
)

// retryPause spaces the attempts to save a draft.
const retryPause = time.Second

// Left has the drafts that earlier runs have left. One is removed only once its bytes
// are in a version on the disk. It is safe for concurrent use.
type Left struct {
	home    disk.FS
	folder  *files.Folder
	sealers []cipher.AEAD
	log     *slog.Logger

	working sync.Mutex // guards the leftovers themselves
	drafts  []*leftover

	mu      sync.Mutex
	paths   []string
	failure error
}

// Find takes up a home's drafts, each of which is sealed under one of some keys. Call it
// before any is written, and before the replica collects anything.
func Find(home disk.FS, f *files.Folder, keys [][]byte, log *slog.Logger) (*Left, error) {
	l := &Left{home: home, folder: f.ForPrograms(), log: log}
	for _, key := range keys {
		l.sealers = append(l.sealers, NewSealer(key))
	}
	names, err := list(home)
	if err != nil {
		return nil, fmt.Errorf("look for unsaved writes: %w", err)
	}
	for _, name := range names {
		d := &leftover{Left: l, name: name}
		_ = d.load()                                            // The attempt to save it says what is wrong.
		if d.blank && strings.HasSuffix(name, unsyncedSuffix) { // The crash came before its first state.
			_ = home.Remove(path.Join(dirName, name)) // or else the next start does
			continue
		}
		l.drafts = append(l.drafts, d)
	}
	l.pair()
	l.note(replica.ErrCatchingUp)
	return l, nil
}

func (l *Left) note(failure error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.paths, l.failure = nil, nil
	for _, d := range l.drafts {
		l.paths, l.failure = append(l.paths, d.label()), failure
	}
}

// Unsaved names the files whose drafts are left, and says why one of them is.
func (l *Left) Unsaved() (paths []string, why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.paths), l.failure
}

// Count returns how many drafts a home has, those of files that are open now too.
func Count(home disk.FS) int {
	names, _ := home.List(dirName) // There is no directory until the first.
	return len(slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, disk.TempSuffix) || isEmpty(home, name) }))
}

// isEmpty is true of a draft that has been recycled.
func isEmpty(home disk.FS, name string) (empty bool) {
	_ = withReader(home, name, nil, func(r *reader) error { // One that cannot be read may have writes.
		empty = r.size == 0
		return nil
	})
	return empty && strings.HasSuffix(name, unsyncedSuffix)
}

// Try saves the drafts that it can without waiting for the device to catch up.
func (l *Left) Try(ctx context.Context) error {
	l.working.Lock()
	defer l.working.Unlock()
	var failure error
	unsaved := map[*leftover]error{}
	for _, d := range l.drafts {
		if !d.saved {
			unsaved[d] = d.save(ctx)
			d.saved = unsaved[d] == nil
		}
	}
	// A draft that has followed its mate must never be left alone, or it would take its file's name.
	followersFirst := slices.Clone(l.drafts)
	slices.SortStableFunc(followersFirst, firstIf(func(d *leftover) bool { return d.follows }))
	l.drafts = slices.DeleteFunc(followersFirst, func(d *leftover) bool {
		err := cmp.Or(unsaved[d], unsaved[d.mate])
		if err == nil {
			err = d.loss()
		}
		if err != nil && (d.saved || d.ends == 0) {
			d.saveRemains(ctx)
		}
		if err == nil || d.removedByUser() {
			err = disk.Remove(l.home, path.Join(dirName, d.name))
		}
		if err != nil {
			failure = err
			return false
		}
		if d.release(); d.mate != nil {
			d.mate.mate = nil
		}
		return true
	})
	if l.note(failure); failure != nil {
		return fmt.Errorf("what was being written when the device last stopped cannot be saved yet: %w", failure)
	}
	return nil
}

func (d *leftover) removedByUser() bool {
	file, err := d.home.Open(path.Join(dirName, d.name))
	if err == nil {
		_ = file.Close() // Nothing was written.
	}
	return errors.Is(err, fs.ErrNotExist)
}

// Save is Try once the device has caught up as far as it can.
func (l *Left) Save(ctx context.Context) error {
	if paths, _ := l.Unsaved(); paths == nil {
		return nil
	}
	_ = l.folder.Replica().Ready(ctx) // The attempt meets any doubt that concerns it.
	return l.Try(ctx)
}

// Run repeats Save until no draft is left, or ctx ends.
func (l *Left) Run(ctx context.Context) {
	for pause := retryPause; l.Save(ctx) != nil; pause = min(pause+pause/2, 30*retryPause) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// Each calls use with each draft as the file that it would be saved as, or with why it cannot
// be read. It changes no name in the folder, and so works on a device that has been removed.
func (l *Left) Each(ctx context.Context, use func(*Recovered, error)) {
	l.working.Lock()
	defer l.working.Unlock()
	for _, d := range l.drafts {
		if d.offer(ctx, use) {
			err := d.loss()
			if err == nil {
				continue
			}
			use(nil, err)
		}
		if rest := d.remains(); rest != nil {
			rest.offer(ctx, use)
			rest.release()
		}
	}
}

func (d *leftover) offer(ctx context.Context, use func(*Recovered, error)) (ok bool) {
	all, err := d.recover(ctx)
	if err != nil {
		use(nil, fmt.Errorf("the unsaved writes to %s: %w", d.label(), err))
	}
	for _, r := range all {
		use(r, nil)
	}
	return err == nil
}
