package files

import (
	"context"
	"path"

	"lockbox/internal/rules/folder"
)

// A sorter hands each item of an import to the side that takes it.
type sorter struct {
	*Overlay
	ctx             context.Context
	shares, ignores *importer // the second is nil until it is needed
	// dirs has what is known of the directories above the last item.
	dirs []sortedDir
}

type sortedDir struct {
	path  string
	rules rules
	// mixed says that the private side may have something there.
	mixed bool
	// open says which sides have it, or will make it.
	open map[side]bool
}

func (s *sorter) add(item Item) error {
	if s.idle() && (path.Base(item.Path) != RulesName || s.start == nil) {
		return s.shares.add(item)
	}
	name, err := folder.CleanPath(item.Path)
	if err != nil || name == "" {
		return s.shares.add(item)
	}
	dir, on := s.dir(parentOf(name)), shared
	if matched := dir.rules.match(name, item.Kind == folder.Dir); matched || dir.mixed {
		at, err := s.find(folder.DirID{}, name)
		if err != nil {
			return err
		}
		// A directory that no rule matches is shared, even if it holds ignored files already.
		on = side(!exists(&at.shared) && (matched || exists(&at.private) && (!at.private.IsDir() || item.Kind != folder.Dir)))
	}
	if !dir.open[on] {
		s.drain()
		leave := s.enter()
		err := s.makeWay(on, dir.path)
		if leave(); err != nil {
			return err
		}
		dir.open[on] = true
	}
	to := s.shares
	if on == private {
		if s.ignores == nil {
			s.ignores = newImporter(s.ctx, s.layer(s.shares.l, private, folder.DirID{}))
		}
		to = s.ignores
	}
	if item.CopyOf != "" && s.Private() != nil {
		done, err := s.copyAcross(&item, on)
		if err != nil {
			return err
		}
		defer done()
	}
	if err = to.add(item); on == shared && path.Base(name) == RulesName {
		s.drain()
		s.dirs = nil
	} else if on == private && item.Kind == folder.Dir {
		s.dirs = append(s.dirs, sortedDir{path: name, rules: dir.rules, open: map[side]bool{private: true}})
	}
	return err
}

func (s *sorter) dir(name string) *sortedDir {
	for len(s.dirs) > 0 {
		if last := &s.dirs[len(s.dirs)-1]; last.path == name {
			return last
		} else if within(name, last.path) {
			break
		}
		s.dirs = s.dirs[:len(s.dirs)-1]
	}
	d := sortedDir{path: name, rules: s.rulesIn(name)}
	if s.Private() != nil {
		at, _ := s.find(folder.DirID{}, name) // The item's plan reports a bad path.
		d.mixed = exists(&at.private) || !exists(&at.shared)
		d.open = map[side]bool{shared: !exists(&at.private) || at.shared.IsDir()}
	} else {
		d.open = map[side]bool{shared: true}
	}
	s.dirs = append(s.dirs, d)
	return &s.dirs[len(s.dirs)-1]
}

// drain waits until the items so far are in the folder.
func (s *sorter) drain() {
	if s.shares.drain(); s.ignores != nil {
		s.ignores.drain()
	}
}

// copyAcross gives a copy a body of its own if its original is on the other side.
func (s *sorter) copyAcross(item *Item, on side) (done func(), err error) {
	s.drain()
	at, err := s.find(folder.DirID{}, item.CopyOf)
	if err != nil || at.holder() == on || !exists(at.shown()) {
		return func() {}, err
	}
	if item.CopyOf = ""; at.shown().Kind == folder.Symlink {
		item.Kind, item.Target = folder.Symlink, at.shown().Target()
		return func() {}, nil
	}
	original, err := s.root(at.holder()).openPath(s.ctx, at.path)
	if err != nil {
		return nil, err
	}
	item.Body = &runs{r: original.Reader}
	return func() { _ = original.Close() }, nil // It only releases.
}

// finish adds what the private side has saved to the shared side's outcome.
func (s *sorter) finish(res *Result) error {
	if s.ignores == nil {
		return nil
	}
	defer s.ignores.cancel()
	s.ignores.drain()
	s.mender.note(slot{})
	res.add(&s.ignores.res)
	return s.ignores.err
}
