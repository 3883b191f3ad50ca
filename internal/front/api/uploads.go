package api

import (
	"maps"
	"net/http"
	"slices"
	"sync"

	"lockbox/internal/base/text"
)

// uploads are the requests whose files are still arriving. Until one is saved, no count of the folder's includes it.
type uploads struct {
	mu    sync.Mutex
	paths map[*http.Request]string
}

// begin counts a request until end is called.
func (u *uploads) begin(r *http.Request) (end func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.paths[r] = r.PathValue("path")
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.paths, r)
	}
}

func (u *uploads) underWay() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(maps.Values(u.paths))
}

// addUploads counts and names them as addMount does open files.
func (s *Status) addUploads(paths []string) {
	if n := len(paths); n > 0 {
		s.Unsynced, s.Unsaved = s.Unsynced+n, append(s.Unsaved, paths[:min(n, listedUnsaved-len(s.Unsaved))]...)
		s.mountProblems = append(s.mountProblems, "Still arriving, and lost if this device stops first: "+text.Count(n, "upload")+text.Naming(n, paths)+".")
	}
}
