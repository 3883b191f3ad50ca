package api

import (
	"crypto/rand"
	"slices"
	"sync"

	"lockbox/internal/rules/causal"
)

const maxListings = 32

// listings remembers which versions showed at the last few dry runs of a restore. It is safe for concurrent use.
type listings struct {
	mu  sync.Mutex
	all []listing
}

type listing struct {
	id    string
	shown causal.Set
}

func (l *listings) add(shown causal.Set) (id string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	id = rand.Text()
	l.all = append(l.all[max(0, len(l.all)+1-maxListings):], listing{id, shown})
	return id
}

func (l *listings) get(id string) (causal.Set, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.all, func(known listing) bool { return known.id == id })
	if i < 0 {
		return nil, badRequest("that listing is not of one of the last dry runs: make another")
	}
	return l.all[i].shown, nil
}
