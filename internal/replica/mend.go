package replica

import (
	"cmp"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/repair"
	"lockbox/internal/storage/store"
)

// mender writes the versions that no user asks for. Each puts right, by ordinary
// means that every device accepts, something that has gone wrong here.
type mender struct {
	r *Replica
	// restUntil is when the tree may next be settled: see settle.go.
	restUntil time.Time
}

// calm reports whether the device has what the peers in reach can give it.
func (m *mender) calm() bool {
	r := m.r
	for f := range r.peers.flows() {
		if !f.caughtUp() && !f.silent() || f.pulling.Outstanding() {
			return false
		}
	}
	return r.catchUp.Filled && r.health.writable() == nil
}

func (m *mender) work() time.Time {
	r, a := m.r, &m.r.archive
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.alarms[Mend].Rung(r.cfg.Now()) {
		return r.alarms[Mend].At
	}
	m.settle()
	r.checkpoints.finish()
	a.noteCopies(r.book.Content) // It may have been left alone.
	if a.relist(); r.checkpoints.forgetDue {
		r.checkpoints.forget()
	}
	var err error
	if r.alarms[Mend].Hopeful = !m.calm(); !r.alarms[Mend].Hopeful && !r.cfg.Salvage {
		if r.peers.anyFlow() || len(r.book.Peers) == 0 {
			m.giveUpMissing()
			err = cmp.Or(m.restate(), r.losses.review())
			a.relist()
		}
		var later folder.Draft
		for err == nil && a.tree.HasChores() && !r.catchUp.Partial {
			drafts, putOff := repair.PutOff(a.tree, a.firm.Pending(), a.tree.Chores())
			if len(putOff) > 0 {
				later.Replaces, r.alarms[Mend].Hopeful = append(later.Replaces, putOff...), true
			}
			if err = m.write(drafts); err != nil {
				a.tree.KeepChores(drafts)
			}
			r.mu.Yield()
		}
		a.tree.KeepChores([]folder.Draft{later})
		if err = cmp.Or(err, r.checkpoints.closeDisputes(), r.attic.bringBack()); !r.catchUp.Partial {
			err = cmp.Or(err, m.dropDuplicates())
		}
		r.alarms[Mend].By(r.checkpoints.propose())
	}
	r.losses.note()
	again := r.attic.reseal()
	r.alarms[Mend].By(again)
	m.compare(!r.cfg.Salvage && m.calm())
	if store.IsFull(err) {
		r.alarms[Mend].By(r.cfg.Now().Add(retryTime))
	}
	m.noteBacklog()
	r.puller.review()
	r.catchUp.review()
	r.clock.Signal(Progress)
	return r.alarms[Mend].At
}

// write may let go of the lock.
func (m *mender) write(drafts []folder.Draft) error {
	err := cmp.Or(m.r.health.check(), m.r.health.writable())
	if err == nil {
		_, err = m.r.author.writeAll(bulkPen, 0, drafts)
	}
	return err
}
