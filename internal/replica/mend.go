package replica

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/causal"
	"lockbox/internal/folder"
	"lockbox/internal/store"
)

const (
	// mendDelay is how long the mender leaves things that usually settle by themselves.
	mendDelay = time.Second
	// A version is given up once every member has twice said that it lacks the
	// content, abandonDelay apart. A device that has what the version would replace
	// goes first.
	abandonDelay = 3 * time.Second
	// patientRounds bounds the wait for that device, which may see no cause to act.
	patientRounds = 10
)

// mender writes the versions that no user asks for. Each puts right, by ordinary
// means that every device accepts, something that has gone wrong here.
type mender struct {
	r   *Replica
	due alarm
	// hopeful is set while something waits for a commit or for a peer's word.
	hopeful bool

	// suspects had no copy anywhere when ping was sent, and in the rounds before.
	suspects causal.Set
	ping     uint64
	rounds   int
	roundAt  time.Time
}

func (m *mender) soon()  { m.due.within(m.r, Mend, 0) }
func (m *mender) later() { m.due.within(m.r, Mend, mendDelay) }

func (m *mender) noteProgress() {
	if m.hopeful {
		m.hopeful = false
		m.due.within(m.r, Mend, mendDelay/8)
	}
}

// calm reports whether the device has what the peers in reach can give it.
func (m *mender) calm() bool {
	r := m.r
	for f := range r.peers.flows() {
		if !f.caughtUp() && !f.silent() || f.outstanding {
			return false
		}
	}
	return r.catchUp.filled && r.health.writable() == nil
}

func (m *mender) work() time.Time {
	r, a := m.r, &m.r.archive
	r.mu.Lock()
	defer r.mu.Unlock()
	if !m.due.rung(r.cfg.Now()) {
		return m.due.at
	}
	if r.puller.from == nil && !r.catchUp.partial {
		r.checkpoints.removeDoomed()
	}
	if r.checkpoints.forgetDue {
		r.checkpoints.forget()
	}
	var err error
	if m.hopeful = !m.calm(); !m.hopeful && !r.cfg.Salvage {
		if r.peers.anyFlow() || len(r.book.Peers) == 0 {
			m.giveUpMissing()
			err = cmp.Or(m.restate(), m.abandon())
		}
		for err == nil && a.tree.HasChores() && !r.catchUp.partial {
			drafts := a.tree.Chores()
			if err = m.write(drafts); err != nil {
				a.tree.KeepChores(drafts)
			}
			r.mu.Yield()
		}
		err = cmp.Or(err, r.checkpoints.closeDisputes(), r.attic.bringBack(), m.dropDuplicates())
		m.due.at = earliest(m.due.at, r.checkpoints.propose())
	}
	m.compare(!r.cfg.Salvage && m.calm())
	if store.IsFull(err) {
		m.due.at = earliest(m.due.at, r.cfg.Now().Add(retryTime))
	}
	r.puller.review()
	r.catchUp.review()
	r.clock.signal(Progress)
	return m.due.at
}

