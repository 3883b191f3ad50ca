package mount

import (
	"slices"
	"time"
)

// Changes returns a count that rises with each change that is made through the mount.
func (fs *FS) Changes() uint64 { return fs.changeCount.Load() }

// SyncAll makes durable all that a kill would keep. It makes no version, so a Driver may call it at any moment.
func (fs *FS) SyncAll() {
	_ = fs.awaitLatest() // A disk that fails stops the device.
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
		}
	}
	_ = fs.awaitLatest() // One of them may have been saved meanwhile.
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
	case unrecorded:
		dr.appendDraft(f, dr.mayBeTorn(f))
	}
	if f.changes.behind {
		return dr.writeDraft(f)
	} else if f.draft == nil || f.draft.Size() == 0 {
		return nil
	}
	return f.draft.Sync()
}
