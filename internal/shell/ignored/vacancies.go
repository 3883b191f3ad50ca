package ignored

import (
	"path"
	"sync"
	"time"

	"lockbox/internal/rules/folder"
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
func (s *Store) vacate(name string, on Side) {
	keys := []vacancyKey{{name: name}}
	if on == Private {
		keys = append(append(keys, anywhere(name)), s.inParents(name)...)
	}
	s.vacancies.add(keys, on, s.sides.shared.Now())
}

// vacated returns the side that has just had a file at a path, if one has.
func (s *Store) vacated(name string) (on Side, ok bool) {
	now := s.sides.shared.Now()
	if on, ok = s.vacancies.find(now, vacancyKey{name: name}); ok {
		return on, true
	} else if _, ok = s.vacancies.find(now, anywhere(name)); ok {
		return s.vacancies.find(now, s.inParents(name)...)
	}
	return Shared, false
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
	on Side
	at time.Time
}

func (v *vacancies) add(keys []vacancyKey, on Side, now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.newer == nil || len(v.newer) >= keptVacancies {
		v.newer, v.older = map[vacancyKey]vacancy{}, v.newer
	}
	for _, key := range keys {
		v.newer[key] = vacancy{on, now}
	}
}

func (v *vacancies) find(now time.Time, keys ...vacancyKey) (on Side, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, key := range keys {
		last, ok := v.newer[key]
		if !ok {
			last, ok = v.older[key]
		}
		if ok && now.Sub(last.at) < vacancyTime {
			return last.on, true
		}
	}
	return Shared, false
}

// forgetVacancy is for a file that its user is sending.
func (s *Store) forgetVacancy(name string) {
	keys := []vacancyKey{{name: name}}
	if _, ok := s.vacancies.find(s.sides.shared.Now(), anywhere(name)); ok {
		keys = append(keys, s.inParents(name)...)
	}
	s.vacancies.add(keys, Shared, time.Time{}) // which is too long ago to count
}
