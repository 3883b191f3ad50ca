package files

import (
	"context"
	"errors"
	"maps"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

// An intent is what a change means to leave at a path.
type intent struct {
	dir  bool
	base *Entry // as in PutOptions
}

// sideFor returns the side that takes a write at s.
func (o *Overlay) sideFor(l *layer, s *spot, to intent) side {
	switch {
	case exists(&s.shared):
		// A writer who has seen no shared version there did not mean to share.
		if to.base == nil || s.shared.IsDir() || o.sharedKnows(to.base) {
			return shared
		}
	case exists(&s.private), isAside(s.path) && o.Private() != nil:
		return private
	case to.base != nil && o.sharedKnows(to.base), !to.dir && o.vacancies.has(s.path, o.shared.Now()):
		return shared
	case l.forPrograms && o.inIgnoredDir(s.path):
		return private
	}
	return side(o.rulesIn(parentOf(s.path)).match(s.path, to.dir))
}

// keepsPrivate reports, where that is quickly known, that sideFor would choose the private side.
func (o *Overlay) keepsPrivate(l *layer, to intent) bool {
	return l.forPrograms && o.onlyPrivate(l.dir) && (to.base == nil || !o.sharedKnows(to.base))
}

func (o *Overlay) sharedKnows(e *Entry) (known bool) {
	if e.Dot.Seq != 0 {
		_ = o.shared.View(func(t *folder.Tree) { known = t.Get(e.Dot) != nil }) // The write reports a failure.
	}
	return known
}

// inIgnoredDir reports whether the directory that name is in has yet to be shared.
func (o *Overlay) inIgnoredDir(name string) (ignored bool) {
	if r := o.Private(); r != nil && parentOf(name) != "" {
		_ = r.View(func(t *folder.Tree) { // The write reports a failure.
			e, _ := t.Lookup(parentOf(name))
			_, mirror := mirrored(&e)
			ignored = e.IsDir() && !mirror
		})
	}
	return ignored
}

// guess returns the side that would take a write now.
func (o *Overlay) guess(l *layer, path string, to intent) (*layer, error) {
	if o.idle() {
		return l, nil
	}
	defer o.enter()()
	if o.keepsPrivate(l, to) {
		return o.layer(l, private, l.dir), nil
	}
	s, err := o.find(l.dir, path)
	if err != nil || o.sideFor(l, &s, to) == shared {
		return o.on(l, shared, &s), nil //nolint:nilerr // The write reports it.
	} else if err := o.openPrivate(); err != nil {
		return nil, err
	}
	return o.on(l, private, &s), nil
}

// prepare is guess for a save that is about to be made. A file that only waits to be
// published is published first, unless a program would have to wait for that.
func (o *Overlay) prepare(ctx context.Context, l *layer, path string, to intent) (*layer, error) {
	likely, err := o.guess(l, path, to)
	if err == nil && likely.ignoredBy != nil && !l.forPrograms && !o.rulesIn(parentOf(path)).match(path, false) {
		_ = o.Publish(ctx) // If that fails, the save says that the file is still ignored.
		return o.guess(l, path, to)
	}
	return likely, err
}

// create makes one entry that has no content.
func (o *Overlay) create(l *layer, path string, to intent, plan func(*folder.Plan) error) (Result, error) {
	return o.writeAt(l, path, to, func(l *layer) (Result, error) { return l.apply(lane.Urgent, path, plan) })
}

// commit has plan write w, whose content from holds.
func (o *Overlay) commit(l *layer, path string, to intent, from *replica.Lease, w folder.Write, plan func(*layer, *folder.Plan, folder.Write) error) (Result, error) {
	return o.writeAt(l, path, to, func(l *layer) (Result, error) {
		release, err := l.takeIn(from, &w)
		defer release()
		if err != nil {
			return Result{}, err
		}
		return l.apply(lane.Urgent, path, func(p *folder.Plan) error { return plan(l, p, w) })
	})
}

// writeAt calls write with the like of l on the side that is to take a change at path.
func (o *Overlay) writeAt(l *layer, path string, to intent, write func(*layer) (Result, error)) (Result, error) {
	if o.idle() {
		return write(l)
	}
	defer o.enter()()
	if o.keepsPrivate(l, to) {
		return write(o.layer(l, private, l.dir))
	}
	s, err := o.find(l.dir, path)
	if err != nil {
		return Result{}, err
	}
	on := o.sideFor(l, &s, to)
	if err := o.makeWay(on, parentOf(s.path)); err != nil {
		return Result{}, err
	}
	res, err := write(o.on(l, on, &s))
	o.mender.wrote(on, &res.Entry)
	return res, err
}

// makeWay gives one side the directories down to dir that only the other has.
func (o *Overlay) makeWay(on side, dir string) error {
	if on == private {
		if err := o.openPrivate(); err != nil {
			return err
		}
	}
	if o.Private() == nil || dir == "" {
		return nil
	} else if s, err := o.find(folder.DirID{}, dir); err != nil || s.entry(on).IsDir() {
		return err
	}
	for _, dir := range lineage(dir) {
		s, err := o.find(folder.DirID{}, dir)
		switch from := s.entry(!on); {
		case err != nil:
			return err
		case s.entry(on).IsDir():
		case from.IsDir():
			if _, err := o.graft(on, from); err != nil && !errors.Is(err, syscall.EEXIST) {
				return err
			}
		case exists(s.shown()):
			return syscall.ENOTDIR
		case on == private: // The change may make parents that no rule matches.
			o.publisher.later(rulesSettle)
		}
	}
	return nil
}

// graft makes on one side a directory of the other. It keeps its id, so that
// programs that are inside it notice nothing.
func (o *Overlay) graft(on side, dir *Entry) (Result, error) {
	attrs := attrsOf(dir)
	if on == private {
		attrs.Xattrs = map[string][]byte{mirrorAttr: dir.Dir[:]}
	}
	res, err := o.root(on).apply(lane.Urgent, dir.Path, func(p *folder.Plan) error { return p.Graft(dir.Path, dir.Dir, attrs) })
	if err == nil && on == private {
		o.mender.link(dir.Dir, res.Entry.Dir)
	}
	o.mender.wrote(on, &res.Entry)
	return res, err
}

func attrsOf(e *Entry) Attrs {
	attrs := Attrs{Mode: &e.Mode, MTime: &e.MTime, Xattrs: map[string][]byte{}}
	maps.Copy(attrs.Xattrs, e.Xattrs())
	delete(attrs.Xattrs, mirrorAttr)
	return attrs
}
