package mount

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lockbox/internal/replica"
)

// Changes returns a count that rises with each change that is made through the mount, and with each open that makes MayBeMapped true.
func (fs *FS) Changes() uint64 { return fs.changeCount.Load() }

// Closing reports whether the mount has begun to refuse changes.
func (fs *FS) Closing() bool { return fs.closing.Load() }

// MayBeMapped reports whether a program can change a file with no request.
func (fs *FS) MayBeMapped() bool { return !fs.Closing() && len(fs.keeper.mappable()) > 0 }

// collectPatience is how long CollectMapped waits for the next page. No signal can end a
// program that waits for it, and the helper may have been stopped.
const collectPatience = 10 * time.Second

// CollectMapped returns once the kernel has handed over all that was written through mappings.
func (fs *FS) CollectMapped() {
	collected := make(chan struct{})
	go func(k *keeper) {
		defer close(collected)
		if !k.inotify.writeBack(k.mappable(), true) { // The helper may have been killed.
			k.inotify.writeBack(k.mappable(), true)
		}
	}(fs.keeper)
	for {
		before := fs.Changes()
		select {
		case <-collected:
			return
		case <-time.After(collectPatience):
			if fs.Changes() == before {
				fs.log.Warn("a syncfs has not waited for mapped pages", "error", errMapped)
				return
			}
		}
	}
}

// SyncAll makes durable all that a kill would keep. It makes no version, so a Driver may call it at any moment.
func (fs *FS) SyncAll() error {
	failed := fs.awaitLatest()
	fs.mu.Lock()
	unsaved := slices.DeleteFunc(fs.heldFiles(), func(f *openFile) bool { return !f.dirty && f.log == nil })
	runEnds := fs.latestAt.Add(runGap)
	fs.mu.Unlock()
	for _, f := range unsaved {
		time.Sleep(time.Until(runEnds)) // Until then a state is drafted as early.
		if err := fs.drafter.syncDraft(f); err != nil {
			fs.mu.Lock()
			f.failure = err
			fs.mu.Unlock()
			failed = err
		}
	}
	return cmp.Or(failed, fs.awaitLatest()) // One of them may have been saved meanwhile.
}

// HasFailed reports whether the device has stopped for a fault, as of its disk.
func (fs *FS) HasFailed() bool {
	err := fs.folder.Replica().Err()
	return err != nil && !errors.Is(err, replica.ErrClosed)
}

// syncDraft is called with no lock.
func (dr *drafter) syncDraft(f *openFile) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	dr.mu.Lock()
	withheld, unrecorded := f.savedByFolding(), f.recordedAt != f.changedAt
	dr.mu.Unlock()
	switch {
	case f.closed:
		return nil
	case withheld:
		_, err := dr.syncCommits(f)
		return err
	}
	if f.changes.behind || unrecorded && dr.appendDraft(f, dr.mayBeTorn(f)) != nil {
		return dr.writeDraft(f)
	} else if f.draft == nil || f.draft.Size() == 0 {
		return nil
	}
	defer dr.rest(f)
	return f.draft.Sync()
}
