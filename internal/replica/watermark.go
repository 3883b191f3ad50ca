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
// member, or here in a circle of one. A store that lacks some is old or has been emptied, however complete it looks, and a
// member that lacks some is too stale to end its refill. It also remembers which were firm, since a
// member can have a header without having heard that.
type watermark struct {
	r *Replica
	// Synced is what the file has.
	sidecar.Synced
	// dueAt, unless zero, is when to bring that up to date.
	dueAt time.Time
	// before has the headers that the file named whenever the store was found to lack some. Programs
	// here may have read any of those versions, or one that followed it, until it has been regained.
	before causal.Set
}

// recall is called after the replay, to act on what the file knows and the store does not.
func (m *watermark) recall() {
	cfg, dir := &m.r.cfg, store.IndexDir(m.r.cfg.Tenure)
	if cfg.Salvage {
		return
	} else if m.before = sidecar.ReadBefore(cfg.Disk, dir); m.reached() {
		if m.restoreMarks(); m.mayBeRestored() {
			m.r.store.Chunks.SkipLost(cfg.Now())
		}
		return
	}
	if m.r.store.Chunks.SkipLost(cfg.Now()); !m.before.Includes(m.Headers) {
		m.before = m.before.Union(m.Headers)
		_ = sidecar.WriteBefore(cfg.Disk, dir, m.before) // A full disk must still start.
	}
}

// mayBeRestored reports whether the home may have been put back whole from a backup, so that a later
// one has packs that it knows nothing of. A used home with no file is of a release that wrote none,
// or has joined again.
func (m *watermark) mayBeRestored() bool {
	r := m.r
	if r.cfg.Offline || m.Original {
		return false
	}
	dirs, _ := store.IndexDirs(r.cfg.Disk) // Open has just listed them.
	return m.Copy || r.index.position > 0 || len(r.store.Index.Segments()) > 0 || slices.ContainsFunc(dirs, func(dir string) bool {
		return dir != store.IndexDir(r.cfg.Tenure) && dir != store.OldIndexDir(r.cfg.Tenure)
	})
}

// restoreMarks makes firm again the saves that were whole here, and now wait. A firm mark can take 15 s to
// reach a segment, and without it damage to such a save would bring back the version before.
func (m *watermark) restoreMarks() {
	a := &m.r.archive
	waiting := a.tree.Waiting.Intersect(m.Firm)
	a.hearFirm(a.own(waiting).Union(waiting.Intersect(m.r.wants.damaged)))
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
	var next sidecar.Synced
	var regained causal.Set
	due := (anyway || !m.dueAt.IsZero() && !r.cfg.Now().Before(m.dueAt)) && !r.cfg.Salvage
	if due {
		m.dueAt, next, regained = time.Time{}, m.current(), m.regained()
		if due = !r.cfg.Offline; m.Original { // A file of its own would hide a restore from the first run that is online.
			due = !slices.Equal(next.Headers, m.Headers) || !slices.Equal(next.Firm, m.Firm)
		}
	}
	r.mu.Unlock()
	if m.forget(regained); !due {
		return nil
	}
	// A full disk still takes deletions, and is just when a user may delete the store.
	err := r.store.Reserve.ForReplacement(len(causal.AppendSet(causal.AppendSet(nil, next.Headers), next.Firm)), func() error {
		return sidecar.WriteSynced(r.cfg.Disk, r.cfg.Tenure, next.Headers, next.Firm)
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		m.Synced = next
	} else if store.IsFull(err) {
		m.dueAt, err = r.cfg.Now().Add(retryTime), nil // The older mark is still true.
	}
	return err
}

// regained returns the versions of before that are current and whole, now that the store has caught up.
// Programs are given those, so nothing that the store has lost came after them.
func (m *watermark) regained() causal.Set {
	r := m.r
	if len(m.before) == 0 || !r.catchUp.whole || r.cfg.Offline {
		return nil
	}
	return m.before.Intersect(r.archive.tree.Files).Intersect(r.book.Content)
}

// forget takes some versions out of before. It is called without the lock.
func (m *watermark) forget(dots causal.Set) {
	if len(dots) == 0 {
		return
	}
	r := m.r
	var left causal.Set
	r.mu.Do(func() { m.before = m.before.Minus(dots); left = m.before })
	_ = sidecar.WriteBefore(r.cfg.Disk, store.IndexDir(r.cfg.Tenure), left) // The older file only refuses more.
}

func (m *watermark) current() sidecar.Synced {
	r := m.r
	here, shared := r.book.Frontier.Dots(), m.Headers
	for _, p := range r.book.Peers {
		shared = shared.Union(here.Intersect(p.Headers))
	}
	if r.catchUp.alone() && !r.cfg.Offline { // One copy is all that a save can have, and nothing else shows the loss of a whole run's.
		shared = shared.Union(here)
	}
	if r.catchUp.Filled { // What every member has failed to supply is gone.
		shared = shared.Intersect(r.archive.log.Frontier.Dots())
	}
	firm := m.Firm.Union(here.Minus(r.archive.firm.Pending()))
	return sidecar.Synced{Headers: shared, Firm: firm.Intersect(shared), Original: true}
}
