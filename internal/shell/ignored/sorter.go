package ignored

import (
	"context"
	"path"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/unit"
)

// A Sorter chooses the side for each item of an import. It reads the rules once for a
// directory, and looks an item up only if it may be ignored.
type Sorter struct {
	store *Store
	drain func()
	// dirs has what is known of the directories above the last item.
	dirs []sortedDir
	// stale says that the last item holds rules.
	stale bool
	// units has how the import's units stood before their first items, by their paths.
	units map[string]ignore.Store
}

type sortedDir struct {
	path  string
	rules ruling
	// unruled says why the rules are not known.
	unruled error
	// mixed says that the private side may have something there.
	mixed bool
	// open says which sides have it, or will make it.
	open map[Side]bool
}

// NewSorter returns a Sorter. drain must return once the items so far are in the folder.
func (s *Store) NewSorter(drain func()) *Sorter {
	return &Sorter{store: s, drain: drain, units: map[string]ignore.Store{}}
}

// A Source has the reasons to ignore a new item that its name does not give.
type Source struct {
	// Was is a former name, whose rules count too.
	Was string
	// Ignored says that rules cover it which the folder lacks.
	Ignored bool
	// InRepository says that it is in a unit or a working tree that the import brings.
	InRepository bool
	// Unit is the path of such a unit, and Kind its kind.
	Unit string
	Kind unit.Kind
}

// Sort returns the side that takes the next item, once that side has its parents.
func (s *Sorter) Sort(ctx context.Context, name string, isDir bool, from Source) (Side, error) {
	if s.stale {
		s.drain()
		s.dirs, s.stale = nil, false
	}
	if s.store.idle() && (path.Base(name) != ignore.FileName && !from.Ignored && !ignore.IsLitter(name) || s.store.start == nil) {
		return Shared, nil
	}
	name, err := folder.CleanPath(name)
	if err != nil || name == "" {
		return Shared, nil //nolint:nilerr // The item's plan reports a bad path.
	}
	dir, on := s.dir(parentOf(name)), Shared
	if s.store.awaits(dir.rules, name, isDir) {
		if err := s.store.awaitGaps(ctx, func(p *gap) bool { return p == dir.rules.gap }); err != nil {
			return on, err
		}
		s.drain()
		s.dirs = nil
		dir = s.dir(parentOf(name))
	}
	rules := s.withUnit(dir.rules, from)
	covered := from.Ignored || s.store.rulesCover(rules, name, isDir) || dir.mixed && s.store.strands(rules, name, isDir)
	if from.Was != "" && !covered {
		rules, err := s.store.rules.arrived(parentOf(from.Was))
		if err != nil {
			return on, err
		}
		covered = s.store.rulesCover(rules, from.Was, isDir)
	}
	covered = covered || !from.InRepository && s.store.sweeper.takes(dir.rules.Rules, name, isDir)
	if covered || dir.mixed || dir.unruled != nil {
		at, err := s.store.sides.find(folder.DirID{}, name)
		if err != nil {
			return on, err
		} else if dir.unruled != nil && !exists(at.shown()) {
			return on, dir.unruled
		}
		// A directory that no rule covers is shared, even if it holds ignored files already.
		on = Side(!exists(&at.shared) && (covered || exists(&at.private) && (!at.private.IsDir() || !isDir)))
	}
	if on == Private {
		s.store.strays.note(name, isDir, begun{})
	}
	if !dir.open[on] {
		s.drain()
		defer s.store.enter()()
		if err := s.store.makeWay(on, dir.path); err != nil {
			return on, err
		}
		dir.open[on] = true
	}
	if s.stale = !isDir && dir.rules.ComeFrom(name); on == Private && isDir {
		s.dirs = append(s.dirs, sortedDir{path: name, rules: dir.rules, unruled: dir.unruled, open: map[Side]bool{Private: true}})
	}
	return on, nil
}

// withUnit has rules know of the unit that an import is bringing, which shows only once it is whole.
// Its ignored files show sooner, and would pass for an ignored store.
func (s *Sorter) withUnit(r ruling, from Source) ruling {
	if from.Kind == unit.None {
		return r
	}
	top, _ := folder.CleanPath(from.Unit) // The item's plan reports a bad path.
	store, known := s.units[top]
	if !known {
		store = s.store.sides.storeAt(top)
		store.Ignored = store.Ignored && store.Kind != unit.None
		store.Kind, store.Shared = from.Kind, store.Shared || store.Kind == unit.None || unit.Named(path.Base(top)) != unit.None
		s.units[top] = store
	}
	find := func(dir string) ignore.Store {
		if dir == top {
			return store
		}
		return s.store.sides.storeAt(dir)
	}
	r.Rules, r.last = r.Among(find), r.last.Among(find)
	return r
}

func (s *Sorter) dir(name string) *sortedDir {
	for len(s.dirs) > 0 {
		if last := &s.dirs[len(s.dirs)-1]; last.path == name {
			return last
		} else if within(name, last.path) {
			break
		}
		s.dirs = s.dirs[:len(s.dirs)-1]
	}
	d := sortedDir{path: name, open: map[Side]bool{Shared: true}}
	d.rules, d.unruled = s.store.rules.arrived(name)
	if s.store.Private() != nil {
		at, _ := s.store.sides.find(folder.DirID{}, name) // The item's plan reports a bad path.
		d.mixed = exists(&at.private) || !exists(&at.shared)
		d.open[Shared] = !exists(&at.private) || at.shared.IsDir()
	}
	s.dirs = append(s.dirs, d)
	return &s.dirs[len(s.dirs)-1]
}
