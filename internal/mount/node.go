//go:build linux || darwin

package mount

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lockbox/internal/causal"
	"lockbox/internal/content"
	"lockbox/internal/files"
	"lockbox/internal/folder"
)

// A node is an inode that the kernel knows. It is in one of three states:
//
//	attached    its name leads to it
//	superseded  another version took the name; a save still goes there
//	unlinked    a program here removed it; it is never saved again
type node struct {
	id, ino uint64
	lookups uint64
	parent  *node
	name    string

	kind     folder.Kind
	unlinked bool
	marker   bool // see marker
	foreign  bool // its bytes were written on another device
	mode     uint32
	size     int64
	mtime    int64
	ctime    int64
	extra    *folder.Extra
	stored   version // zero until a new file is first saved

	// receipts are those of its last save, which a later fsync waits for.
	receipts []files.Receipt

	dir  *directory
	file *openFile // while it is open
}

type directory struct {
	id       folder.DirID
	view     *files.Folder
	children map[string]*node
	// shown says that a program has looked it up, and so may be watching it.
	shown bool
	model string // the name of a large file that a new one may be a copy of
}

// A version is as much of an Entry as says what a save replaces.
type version struct {
	place causal.Dot
	sum   [16]byte
	size  int64
}

func versionOf(e *folder.Entry) version { return version{e.Dot, e.Content.Sum, e.Content.Size} }

func (v version) exists() bool { return v.place.Seq != 0 }

func (v version) same(other version) bool { return v.sum == other.sum && v.size == other.size }

func (v version) sameBytes(e *folder.Entry) bool {
	return v.sum == e.Content.Sum && v.size == e.Content.Size
}

// base describes v as the file that a writer saw. A new file counts as an empty
// one, so that it is saved even if a directory has taken its name.
func (v version) base() *folder.Entry {
	return &folder.Entry{Dot: v.place, Meta: folder.Meta{Kind: folder.File, Content: content.Ref{Sum: v.sum, Size: v.size}}}
}

// inoOf gives an unchanged file the same inode number on every mount.
func inoOf(e *folder.Entry) uint64 {
	sum := sha256.Sum256(slices.Concat(e.Dir[:], e.File[:], e.Content.Sum[:], []byte(e.Target())))
	return binary.LittleEndian.Uint64(sum[:])>>1 | 2
}

// adopt takes e's attributes.
func (n *node) adopt(e *folder.Entry) {
	n.stored = versionOf(e)
	n.mode, n.size, n.mtime, n.ctime, n.extra = e.Mode, e.Size(), e.MTime, max(n.ctime, e.Time), e.Extra
}

// is reports whether e differs from n in attributes at most.
func (n *node) is(e *folder.Entry) bool {
	switch {
	case n.kind != e.Kind:
		return false
	case n.kind == folder.Dir:
		return n.dir.id == e.Dir
	case n.kind == folder.Symlink:
		return n.extra.Target == e.Target()
	}
	return n.stored.sameBytes(e)
}

func (n *node) attached() bool { return n.parent != nil && n.parent.dir.children[n.name] == n }

// dirty reports whether n has changes that are in no version yet.
func (n *node) dirty() bool { return n.file != nil && n.file.dirty }

func (n *node) detach() {
	if n.attached() {
		delete(n.parent.dir.children, n.name)
	}
}

func (n *node) touch(now int64) { n.mtime, n.ctime = now, now }
