package mount

import (
	"lockbox/internal/rules/content"
	"lockbox/internal/shell/drafts"
)

// The editor stores what a program writes long before the file is saved. So that a long download or copy does not
// take twice its room, its draft starts again now and then from a reference to that.
const (
	// A synced draft does so once it has a sixteenth of what has been written, within minOffload and bulkBurst.
	minOffload = 8 << 20
	// lookStep is how much a draft grows before that is worked out again.
	lookStep = 1 << 20
)

func (f *openFile) mayOffload() bool { return len(f.backlog) == 0 && f.reserved == 0 }

// outgrowsDraft reports whether f's synced draft should give way to the store. Only new ranges count, or a file
// that is overwritten for ever would fill the store. A database's draft may need its pages. It is called with f's lock.
func (dr *drafter) outgrowsDraft(f *openFile) bool {
	if !f.mayOffload() || !f.editor.IsDense() {
		return false
	}
	size := f.changes.size()
	enough := size-f.changes.offloaded >= min(max(size/16, minOffload), bulkBurst)
	// A draft that is written anew would get all that it has once given up.
	again := f.changes.offloaded > 0 && (!f.draft.Whole() || !f.draft.Durable())
	return (enough || again) && !dr.isBare(f) && !f.isDatabase()
}

// offload makes f's bytes durable in the store, and has its draft restart from them.
func (f *openFile) offload(state *drafts.State, restart func(*drafts.State, content.Ref) error) error {
	stored, err := f.editor.Snapshot()
	if err != nil {
		return err
	} else if err := f.lease.Sync(); err != nil {
		return err
	} else if err := restart(state, stored); err != nil {
		return err
	}
	f.changes.offloaded = f.changes.size()
	return nil
}

// leaveOffloaded keeps the content that f's draft rests on for the rest of this run, which may outlast the mount.
// The next start finds the draft before it collects anything. It is called with f's lock, before f is closed.
func (dr *drafter) leaveOffloaded(f *openFile) {
	if f.draft != nil && f.lease != nil && f.draft.Stored().Stored() {
		dr.folder.LeaseOn(dr.folder.Ignores(f.lease)).Pin(f.draft.Stored())
	}
}
