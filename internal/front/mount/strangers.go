package mount

import (
	"errors"
	"maps"
	"math/big"
	"slices"
	"syscall"

	"lockbox/internal/rules/folder"
)

// maxGlimpses bounds those of one name, since nothing says when a stranger has ended. Older ones join a crowd.
const maxGlimpses = 16

// strangers catches the stale saves of programs that the device cannot see, as from a container.
// The kernel gives them all process id 0, so seen takes them for one. It tells them apart only
// when they close a file, by their lock owners, and a save may be made by then. So the version
// that a stranger replaces is remembered, and put back as a conflict copy.
//
// A later process may get an earlier one's lock owner, which risks only a conflict copy.
type strangers struct {
	*table
	seen     *seen
	glimpses map[nameHash][]glimpse // oldest first
	crowds   map[nameHash]*crowd
	taken    map[slot]*takenVersion
}

// A glimpse is the version that a stranger had when it last closed a file.
type glimpse struct {
	owner uint64
	version
}

// A crowd stands for any number of glimpses, in a fixed size. It may take a stranger for a stale one, but never the reverse.
type crowd struct {
	version
	// These have a bit for each owner that had that version, and for each that had another.
	latest, earlier big.Int
}

func crowdBit(owner uint64) int { return int(owner % 4096) } // The kernel has scrambled it.

func (c *crowd) add(g glimpse) {
	if !g.same(c.version) {
		c.earlier.Or(&c.earlier, &c.latest)
		c.latest.SetInt64(0)
		c.version = g.version
	}
	c.latest.SetBit(&c.latest, crowdBit(g.owner), 1)
}

// missed reports whether a stranger had another version than e when it last closed the file at a name.
func (s *strangers) missed(owner uint64, name nameHash, e *folder.Entry) bool {
	for _, g := range s.glimpses[name] {
		if g.owner == owner {
			return !g.sameBytes(e)
		}
	}
	c, bit := s.crowds[name], crowdBit(owner)
	return c != nil && (c.earlier.Bit(bit) == 1 || c.latest.Bit(bit) == 1 && !c.sameBytes(e))
}

// A takenVersion is another device's, which some stranger has emptied or taken from its name.
type takenVersion struct {
	folder.Entry
	at int64
	// unseen says that the one who saves there has turned out to know only an earlier one.
	unseen bool
}

// taking is called before a request that may empty the file at a name, or take it from there.
// With no name, it is about the node itself.
func (s *strangers) taking(in Call, id uint64, name string) {
	if in.Pid != 0 {
		return
	}
	n, err := s.enter(id)
	if err != nil {
		return
	}
	defer s.mu.Unlock()
	at, now := spot{n, name}, s.now()
	if name == "" {
		at = n.spot
	}
	if at.parent == nil || s.glimpses[at.slot().hash()] == nil {
		return
	}
	maps.DeleteFunc(s.taken, func(at slot, t *takenVersion) bool {
		dir := s.dirs[at.dir]
		return now-t.at > saveTime && (dir == nil || dir.dir.children[at.name] == nil || !dir.dir.children[at.name].held())
	})
	if n, e, _ := s.refresh(at.parent, at.name); n != nil && n.foreign && n.kind == folder.File && n.is(&e) && e.Version != nil {
		if _, caught := s.seen.behind(program{}, n); !caught {
			s.taken[at.slot()] = &takenVersion{Entry: e, at: now}
		}
	}
}

// closed is called after a stranger's close of a handle.
func (s *strangers) closed(h *handle, owner uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := h.file.node
	if h.writes {
		n.closer = owner
		s.settle(n)
	}
	if !h.appends && !n.dirty() {
		s.glimpse(owner, n)
	}
}

// renamed is called after a stranger has moved a file to a name.
func (s *strangers) renamed(id uint64, name string) {
	parent, err := s.enter(id)
	if err != nil {
		return
	}
	defer s.mu.Unlock()
	if n := parent.dir.children[name]; n != nil && n.closer != 0 {
		s.settle(n)
		s.glimpse(n.closer, n)
	}
}

// settle puts back the version that n has replaced, if its writer had not seen that.
func (s *strangers) settle(n *node) {
	t := s.taken[n.slot()]
	if t == nil {
		return
	}
	t.unseen = t.unseen || s.missed(n.closer, n.slot().hash(), &t.Entry)
	if n.dirty() {
		return
	}
	if delete(s.taken, n.slot()); t.unseen && !n.stored.sameBytes(&t.Entry) {
		if _, err := s.made(n.parent.dir.view.PutBehind(s.ctx, n.name, &t.Entry)); err != nil && !errors.Is(err, syscall.ENOENT) {
			s.log.Warn("a program has replaced a version that it had not seen, which is now only in history", "error", withoutName(err))
		}
	}
}

func (s *strangers) glimpse(owner uint64, n *node) {
	if n.unlinked || !n.stored.exists() {
		return
	}
	for _, at := range n.spots() {
		name := at.slot().hash()
		all := slices.DeleteFunc(s.glimpses[name], func(g glimpse) bool { return g.owner == owner })
		if len(all) >= maxGlimpses {
			if s.crowds[name] == nil {
				s.crowds[name] = &crowd{}
			}
			s.crowds[name].add(all[0])
			all = slices.Delete(all, 0, 1)
		}
		s.glimpses[name] = append(all, glimpse{owner, n.stored})
	}
}

// left is called after a stranger has taken a name from a file. Most are those of temporary
// files, which only their makers have seen, and whose glimpses must not pile up.
func (s *strangers) left(id uint64, name string) {
	parent, err := s.enter(id)
	if err != nil {
		return
	}
	defer s.mu.Unlock()
	if at := (spot{parent, name}).slot(); s.taken[at] == nil && len(s.glimpses[at.hash()]) == 1 {
		delete(s.glimpses, at.hash())
	}
}

func (fs *fileSystem) Flush(in CloseCall) error {
	var err error
	h := fs.handle(in.Handle)
	if h.writes {
		err = fs.opener.Flush(in)
	}
	if in.Pid == 0 {
		fs.strangers.closed(h, in.LockOwner)
	}
	return err
}

func (fs *fileSystem) Release(fh uint64) {
	h := fs.handle(fh)
	if fs.opener.Release(fh); h.writes && h.by[0] == 0 {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		fs.strangers.settle(h.file.node)
	}
}

func (fs *fileSystem) SetAttr(in AttrCall, out *Attr) error {
	if in.Size != nil && *in.Size == 0 {
		fs.strangers.taking(in.Call, in.Node, "")
	}
	return fs.attributes.SetAttr(in, out)
}

func (fs *fileSystem) Rename(in RenameCall, from, to string) error {
	fs.strangers.taking(in.Call, in.Node, from)
	fs.strangers.taking(in.Call, in.NewDir, to)
	err := fs.namer.Rename(in, from, to)
	if err == nil && in.Pid == 0 {
		fs.strangers.left(in.Node, from)
		fs.strangers.renamed(in.NewDir, to)
	}
	return err
}
