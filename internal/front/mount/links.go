package mount

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// Each name of a hard link is a file of its own in the folder. One node serves them all. It stands for
// the file at its own name, and keeps an alias for as long as the file there is linked with that.

func (nm *namer) Link(in LinkCall, name string, out *Entry) error {
	if nm.linkUnfinished(in, name, out) {
		return nil
	} else if _, err := nm.saveFirst(in.Pid, in.Source, func() bool { return true }, func(n *node) *node { return n }); err != nil {
		return err
	}
	release, err := nm.fetchToLink(in)
	defer release()
	if err != nil && !errors.Is(err, replica.ErrNotHere) { // A file can be linked without its bytes.
		return err
	}
	return nm.changeIn(in.Call, name, func(parent *node) error {
		if log := nm.nodes[in.Source]; log.asLog() != nil {
			return nm.linkLog(log, spot{parent, name}, out)
		}
		nm.linkedAt = time.Now()
		n, err := nm.linkSource(nm.nodes[in.Source])
		if err != nil {
			return err
		}
		defer nm.forget(n, 0)
		by := nm.seen.programs.of(in.Pid)
		if err := nm.seen.claim(by[0], spot{parent, name}, n.asSave()); err != nil {
			return err
		}
		from, _ := nm.elsewhere(n)
		opts := files.LinkOptions{To: &parent.dir.id, Ended: by.exited}
		e, err := nm.made(nm.folder.In(from.dir).By(by.writer()).Link(nm.ctx, from.name, name, opts))
		if err != nil {
			return err
		}
		made := nm.place(parent, name, e)
		made.ctime = nm.now()
		if made != n {
			made.loan = &loan{ino: n.ino, thread: in.Pid, since: time.Now()}
		}
		for _, key := range (spot{parent, name}).keys() {
			nm.seen.opened.replace(key, nil)
		}
		nm.reveal(made, out)
		return nil
	})
}

// fetchToLink has a file's bytes here until release is called, since its new name is a save.
func (nm *namer) fetchToLink(in LinkCall) (release func(), _ error) {
	n, err := nm.enter(in.Source)
	if err != nil {
		return func() {}, err
	}
	view, name := n.parent.dir.view, n.name
	nm.mu.Unlock()
	source, _ := view.Open(nm.ctx, name) // It has no bytes, or the link will say what is wrong.
	if source != nil && !source.Local {
		err = nm.interruptibly(in.Interrupted, source.Keep())
	}
	return func() { closeSource(source) }, err
}

// linkSource returns n, or what has taken its name. As in remove, the call is for that.
func (nm *namer) linkSource(n *node) (*node, error) {
	if n.marker {
		return nil, syscall.EPERM
	}
	nm.recheck(n.spots()...)
	if n.attached() {
		return n, nil
	} else if n.lost.parent == nil || nm.nodes[n.lost.parent.id] != n.lost.parent {
		return nil, syscall.ESTALE
	}
	now, err := nm.child(n.lost.parent, n.lost.name)
	if err != nil {
		return nil, syscall.ESTALE
	} else if now.kind != n.kind {
		nm.forget(now, 0)
		return nil, syscall.ESTALE
	}
	return now, nil
}

// The kernel refuses to link an inode whose count has fallen to zero since it found that by a name. So while
// programs are making links, a name that another device's change takes goes on counting for linkGrace.
const linkGrace = time.Second

func (t *table) linking() bool { return time.Since(t.linkedAt) < linkGrace }

// countLostName adds to the count in an answer that no program sees: a stat then asks again.
func (t *table) countLostName(n *node, out *Attr) {
	if t.hasLostName(n) {
		out.Links++
		out.Cache = false
	}
}

func (t *table) hasLostName(n *node) bool {
	lost := n.lost.parent != nil || len(n.aliases) >= int(n.links)
	unlinking := time.Since(n.unlinkedAt) < linkGrace // The kernel may have yet to subtract that name itself.
	return (lost || unlinking) && n.dir == nil && t.linking()
}

// retire tells those who watch n that it is gone, which takes its count to zero.
func (t *table) retire(n *node) {
	if n.dir != nil || !t.linking() {
		t.inotify.retire(n)
		return
	}
	time.AfterFunc(linkGrace, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.inotify.retire(n)
	})
}

