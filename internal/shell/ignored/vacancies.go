package ignored

import (
	"path"
	"sync"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
)

const (
	// vacancyTime bounds the gap between a program's taking a file away and making the
	// next version, which belongs on the same side whatever the rules say.
	vacancyTime = 10 * time.Second
	// keptVacancies is how many keys are remembered at least. A file has up to four.
	keptVacancies = 4 * 4096
)

// vacate notes that a program has taken a file from a path. Another device may move the
// directory before the next version is made, or delete it and make another. So an ignored
// file's name is remembered under its directory's ids as well as its path.
func (s *Store) vacate(name string, last vacancy) {
	keys := []vacancyKey{{name: name}}
	if last.on == Private {
		keys = append(append(keys, anywhere(name)), s.inParents(name)...)
	}
	last.at, last.rules = s.sides.shared.Now(), s.rules.changes.Load()
	s.vacancies.add(keys, last)
}

// vacated says which side has just had a file at a path, if one has. Whoever has written rules
// since a synced one left means them for the next.
func (s *Store) vacated(name string) (last vacancy, ok bool) {
	now := s.sides.shared.Now()
	if last, ok = s.vacancies.find(now, vacancyKey{name: name}); ok {
		return last, last.on == Private || last.rules == s.rules.changes.Load()
	} else if _, ok = s.vacancies.find(now, anywhere(name)); ok {
		return s.vacancies.find(now, s.inParents(name)...)
	}
	return vacancy{}, false
}

// refilled is called once a file has been made at a path, or moved there.
func (s *Store) refilled(name string) {
	now := s.sides.shared.Now()
	if last, ok := s.vacancies.find(now, vacancyKey{name: name}); ok && last.on == Shared {
		s.forgetVacancy(name)
	} else if last.held && last.to != "" { // The one that was set aside has left its id to this.
		aside, _ := s.sides.find(folder.DirID{}, last.to) // A bad path has no file.
		s.holds.saved(slot{}, &aside.private, now)
	}
}

// inParents returns the keys of a path by its directory on each side.
func (s *Store) inParents(name string) (keys []vacancyKey) {
	parent, _ := s.sides.find(folder.DirID{}, parentOf(name)) // A bad path has no directory.
	for _, dir := range [...]*Entry{&parent.shared, &parent.private} {
		if dir.IsDir() {
			keys = append(keys, vacancyKey{dir.Dir, path.Base(name)})
		}
	}
	return keys
}

// anywhere returns the key that says whether inParents is worth its lookups.
func anywhere(name string) vacancyKey { return vacancyKey{name: "/" + path.Base(name)} }

// A vacancyKey is a path from a directory.
type vacancyKey struct {
	dir  folder.DirID
	name string
}

// vacancies has the names that programs have last taken files from.
type vacancies struct {
	mu           sync.Mutex
	newer, older map[vacancyKey]vacancy
}

type vacancy struct {
	on   Side
	held bool
	// to is where the file has gone, if it was moved.
	to string
	at time.Time
	// rules is the count of changes to rules at the time.
	rules uint64
	by    order.Program
}

func (v *vacancies) add(keys []vacancyKey, last vacancy) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.newer == nil || len(v.newer) >= keptVacancies {
		v.newer, v.older = map[vacancyKey]vacancy{}, v.newer
	}
	for _, key := range keys {
		v.newer[key] = last
	}
}

func (v *vacancies) find(now time.Time, keys ...vacancyKey) (vacancy, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, key := range keys {
		last, ok := v.newer[key]
		if !ok {
			last, ok = v.older[key]
		}
		if ok && now.Sub(last.at) < vacancyTime {
			return last, true
		}
	}
	return vacancy{}, false
}

// forgetVacancy is for a name whose next file is left to the rules.
func (s *Store) forgetVacancy(name string) {
	keys := []vacancyKey{{name: name}}
	if _, ok := s.vacancies.find(s.sides.shared.Now(), anywhere(name)); ok {
		keys = append(keys, s.inParents(name)...)
	}
	s.vacancies.add(keys, vacancy{}) // which is too long ago to count
}
