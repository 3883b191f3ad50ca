package files

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
)

// asideMark is in the name of an ignored file that has made way for a shared one.
// Whatever the rules say of such a name, the file stays ignored.
const asideMark = ".ignored-here-"

// A slot is a name in a private directory, or with no name all that is in it.
type slot struct {
	dir  folder.DirID
	name string
}

func (a slot) compare(b slot) int {
	return cmp.Or(bytes.Compare(a.dir[:], b.dir[:]), strings.Compare(a.name, b.name))
}

// mender keeps the private side in step with the shared one:
//
//   - a mirror is where its directory is, and goes with it if it holds nothing;
//   - a private directory at the path of a shared one is its mirror;
//   - nothing else is at the path of a shared entry.
//
// Changes are noted under the replicas' locks, and mended before the next call
// on the folder is answered.
type mender struct {
	*Overlay
	wake                chan struct{}
	pending, hasOrphans atomic.Bool

	notes   sync.Mutex
	slots   map[slot]struct{}
	mirrors map[folder.DirID]folder.DirID // by the directory that each mirrors
	shown   map[folder.DirID]folder.DirID // the reverse

	// orphans has the mirrors whose directories are deleted, and may come back
	// anywhere. It is under the overlay's lock.
	orphans map[slot][2]folder.DirID
}

// maxSlots is where going through everything takes the place of a list.
const maxSlots = 1 << 14

func (m *mender) link(dir, mirror folder.DirID) {
	m.notes.Lock()
	defer m.notes.Unlock()
	if m.mirrors == nil {
		m.mirrors, m.shown = map[folder.DirID]folder.DirID{}, map[folder.DirID]folder.DirID{}
	}
	m.mirrors[dir], m.shown[mirror] = mirror, dir
}

// shownAs returns the id by which users of the folder know a private directory.
func (m *mender) shownAs(dir folder.DirID) folder.DirID {
	if id, ok := m.mirrorOf(dir, private); ok {
		return id
	}
	return dir
}

// mirrorOf returns the other half of a directory and its mirror.
func (m *mender) mirrorOf(dir folder.DirID, on side) (other folder.DirID, ok bool) {
	m.notes.Lock()
	defer m.notes.Unlock()
	if other, ok = m.mirrors[dir]; on == private {
		other, ok = m.shown[dir]
	}
	return other, ok || dir == folder.DirID{}
}

func (m *mender) note(at slot) {
	m.notes.Lock()
	defer m.notes.Unlock()
	if m.slots == nil {
		m.slots = map[slot]struct{}{}
	} else if len(m.slots) >= maxSlots {
		clear(m.slots)
		at = slot{}
	}
	m.slots[at] = struct{}{}
	m.pending.Store(true)
}

func (m *mender) sharedChanged(dir folder.DirID, name string) {
	if mirror, ok := m.mirrorOf(dir, shared); ok {
		if m.note(slot{mirror, name}); name == RulesName {
			m.publisher.later(rulesSettle)
		}
		pace.Poke(m.wake)
	} else if m.hasOrphans.Load() {
		m.pending.Store(true)
		pace.Poke(m.wake)
	}
}

// wrote covers a change of the shared side that came just before a private entry was made.
func (m *mender) wrote(on side, e *Entry) {
	if on == private && exists(e) {
		if _, ok := m.mirrorOf(e.Parent, private); ok {
			m.note(slot{e.Parent, e.Name})
		}
	}
}

// catchUp mends what has been noted. It takes the overlay's lock.
func (m *mender) catchUp() {
	if !m.pending.Load() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.catchUpLocked()
}

func (m *mender) catchUpLocked() {
	m.notes.Lock()
	slots := m.slots
	m.slots = nil
	m.pending.Store(false)
	m.notes.Unlock()
	defer func() { m.hasOrphans.Store(len(m.orphans) > 0) }()
	for _, at := range slices.SortedFunc(slices.Values(slices.AppendSeq(m.revived(), maps.Keys(slots))), slot.compare) {
		if err := m.mend(at); err != nil {
			m.publisher.later(retryDelay) // which mends everything first
		}
	}
}

// revived returns the orphans whose directories are back.
func (m *mender) revived() (slots []slot) {
	if len(m.orphans) > 0 {
		_ = m.shared.View(func(t *folder.Tree) { // A device that has stopped has nothing to mend.
			for at, ids := range m.orphans {
				if t.Lists(ids[0]) || t.Lists(ids[1]) {
					slots = append(slots, at)
					m.publisher.later(rulesSettle) // It may be back without its rules.
				}
			}
		})
	}
	return slots
}

func (m *mender) mend(at slot) error {
	delete(m.orphans, at)
	var s spot
	var belongs string
	err := m.view(func(t trees) (err error) {
		dir, shown, _ := t.private.DirPath(at.dir)
		if !shown {
			return nil
		} else if s.private, err = t.private.At(at.dir).Lookup(at.name); err != nil {
			return nil //nolint:nilerr // Nothing is ignored there.
		}
		s.path = path.Join(dir, at.name)
		s.private.Path = s.path
		s.shared, _ = t.shared.Lookup(s.path)
		if id, ok := mirrored(&s.private); ok && s.private.IsDir() {
			m.link(id, s.private.Dir)
		}
		belongs = t.belongs(&s.private)
		return nil
	})
	switch e := &s.private; {
	case err != nil || !exists(e):
		return err
	case belongs != "" && belongs != s.path:
		return m.follow(e.Dir, belongs)
	case e.IsDir() && s.shared.IsDir():
		return m.mendMirror(&s)
	case exists(&s.shared):
		return m.makeRoom(&s)
	}
	if id, ok := mirrored(&s.private); ok && s.private.IsDir() {
		if _, err := m.drop(&s.private); !errors.Is(err, syscall.ENOTEMPTY) {
			return err
		}
		m.orphans[slot{s.private.Parent, s.private.Name}] = [2]folder.DirID{id, s.private.Dir}
		m.hasOrphans.Store(true)
		m.pending.Store(true) // It may be back already.
		return m.mendIn(&s.private)
	}
	return nil
}

