package files

import (
	"slices"
	"sync"
	"time"
)

// vacancyTime bounds the gap between an editor's moving a file aside and making the
// new one, which must stay shared even if a rule matches it.
const vacancyTime = 10 * time.Second

// vacancies is a ring of the paths that programs have last moved shared files from.
type vacancies struct {
	mu   sync.Mutex
	last [16]vacancy
	next int
}

type vacancy struct {
	path string
	at   time.Time
}

func (v *vacancies) add(path string, now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.last[v.next], v.next = vacancy{path, now}, (v.next+1)%len(v.last)
}

func (v *vacancies) has(path string, now time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(v.last[:], func(v vacancy) bool { return v.path == path && now.Sub(v.at) < vacancyTime })
}
