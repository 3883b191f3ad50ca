package ignored

import (
	"maps"
	"path"
	"slices"
	"sync"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/order"
	"lockbox/internal/rules/unit"
)

// storeAt says how a directory stands as a program's store, by the markers on both sides.
func (s *sides) storeAt(dir string) ignore.Store {
	store, _ := s.describeStore(dir)
	return store
}

// describeStore is storeAt. foreign says that another device has written some marker.
func (s *sides) describeStore(dir string) (store ignore.Store, foreign bool) {
	_ = s.view(func(t trees) error { // The call that follows reports a failure.
		at, err := t.find(folder.DirID{}, dir)
		store.Kind = unit.KindOf(path.Base(dir), func(m unit.Marker) bool {
			return markerIn(t.shared, &at.shared, m) != nil || markerIn(t.private, &at.private, m) != nil
		})
		var shared []*Entry
		if unit.Named(path.Base(dir)) != unit.None && at.shared.IsDir() {
			shared = append(shared, &at.shared)
		}
		for _, m := range store.Kind.Markers() {
			if e := markerIn(t.shared, &at.shared, m); e != nil && !m.Dir { // !*/ spares directories, and nothing in them.
				shared = append(shared, e)
			}
		}
		for _, e := range shared {
			store.Shared, store.Settled = true, store.Settled || !s.isYoung(t.shared, e.Version)
			foreign = foreign || e.Author != s.shared.Self()
		}
		store.Ignored = !store.Shared && at.private.IsDir() && (at.shared.IsDir() || !IsMirror(&at.private))
		return err
	})
	return store, foreign
}

// markerIn returns the entry of a directory that is a marker, or nil.
func markerIn(t *folder.Tree, dir *Entry, m unit.Marker) *Entry {
	if !dir.IsDir() {
		return nil
	}
	w, name := t.At(dir.Dir), m.Name
	if m.Prefix {
		for _, next := range w.FileNames(m.Name, 1) {
			name = next
		}
	}
	if e, err := w.Lookup(name); err == nil && m.Matches(name, e.IsDir()) {
		return &e
	}
	return nil
}

// strays are the entries that this run has ignored, and that may turn out to belong to a synced store:
// a copy brings 000003.log ahead of CURRENT. They are then sent.
type strays struct {
	store *Store

	mu    sync.Mutex
	paths recent[string, bool]
	// makers has how programs began them.
	makers recent[string, begun]
}

// note is called with a path that is getting an entry on the private side. made is zero if no program is known to make that.
func (s *strays) note(name string, isDir bool, made begun) {
	if ignore.MayJoinStore(name, isDir) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.paths.put(name, true)
		s.makers.put(name, begun{Entry: made.Entry, at: made.at, batch: made.batch})
	}
}

// beforeMarker is called when a program begins a marker in a directory. What other work has left there is no part of its store.
func (s *strays) beforeMarker(dir folder.DirID, name string, by order.Program) {
	at, err := s.store.sides.find(dir, name)
	if err != nil { // The write reports that.
		return
	}
	for _, stray := range s.around(at.path) {
		s.mu.Lock()
		made := s.makers.get(stray)
		s.mu.Unlock()
		if stray != at.path && made.By != 0 && made.By != by && s.store.minder.isOver(made) {
			s.set(stray, false)
		}
	}
}

func (s *strays) set(name string, is bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paths.put(name, is)
}

// around returns those that a change at a path may have brought into a store, parents first.
func (s *strays) around(name string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := []string{name}
	if base := path.Base(name); unit.IsMarker(base, false) || unit.IsMarker(base, true) {
		all = slices.AppendSeq(slices.Collect(maps.Keys(s.paths.older)), maps.Keys(s.paths.newer))
	}
	all = slices.DeleteFunc(all, func(stray string) bool { return !within(stray, parentOf(name)) || !s.paths.get(stray) })
	slices.Sort(all)
	return slices.Compact(all)
}

// gather is called with a path that has changed on either side, while no other call uses the folder.
func (s *strays) gather(changed string) {
	for _, name := range s.around(changed) {
		at, _ := s.store.sides.find(folder.DirID{}, name) // A bad path has nothing.
		if !exists(&at.private) {
			continue
		}
		rules := s.store.rules.within(parentOf(name), 0)
		foreign := false // Another device's store of the same name sends nothing.
		own := rules.Among(func(dir string) (store ignore.Store) {
			store, foreign = s.store.sides.describeStore(dir)
			return store
		})
		switch isDir := at.private.IsDir(); {
		case own.Spares(name, isDir) && !foreign:
			var sel Selection
			if s.store.selectEntry(&sel, &at.private, rules) == nil { // `status` names what stays.
				s.store.release(sel)
			}
			s.set(name, false)
		case foreign, own.Strands(name, isDir) && own.Match(name, isDir):
			s.set(name, false)
		}
	}
}
