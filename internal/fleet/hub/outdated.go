package hub

// Releases 0.3.0 and 0.3.1 speak the same protocols, and only the later may exchange files. They
// differ just in the version that they report to a hub. So the hub keeps the earlier out of its
// depot, and names it to the other members.

import (
	"context"
	"slices"
	"sync"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

func isOutdated(c dossier.Contact) bool {
	return c.Condition != nil && org.TooOldToSync(c.Condition.Version)
}

// tellOutdated says which other members are outdated, unless the device knows. The caller holds the room's lock.
func (s *session) tellOutdated(d *dossier.Dossier) {
	if s.conn.Before5() {
		return
	}
	var outdated []circle.DeviceID
	for _, m := range d.Log.Members() {
		if m.ID != s.device && isOutdated(d.Contact(m.ID)) {
			outdated = append(outdated, m.ID)
		}
	}
	if !slices.Equal(outdated, s.outdated) {
		s.outdated = outdated
		s.conn.Send(&wire.Outdated{Devices: outdated})
	}
}

// noteReleases acts on the conditions among some news, which d includes. The caller holds the room's lock.
func (r *room) noteReleases(d *dossier.Dossier, news dossier.Update) {
	for _, c := range news.Contacts {
		if c.Condition == nil {
			continue
		}
		if isOutdated(d.Contact(c.Device)) {
			r.store.probation.end(c.Device)
		}
		for _, s := range r.sessions {
			if d.Log.Live(s.device) {
				s.tellOutdated(d)
			}
		}
	}
}

// probation has the conversations with the depot whose devices may yet prove to be outdated.
type probation struct {
	mu    sync.Mutex
	calls map[circle.DeviceID][]*context.CancelFunc
}

// begin returns a context that end cancels. The caller must call done.
func (p *probation) begin(ctx context.Context, device circle.DeviceID) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancel(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls == nil {
		p.calls = map[circle.DeviceID][]*context.CancelFunc{}
	}
	p.calls[device] = append(p.calls[device], &cancel)
	return ctx, func() {
		cancel()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.calls[device] = slices.DeleteFunc(p.calls[device], func(c *context.CancelFunc) bool { return c == &cancel })
		if len(p.calls[device]) == 0 {
			delete(p.calls, device)
		}
	}
}

func (p *probation) end(device circle.DeviceID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, cancel := range p.calls[device] {
		(*cancel)()
	}
}
