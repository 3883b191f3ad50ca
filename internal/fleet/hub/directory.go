package hub

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"lockbox/internal/base/text"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// directory finds circles by the folded name of their user.
type directory struct {
	mu    sync.RWMutex
	rooms map[string][]*room
	keys  map[string]string // each name in the form in which it is searched
}

// A listedName is a folded name, and the form in which it is searched.
type listedName struct{ name, key string }

func (d *directory) add(user string, r *room) {
	name := dossier.Fold(user)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rooms == nil {
		d.rooms, d.keys = map[string][]*room{}, map[string]string{}
	}
	if d.rooms[name] == nil {
		d.keys[name] = text.Key(name)
	}
	d.rooms[name] = append(d.rooms[name], r)
}

func (d *directory) remove(user string, r *room) {
	name := dossier.Fold(user)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rooms[name] = slices.DeleteFunc(slices.Clone(d.rooms[name]), func(other *room) bool { return other == r })
	if len(d.rooms[name]) == 0 {
		delete(d.rooms, name)
		delete(d.keys, name)
	}
}

func (d *directory) circlesOf(user string) []*room {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.rooms[dossier.Fold(user)]
}

func (d *directory) all() []listedName {
	d.mu.RLock()
	defer d.mu.RUnlock()
	names := make([]listedName, 0, len(d.keys))
	for name, key := range d.keys {
		names = append(names, listedName{name, key})
	}
	return names
}

// search returns the users whose names best fit what was typed, and hold all its words.
func (d *directory) search(typed string, limit int) []wire.User {
	type match struct {
		rank int
		listedName
	}
	compare := func(a, b match) int {
		return cmp.Or(a.rank-b.rank, strings.Compare(a.key, b.key), strings.Compare(a.name, b.name))
	}
	query := text.NewQuery(typed)
	var best []match
	for _, n := range d.all() {
		m := match{query.Rank(n.key), n}
		if m.rank == text.NoMatch || len(best) == limit && (limit == 0 || compare(m, best[limit-1]) > 0) {
			continue
		}
		i, _ := slices.BinarySearchFunc(best, m, compare)
		best = slices.Insert(best, i, m)
		best = best[:min(len(best), limit)]
	}
	users := make([]wire.User, len(best))
	for i, m := range best {
		for _, r := range d.circlesOf(m.name) {
			users[i].Name = r.dossier().User()
			log := r.dossier().Log
			users[i].Circles = append(users[i].Circles, wire.Headcount{Circle: r.id, Records: log.Len(), Members: len(log.Members())})
		}
	}
	return slices.DeleteFunc(users, func(u wire.User) bool { return u.Name == "" }) // Just handed over.
}