// mendMirror deals with a directory that both sides have.
func (m *mender) mendMirror(s *spot) error {
	if id, _ := mirrored(&s.private); id != s.shared.Dir {
		m.link(s.shared.Dir, s.private.Dir)
		attrs := Attrs{Xattrs: map[string][]byte{mirrorAttr: s.shared.Dir[:]}}
		if _, err := m.root(private).setAttrs(s.path, attrs); err != nil {
			return err
		}
		m.publisher.later(rulesSettle)
	}
	return m.mendIn(&s.private)
}

func (m *mender) mendIn(dir *Entry) error {
	entries, err := m.root(private).in(dir.Dir).list("")
	for i := range entries {
		err = errors.Join(err, m.mend(slot{dir.Dir, entries[i].Name}))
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

// follow moves a mirror to where its directory has gone. It first clears the way of
// files, and of mirrors that have yet to follow theirs. So the whole new path is
// right, and no mirror is moved from there again.
func (m *mender) follow(mirror folder.DirID, to string) error {
	var displaced []slot
	for _, dir := range lineage(to) {
		var e Entry
		var belongs string
		err := m.view(func(t trees) error {
			e, _ = t.private.Lookup(dir)
			belongs = t.belongs(&e)
			return nil
		})
		if err == nil && exists(&e) && (!e.IsDir() || belongs != "" && belongs != dir) {
			e, err = m.setAside(&e)
			displaced = append(displaced, slot{e.Parent, e.Name})
		}
		if err != nil {
			return err
		}
	}
	if err := m.makeWay(private, parentOf(to)); err != nil {
		return err
	}
	moved, err := m.root(private).apply(lane.Urgent, to, func(p *folder.Plan) error { return p.Merge(mirror, to) })
	if err != nil {
		return err
	}
	m.publisher.later(rulesSettle) // Other rules apply there.
	for _, at := range append(displaced, slot{moved.Entry.Parent, moved.Entry.Name}) {
		err = errors.Join(err, m.mend(at))
	}
	return err
}

// makeRoom takes a private entry from the path of a shared one.
func (m *mender) makeRoom(s *spot) error {
	e, same := &s.private, false
	if theirs := &s.shared; !e.IsDir() && theirs.Kind == e.Kind && theirs.Content.Sum == e.Content.Sum && theirs.Target() == e.Target() {
		// A crash came between publishing it and removing it.
		_ = m.shared.View(func(*folder.Tree) {
			same = theirs.Author == m.shared.Self() && len(m.shared.Holders(theirs.Version)) > 0
		})
	}
	var err error
	if same {
		_, err = m.root(private).remove(e.Path, false)
	} else if _, mirror := mirrored(e); mirror && e.IsDir() {
		if _, err = m.drop(e); errors.Is(err, syscall.ENOTEMPTY) {
			err = m.dissolve(e, path.Join(parentOf(e.Path), AsideName(e.Name)))
		}
	} else {
		_, err = m.setAside(e)
	}
	return err
}

// dissolve moves what a mirror holds to a new, plain directory. The mirror itself would go
// back once a save revived its directory, and that save could then overwrite its files.
func (m *mender) dissolve(mirror *Entry, to string) error {
	l := m.root(private)
	entries, err := l.list(mirror.Path)
	if err == nil {
		_, err = l.apply(lane.Urgent, to, func(p *folder.Plan) error { return p.Mkdir(to, attrsOf(mirror), false) })
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		e := &entries[i]
		var belongs string
		err = m.view(func(t trees) error {
			*e, _ = t.private.Lookup(e.Path) // with the attribute that a listing hides
			belongs = t.belongs(e)
			return nil
		})
		switch _, mirror := mirrored(e); {
		case err != nil:
		case belongs != "":
			err = m.follow(e.Dir, belongs)
		case mirror && e.IsDir():
			err = m.dissolve(e, path.Join(to, e.Name))
		default:
			_, err = l.rename(e.Path, path.Join(to, e.Name), RenameOptions{})
		}
	}
	if err == nil {
		_, err = m.drop(mirror)
	}
	return err
}

func (m *mender) setAside(e *Entry) (Entry, error) {
	to := path.Join(parentOf(e.Path), AsideName(e.Name))
	res, err := m.root(private).rename(e.Path, to, RenameOptions{NoReplace: true})
	return res.Entry, err
}

func isAside(name string) bool { return strings.Contains(path.Base(name), asideMark) }

// AsideName returns a new name for an ignored file, under which it stays ignored.
func AsideName(name string) string {
	const tagLength, longestExt = 6, 16
	stem, ext := name, path.Ext(name)
	if ext == stem || len(ext) > longestExt {
		ext = ""
	}
	tail := asideMark + strings.ToLower(rand.Text()[:tagLength]) + ext
	return strings.ToValidUTF8(stem[:min(len(stem)-len(ext), folder.MaxName-len(tail))], "") + tail
}
