//go:build linux || darwin

package mount

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/folder"
	"lockbox/internal/pace"
)

// held reports whether n is open for writing or has unsaved changes. Its name
// then leads to it, whatever arrives from other devices.
func (n *node) held() bool { return n.file != nil && (n.file.dirty || n.file.writers > 0) }

func (fs *fileSystem) hold(f *openFile) {
	fs.held[f] = struct{}{}
	if !fs.keeping {
		fs.keeping = true
		pace.Poke(fs.wakeKeeper)
	}
}

// heldFiles returns them in the order of their last writes.
func (fs *fileSystem) heldFiles() []*openFile {
	return slices.SortedFunc(maps.Keys(fs.held), func(a, b *openFile) int { return cmp.Compare(a.changedAt, b.changedAt) })
}

// holdsIn reports whether n is a directory with a file that the folder may not know of.
func (fs *fileSystem) holdsIn(n *node) bool {
	if n == nil || n.dir == nil {
		return false
	}
	for f := range fs.held {
		if f.node.parent == n && f.node.attached() {
			return true
		}
	}
	return false
}

// letGo frees as much of f as nothing needs any more. It is called with f's lock.
func (fs *fileSystem) letGo(f *openFile) {
	fs.mu.Lock()
	n, saved, idle := f.node, !f.dirty, !f.dirty && f.handles == 0
	if _, was := fs.held[f]; was && saved && f.writers == 0 {
		if delete(fs.held, f); f.masks {
			f.masks = false
			fs.recheck(n.parent, n.name)
			fs.notices.changed(n.parent.dir.id, n.name)
		}
	}
	switch {
	case idle && n.file == f:
		n.file = nil
		for _, kept := range f.kept {
			fs.forget(kept, 1)
		}
		f.kept = nil
	case !saved && f.handles == 0 && f.kept == nil:
		// The kernel may now forget the file, which exists nowhere else.
		f.kept = []*node{n, n.parent}
		n.lookups++
		n.parent.lookups++
	}
	fs.mu.Unlock()
	if saved {
		fs.dropDraft(f)
	}
	if idle {
		f.close()
	}
}

// overtaken reports whether n has kept its name from a version or a deletion
// that came from elsewhere.
func (fs *fileSystem) overtaken(n *node) bool {
	if n == nil || !n.held() || !n.attached() || !n.stored.exists() {
		return false
	}
	e, err := n.parent.dir.view.Stat(fs.ctx, n.name)
	return (err == nil || errors.Is(err, syscall.ENOENT)) && !n.is(&e)
}

// logSuffixes name the files that a database keeps beside itself, and replays
// into whatever file has its name.
var logSuffixes = [...]string{"-wal", "-shm", "-journal", ".wal"}

// overtakenDatabase returns the overtaken file, if any, whose log has this name.
func (fs *fileSystem) overtakenDatabase(parent *node, name string) *node {
	for _, suffix := range logSuffixes {
		if db, ok := strings.CutSuffix(name, suffix); ok && fs.overtaken(parent.dir.children[db]) {
			return parent.dir.children[db]
		}
	}
	return nil
}

// reclaim saves an overtaken file as it stands, so that the folder has it under
// its name and the other version beside it. It is called with no lock of n's.
func (fs *fileSystem) reclaim(find func() *node) error {
	fs.mu.Lock()
	n := find()
	if n == nil {
		fs.mu.Unlock()
		return nil
	}
	f := n.file
	fs.setDirty(f, true)
	fs.mu.Unlock()
	return fs.save(f)
}

// path is n's, as programs here see it.
func (n *node) path() string {
	var names []string
	// Directories that have moved may form a ring until the kernel looks again.
	for ; n.parent != nil && len(names) <= 2*folder.MaxDepth; n = n.parent {
		names = append(names, n.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// checkLimits refuses a new file at once, if its first save would be refused.
func (n *node) checkLimits(name string) error {
	path := strings.TrimPrefix(n.path()+"/"+name, "/")
	if len(path) > folder.MaxPath || strings.Count(path, "/") >= folder.MaxDepth {
		return folder.ErrPathTooLong
	}
	return nil
}
