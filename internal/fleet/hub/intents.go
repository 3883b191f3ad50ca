package hub

import (
	"sync"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// intentLasts is far longer than an admin takes from a confirmation to the eviction.
const intentLasts = time.Minute

// intents lets two admins who confirm evictions in one circle at once see each other. Each tells every
// hub in reach, so one hears both. They are only advice, and so are in memory alone.
type intents struct {
	mu      sync.Mutex
	circles map[circle.ID]map[org.Key]*wire.Intend
}

// swap notes an admin's intent, and returns the other admins'.
func (in *intents) swap(admin org.Key, m *wire.Intend) *wire.Intend {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.circles[m.Circle] == nil {
		in.circles[m.Circle] = map[org.Key]*wire.Intend{}
	}
	others := &wire.Intend{Circle: m.Circle}
	for key, theirs := range in.circles[m.Circle] {
		if key != admin {
			others.Devices = append(others.Devices, theirs.Devices...)
		}
	}
	in.circles[m.Circle][admin] = m
	time.AfterFunc(intentLasts, func() { in.end(admin, m) })
	return others
}

func (in *intents) end(admin org.Key, m *wire.Intend) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if of := in.circles[m.Circle]; of[admin] == m {
		if delete(of, admin); len(of) == 0 {
			delete(in.circles, m.Circle)
		}
	}
}
