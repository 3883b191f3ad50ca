package mount

import (
	"errors"
	"maps"
	"path"
	"slices"
	"syscall"
	"time"

	"lockbox/internal/rules/folder"
)

// saveTime bounds the gap between an editor moving the old file aside and
// making the new one.
const saveTime = int64(time.Minute)

// seen catches the editor with a stale buffer: it read a file and closed it,
// another device's version arrived, and now it saves without looking again.
//
// A sighting is filed under the file's name, its path and its id. So it is found
// after the file has moved, and after another has taken its place or its directory's.
type seen struct {
	*table
	opened   opened
	programs programs
	// vacated has the names that files have lately left, in case another is about to come.
	vacated map[nameHash]vacancy
	pruneAt int
}

type slot struct {
	dir  folder.DirID
	name string
}

type vacancy struct {
	at int64
	// unseen is set if the program that took the file away had not seen it.
	unseen *folder.Entry
	by     life
}

// owes reports whether a program that takes the name now would be saving over an unseen version.
func (v vacancy) owes(by program, now int64) bool {
	return v.unseen != nil && (now-v.at <= saveTime || v.by.is(by[0]))
}

func newSeen(t *table) *seen {
	return &seen{table: t, opened: opened{last: map[nameHash][]sighting{}, log: t.log}, vacated: map[nameHash]vacancy{}}
}

// keys returns what the sightings at a name are filed under. No name starts with a slash.
func (at spot) keys() []slot {
	if at.parent.parent == nil {
		return []slot{at.slot()}
	}
	return []slot{at.slot(), {name: "/" + at.parent.path() + "/" + at.name}}
}

func keyOf(id folder.FileID) slot { return slot{dir: folder.DirID(id)} }

// keys returns all that n's sightings are filed under. A conflict copy has its original's id.
func (n *node) keys() (keys []slot) {
	for _, at := range n.spots() { // The kernel does not say which it opened.
		keys = append(keys, at.keys()...)
	}
	if !folder.LooksLikeCopy(n.name) {
		keys = append(keys, keyOf(n.fileID))
	}
	return keys
}

// saw records that a program knows n's bytes. Another version may have taken
// the name by now, which is just when the record matters.
func (s *seen) saw(by program, n *node, now int64) {
	if n.unlinked || !n.stored.exists() {
		return
	}
	next, keys := sighting{version: n.stored, day: dayOf(now), by: by}, n.keys()
	if n.foreign {
		if earlier, stale := s.behind(by, n); stale {
			next.since, next.before = now, earlier.version
		} else if known, ok := s.known(by, keys); ok {
			next.since, next.before = known.since, known.before
		}
	}
	s.opened.set(next, keys...)
}

// known returns what a program knows under the first of some keys that has any sighting.
func (s *seen) known(by program, keys []slot) (sighting, bool) {
	for _, key := range keys {
		if sightings := s.opened.all(key); len(sightings) > 0 {
			return by.knows(sightings), true
		}
	}
	return sighting{}, false
}

// behindInMoving is behind for a program that moves n, which is e, over target. Bytes that were
// saved before the program saw a version are not made from that, whatever it has read since.
func (s *seen) behindInMoving(by program, n *node, e *folder.Entry, target *node) (version, bool) {
	earlier, stale := s.behind(by, target)
	switch {
	case target == nil || e.Version == nil:
	case e.ConflictOf != "" && e.Parent == target.parent.dir.id && path.Base(e.ConflictOf) == target.name: // Its user chooses a side, and need not read the other.
		stale = stale && !earlier.sameBytes(e)
	case !stale && e.ConflictOf == "" && s.folder.WroteHere(e):
		if known, _ := s.known(by, target.keys()); e.Time < known.since {
			return known.before, true
		}
	}
	return earlier.version, stale
}

