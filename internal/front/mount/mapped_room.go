package mount

import (
	"path/filepath"
	"syscall"

	"lockbox/internal/base/disk"
)

// A program that closes a file can go on writing through a mapping. Those writes reach the mount only when no
// call is left to fail. So the close sets room aside in the file's draft for all the mapped pages, or else fails.

// mappedAtClose returns how much of a file a thread that closes it can still write.
func (o *opener) mappedAtClose(h *handle, thread uint32) int64 {
	if closer := o.seen.closerOf(thread); h.mappable && closer.is(h.by[0]) {
		return mappedForWriting(closer.id(), h.file.node.ino)
	}
	return 0
}

// reserve keeps room for so many mapped bytes, for as long as f may be mapped. It is called with f's lock.
func (dr *drafter) reserve(f *openFile, mapped int64) error {
	const slack = 256 << 10
	if mapped = min(mapped, f.contents().Size()); dr.sealer == nil || mapped == 0 {
		return nil
	}
	roomFor := func(n int64) int64 { return n + n/8 } // Each page may come with a state of its own.
	if free, total, err := disk.Dir(dr.home).Space(); err == nil && total > 0 && mapped > f.reserved && free < roomFor(mapped-f.reserved)+slack {
		return syscall.ENOSPC // To try would fill the disk for a moment.
	}
	dr.begin(f)
	defer dr.rest(f)
	mapped = max(mapped, f.reserved)
	err := f.draft.Reserve(func(name string, end int64) error {
		return setAside(filepath.Join(dr.home, name), end, roomFor(mapped)+slack)
	})
	if err == nil {
		f.reserved = mapped
	}
	return err
}

// reserveState makes sure that f's draft can take a change that has no bytes. It is called with no lock.
func (dr *drafter) reserveState(f *openFile) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	dr.mu.Lock()
	n := f.node
	needless, room := n.unlinked || n.withheld() || f.unitHold != nil && n.isScratch(), 1024+2*len(n.path())
	for name, value := range n.xattrs() {
		room += len(name) + len(value) + 16
	}
	dr.mu.Unlock()
	if needless || f.closed || dr.sealer == nil {
		return nil
	} else if c := &f.changes; c.behind || len(c.fresh) > 0 || f.draft != nil && f.draft.Damaged() {
		if err := dr.writeDraft(f); err != nil {
			return err
		}
	}
	dr.begin(f)
	defer dr.rest(f)
	return f.draft.Reserve(func(name string, end int64) error { return setAside(filepath.Join(dr.home, name), end, int64(room)) })
}

// renew makes up for the room that f's draft has used or given up.
func (dr *drafter) renew(f *openFile) {
	_ = dr.reserve(f, f.reserved) // No call is left to fail. `status` names a file whose pages find no room.
}

// withBacklog reads an open file's editor, and the pages that wait for it. It needs the file's lock.
type withBacklog struct{ *openFile }

func (f withBacklog) ReadAt(p []byte, off int64) (int, error) {
	n, err := f.editor.ReadAt(p, off)
	f.overlayBacklog(p[:n], off)
	return n, err
}
