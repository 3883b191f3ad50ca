package ignored

import (
	"cmp"
	"crypto/rand"
	"errors"
	"path"
	"syscall"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

// align restores, at and below one private slot, what mirrors promises.
func (m *mirrors) align(at slot) error {
	delete(m.orphans, at)
	var s spot
	var belongs string
	var wasShared bool
	err := m.sides.view(func(t trees) (err error) {
		dir, shown, _ := t.private.DirPath(at.dir)
		if !shown {
			return nil
		}
		s.path = path.Join(dir, at.name)
		if s.private, err = t.private.At(at.dir).Lookup(at.name); err != nil {
			return nil //nolint:nilerr // Nothing is ignored there.
		}
		s.private.Path = s.path
		s.shared, _ = t.shared.Lookup(s.path)
		if id, ok := mirrored(&s.private); ok {
			m.link(id, s.private.Dir)
		}
		if belongs = t.belongs(&s.private); s.private.IsDir() {
			_, _, wasShared = t.shared.DirPath(s.private.Dir)
		}
		return nil
	})
	m.sweeper.meet(at, &s.private)
	m.gather(s.path)
	for _, litter := range m.sweeper.around(s.path) {
		err = errors.Join(err, m.align(litter))
	}
	switch e := &s.private; {
	case err != nil || !exists(e):
		return err
	case belongs != "" && belongs != s.path:
		return m.follow(e.Dir, belongs)
	case e.IsDir() && s.shared.IsDir():
		return m.pair(&s)
	case exists(&s.shared):
		return m.makeRoom(&s)
	}
	// A power cut may have taken a mirror's version, and left only its id. A plain directory
	// has a shared one's id if it has been made where a mirror once was.
	id, mirror := mirrored(&s.private)
	if mirror || s.private.IsDir() && s.private.Version == nil {
		if err := cmp.Or(m.dropScratch(s.path, &s.private), m.sides.drop(s.path)); !errors.Is(err, syscall.ENOTEMPTY) {
			return err
		}
	} else if !wasShared {
		return nil
	}
	orphan := slot{s.private.Parent, s.private.Name}
	m.orphans[orphan] = [2]folder.DirID{cmp.Or(id, s.private.Dir), s.private.Dir}
	m.hasOrphans.Store(true)
	m.pending.Store(true) // It may be back already.
	if err := m.alignIn(s.private.Dir); err != nil || !mirror {
		return err
	}
	swept, err := m.sweeper.sweep(&s.private)
	if swept {
		delete(m.orphans, orphan)
	}
	return err
}

// pair makes a private directory the mirror of the shared one at its path.
func (m *mirrors) pair(s *spot) error {
	if id, _ := mirrored(&s.private); id != s.shared.Dir {
		m.link(s.shared.Dir, s.private.Dir)
		attrs := folder.Attrs{Xattrs: map[string][]byte{mirrorAttr: s.shared.Dir[:]}}
		if _, err := m.sides.change(Private, func(p *folder.Plan) error { return p.SetAttrs(s.path, attrs) }); err != nil {
			return err
		}
	}
	return m.alignIn(s.private.Dir)
}

func (m *mirrors) alignIn(dir folder.DirID) error {
	entries, err := m.sides.list(Private, dir)
	for i := range entries {
		err = errors.Join(err, m.align(slot{dir, entries[i].Name}))
	}
	return err
}

// belongs returns where the directory that e mirrors is, or "" if there is none.
func (t trees) belongs(e *Entry) string {
	if !e.IsDir() {
		return ""
	}
	ids := []folder.DirID{e.Dir} // It may have mirrored another at first, or a crash may have taken its attribute.
	if id, ok := mirrored(e); ok {
		ids = []folder.DirID{id, e.Dir}
	}
	for _, id := range ids {
		if at, shown, _ := t.shared.DirPath(id); shown {
			return at
		}
	}
	return ""
}

// lookup returns the private entry at a path, and where it belongs.
func (m *mirrors) lookup(name string) (e Entry, belongs string, err error) {
	err = m.sides.view(func(t trees) error {
		e, _ = t.private.Lookup(name)
		belongs = t.belongs(&e)
		return nil
	})
	return e, belongs, err
}

// follow moves a mirror to where its directory has gone. It first clears the way of
// files, and of mirrors that have yet to follow theirs. So the whole new path is
// right, and no mirror is moved from there again.
func (m *mirrors) follow(mirror folder.DirID, to string) error {
	var displaced []slot
	for _, dir := range lineage(to) {
		e, belongs, err := m.lookup(dir)
		if err == nil && exists(&e) && (!e.IsDir() || belongs != "" && belongs != dir) {
			aside := asidePath(dir)
			err = m.rename(dir, aside)
			displaced = append(displaced, slot{e.Parent, path.Base(aside)})
		}
		if err != nil {
			return err
		}
	}
	if err := m.makeWay(Private, parentOf(to)); err != nil {
		return err
	}
	moved, err := m.merge(mirror, to)
	if err != nil {
		return err
	}
	for _, at := range append(displaced, slot{moved.Parent, moved.Name}) {
		err = errors.Join(err, m.align(at))
	}
	return err
}

// merge moves a mirror to a path that may have a directory already. If either is a unit, as the
// mirror of a .git is, one of them would show as a conflict copy. That one is emptied into the other.
func (m *mirrors) merge(mirror folder.DirID, to string) (moved folder.Meta, err error) {
	there, _, err := m.lookup(to)
	if err == nil {
		moved, err = m.sides.change(Private, func(p *folder.Plan) error { return p.Merge(mirror, to) })
	}
	if err != nil || !there.IsDir() {
		return moved, err
	}
	var copied string
	err = m.sides.view(func(t trees) error {
		for _, id := range []folder.DirID{there.Dir, mirror} {
			if at, shown, _ := t.private.DirPath(id); shown && at != to {
				copied = at
			}
		}
		return nil
	})
	if err != nil || copied == "" {
		return moved, err
	}
	e, err := m.setAside(copied) // A conflict copy's name may change meanwhile.
	if err != nil || !e.IsDir() {
		return moved, err
	}
	return moved, m.empty(&e, to)
}

// makeRoom takes a private entry from the path of a shared one.
func (m *mirrors) makeRoom(s *spot) (err error) {
	if m.wasHandedOver(s) {
		_, err = m.sides.change(Private, func(p *folder.Plan) error { return p.Remove(s.path, false) })
	} else if !IsMirror(&s.private) {
		err = m.rename(s.path, asidePath(s.path))
	} else if err = m.sides.drop(s.path); errors.Is(err, syscall.ENOTEMPTY) {
		err = m.dissolve(&s.private, asidePath(s.path))
	}
	return err
}

// wasHandedOver reports whether a crash came between saving a file on one side and removing it from the other.
func (m *mirrors) wasHandedOver(s *spot) (same bool) {
	if ours, theirs, r := &s.private, &s.shared, m.sides.shared; !ours.IsDir() && theirs.Kind == ours.Kind && theirs.Content.Sum == ours.Content.Sum && theirs.Target() == ours.Target() {
		_ = r.View(func(*folder.Tree) {
			same = theirs.Author == r.Self() && len(r.Holders(theirs.Version)) > 0
		})
	}
	return same
}

// dissolve moves what a mirror holds to a new, plain directory. The mirror itself would go
// back once a save revived its directory, and that save could then overwrite its files.
func (m *mirrors) dissolve(mirror *Entry, to string) error {
	if _, err := m.sides.change(Private, func(p *folder.Plan) error { return p.Mkdir(to, AttrsOf(mirror), false) }); err != nil {
		return err
	}
	return m.empty(mirror, to)
}

// empty moves what a mirror holds into a directory, where it replaces nothing, and drops the mirror.
func (m *mirrors) empty(mirror *Entry, into string) error {
	entries, err := m.sides.list(Private, mirror.Dir)
	for i := 0; i < len(entries) && err == nil; i++ {
		var e Entry
		var belongs string
		to := path.Join(into, entries[i].Name)
		if taken, _, _ := m.lookup(to); exists(&taken) { // The next lookup reports any failure.
			to = asidePath(to)
		}
		switch e, belongs, err = m.lookup(path.Join(mirror.Path, entries[i].Name)); {
		case err != nil || !exists(&e):
		case belongs != "":
			err = m.follow(e.Dir, belongs)
		case IsMirror(&e):
			err = m.dissolve(&e, to)
		default:
			err = m.rename(e.Path, to)
		}
	}
	if err != nil {
		return err
	}
	return m.sides.drop(mirror.Path)
}

// release makes a plain directory of an orphan. Otherwise a save that revived its directory,
// somewhere else, would draw the orphan there and could overwrite its files.
func (m *mirrors) release(dir string) error {
	e, err := m.setAside(dir)
	if err != nil || !e.IsDir() {
		return err
	}
	return m.dissolve(&e, dir)
}

// setAside gives the directory at a path, if there is one, a name of its own.
func (m *mirrors) setAside(dir string) (Entry, error) {
	e, _, err := m.lookup(dir)
	if err != nil || !e.IsDir() {
		return e, err
	}
	e.Path = asidePath(dir)
	return e, m.rename(dir, e.Path)
}

func (m *mirrors) rename(from, to string) error {
	_, err := m.sides.change(Private, func(p *folder.Plan) error { return p.Rename(from, to, folder.RenameOptions{NoReplace: true}) })
	return err
}

func asidePath(name string) string {
	return path.Join(parentOf(name), ignore.AsideName(path.Base(name), rand.Text()))
}

// makeWay gives one side the directories down to dir that only the other has. Both must exist.
func (m *mirrors) makeWay(on Side, dir string) error {
	if s, err := m.sides.find(folder.DirID{}, dir); err != nil || s.entry(on).IsDir() {
		return err
	}
	for _, dir := range lineage(dir) {
		s, err := m.sides.find(folder.DirID{}, dir)
		switch from := s.entry(!on); {
		case err != nil:
			return err
		case s.entry(on).IsDir():
		case from.IsDir():
			if err := m.graft(on, from); err != nil && !errors.Is(err, syscall.EEXIST) {
				return err
			}
		case exists(s.shown()):
			return folder.ErrNotDir
		}
	}
	return nil
}

// graft makes on one side a directory of the other. It keeps its id, so that
// programs that are inside it notice nothing.
func (m *mirrors) graft(on Side, dir *Entry) error {
	attrs := AttrsOf(dir)
	if on == Private {
		attrs.Xattrs = map[string][]byte{mirrorAttr: dir.Dir[:]}
	}
	made, err := m.sides.change(on, func(p *folder.Plan) error { return p.Graft(dir.Path, dir.Dir, attrs) })
	if err == nil && on == Private {
		m.link(dir.Dir, made.Dir)
	} else if err == nil {
		m.note(slot{dir.Parent, dir.Name})
	}
	return err
}

// followCopy is called once a shared directory has been renamed. In a trash it is a copy with
// another id, which the mirror would not follow by itself.
func (m *mirrors) followCopy(src *spot, to string) error {
	now, err := m.sides.find(folder.DirID{}, to)
	if err != nil || now.shared.Dir == src.shared.Dir {
		return err
	}
	if err := m.makeWay(Private, parentOf(to)); err != nil {
		return err
	}
	mirror := src.private
	mirror.Path = src.path
	return m.dissolve(&mirror, to)
}

// KeepAt is called once a user's own copy of a unit has taken its path from the directory old, which is now a conflict
// copy. The ignored files belong to that user's side, and so do not follow the other.
func (s *Store) KeepAt(name string, old folder.DirID) error {
	if s.Private() == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mirrors.catchUp()
	var from string
	var shown bool
	if err := s.sides.shared.View(func(t *folder.Tree) { from, shown, _ = t.DirPath(old) }); err != nil || !shown || from == name {
		return err
	}
	return s.mirrors.handOver(from, name)
}

// handOver moves the ignored entries under one shared directory to the same places under another, where those are free.
func (m *mirrors) handOver(from, to string) error {
	mirror, _, err := m.lookup(from)
	if err != nil || !mirror.IsDir() {
		return err
	}
	entries, err := m.sides.list(Private, mirror.Dir)
	for i := 0; i < len(entries) && err == nil; i++ {
		var there spot
		name := entries[i].Name
		switch there, err = m.sides.find(folder.DirID{}, path.Join(to, name)); {
		case err != nil:
		case IsMirror(&entries[i]):
			if there.shared.IsDir() {
				err = m.handOver(path.Join(from, name), there.path)
			}
		case !exists(there.shown()):
			if err = m.makeWay(Private, to); err == nil {
				err = m.rename(path.Join(from, name), there.path)
			}
		}
	}
	return err
}
