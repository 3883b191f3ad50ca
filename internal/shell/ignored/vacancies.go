package ignored

import (
	"sync"
	"time"
)

const (
	// vacancyTime bounds the gap between a program's taking a file away and making the
	// next version, which belongs on the same side whatever the rules say.
	vacancyTime = 10 * time.Second
	// keptVacancies is how many are remembered at least.
	keptVacancies = 4096
)

// vacancies has the paths that programs have last taken files from.
type vacancies struct {
	mu           sync.Mutex
	newer, older map[string]vacancy
}

type vacancy struct {
	on Side
	at time.Time
}

func (v *vacancies) add(path string, on Side, now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.newer == nil || len(v.newer) == keptVacancies {
		v.newer, v.older = map[string]vacancy{}, v.newer
	}
	v.newer[path] = vacancy{on, now}
}

func (v *vacancies) forget(path string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.newer, path)
	delete(v.older, path)
}

// find returns the side that has just had a file at path, if one has.
func (v *vacancies) find(path string, now time.Time) (on Side, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	last, ok := v.newer[path]
	if !ok {
		last, ok = v.older[path]
	}
	return last.on, ok && now.Sub(last.at) < vacancyTime
}
