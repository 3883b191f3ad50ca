package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

// A listing is the names in an open directory when reading it began. Offsets
// are indexes, so they hold while entries come and go. The kernel sends one
// request at a time for each open directory.
type listing struct {
	dir   *node
	names []string // nil until read
	// entries has what stood at names[2:], or at the first of those. It spares a
	// second lookup of each, for as long as the folder's count of changes is asOf.
	entries []folder.Entry
	asOf    uint64
	// outdated follows the last name, if a member may have had others.
	outdated error
}

func (b *browser) OpenDir(in Call, out *Opened) error {
	if err := b.awaitToOpen(in, func(context.Context) error { return nil }); err != nil {
		return err
	}
	n, err := b.enter(in.Node)
	if err != nil {
		return err
	}
	defer b.mu.Unlock()
	b.retries.end(in.Pid)
	if !n.permits(in, mayRead) {
		return syscall.EACCES
	}
	out.Handle = b.newID()
	b.listings[out.Handle] = &listing{dir: n}
	return nil
}

func (b *browser) ReleaseDir(fh uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.listings, fh)
}

// ReadDir offers an open directory's entries, from an offset on, until add refuses one.
func (b *browser) ReadDir(in ListCall, add func(DirEntry) bool) error {
	return b.list(in, func(_ *node, e DirEntry) bool { return add(e) })
}

// ReadDirPlus is ReadDir with a Lookup of each entry, into the place that add returns. Nil refuses it.
func (b *browser) ReadDirPlus(in ListCall, add func(DirEntry) *Entry) error {
	return b.list(in, func(n *node, e DirEntry) bool {
		entry := add(e)
		if entry != nil && n != nil {
			b.reveal(n, entry)
		}
		return entry != nil
	})
}

// unknownIno is what FUSE lists for a name that it has not looked up. Some C libraries skip a zero.
const unknownIno = 0xffffffff

// list offers entries until add refuses one. The node is nil for "." and "..", and for a name that the
// kernel must look up. A directory that a full disk keeps out of date gives what it has, and then fails, so
// that the user can find something to delete.
func (b *browser) list(in ListCall, add func(*node, DirEntry) bool) error {
	outdated := b.awaitReadyToList(in.Interrupted, in.Node)
	if outdated != nil && !errors.Is(outdated, replica.ErrStarved) {
		return outdated
	}
	dir, err := b.enter(in.Node)
	if err != nil {
		return err
	}
	defer b.mu.Unlock()
	l := b.listings[in.Handle]
	if in.Offset == 0 || l.names == nil {
		if err := b.snapshot(l, in.Pid); err != nil {
			return err
		}
		l.outdated = outdated
	}
	for i := in.Offset; i < uint64(len(l.names)); i++ {
		e := DirEntry{Name: l.names[i], Next: i + 1, Mode: syscall.S_IFDIR, Ino: dir.ino}
		if i < 2 {
			if i == 1 && dir.parent != nil {
				e.Ino = dir.parent.ino
			}
			if !add(nil, e) {
				break
			}
			continue
		}
		n, err := b.listed(l, i)
		if errors.Is(err, syscall.ENOENT) {
			continue
		} else if errors.Is(err, replica.ErrCatchingUp) { // The listing is sure of the name. Its lookup waits for the rest.
			if e.Mode, e.Ino = 0, unknownIno; !add(nil, e) {
				break
			}
			continue
		} else if err != nil {
			if i > in.Offset {
				break // the kernel must get the references already counted
			}
			return err
		}
		e.Mode, e.Ino = n.fileType(), n.ino
		vouched := n
		if outdated != nil {
			vouched = nil
		}
		added := add(vouched, e)
		if b.forget(n, 0); !added {
			break
		}
	}
	if in.Offset >= uint64(len(l.names)) {
		l.entries = nil
		return l.outdated
	}
	return nil
}

// listed returns the node at one of a listing's names.
func (b *browser) listed(l *listing, i uint64) (*node, error) {
	if l.asOf != b.notices.changes.Load() {
		l.entries = nil
	}
	if i-2 < uint64(len(l.entries)) && b.trusts(&l.entries[i-2]) {
		return b.childAs(l.dir, l.names[i], l.entries[i-2], nil)
	}
	return b.child(l.dir, l.names[i])
}

// trusts makes the check that a lookup makes and a listing does not: that no peer
// is about to replace e.
func (b *browser) trusts(e *folder.Entry) (sure bool) {
	if e.Version == nil || e.Ignored {
		return true
	}
	r := b.folder.Replica()
	_ = r.View(func(*folder.Tree) { sure = r.Doubt(e.Version) == nil }) // The lookup reports any failure.
	return sure
}

// snapshot fills l. It lets go of the lock meanwhile, since a directory may have any number of entries.
// A file that is held and not yet saved may be neither by then, so those are noted first.
func (b *browser) snapshot(l *listing, thread uint32) error {
	for {
		view, held, asOf := l.dir.dir.view, b.heldNames(l.dir), b.notices.changes.Load()
		b.mu.Unlock()
		entries, err := view.List(b.ctx, "")
		b.mu.Lock()
		halves := b.halvesIn(l.dir)
		b.mu.Unlock()
		entries = slices.DeleteFunc(entries, func(e folder.Entry) bool {
			return held[e.Name] || halves[e.Name] || e.IsDir() && hiddenFrom(thread, e.Name)
		})
		names := append(make([]string, 0, 2+len(entries)+len(held)), ".", "..")
		for i := range entries {
			names = append(names, entries[i].Name)
		}
		b.mu.Lock()
		if view != l.dir.dir.view { // see takeID
			continue
		} else if err == nil {
			l.names, l.entries, l.asOf = slices.AppendSeq(names, maps.Keys(held)), entries, asOf
		}
		return err
	}
}

// heldNames returns those in a directory that lead to a held file.
func (t *table) heldNames(dir *node) map[string]bool {
	names := map[string]bool{}
	for f := range t.held {
		for _, at := range f.node.spots() {
			if at.parent == dir && at.occupant() == f.node && f.node.held() {
				names[at.name] = true
			}
		}
	}
	return names
}
