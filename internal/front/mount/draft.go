package mount

import (
	"crypto/cipher"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/drafts"
)

// A program that adds more than bulkBurst to a file between two ticks is copying. Its
// draft waits for a pause, or every byte would be written to the disk twice.
const bulkBurst = 64 << 20

// A drafter keeps the drafts of the files that cannot be shown to other devices yet.
type drafter struct {
	*table
	sealer cipher.AEAD // nil if nothing outlasts the mount
}

// writeDraft brings f's draft up to date. It is called with f's lock.
func (dr *drafter) writeDraft(f *openFile) error {
	c := &f.changes
	if dr.sealer == nil || f.editor == nil {
		return nil
	}
	if err := f.applyBacklog(); err != nil {
		return err
	}
	if f.draft == nil {
		f.draft = drafts.New(disk.Dir(dr.home), dr.sealer)
	}
	dr.mu.Lock()
	n, changedAt := f.node, f.changedAt
	state := drafts.State{
		Dir: n.parent.dir.id, Name: n.name, Path: n.path(), File: n.fileID,
		Base: f.base, Size: f.editor.Size(), MTime: n.mtime, Mode: n.mode, Xattrs: n.xattrs(),
		ModeSet: f.modeSet, XattrsSet: f.xattrsSet, Rewrite: c.rewrite || f.stale != nil, Ignored: dr.folder.Ignores(f.lease),
	}
	if f.base.Size == 0 && n.parent.dir.view.Awaits(n.name) { // It is only held. After a crash the rules decide.
		state.Ignored = false
	}
	dr.mu.Unlock()
	if f.draft.Whole() && c.draftedAt == changedAt {
		return nil
	} else if folder.LooksLikeCopy(state.Name) { // It has the id of the file that it is a copy of.
		state.File = folder.FileID{}
	}
	c.written, c.fresh = mergeSpans(c.written), mergeSpans(c.fresh)
	err := f.draft.Write(&state, f.editor, drafts.Changes{Clears: c.clears, Written: c.written}, drafts.Changes{Clears: c.clears[c.draftedClears:], Written: c.fresh})
	if err == nil {
		c.fresh, c.draftedClears, c.draftedAt = nil, len(c.clears), changedAt
	}
	return err
}

// dropDraft removes f's draft, once the version that outdates it is on the disk.
func (dr *drafter) dropDraft(f *openFile) {
	if f.draft == nil {
		return
	}
	dr.mu.Lock()
	receipts := f.node.receipts
	dr.mu.Unlock()
	if dr.awaitDisk(receipts) == nil {
		f.draft.Remove()
	}
	f.draft = nil
}
