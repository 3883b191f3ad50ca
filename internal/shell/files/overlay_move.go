package files

import (
	"cmp"
	"context"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

// A move is a rename or a link, with what both sides have at its ends.
type move struct {
	*Overlay
	l, target *layer // the directories that the paths start from
	from, to  string
	src, dst  spot
}

func (o *Overlay) planMove(l *layer, from, to string, in *folder.DirID) (m move, err error) {
	if m = (move{Overlay: o, l: l, target: l, from: from, to: to}); in != nil {
		m.target = l.in(*in)
	}
	err = o.view(func(t trees) (err error) {
		if m.src, err = t.find(l.dir, from); err == nil && !exists(m.src.shown()) {
			err = syscall.ENOENT
		} else if err == nil {
			m.dst, err = t.find(m.target.dir, to)
		}
		if err == nil {
			var parent spot
			if parent, err = t.find(folder.DirID{}, parentOf(m.dst.path)); err == nil && !exists(parent.shown()) {
				err = syscall.ENOENT
			}
		}
		return o.root(shared).doubt(err)
	})
	return m, err
}

// on makes the move within one side. plan is given the target's directory there.
func (m *move) on(on side, plan func(p *folder.Plan, in *folder.DirID) error) (Result, error) {
	if err := m.makeWay(on, parentOf(m.dst.path)); err != nil {
		return Result{}, err
	}
	in := m.Overlay.on(m.target, on, &m.dst).dir
	res, err := m.Overlay.on(m.l, on, &m.src).apply(lane.Urgent, m.to, func(p *folder.Plan) error { return plan(p, &in) })
	m.mender.wrote(on, &res.Entry)
	return res, err
}

func (o *Overlay) rename(ctx context.Context, l *layer, from, to string, opts RenameOptions) (Result, error) {
	if o.idle() {
		return l.rename(from, to, opts)
	}
	leave := o.enter()
	m, err := o.planMove(l, from, to, opts.To)
	var res Result
	if err == nil {
		res, err = m.rename(ctx, opts)
	}
	leave()
	if err != nil || !res.Entry.Ignored || !res.Entry.IsDir() || o.inIgnoredDir(m.dst.path) {
		return res, err
	}
	if l.forPrograms { // The mount would stand still while the tree is copied.
		o.publisher.later(0)
		return res, nil
	}
	published, err := o.publisher.publish(ctx, m.dst.path)
	if len(published.Receipts) > 0 {
		res.Receipts, res.Entry = append(res.Receipts, published.Receipts...), Entry{}
	}
	return res, err
}

func (m *move) rename(ctx context.Context, opts RenameOptions) (Result, error) {
	from, on, old := m.src.shown(), m.src.holder(), m.dst.shown()
	switch {
	case m.src.path == m.dst.path, m.src.path == "", m.dst.path == "":
	case opts.NoReplace && exists(old):
		return Result{}, syscall.EEXIST
	case from.IsDir():
		if _, mirror := mirrored(from); mirror && on == private {
			return m.moveRemnant(opts)
		} else if err := m.checkDir(); err != nil {
			return Result{}, err
		}
	case old.IsDir():
		return Result{}, syscall.EISDIR
	case on == private && m.sideFor(m.l, &m.dst, intent{base: opts.Base}) == shared,
		on == shared && m.dst.holder() == private:
		return m.cross(ctx, opts)
	}
	res, err := m.within(on, opts)
	if err == nil && on == shared && !from.IsDir() && m.l.forPrograms {
		m.vacancies.add(m.src.path, m.shared.Now())
	}
	return res, err
}

// moveRemnant moves the mirror of a deleted directory, and brings the directory back
// there. Otherwise the mirror would return to it, were it revived in its old place. Where
// nothing may be shared, programs copy the files as they would between disks.
func (m *move) moveRemnant(opts RenameOptions) (Result, error) {
	if m.inIgnoredDir(m.dst.path) || m.rulesIn(parentOf(m.dst.path)).match(m.dst.path, true) {
		return Result{}, syscall.EXDEV
	} else if err := m.checkDir(); err != nil {
		return Result{}, err
	} else if err := m.makeWay(shared, m.src.path); err != nil {
		return Result{}, err
	}
	m.publisher.later(rulesSettle)
	return m.within(shared, opts)
}

func (m *move) within(on side, opts RenameOptions) (Result, error) {
	return m.on(on, func(p *folder.Plan, in *folder.DirID) error {
		opts.To = in
		return p.Rename(m.from, m.to, opts)
	})
}

// checkDir refuses what neither side could see is wrong with moving a directory.
// It removes an empty target, where the move itself would not.
func (m *move) checkDir() error {
	switch old := m.dst.shown(); {
	case within(m.dst.path, m.src.path):
		return syscall.EINVAL
	case !exists(old):
		return nil
	case !old.IsDir():
		return syscall.ENOTDIR
	}
	for _, on := range []side{shared, private} {
		if m.dst.entry(on).IsDir() {
			if empty, err := m.isEmpty(on, m.dst.path); err != nil {
				return err
			} else if !empty {
				return syscall.ENOTEMPTY
			}
		}
	}
	var err error
	if m.dst.private.IsDir() {
		_, err = m.drop(&m.dst.private)
	}
	if err == nil && m.dst.shared.IsDir() && m.src.holder() == private {
		_, err = m.root(shared).remove(m.dst.path, false)
	}
	return err
}

// isEmpty reports whether one side has nothing of its own in a directory.
func (o *Overlay) isEmpty(on side, dir string) (empty bool, err error) {
	err = o.root(on).view(func(t *folder.Tree) error {
		empty = hollow(t.At(folder.DirID{}), dir, on == private)
		return nil
	})
	return empty, err
}

func hollow(t folder.View, dir string, hasMirrors bool) bool {
	entries, err := t.List(dir)
	for i := range entries {
		if _, mirror := mirrored(&entries[i]); !hasMirrors || !mirror || !hollow(t, entries[i].Path, true) {
			return false
		}
	}
	return err == nil
}

// drop removes a private directory, unless it has something of its own.
func (o *Overlay) drop(dir *Entry) (Result, error) {
	return o.root(private).apply(lane.Urgent, dir.Path, func(p *folder.Plan) error { return p.Remove(dir.Path, hollow(p.View, dir.Path, true)) })
}

// cross moves a file to the other side. It goes from its own only once it is on the disk there.
func (m *move) cross(ctx context.Context, opts RenameOptions) (Result, error) {
	on := m.src.holder()
	source := m.Overlay.on(m.l, on, &m.src)
	var e Entry
	lease := source.lease()
	defer lease.Release()
	err := source.view(func(t *folder.Tree) (err error) {
		if e, err = source.pinExisting(t, lease, m.from); err == nil && (e.IsDir() || !exists(&e)) {
			return syscall.ENOENT
		}
		return cmp.Or(err, source.checkCondition(t))
	})
	if err == nil {
		err = m.makeWay(!on, parentOf(m.dst.path))
	}
	if err != nil {
		return Result{}, err
	}
	target := m.Overlay.on(m.target, !on, &m.dst)
	target.condition, source.condition = nil, nil
	w := folder.Write{Content: e.Content, Target: e.Target(), Attrs: attrsOf(&e), Base: opts.Base, Exclusive: opts.NoReplace}
	release, err := target.takeIn(lease, &w)
	defer release()
	if err != nil {
		return Result{}, err
	}
	res, err := target.apply(lane.Urgent, m.to, func(p *folder.Plan) error { return p.Put(m.to, w) })
	if err == nil {
		_, err = waitForAll(ctx, m.shared, res, replica.Saved, 0)
	}
	if err != nil {
		return Result{}, err
	}
	gone, err := source.apply(lane.Urgent, m.from, func(p *folder.Plan) error { return removeIfStill(p, m.from, &e) })
	res.Receipts = append(res.Receipts, gone.Receipts...)
	return res, err
}

// removeIfStill removes the file at path if that is e.
func removeIfStill(p *folder.Plan, path string, e *Entry) error {
	if now, _ := p.Lookup(path); now.ID != e.ID {
		return nil
	}
	return p.Remove(path, false)
}

// link keeps a file's names on one side. Programs meet EXDEV between any two disks,
// and copy the file.
func (o *Overlay) link(l *layer, from, to string, in *folder.DirID) (Result, error) {
	if o.idle() {
		return l.apply(lane.Urgent, to, func(p *folder.Plan) error { return p.Link(from, to, in) })
	}
	defer o.enter()()
	m, err := o.planMove(l, from, to, in)
	switch {
	case err != nil:
		return Result{}, err
	case exists(m.dst.shown()):
		return Result{}, syscall.EEXIST
	case !m.src.shown().IsDir() && m.sideFor(l, &m.dst, intent{}) != m.src.holder():
		return Result{}, syscall.EXDEV
	}
	return m.on(m.src.holder(), func(p *folder.Plan, in *folder.DirID) error { return p.Link(from, to, in) })
}

// remove calls remove with the like of l on each side that has something at path.
func (o *Overlay) remove(l *layer, path string, recursive bool, remove func(*layer) (Result, error)) (Result, error) {
	if o.Private() == nil {
		return remove(l)
	}
	defer o.enter()()
	s, _ := o.find(l.dir, path) // The shared side reports a bad path.
	both := s.shared.IsDir() && s.private.IsDir() && s.path != ""
	if both && !recursive {
		if _, err := o.drop(&s.private); err != nil {
			return Result{}, err
		}
	}
	if s.holder() == private {
		o.publisher.putOff() // rm -r may have begun with the rules.
	}
	res, err := remove(o.on(l, s.holder(), &s))
	if err != nil || !both || !recursive {
		return res, err
	}
	ignored, err := o.root(private).remove(s.path, true)
	res.Receipts = append(res.Receipts, ignored.Receipts...)
	return res, err
}
