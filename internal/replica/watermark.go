package replica

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// watermarkDelay gathers the changes for one write of the watermark.
const watermarkDelay = time.Second

// watermark remembers, outside the store, the headers that were durable both here and on another
// member. A store that lacks some is old or has been emptied, however complete it looks, and a
// member that lacks some is too stale to end its refill.
type watermark struct {
	r *Replica
	// Synced is what the file has.
	sidecar.Synced
	// dueAt, unless zero, is when to bring that up to date.
	dueAt time.Time
}

// reached reports whether the archive has all that it once shared.
func (m *watermark) reached() bool {
	a := &m.r.archive
	return a.log.Frontier.Dots().Union(a.forked()).Includes(m.Headers)
}

// touch is called when this device or a peer may have gained headers.
func (m *watermark) touch() {
	if m.dueAt.IsZero() && m.r.peers.anyFlow() {
		m.dueAt = m.r.cfg.Now().Add(watermarkDelay)
		m.r.cfg.Wake(Snapshot)
	}
}

// save brings the file up to date, if that is due or anyway. It is called without the lock.
func (m *watermark) save(anyway bool) error {
	r := m.r
	r.mu.Lock()
	var dots causal.Set
	due := (anyway || !m.dueAt.IsZero() && !r.cfg.Now().Before(m.dueAt)) && !r.cfg.Salvage
	if due {
		m.dueAt, dots = time.Time{}, m.current()
		due = !slices.Equal(dots, m.Headers) || !m.Original && !r.cfg.Offline
	}
	if r.mu.Unlock(); !due {
		return nil
	}
	err := sidecar.WriteSynced(r.cfg.Disk, r.cfg.Tenure, dots)
	if err == nil {
		r.mu.Do(func() { m.Synced = sidecar.Synced{Headers: dots, Original: true} })
	} else if store.IsFull(err) {
		return nil // The older mark is still true, and the next change tries again.
	}
	return err
}

func (m *watermark) current() causal.Set {
	r := m.r
	here, shared := r.book.Frontier.Dots(), m.Headers
	for _, p := range r.book.Peers {
		shared = shared.Union(here.Intersect(p.Headers))
	}
	if r.catchUp.Filled { // What every member has failed to supply is gone.
		return shared.Intersect(r.archive.log.Frontier.Dots())
	}
	return shared
}
