package hub

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/wire"
)

// directory finds circles by the folded name of their user.
type directory struct {
	mu    sync.RWMutex
	rooms map[string][]*room
	names []string // only appended to
}

func (d *directory) add(user string, r *room) {
	name := dossier.Fold(user)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rooms == nil {
		d.rooms = map[string][]*room{}
	}
	if d.rooms[name] == nil {
		d.names = append(d.names, name)
	}
	d.rooms[name] = append(d.rooms[name], r)
}

func (d *directory) circlesOf(user string) []*room {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.rooms[dossier.Fold(user)]
}

func (d *directory) all() []string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.names
}

// search returns the first users whose names contain every word of text. Names
// that start with it come first.
func (d *directory) search(text string, limit int) []wire.User {
	text = strings.TrimSpace(dossier.Fold(text))
	words := strings.Fields(text)
	rank := func(name string) int {
		if strings.HasPrefix(name, text) {
			return 0
		}
		return 1
	}
	compare := func(a, b string) int { return cmp.Or(rank(a)-rank(b), strings.Compare(a, b)) }
	var best []string
	for _, name := range d.all() {
		if slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(name, w) }) ||
			len(best) == limit && (limit == 0 || compare(name, best[limit-1]) > 0) {
			continue
		}
		i, _ := slices.BinarySearchFunc(best, name, compare)
		best = slices.Insert(best, i, name)
		best = best[:min(len(best), limit)]
	}
	users := make([]wire.User, len(best))
	for i, name := range best {
		for _, r := range d.circlesOf(name) {
			users[i].Name = r.dossier().User()
			users[i].Members += len(r.dossier().Log.Members())
		}
	}
	return users
}
