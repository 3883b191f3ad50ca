package mount

import (
	"syscall"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
)

// A changer applies changes to the bytes of open files.
type changer struct {
	*table
	seen *seen
}

// setID are the bits that a write by anyone but root clears.
const setID = syscall.S_ISUID | syscall.S_ISGID

// edit runs a change to a file's bytes.
func (ch *changer) edit(h *handle, change func(*content.Editor) error) error {
	return ch.editAs(h, false, change)
}

// editAs is edit for a change that may have been made through a mapping.
func (ch *changer) editAs(h *handle, mapped bool, change func(*content.Editor) error) error {
	f, n := h.file, h.file.node
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed || ch.closing.Load() {
		f.changes.cutOff = true
		return errStopped
	} else if ch.refuses(f, mapped) {
		return errLeaving
	}
	if f.saved {
		ch.rebase(f)
	}
	if f.editor == nil {
		lease, err := ch.leaseFor(f)
		if err != nil {
			return err
		}
		f.lease = lease.Until(ch.ctx)
		if f.base = (content.Ref{}); f.source != nil {
			f.base = f.source.Content
			f.source.Lend(f.lease)
		}
		f.editor = ch.folder.NewEditor(f.lease, f.base)
		f.inherited, f.draftSince = f.base.Size, time.Now() // It may have had a draft while it was empty.
	}
	f.saved = false
	before := f.editor.Changes()
	err := change(f.editor)
	ch.budget.count(f)
	if err != nil && f.editor.Changes() == before {
		return err // Saving the old bytes now would put them over any newer ones.
	}

	ch.mu.Lock()
	defer ch.mu.Unlock()
	n.size = f.editor.Size()
	ch.noteEdit(h)
	ch.seen.checkTallies(n)
	wasDirty, mtime := f.dirty, n.mtime
	n.touch(ch.now())
	if ch.setDirty(f, !n.unlinked); !wasDirty {
		f.firstChange, f.cleanMTime = f.changedAt, mtime
	}
	f.guarded = f.guarded && !ch.folder.Ignores(f.lease)
	f.writer, f.blind = h, f.blind || h.unread || h.reading != nil
	ch.findModel(f)
	f.sendAhead()
	if n.mode&setID != 0 && !ch.superuser {
		n.mode, f.modeSet = n.mode&^setID, true
		ch.notices.add(notice{inode: n.id})
	}
	if h.direct && f.handles > 1 {
		ch.notices.add(notice{inode: n.id, pages: true})
	}
	return err
}

func (ch *changer) leaseFor(f *openFile) (*replica.Lease, error) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if f.secret && f.source == nil {
		return ch.folder.IgnoredLease()
	}
	return f.node.parent.dir.view.LeaseFor(f.node.name, f.source), nil
}

// rebase lets go of the chunks that earlier saves needed, or a database that
// stays open would keep every version of itself from being collected.
func (ch *changer) rebase(f *openFile) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	n := f.node
	source, err := n.parent.dir.view.Open(ch.ctx, n.name)
	if err != nil {
		return // the editor will do
	}
	if !n.is(&source.Entry) {
		closeSource(source)
		return
	}
	f.drop()
	f.source = source
}

func (ch *changer) resize(interrupted <-chan struct{}, h *handle, size int64) error {
	if size > 0 {
		if err := ch.fetch(interrupted, h.file); err != nil {
			return err
		}
	}
	return ch.edit(h, func(e *content.Editor) error {
		f, was := h.file, e.Size()
		if err := f.applyBacklog(); err != nil {
			return err
		}
		if err := e.Truncate(size); err != nil {
			return err
		}
		if size == 0 && f.source != nil && !f.source.Local { // What follows must share no chunk that is not here.
			e.Close()
			f.editor, f.whole = ch.folder.NewEditor(f.lease, content.Ref{}), true
		}
		f.watch.Cut(size)
		f.inherited, h.written = min(f.inherited, size), h.written || size > 0
		if size <= f.changes.refusedAt { // Its program has taken the failed write back.
			f.changes.refused = nil
		}
		if size != was {
			f.changes.cleared(span{From: min(size, was), To: content.MaxSize})
			if size == 0 {
				f.changes.rewrite, f.changes.emptier, f.changes.emptierGone = true, h, false
			}
		}
		return nil
	})
}
