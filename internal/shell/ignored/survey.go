package ignored

import (
	"maps"
	"path"
	"slices"
	"sync"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

const (
	namesPerLock = 1024
	// maxNoted is where starting again takes the place of a list of changes.
	maxNoted = 1 << 16
)

// A survey looks for the files of one side that today's rules would put on the other. It
// works in small steps, rests once it has MaxListed, and after that looks only at what changes.
// Only note and restart are safe for concurrent use.
type survey struct {
	sides *sides
	rules *rulebook
	on    Side

	entries []slot // to be judged
	pages   []slot // to be listed: the names in a directory after the one given
	found   map[slot]string

	notes sync.Mutex
	noted map[slot]struct{} // nil if the survey is to start again
}

func (s *survey) note(at slot) {
	s.notes.Lock()
	defer s.notes.Unlock()
	if len(s.noted) >= maxNoted {
		s.noted = nil
	} else if s.noted != nil {
		s.noted[at] = struct{}{}
	}
}

func (s *survey) restart() {
	s.notes.Lock()
	defer s.notes.Unlock()
	s.noted = nil
}

// resume takes in the changes. tops are the directories to start from, if it must start again.
func (s *survey) resume(tops []folder.DirID) {
	if s.sides.replica(s.on) == nil {
		return
	}
	s.notes.Lock()
	noted := s.noted
	s.noted = map[slot]struct{}{}
	s.notes.Unlock()
	if noted == nil || len(s.entries) > 4*maxNoted {
		s.entries, s.pages = nil, nil
		for _, dir := range tops {
			s.pages = append(s.pages, slot{dir: dir})
		}
	}
	// What was found goes first. A directory above it may have moved.
	s.entries = slices.AppendSeq(slices.AppendSeq(s.entries, maps.Keys(noted)), maps.Keys(s.found))
	s.found = map[slot]string{}
}

func (s *survey) paths() []string { return slices.Compact(slices.Sorted(maps.Values(s.found))) }

// step reports whether there was anything to do.
func (s *survey) step() bool {
	switch {
	case len(s.found) >= MaxListed:
		return false
	case len(s.entries) > 0:
		s.judge(pop(&s.entries))
	case len(s.pages) > 0:
		s.list(pop(&s.pages))
	default:
		return false
	}
	return true
}

func pop(stack *[]slot) (top slot) {
	*stack, top = (*stack)[:len(*stack)-1], (*stack)[len(*stack)-1]
	return top
}

// look runs fn if a directory shows, and returns its path and rules. Where the shared side
// has no rules, nothing can be at odds with them.
func (s *survey) look(id folder.DirID, fn func(folder.View)) (dir string, rules ignore.Rules, ok bool) {
	err := s.sides.replica(s.on).ViewFor(lane.Bulk, func(t *folder.Tree) {
		if dir, ok, _ = t.DirPath(id); ok {
			fn(t.At(id))
		}
	})
	if err != nil || !ok {
		return "", rules, false
	}
	rules = s.rules.within(dir, 0).Rules
	return dir, rules, s.on == Private || !rules.Empty()
}

func (s *survey) atOdds(rules ignore.Rules, name string, isDir bool) bool {
	if s.on == Private {
		return !rules.Cover(name, isDir) && (isDir || !s.sides.coversOriginal(rules, rules.Originals(name))) &&
			!s.sides.isScratch(folder.DirID{}, name) && !s.sides.isLitter(rules, name, isDir)
	}
	return rules.WouldTake(name, isDir)
}

func (s *survey) judge(at slot) {
	var e Entry
	dir, rules, ok := s.look(at.dir, func(w folder.View) {
		e, _ = w.Lookup(at.name)
		if s.on == Shared && e.Version != nil && !e.IsDir() && e.Version.Young && s.sides.shared.Withholds(e.Dot) {
			e = Entry{} // The rules will yet take it.
		}
	})
	switch name := path.Join(dir, at.name); {
	case !ok || !exists(&e) || e.ConflictOf != "":
	case e.IsDir() && (s.on == Shared || s.atOdds(rules, name, true)):
		s.pages = append(s.pages, slot{dir: e.Dir})
	case !e.IsDir() && s.atOdds(rules, name, false):
		s.found[at] = name
	}
}

func (s *survey) list(page slot) {
	var files, dirs []string
	dir, rules, ok := s.look(page.dir, func(w folder.View) {
		if files = w.FileNames(page.name, namesPerLock); page.name == "" {
			dirs = w.DirNames()
		}
	})
	if !ok {
		return
	} else if len(files) == namesPerLock {
		s.pages = append(s.pages, slot{page.dir, files[len(files)-1]})
	}
	files = slices.DeleteFunc(files, func(name string) bool { return !s.atOdds(rules, path.Join(dir, name), false) })
	for _, name := range slices.Backward(append(files, dirs...)) {
		s.entries = append(s.entries, slot{page.dir, name})
	}
}
