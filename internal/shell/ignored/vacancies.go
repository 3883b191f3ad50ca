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
	// keptNames is how many keys a recent has room for, at least. A vacancy has up to four.
	keptNames = 4 * 4096
)

// vacancies has the paths that programs have last taken files from.
type vacancies struct {
	sides *sides
	rules *rulebook
	names vacancyTable
}

// vacate notes that a program has taken a file from a path. Another device may move the
// directory before the next version is made, or delete it and make another. So an ignored
// file's name is remembered under its directory's ids as well as its path.
func (v *vacancies) vacate(name string, on Side) {
	keys := []vacancyKey{{name: name}}
	if on == Private {
		keys = append(append(keys, anywhere(name)), v.inParents(name)...)
	}
	v.names.add(keys, vacancy{on: on, at: v.sides.shared.Now(), rules: v.rules.changes.Load()})
}

// at says which side has just had a file at a path, if one has. Whoever has written rules
// since a synced one left means them for the next.
func (v *vacancies) at(name string) (Side, bool) {
	now := v.sides.shared.Now()
	last, ok := v.names.find(now, vacancyKey{name: name})
	if ok {
		return last.on, last.on == Private || last.rules == v.rules.changes.Load()
	} else if _, ok = v.names.find(now, anywhere(name)); ok {
		last, ok = v.names.find(now, v.inParents(name)...)
	}
	return last.on, ok
}

// refilled is called once a file has been made at a path, or moved there.
func (v *vacancies) refilled(name string) {
	if last, ok := v.names.find(v.sides.shared.Now(), vacancyKey{name: name}); ok && last.on == Shared {
		v.forget(name)
	}
}

// forget is for a name whose next file is left to the rules.
func (v *vacancies) forget(name string) {
	keys := []vacancyKey{{name: name}}
	if _, ok := v.names.find(v.sides.shared.Now(), anywhere(name)); ok {
		keys = append(keys, v.inParents(name)...)
	}
	v.names.add(keys, vacancy{}) // which is too long ago to count
}

// inParents returns the keys of a path by its directory on each side.
func (v *vacancies) inParents(name string) (keys []vacancyKey) {
	parent, _ := v.sides.find(folder.DirID{}, parentOf(name)) // A bad path has no directory.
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

type vacancy struct {
	on Side
	at time.Time
	// rules is the count of changes to rules at the time.
	rules uint64
	by    order.Program
}

type vacancyTable struct {
	mu   sync.Mutex
	last recent[vacancyKey, vacancy]
}

func (t *vacancyTable) add(keys []vacancyKey, last vacancy) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys {
		t.last.put(key, last)
	}
}

func (t *vacancyTable) find(now time.Time, keys ...vacancyKey) (vacancy, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys {
		if last := t.last.get(key); now.Sub(last.at) < vacancyTime {
			return last, true
		}
	}
	return vacancy{}, false
}

// A recent is a map that forgets its oldest keys.
type recent[K comparable, V any] struct{ newer, older map[K]V }

func (r *recent[K, V]) put(key K, value V) {
	if r.newer == nil || len(r.newer) >= keptNames {
		r.newer, r.older = map[K]V{}, r.newer
	}
	r.newer[key] = value
}

func (r *recent[K, V]) get(key K) V {
	if value, ok := r.newer[key]; ok {
		return value
	}
	return r.older[key]
}
