package mount

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"lockbox/internal/rules/folder"
)

// identities finds a file's node, whichever name leads to it, and numbers the nodes.
type identities struct {
	nodes map[uint64]*node
	// numbers has the inode number for each identity that has no node, where the two
	// differ. So a file that was changed here keeps its number while it is mounted.
	numbers  map[uint64]uint64
	numbered map[uint64]*node
}

// identityOf stands for a directory, or for a file with certain bytes. It is the
// inode number too, which so follows a file over renames and restarts.
// A conflict copy has its original's id, so its name counts too.
func identityOf(e *folder.Entry) uint64 {
	b := append(append(append(make([]byte, 0, 64), e.Dir[:]...), e.File[:]...), e.Content.Sum[:]...)
	if b = append(b, e.Target()...); e.ConflictOf != "" {
		b = append(append(b, e.Parent[:]...), e.Name...)
	}
	sum := sha256.Sum256(b)
	return inodeNumber(binary.LittleEndian.Uint64(sum[:]))
}

func inodeNumber(random uint64) uint64 { return random>>1 | 2 }

// identitiesOf returns those of e and of the files that are linked with it, in an order that they share.
func identitiesOf(e *folder.Entry) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if e.Links == nil {
			yield(identityOf(e))
			return
		}
		other := *e
		for _, name := range e.Links.Names {
			other.File = name.File
			if !yield(identityOf(&other)) {
				return
			}
		}
	}
}

func (ids *identities) find(e *folder.Entry) *node {
	for identity := range identitiesOf(e) {
		if n := ids.nodes[identity]; n != nil && n.mayBeLinked(e) && n.is(e) {
			return n
		}
	}
	return nil
}

// number gives a new node, which stands for e, its inode number. Linked names have the same one whichever
// is found first, and a name that has parted from them has another.
func (ids *identities) number(n *node, e *folder.Entry) {
	var kept, first uint64
	if n.identity != 0 {
		for identity := range identitiesOf(e) {
			kept, first = cmp.Or(kept, ids.numbers[identity]), cmp.Or(first, identity)
			delete(ids.numbers, identity)
		}
	}
	n.ino = cmp.Or(kept, first)
	if other := ids.numbered[n.ino]; n.ino == 0 || other != nil && other.attached() && other.fileID != n.fileID {
		n.ino = inodeNumber(rand.Uint64())
	}
	ids.numbered[n.ino] = n
}

// settle records that n holds e's bytes.
func (ids *identities) settle(n *node, e *folder.Entry) {
	n.stored, n.fileID, n.links, n.private = versionOf(e), e.File, linksOf(e), e.Ignored
	n.linked = e.Links
	if !n.stored.exists() && !e.IsDir() {
		return
	}
	identity := identityOf(e)
	if n.identity != identity && n.identity != 0 {
		if ids.drop(n); n.ino == n.identity {
			ids.numbers[n.identity] = inodeNumber(rand.Uint64()) // in case those bytes return
		}
	}
	if n.identity = identity; !e.IsDir() {
		ids.nodes[identity] = n
	}
}

// drop reports whether n was the node of its identity.
func (ids *identities) drop(n *node) bool {
	if ids.nodes[n.identity] != n {
		return false
	}
	delete(ids.nodes, n.identity)
	return true
}

func (ids *identities) forget(n *node) {
	if ids.numbered[n.ino] == n {
		delete(ids.numbered, n.ino)
	}
	if ids.drop(n) && n.ino != n.identity {
		ids.numbers[n.identity] = n.ino
	}
}

// namesOf returns those that n's file has now, even if it has been renamed over another. The
// caller's next step meets any error.
func (t *table) namesOf(n *node) []folder.Link {
	names, err := t.folder.NamesOf(t.ctx, n.fileID)
	if names != nil || err != nil {
		return names
	}
	if heir := t.heirOf(n); heir != (folder.FileID{}) {
		names, _ = t.folder.NamesOf(t.ctx, heir)
	}
	if len(names) > 0 && folder.IsBackupOf(names[0], folder.Link{Parent: n.parent.dir.id, Name: n.name}) {
		if _, err := n.parent.dir.view.Stat(t.ctx, n.name); err == nil { // An editor has only set it aside.
			return nil
		}
	}
	return names
}