// write may let go of the lock.
func (m *mender) write(drafts []folder.Draft) error {
	err := cmp.Or(m.r.health.check(), m.r.health.writable())
	if err == nil {
		_, err = m.r.author.writeAll(bulkPen, drafts)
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
		case v.Kind == folder.Stub && a.tree.Waiting.Has(d):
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

// doubtful returns the versions that may never be whole. A bare header is one,
// whatever its sender said of it.
func (m *mender) doubtful() causal.Set {
	a := &m.r.archive
	bare := a.missing.Intersect(a.tree.Waiting)
	return a.unproven.Union(bare)
}

// abandon gives up the versions whose content no member has, nor two ever had: their
// author is gone, or has lost them. What they would have replaced is saved again.
func (m *mender) abandon() error {
	r, a := m.r, &m.r.archive
	doubtful := m.doubtful().Union(a.missing.Minus(a.kept())).Union(r.snapshots.lost).Union(m.damagedHistory())
	none, _ := r.book.Count(doubtful.Minus(r.committer.undurable()))
	flows := slices.Collect(r.peers.flows())
	if len(none) == 0 || len(flows) < len(r.book.Peers) {
		m.suspects, m.rounds = nil, 0
		return nil
	}
	if m.hopeful = true; r.wants.checking() {
		m.later()
		return nil
	} else if slices.ContainsFunc(flows, func(f *flow) bool { return f.pong < m.ping || !f.whole }) {
		return nil
	} else if next := m.roundAt.Add(abandonDelay); r.cfg.Now().Before(next) && len(flows) > 0 {
		m.due.at = earliest(m.due.at, next)
		return nil
	}
	if m.suspects = m.suspects.Intersect(none); len(m.suspects) == 0 {
		m.suspects, m.rounds = none, 0
	}
	var err error
	if m.rounds++; m.rounds > 2 || len(flows) == 0 {
		err = m.giveUp(m.suspects, m.rounds > 4 || len(flows) == 0, m.rounds > 6)
	}
	m.ping, m.roundAt = r.peers.ping(), r.cfg.Now()
	if len(flows) > 0 {
		m.due.at = earliest(m.due.at, m.roundAt.Add(abandonDelay))
	}
	return err
}

// forsaken returns the current versions whose content no member has, once all are in
// reach to say so. Abandon gives up those that were never synced. The rest stay until
// a user replaces them.
func (m *mender) forsaken() (dots causal.Set) {
	r, a := m.r, &m.r.archive
	if len(slices.Collect(r.peers.flows())) < len(r.book.Peers) || r.space.isFull() {
		return nil
	}
	none, _ := r.book.Count(a.unproven.Union(a.tree.Shown.Intersect(a.tree.Files)))
	for v := range a.tree.Each(none) {
		if !v.Superseded {
			dots.Add(v.Dot)
		}
	}
	return dots
}

// damagedHistory returns the past versions whose content has been lost here, and
// that are let go if no peer has it either.
func (m *mender) damagedHistory() causal.Set {
	r := m.r
	if len(r.book.Peers) == 0 {
		return nil
	}
	return r.wants.damaged.Intersect(r.archive.tree.Past).Minus(r.archive.missing)
}

// giveUp takes the last of several saves over one file, which covers the others. With
// all, it takes any, since a version that has been withdrawn leaves them uncovered.
func (m *mender) giveUp(dots causal.Set, shownToo, all bool) error {
	r, a, tree := m.r, &m.r.archive, m.r.archive.tree
	usable := func(v *folder.Version) bool { return r.committer.has(v.Dot) || len(r.book.Holders(v.Dot)) > 0 }
	if len(r.book.Peers) > 0 {
		a.missing.RemoveAll(dots.Minus(a.kept()))
		r.snapshots.lost.RemoveAll(dots)
	}
	if len(r.wants.watching) == 0 { // Verify would call them repaired.
		for _, v := range slices.Collect(tree.Each(dots.Intersect(m.damagedHistory()))) {
			r.historian.expire(v)
		}
	}
	for d := range dots.Intersect(m.doubtful()).All() {
		v := tree.Get(d)
		if v == nil || !a.unproven.Has(d) && (v.Kind != folder.Stub || !tree.Waiting.Has(d)) {
			continue
		} else if v.Superseded && !all || tree.Shown.Has(d) && !shownToo || m.rounds <= patientRounds && m.peerMustFallBack(v) {
			continue
		}
		var drafts []folder.Draft
		for _, old := range tree.Fallback(v, usable) {
			drafts = append(drafts, old.Reinstate())
		}
		if err := m.write(append(drafts, folder.Strikes([]causal.Ref{v.Ref()})...)); err != nil {
			return err
		}
	}
	return nil
}

// peerMustFallBack reports whether the last version before v that anyone has is one of
// which this device has only the header. Giving v up is then left to a peer.
func (m *mender) peerMustFallBack(v *folder.Version) bool {
	r := m.r
	var seen causal.Set
	for work := slices.Clone(v.Replaces); len(work) > 0 && seen.Len() < step; work = work[1:] {
		d, old := work[0].Dot, r.archive.tree.Named(work[0])
		switch held := len(r.book.Holders(d)) > 0; {
		case seen.Has(d) || r.committer.has(d):
		case held && (old == nil || old.Kind == folder.Stub):
			return true
		case !held && old != nil:
			work = append(work, old.Replaces...)
		}
		seen.Add(d)
	}
	return false
}
