package web

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
)

// Visits follows whether a site is in use. An open page calls it every few seconds.
type Visits struct {
	site       http.Handler
	first      chan struct{}
	once       sync.Once
	begun, end atomic.Int64
}

// Watch returns a handler that serves site.
func Watch(site http.Handler) *Visits { return &Visits{site: site, first: make(chan struct{})} }

func (v *Visits) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	v.once.Do(func() { close(v.first) })
	v.begun.Add(1)
	defer v.end.Add(1)
	v.site.ServeHTTP(w, r)
}

// First is closed at the first request.
func (v *Visits) First() <-chan struct{} { return v.first }

// AwaitQuiet returns after a whole period in which no request was under way, or when ctx ends.
func (v *Visits) AwaitQuiet(ctx context.Context, period time.Duration) {
	for ended := v.end.Load(); pace.Sleep(ctx, period) && v.begun.Load() != ended; {
		ended = v.end.Load()
	}
}
