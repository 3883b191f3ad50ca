package replica

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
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
			drafts := m.putOff(a.tree.Chores(), &later)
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

// putOff moves to later the strikes of echoes whose originals only pending versions have
// replaced. If those are lost, the echo is all that is left.
func (m *mender) putOff(drafts []folder.Draft, later *folder.Draft) []folder.Draft {
	a := &m.r.archive
	for i := range drafts {
		if d := &drafts[i]; d.IsStrike() && len(a.firm.Pending()) > 0 {
			d.Replaces = slices.DeleteFunc(d.Replaces, func(ref causal.Ref) bool {
				v := a.tree.Named(ref)
				if v == nil || a.tree.Enders(v) == nil || !a.firm.Pending().Includes(a.tree.Enders(v)) {
					return false
				}
				later.Replaces, m.r.alarms[Mend].Hopeful = append(later.Replaces, ref), true
				return true
			})
		}
	}
	return slices.DeleteFunc(drafts, func(d folder.Draft) bool { return d.IsStrike() && len(d.Replaces) == 0 })
}

// write may let go of the lock.
func (m *mender) write(drafts []folder.Draft) error {
	err := cmp.Or(m.r.health.check(), m.r.health.writable())
	if err == nil {
		_, err = m.r.author.writeAll(bulkPen, 0, drafts)
	}
	return err
}

// giveUpMissing strands the versions whose envelopes are damaged, now that no peer
// in reach has supplied them. Otherwise they would block their chains for good.
func (m *mender) giveUpMissing() {
	a := &m.r.archive
	if len(a.missing) == 0 {
		return
	}
	// A false checkpoint can list billions that do not exist, so those are never walked.
	kept := a.kept()
	a.missing.RemoveAll(a.tree.Expected(a.missing.Minus(kept)))
	for d := range a.missing.Intersect(kept).All() {
		v := a.tree.Get(d)
		switch {
		case !a.missing.Has(d) || v == nil:
		case v.Kind == folder.Stub && !v.Strike && a.tree.Waiting.Has(d):
		case a.log.Covered().Has(d):
			if a.missing.Remove(d); a.tree.Shown.Has(d) {
				a.stranded.Add(d)
			}
		default:
			to := a.log.Floor(d.Chain)
			if before := a.tree.Get(causal.Dot{Chain: d.Chain, Seq: d.Seq - 1}); d.Seq-1 > to.Seq && before != nil {
				to = causal.Tip{Dot: before.Dot, Tag: before.ID.Tag()}
			}
			a.retract(to)
		}
	}
}
