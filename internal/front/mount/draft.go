package mount

import (
	"cmp"
	"crypto/cipher"
	"slices"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/shell/files"
)

// A program that adds more than bulkBurst to a file between two ticks is copying. Its
// draft waits for a pause, or every byte would be written to the disk twice.
const bulkBurst = 64 << 20

// maxThrough bounds what is drafted at once between two ticks. Each write counts as a page at least.
const maxThrough = 4 << 20

// A file that is saved within briefDraft of its first write was not being kept open. Its save does not wait for the disk.
const briefDraft = 20 * time.Millisecond

// Changes within runGap of each other are a run. Even asking whether one is durable would hurry the disk.
const runGap = 2 * time.Millisecond

// A drafter keeps the drafts of the files that cannot be shown to other devices yet.
type drafter struct {
	*table
	sealer cipher.AEAD // nil if nothing outlasts the mount
}

// stateOf describes f, and returns its changedAt.
func (dr *drafter) stateOf(f *openFile) (*drafts.State, uint64) {
	c := &f.changes
	dr.mu.Lock()
	defer dr.mu.Unlock()
	n := f.node
	state := drafts.State{
		Dir: n.parent.dir.id, Name: n.name, Path: n.path(), File: n.fileID,
		Base: f.base, Size: f.contents().Size(), MTime: n.mtime, Mode: n.mode, Xattrs: n.xattrs(),
		ModeSet: f.modeSet, XattrsSet: f.xattrsSet, Rewrite: c.rewrite || f.blind && c.overwrites(),
		Ignored: dr.folder.Ignores(cmp.Or(f.lease, f.source.Lease())), Unless: c.unless,
	}
	if folder.LooksLikeCopy(state.Name) { // It has the id of the file that it is a copy of.
		state.File = folder.FileID{}
	}
	return &state, f.changedAt
}

func (dr *drafter) begin(f *openFile) {
	if f.draft == nil {
		f.draft, f.draftSince = drafts.New(disk.Dir(dr.home), dr.sealer), time.Now()
	}
}

// writeDraft brings f's draft up to date, on the disk. It is called with f's lock.
func (dr *drafter) writeDraft(f *openFile) error {
	c := &f.changes
	if dr.sealer == nil || f.editor == nil {
		return nil
	}
	if err := f.applyBacklog(); err != nil {
		return err
	}
	dr.begin(f)
	state, changedAt := dr.stateOf(f)
	torn := dr.mayBeTorn(f)
	if f.draft.Whole() && c.draftedAt == changedAt && c.draftedTorn == torn {
		return nil
	}
	state.Rewrite = state.Rewrite || torn
	c.written = mergeSpans(c.written)
	err := f.draft.Write(state, f.editor, drafts.Changes{Clears: c.clears, Written: c.written}, c.undrafted())
	if err == nil {
		c.fresh, c.draftedClears, c.draftedAt = nil, len(c.clears), changedAt
		c.draftedTorn = torn
		dr.recorded(f, changedAt)
	}
	return err
}

func (c *changes) undrafted() drafts.Changes {
	c.fresh = mergeSpans(c.fresh)
	return drafts.Changes{Clears: c.clears[c.draftedClears:], Written: c.fresh}
}

func (c *changes) undraftedBytes() (bytes int64) {
	for _, s := range c.fresh {
		bytes += s.To - s.From
	}
	return bytes
}

// writeThrough adds a write to f's draft before its program has the answer. The kernel never tells
// the mount of sync(2), but it then writes out the draft. It is called with no lock.
func (dr *drafter) writeThrough(f *openFile, size int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := &f.changes
	c.through += max(size, 4096)
	if dr.sealer == nil || f.editor == nil || c.through > maxThrough || len(f.backlog) > 0 {
		return
	}
	dr.mu.Lock()
	withheld, aside, inUnit := f.node.withheld(), c.rewrite || !f.node.stored.exists(), f.unitHold != nil
	dr.mu.Unlock()
	// A unit's program syncs what it needs, and would trip over its own half-made files.
	if withheld || aside && (inUnit || c.undraftedBytes() > maxThrough) || !dr.mayWriteThrough(f, aside) || dr.isBare(f) {
		return
	}
	dr.begin(f)
	state, changedAt := dr.stateOf(f)
	if f.draft.Append(state, f.editor, c.undrafted()) == nil { // Otherwise the keeper meets the failure.
		if c.fresh, c.draftedClears = nil, len(c.clears); !aside {
			dr.recorded(f, changedAt)
		}
	}
}

// mayWriteThrough leaves out a write that would outlast an earlier change, after a kill. So a rapid
// run of saves pays nothing. aside says that its draft would be recovered under another name.
func (dr *drafter) mayWriteThrough(f *openFile, aside bool) bool {
	dr.mu.Lock()
	may := f.dirty && time.Since(dr.latestAt) > runGap
	may = may && (aside || f.node.stored.exists() && !dr.overtakes(f))
	latest := slices.Clone(dr.latest)
	dr.mu.Unlock()
	if !may {
		return false
	}
	_, err := dr.folder.Wait(dr.noWait, files.Result{Receipts: latest}, replica.Saved, 0)
	return err == nil
}

// overtakes reports whether f's writer has an earlier write to another open file, which is in no draft.
func (dr *drafter) overtakes(f *openFile) bool {
	for other := range dr.held {
		unrecorded := other != f && other.dirty && other.recordedAt != other.changedAt && !other.node.withheld()
		if unrecorded && other.node.lastWriter == f.node.lastWriter {
			return true
		}
	}
	return false
}

func (dr *drafter) recorded(f *openFile, changedAt uint64) {
	dr.mu.Lock()
	defer dr.mu.Unlock()
	f.recordedAt = changedAt
}

// dropDraft removes f's draft, once the version that outdates it is on the disk.
func (dr *drafter) dropDraft(f *openFile) {
	if f.draft == nil {
		return
	}
	dr.mu.Lock()
	receipts := f.node.receipts
	dr.mu.Unlock()
	if brief := !f.draft.Durable() && time.Since(f.draftSince) < briefDraft; brief || dr.awaitDisk(receipts) == nil {
		f.draft.Remove()
	}
	f.draft = nil
}