// replaced records that a program here has saved n over old, or at an empty name. Those that
// knew what was there may save over n, as they could on a local disk.
func (s *seen) replaced(n *node, old version) {
	keys := n.keys()
	if n.linked != nil {
		for _, l := range n.linked.Names {
			keys = append(keys, slot{l.Parent, l.Name})
		}
	}
	for _, key := range keys {
		sightings := slices.Clone(s.opened.all(key))
		for i := range sightings {
			if was := &sightings[i]; was.same(old) || was.left && !old.exists() {
				was.version, was.left = n.stored, false
			}
		}
		s.opened.replace(key, sightings)
	}
}

// behind returns the sighting of an earlier version that a program knows, if n holds
// or is made from another device's bytes that it has not seen.
func (s *seen) behind(by program, n *node) (sighting, bool) {
	if n == nil || n.kind != folder.File || !n.stored.exists() {
		return sighting{}, false
	}
	for _, key := range n.keys() {
		if sightings := s.opened.all(key); len(sightings) > 0 {
			known := by.knows(sightings)
			isName := key.name != "" && key.name[0] != '/'
			if !known.same(n.stored) && (n.foreign || !s.madeHereFrom(n, known.version, isName && !known.left)) {
				return known, !n.owned()
			}
		}
	}
	return sighting{}, false
}

// madeHereFrom reports whether only this device has changed the file between v and n. If v
// must be in the file's history, and that cannot tell, being wrong costs only a conflict copy.
func (s *seen) madeHereFrom(n *node, v version, mustFind bool) bool {
	history, _ := n.parent.dir.view.History().Of(s.ctx, n.name)
	for i := range history {
		switch r := &history[i]; {
		case r.Kind != folder.File:
		case r.Ignored:
			return true
		case v.sameBytes(&r.Entry):
			return !r.Current
		case (!r.Current || n.is(&r.Entry)) && !s.folder.WroteHere(&r.Entry):
			return false
		}
	}
	return !mustFind
}

// leave records that a program takes n, which is e, from its name.
func (s *seen) leave(by program, n *node, e *folder.Entry, unseen bool) {
	if n.kind != folder.File {
		return
	}
	v := vacancy{at: s.now(), by: by[0]}
	if unseen && e.Version != nil {
		v.unseen = new(*e)
	}
	if len(s.vacated) >= s.pruneAt {
		maps.DeleteFunc(s.vacated, func(_ nameHash, old vacancy) bool {
			return v.at-old.at > saveTime && (old.unseen == nil || program{old.by}.exited())
		})
		s.pruneAt = 2*len(s.vacated) + 64
	}
	s.vacated[n.slot().hash()] = v
	for _, key := range n.spot.keys() {
		s.outlive(key, by, n)
	}
}

// outlive keeps, of the sightings under a key that n leaves, those that a save may yet be made from.
// Most names are left by temporary files, whose sightings must not pile up.
func (s *seen) outlive(key slot, by program, n *node) {
	var kept []sighting
	for _, other := range s.opened.all(key) {
		running := !s.programs.exited(other.by) && (!other.by[0].is(by[0]) || !n.maker.is(by[0]))
		// A shell has what its child read.
		if running || !slices.ContainsFunc(by[:], other.by[1].is) && !(program{other.by[1]}).exited() {
			other.left = other.left || other.same(n.stored)
			kept = append(kept, other)
		}
	}
	s.opened.replace(key, kept)
}

// justVacated reports whether a new file at a name is likely the second half of a save.
func (s *seen) justVacated(at slot, now int64) bool {
	v, ok := s.vacated[at.hash()]
	return ok && now-v.at <= saveTime
}

// rescue runs before anything takes an empty name. If an unseen version has just
// left that name, this is the second half of a save over it, as vim's and
// Emacs's are. It is put back, as a conflict copy.
func (s *seen) rescue(by program, at spot) error {
	name := at.slot().hash()
	v := s.vacated[name]
	if !v.owes(by, s.now()) {
		return nil
	}
	_, err := s.made(at.parent.dir.view.PutBehind(s.ctx, at.name, v.unseen))
	if err != nil && !errors.Is(err, syscall.ENOENT) { // It may have been collected, which takes a full disk.
		return err
	}
	s.opened.replace(keyOf(v.unseen.File), nil) // What is left of that file is a backup.
	s.vacated[name] = vacancy{at: v.at}
	return nil
}
