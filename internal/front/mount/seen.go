//go:build linux || darwin

package mount

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// saveTime bounds the gap between an editor moving the old file aside and
// making the new one.
const saveTime = int64(time.Minute)

// seen catches the editor with a stale buffer: it read a file and closed it,
// another device's version arrived, and now it saves without looking again.
type seen struct {
	*table
	opened   opened
	programs programs
	// displaced holds what must outlast a file's leaving its name, in case
	// another is about to take its place.
	displaced map[slot]displacement
	pruneAt   int
	// vacated is a ring of the names that files have last left.
	vacated     [64]vacancy
	nextVacancy int
}

type slot struct {
	dir  folder.DirID
	name string
}

type displacement struct {
	left    version
	unseen  *folder.Entry // set if the program that took it away had not seen it
	readers []sighting    // by programs that were still running
	at      int64
}

type vacancy struct {
	slot
	at int64
}

func newSeen(t *table) *seen {
	return &seen{table: t, opened: opened{last: map[nameHash][]sighting{}, log: t.log}, displaced: map[slot]displacement{}}
}

// saw records that a program knows n's bytes. Another version may have taken
// the name by now, which is just when the record matters.
func (s *seen) saw(by program, n *node, now int64) {
	if !n.unlinked && n.stored.exists() {
		for _, at := range n.spots() { // The kernel does not say which it opened.
			s.opened.set(at.slot(), sighting{n.stored, dayOf(now), by})
		}
	}
}

// replaced records that a program here has saved n over old. Those that knew old
// may save over n, as they could on a local disk.
func (s *seen) replaced(n *node, old version, now int64) {
	for _, at := range n.spots() {
		s.replacedAt(at.slot(), n, old, now)
	}
	if int(n.links) > 1+len(n.aliases) {
		names, _ := s.folder.NamesOf(s.ctx, n.fileID) // Missing one risks only a conflict copy.
		for _, l := range names {
			s.replacedAt(slot{l.Parent, l.Name}, n, old, now)
		}
	}
}

func (s *seen) replacedAt(at slot, n *node, old version, now int64) {
	sightings := slices.Clone(s.opened.all(at))
	d, returned := s.displaced[at]
	if delete(s.displaced, at); returned && now-d.at <= saveTime {
		sightings, old = append(d.readers, sightings...), d.left
		if d.unseen != nil {
			old = version{}
		}
	}
	for i := range sightings {
		if sightings[i].same(old) {
			sightings[i].version = n.stored
		}
	}
	s.opened.replace(at, sightings)
}

// behind returns the earlier version that a program knows, if n holds or is
// made from another device's bytes that it has not seen.
func (s *seen) behind(by program, n *node) (version, bool) {
	if n == nil || n.kind != folder.File || !n.stored.exists() {
		return version{}, false
	}
	for _, at := range n.spots() {
		if sightings := s.opened.all(at.slot()); len(sightings) > 0 {
			if v := by.knows(sightings).version; !v.same(n.stored) && (n.foreign || !s.madeHereFrom(n, v)) {
				return v, true
			}
		}
	}
	return version{}, false
}

// madeHereFrom reports whether only this device has changed the file between v
// and n. Where history cannot tell, being wrong costs only a conflict copy.
func (s *seen) madeHereFrom(n *node, v version) bool {
	history, _ := n.parent.dir.view.History().Of(s.ctx, n.name)
	for i := range history {
		switch r := &history[i]; {
		case r.Kind != folder.File:
		case v.sameBytes(&r.Entry):
			return !r.Current
		case r.Author != s.folder.Replica().Self() && (!r.Current || n.is(&r.Entry)):
			return false
		}
	}
	return false
}

// leave records that a program takes n, which is e, from its name. It reports
// whether that program knew only an earlier version.
func (s *seen) leave(by program, n *node, e *folder.Entry) (unseen bool) {
	if n.kind != folder.File {
		return false
	}
	at, now := n.slot(), s.now()
	d := displacement{left: n.stored, at: now}
	if _, unseen = s.behind(by, n); unseen {
		d.unseen = new(*e)
	}
	for _, other := range s.opened.all(at) {
		if !other.by[0].is(by[0]) && !s.programs.exited(other.by) {
			d.readers = append(d.readers, other)
		}
	}
	if unseen || d.readers != nil {
		if len(s.displaced) >= s.pruneAt {
			maps.DeleteFunc(s.displaced, func(_ slot, d displacement) bool { return now-d.at > saveTime })
			s.pruneAt = 2*len(s.displaced) + 64
		}
		s.displaced[at] = d
	}
	s.vacated[s.nextVacancy] = vacancy{at, now}
	s.nextVacancy = (s.nextVacancy + 1) % len(s.vacated)
	s.opened.replace(at, nil)
	return unseen
}

// justVacated reports whether a new file at a name is likely the second half of a save.
func (s *seen) justVacated(at slot, now int64) bool {
	return slices.ContainsFunc(s.vacated[:], func(v vacancy) bool { return v.slot == at && now-v.at <= saveTime })
}

// rescue runs before a file takes an empty name. If an unseen version has just
// left that name, this is the second half of a save over it, as vim's and
// Emacs's are. It is put back, so that it survives as a conflict copy.
func (s *seen) rescue(parent *node, name string) error {
	at := slot{parent.dir.id, name}
	d := s.displaced[at]
	if d.unseen == nil || s.now()-d.at > saveTime {
		return nil
	}
	old, err := s.folder.OpenEntry(s.ctx, d.unseen)
	if errors.Is(err, syscall.ENOENT) {
		return nil // collected, which takes a full disk
	} else if err != nil {
		return err
	}
	defer old.Close()
	_, err = parent.dir.view.Commit(s.ctx, name, old.Content, content.Key{}, files.PutOptions{
		Attrs: folder.Attrs{Mode: &old.Mode, MTime: &old.MTime, Xattrs: old.Xattrs()}, Base: &folder.Entry{}, From: old.Lease(),
	})
	if err == nil {
		d.unseen, d.left = nil, version{}
		s.displaced[at] = d
	}
	return err
}