// A loan is the inode number of the file that a link has had to copy, or that an open has replaced. That call's thread is shown
// the number once, because a program may check it.
type loan struct {
	ino    uint64
	thread uint32
	since  time.Time
	// opening says that the open has yet to come, before which only the kernel asks.
	opening bool
}

func (n *node) onLoan() bool { return n.loan != nil && time.Since(n.loan.since) < retryTime }

// numberFor returns the inode number that a thread is to see.
func (n *node) numberFor(thread uint32) uint64 {
	if !n.onLoan() || n.loan.thread != thread || n.loan.opening {
		return n.ino
	}
	ino := n.loan.ino
	n.loan = nil
	return ino
}

// mayBeLinked reports whether e is n's file, or is or has just been linked with it.
func (n *node) mayBeLinked(e *folder.Entry) bool {
	return n.fileID == e.File || n.linked.Has(e.File) || e.Links.Has(n.fileID) ||
		n.linked != nil && e.Links != nil && n.linked.Inode == e.Links.Inode
}

// hasParted reports whether e, which is at one of n's aliases, is no longer linked with n's file.
func (t *table) hasParted(n *node, e *folder.Entry) bool {
	own, err := n.parent.dir.view.Stat(t.ctx, n.name)
	if err == nil && n.is(&own) {
		return own.Ignored != e.Ignored || own.File != e.File && !own.Links.Has(e.File)
	}
	return n.linked != nil && (!n.is(e) || n.private != e.Ignored)
}

// hasTwin reports whether another node than n serves one of the names that are linked with e. Names that
// change sides one by one are apart for a moment.
func (t *table) hasTwin(n *node, e *folder.Entry) bool {
	for identity := range identitiesOf(e) {
		if other := t.ids.nodes[identity]; other != nil && other != n && other.attached() && other.is(e) {
			return true
		}
	}
	return false
}

// hasHadOtherNames reports whether the kernel may find n by more than one name.
func (n *node) hasHadOtherNames() bool {
	return n.linked != nil || len(n.aliases) > 0 || time.Since(n.shedAt) < retryTime
}

// openLinked is called as a thread opens n for writing. Only a second lookup tells which name it means.
func (t *table) openLinked(n *node, thread uint32) error {
	if t.retries.begin(thread) {
		return cmp.Or(t.folder.PartYoung(n.linked, n.held()), error(syscall.ESTALE))
	}
	if !n.held() {
		n.opened = nil
	}
	if at := t.retries[thread].at; at.parent != nil && !slices.Contains(n.opened, at) {
		n.opened = append(n.opened, at)
	}
	t.chooseName(n)
	return nil
}

// settleLinks is called before n is saved, to decide which names that goes to.
func (t *table) settleLinks(n *node) error {
	if n.linked == nil {
		return nil
	}
	t.chooseName(n)
	defer t.chooseName(n)
	return t.folder.PartYoung(n.linked, false)
}

// chooseName has n stand for the first of the names that it is being written by. If its names part, that is
// where the writes go. One that has come to be ignored goes ahead, since they may be secret.
func (t *table) chooseName(n *node) {
	opened := slices.DeleteFunc(slices.Clone(n.opened), func(at spot) bool { return at.occupant() != n })
	ignored := slices.IndexFunc(opened, func(at spot) bool {
		e, _ := at.parent.dir.view.Stat(t.ctx, at.name) // The caller's next step meets any error.
		return e.Ignored && n.is(&e)
	})
	if len(opened) > 0 {
		n.prefer(opened[max(ignored, 0)])
	}
	if e, err := n.parent.dir.view.Stat(t.ctx, n.name); err == nil && n.attached() && n.is(&e) {
		t.ids.settle(n, &e)
	}
}

// findOtherName gives n, which has lost the last name that the kernel knows, one that was linked with that.
func (t *table) findOtherName(n *node, lost spot) {
	for _, was := range n.linked.Names {
		names, _ := t.folder.NamesOf(t.ctx, was.File) // With none, the file is taken for deleted.
		for _, l := range names {
			e, err := t.folder.In(l.Parent).Stat(t.ctx, l.Name)
			if err != nil || !n.is(&e) {
				continue
			}
			other := spot{t.dirNode(l.Parent), l.Name}
			if other.parent != nil && other != lost && (other.occupant() == nil || !other.occupant().held()) {
				t.attach(n, other)
				return
			}
		}
	}
}
