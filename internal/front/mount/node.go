package mount

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/localname"
	"lockbox/internal/shell/files"
)

// A node is an inode that the kernel knows. It is in one of three states:
//
//	attached    its name leads to it, as do its aliases
//	superseded  another version took its last name; a save still goes there
//	unlinked    a program here removed its last name; it is never saved again
type node struct {
	id, ino uint64
	lookups uint64
	spot
	aliases []spot // the further names that the kernel has found it by

	// linked is set if it has hard links, and opened then has the names that it was last opened by for writing.
	linked *folder.Links
	opened []spot
	loan   *loan
	// unlinkedAt is when a program here last took one of its several names.
	unlinkedAt time.Time

	fileID   folder.FileID
	identity uint64 // see identityOf; zero until it is saved

	maker      life // the process that created it, if that was in this run
	lastWriter life // the process that last changed its bytes
	// writer is the process that made its last save, if that was in this run and it knew all those bytes.
	// writtenAt is the file's changedAt then.
	writer    life
	writtenAt uint64
	// shedAt is when a change from elsewhere last took a name from it, if it is a directory or has another.
	shedAt time.Time
	lost   spot // the last name that such a change took

	kind     folder.Kind
	unlinked bool
	marker   bool // see marker
	foreign  bool // another device wrote its bytes, or gave them their name
	isFirst  bool // history has been found to have no other version
	private  bool // it is ignored, or waits for its maker's rules
	refused  bool // a write to it has failed, and the kernel may have cached those bytes
	links    uint16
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
	// unclosed has its handles for writing that their programs have yet to close. Unlike a release, a close is heard of at once.
	unclosed []*handle
}

// A spot is a name in a directory that has a node.
type spot struct {
	parent *node
	name   string
}

func (at spot) slot() slot { return slot{at.parent.dir.id, at.name} }

func (at spot) occupant() *node { return at.parent.dir.children[at.name] }

type directory struct {
	id       folder.DirID
	view     *files.Folder
	children map[string]*node
	// left has the names that directories have lost, until the notifier has looked at them.
	left map[string]bool
	// shown says that a program has looked it up, and so may be watching it.
	shown bool
	// entered says that a program may have it, or one below it, as its working directory.
	entered bool
	local   *localname.Dir // nil until a Driver asks for local names
	model   string         // the name of a large file that a new one may be a copy of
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

// is reports whether e differs from n in attributes at most. A file with one name
// may change its id unnoticed, as an editor's backup does, and any gets a new one as it is sent.
func (n *node) is(e *folder.Entry) bool {
	switch {
	case n.kind != e.Kind:
		return false
	case n.kind == folder.Dir:
		return n.dir.id == e.Dir
	case !n.mayBeLinked(e) && n.private == e.Ignored && (n.links > 1 || len(n.aliases) > 0 || linksOf(e) > 1):
		return false
	case n.kind == folder.Symlink:
		return n.extra.Target == e.Target()
	}
	return n.stored.sameBytes(e)
}

// shows reports whether n has all of e's attributes. A merge changes those without a new version.
func (n *node) shows(e *folder.Entry) bool {
	return n.stored.place == e.Dot && n.links == linksOf(e) && n.hasAttrs(e) && (n.dir != nil || n.mtime == e.MTime)
}

func (n *node) hasAttrs(e *folder.Entry) bool {
	return n.mode == e.Mode && maps.EqualFunc(n.xattrs(), e.Xattrs(), bytes.Equal)
}

func linksOf(e *folder.Entry) uint16 { return uint16(e.Links.Count()) }

// spots returns its name, or the last that it had, and its aliases.
func (n *node) spots() []spot { return append([]spot{n.spot}, n.aliases...) }

// prefer makes at its name, if that is an alias.
func (n *node) prefer(at spot) {
	if i := slices.Index(n.aliases, at); i >= 0 {
		n.spot, n.aliases[i] = at, n.spot
	}
}

func (n *node) attached() bool { return n.parent != nil && n.occupant() == n }

// dirty reports whether n has changes that are in no version yet.
func (n *node) dirty() bool { return n.file != nil && n.file.dirty }

func (n *node) touch(now int64) { n.mtime, n.ctime = now, now }