// An heir is the file that a version has been renamed over.
type heir struct {
	of   version
	file folder.FileID
}

// heirOf returns the file that n's has been renamed over, or else zero. An open file remembers
// that, since history may forget it before the next save.
func (t *table) heirOf(n *node) folder.FileID {
	file, _ := t.folder.HeirOf(t.ctx, n.fileID) // The caller's next step meets any error.
	if f := n.file; f != nil && file != (folder.FileID{}) {
		f.heir = heir{n.stored, file}
	} else if f != nil && f.heir.of == n.stored {
		return f.heir.file
	}
	return file
}

// elsewhere returns the name of n's file, if it has left n's own and has n's bytes.
func (t *table) elsewhere(n *node) (at slot, ok bool) {
	has := func(at slot) bool {
		e, err := t.folder.In(at.dir).Stat(t.ctx, at.name)
		return err == nil && n.is(&e)
	}
	if !n.stored.exists() || has(n.slot()) {
		return n.slot(), false
	}
	var names []folder.Link
	if n.dir == nil {
		names = t.namesOf(n)
	} else if e, err := n.dir.view.Stat(t.ctx, ""); err == nil {
		names = e.Names()
	}
	for _, l := range names {
		if at := (slot{l.Parent, l.Name}); has(at) {
			return at, true
		}
	}
	return n.slot(), false
}

// destination returns the name under which n is saved, and whether that is not its own. A
// file that has been renamed elsewhere is followed even if it has other bytes there, which
// makes a conflict under the new name.
func (t *table) destination(n *node) (at slot, moved bool) {
	if at, moved = t.whereabouts(n); folder.IsThrowawayOf(at.name, n.name) {
		return n.slot(), false
	}
	return at, moved
}

func (t *table) whereabouts(n *node) (at slot, moved bool) {
	own := n.slot()
	if at, moved = t.elsewhere(n); moved || !n.stored.exists() || folder.LooksLikeCopy(own.name) {
		return at, moved
	}
	there, err := t.folder.In(own.dir).Stat(t.ctx, own.name)
	if err == nil && (n.is(&there) || there.File == n.fileID) {
		return own, false
	}
	names := t.namesOf(n)
	// A file that has been set aside, as a log is, has left its id to the one that took its name.
	if len(names) == 0 || t.among(n, names) || err == nil && folder.IsBackupOf(folder.Link{Parent: own.dir, Name: own.name}, names[0]) {
		return own, false
	}
	return slot{names[0].Parent, names[0].Name}, true
}

// among reports whether n's own name is one of some names.
func (t *table) among(n *node, names []folder.Link) bool {
	return slices.ContainsFunc(names, func(l folder.Link) bool {
		return l.Name == n.name && (l.Parent == n.parent.dir.id || t.dirNode(l.Parent) == n.parent)
	})
}

// disown records that a program here has taken a name from n. If the file has
// others, what is still written to it goes there.
func (t *table) disown(n *node, at spot) {
	if t.detach(n, at); n.linked != nil && !n.attached() {
		t.findOtherName(n, at)
	}
	if !n.attached() {
		t.unlink(n)
		return
	}
	n.ctime, n.unlinkedAt = t.now(), time.Now()
	if !n.stored.exists() { // The folder has none of its names to count.
		n.links = uint16(len(n.spots()))
	}
	t.chooseName(n)
	t.recheck(n.spot)
}

// dirNode returns a directory's node, though the kernel may not know it, or nil.
func (t *table) dirNode(id folder.DirID) *node {
	e, err := t.folder.In(id).Stat(t.ctx, "")
	if n := t.dirs[e.Dir]; err == nil && n != nil {
		return n
	} else if err != nil {
		return nil
	}
	if parent := t.dirNode(e.Parent); parent != nil {
		if n, err := t.child(parent, e.Name); err == nil && n.dir != nil {
			return n
		}
	}
	return nil
}
