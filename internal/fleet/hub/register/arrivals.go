package register

import (
	"slices"

	"lockbox/internal/rules/org"
)

// An Arrival is a notice, and when this home first had it, in Unix seconds.
type Arrival struct {
	*org.Notice
	Heard int64
}

// Arrivals returns the notices that are not among the known, in the order of Compare.
func (r *Register) Arrivals(known map[org.NoticeID]bool) (news []Arrival) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for id, n := range r.notices {
		if !known[id] {
			news = append(news, Arrival{n.Notice, n.heard})
		}
	}
	slices.SortFunc(news, func(a, b Arrival) int { return Compare(a.Notice, b.Notice) })
	return news
}

// NameOf returns the name of the admin or the address of the hub that has a key, or else the key.
func (r *Register) NameOf(key org.Key) string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if admin := r.lists.admins[key]; admin != nil {
		return admin.Name
	}
	for _, n := range r.lists.changes {
		if i := slices.IndexFunc(n.List.Hubs, func(h org.Hub) bool { return h.Key == key }); i >= 0 {
			return n.List.Hubs[i].Addr
		}
	}
	return key.String()
}
