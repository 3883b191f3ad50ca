package ignored

import (
	"path"
	"slices"
	"sync"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/unit"
)

// Litter is ignored with no rule, except in a unit or a working tree, whose program may track it.

// isLitter reports whether a new entry would be ignored as such.
func (s *sides) isLitter(rules ignore.Rules, name string, isDir bool) bool {
	return !isDir && rules.Litter(name) && !s.inRepository(parentOf(name))
}

// inRepository is Tree.InRepository for a directory that need not exist.
func (s *sides) inRepository(dir string) (in bool) {
	_ = s.shared.View(func(t *folder.Tree) { // The call that follows reports a failure.
		e, _ := t.Lookup(dir)
		for !e.IsDir() && dir != "" {
			dir = parentOf(dir)
			e, _ = t.Lookup(dir)
		}
		in = t.InRepository(e.Dir)
	})
	return in
}

// A sweeper sends litter that comes to be in a repository, and deletes it with its directory.
type sweeper struct {
	sides   *sides
	rules   *rulebook
	release func(Selection)
	// loose has the paths of the files that are ignored only as litter. Only mirrors.catchUp uses it.
	// No others are sent, since a rule that has gone may have covered them.
	loose map[slot]string

	mu     sync.Mutex
	coming recent[string, bool] // the paths of those that catchUp has yet to meet
}

// takes is isLitter for an entry that no rule covers, and that is about to be made.
func (w *sweeper) takes(rules ignore.Rules, name string, isDir bool) bool {
	if !w.sides.isLitter(rules, name, isDir) {
		return false
	}
	w.expect(name, true)
	return true
}

func (w *sweeper) expect(name string, comes bool) (was bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if was = w.coming.get(name); was != comes {
		w.coming.put(name, comes)
	}
	return was
}

// meet is called with a private slot that may have changed, and what is there.
func (w *sweeper) meet(at slot, e *Entry) {
	_, wasLoose := w.loose[at]
	if delete(w.loose, at); !exists(e) || e.IsDir() || !ignore.IsLitter(e.Path) {
		return
	}
	wasLoose = w.expect(e.Path, false) || wasLoose
	switch rules := w.rules.within(parentOf(e.Path), 0); {
	case rules.Cover(e.Path, false) || !rules.Litter(e.Path):
	case !w.sides.inRepository(parentOf(e.Path)):
		w.loose[at] = e.Path
	case wasLoose:
		var tracked Selection
		tracked.add(e)
		w.release(tracked)
	}
}

// around returns the litter that a change at a path may have brought into a repository.
func (w *sweeper) around(name string) (slots []slot) {
	base := path.Base(name)
	if len(w.loose) > 0 && (slices.Contains(unit.Trackers(), base) || unit.IsMarker(base, false) || unit.IsMarker(base, true)) {
		for at, litter := range w.loose {
			if within(litter, parentOf(name)) {
				slots = append(slots, at)
			}
		}
	}
	return slots
}

// sweep removes the mirror of a directory that has gone, if it holds only litter, and reports whether it has.
func (w *sweeper) sweep(mirror *Entry) (bool, error) {
	entries, err := w.sides.list(Private, mirror.Dir)
	stays := func(e Entry) bool {
		name := path.Join(mirror.Path, e.Name)
		if e.Kind != folder.File || !ignore.IsLitter(name) || !w.rules.within(mirror.Path, 0).Litter(name) {
			return true
		}
		head, err := w.sides.head(Private, &e, ignore.HeadSize, fetchPatience)
		return err != nil || !ignore.Disposable(name, e.Content.Size, head)
	}
	if err != nil || slices.ContainsFunc(entries, stays) || w.sides.doubt("") != nil {
		return false, err
	}
	for _, e := range entries {
		delete(w.loose, slot{mirror.Dir, e.Name})
	}
	_, err = w.sides.change(Private, func(p *folder.Plan) error { return p.Remove(mirror.Path, true) })
	return err == nil, err
}
