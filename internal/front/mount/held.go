package mount

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
)

// held reports whether n is open for writing or has unsaved changes. Its name
// then leads to it, whatever arrives from other devices.
func (n *node) held() bool { return n.file != nil && (n.file.dirty || n.file.writers > 0) }

// withheld reports whether n's bytes are not to be saved or drafted as they are.
func (n *node) withheld() bool { return n.file.savedByFolding() }

func (t *table) hold(f *openFile) {
	t.held[f] = struct{}{}
	f.holdUnit()
	t.wake()
}

// regainName is called as n is opened for writing by its name. What has taken that from
// elsewhere during the call is treated as if it came a moment later.
func (t *table) regainName(n *node) {
	if other := n.occupant(); other != n && !n.unlinked && (other == nil || !other.held()) {
		t.attach(n, n.spot)
		n.file.masks = true
	}
}

func (t *table) wake() {
	if !t.keeping {
		t.keeping = true
		pace.Poke(t.wakeKeeper)
	}
}

// heldFiles returns them in the order of their last writes.
func (t *table) heldFiles() []*openFile {
	return slices.SortedFunc(maps.Keys(t.held), byLastWrite)
}

func byLastWrite(a, b *openFile) int { return cmp.Compare(a.changedAt, b.changedAt) }

// holdsIn reports whether n is a directory with a file that the folder may not know of.
func (t *table) holdsIn(n *node) bool {
	if n == nil || n.dir == nil {
		return false
	}
	for f := range t.held {
		if f.node.parent == n && f.node.attached() {
			return true
		}
	}
	return false
}

// overtaken reports whether n has kept its name from a version or a deletion
// that came from elsewhere.
func (t *table) overtaken(n *node) bool {
	if n == nil || !n.held() || !n.attached() || !n.stored.exists() {
		return false
	}
	e, err := n.parent.dir.view.Stat(t.ctx, n.name)
	return (err == nil || errors.Is(err, syscall.ENOENT)) && !n.is(&e)
}

// path is n's, as programs here see it.
func (n *node) path() string {
	var names []string
	for n := range n.lineage {
		names = append(names, n.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// lineage yields n and the directories above it, apart from the root.
func (n *node) lineage(yield func(*node) bool) {
	// Directories that have moved may form a ring until the kernel looks again.
	for depth := 0; n.parent != nil && depth <= 2*folder.MaxDepth && yield(n); depth++ {
		n = n.parent
	}
}

// checkLimits refuses a new file at once, if its first save would be refused.
func (n *node) checkLimits(name string) error {
	path := strings.TrimPrefix(n.path()+"/"+name, "/")
	if len(path) > folder.MaxPath || strings.Count(path, "/") >= folder.MaxDepth {
		return folder.ErrPathTooLong
	}
	return nil
}

func (t *table) setDirty(f *openFile, dirty bool) {
	if !dirty {
		f.dirty, f.failure, f.blind, f.modeSet, f.xattrsSet = false, nil, false, false, false
		return
	}
	t.changeCount.Add(1)
	if f.changedAt = t.newID(); !f.dirty {
		f.dirty, f.dirtySince = true, time.Now()
		t.hold(f)
	}
}
