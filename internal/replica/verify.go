package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/replica/fence"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
)

// Report is the outcome of Verify.
type Report struct {
	// Checked counts chunks and envelopes.
	Checked int
	// Damaged and Repaired count versions.
	Damaged, Repaired int
	// Flawed says that a segment has damage, and will be rewritten. That may have cost no version, as in one copy of its table.
	Flawed bool
	// Lost has the paths of the damaged files that no online member supplied, and of the listed
	// ones that nobody holds. A version in history has its id after its path.
	Lost           []string
	StaleEnvelopes int
	// UnsoundUnits has the paths of the units that differ from their seals.
	UnsoundUnits []string
	// Asked has the members that were in reach to supply repairs.
	Asked []circle.DeviceID
}

// Verify reads back every stored byte, and waits for online peers to replace
// what is damaged. A listed file that nobody holds counts as damaged.
func (r *Replica) Verify(ctx context.Context) (report Report, err error) {
	var found, old causal.Set
	r.mu.Do(func() {
		err = r.health.usable()
		r.wants.watching = append(r.wants.watching, &found)
		found = r.wants.damaged.Union(r.archive.lost).Union(r.lostListed()).Union(r.catchUp.lost())
		old = r.holdings().DamagedHistory()
	})
	defer r.mu.Do(func() {
		r.wants.watching = slices.DeleteFunc(r.wants.watching, func(s *causal.Set) bool { return s == &found })
	})
	if err != nil {
		return report, err
	}
	err = r.store.Chunks.Check(r.store.Chunks.Packs(), func(checked, damaged int) bool {
		if damaged > 0 {
			r.wants.noteDamage()
		}
		report.Checked += checked
		return ctx.Err() == nil
	})
	r.rewrapper.busy.Lock()
	r.mu.Do(func() {
		audited, auditErr := r.rewrapper.audit(true)
		report.Checked, report.Flawed = report.Checked+audited.Checked, audited.Condemned
		err = errors.Join(err, auditErr, r.wants.recheck(), r.checkpoints.verify(), r.health.check(), ctx.Err())
	})
	r.rewrapper.busy.Unlock()
	if err != nil {
		return report, err
	}
	if err := r.catchUp.await(ctx, func() bool { return r.catchUp.Refilling(r.holdings()) && r.catchUp.starting() }); err != nil {
		return report, err
	}
	var unheld causal.Set
	r.mu.Do(func() { unheld = r.unheldFiles() })
	unanimous, err := r.awaitRepairs(ctx, &found, len(unheld) > 0)
	r.mu.Do(func() { report.UnsoundUnits = r.archive.tree.UnsoundUnits(func() { r.mu.Pace() }) })
	r.mu.Do(func() {
		if unanimous { // History that was known to be lost here, and that no member has, is about to be let go.
			none, _ := r.book.Count(old)
			found = found.Minus(none)
		}
		unheld = unheld.Intersect(r.unheldFiles())
		untold, nameless := r.catchUp.lost(), r.catchUp.Nameless(r.holdings())
		report.tally(r, found.Minus(r.holdings().Harmless()).Union(unheld), untold.Union(unheld))
		report.addNameless(nameless.Minus(found).Len(), lostSavesNotice)
		report.addNameless(r.catchUp.Forfeited(r.holdings()).Len(), forfeitNotice)
		if r.catchUp.Refilling(r.holdings()) && report.Damaged == report.Repaired {
			report.addNameless(1, behindNotice)
		}
		if report.Asked = r.peers.inReach(); err == nil && !r.cfg.Salvage {
			r.catchUp.do(r.catchUp.Told() | r.catchUp.Mend(nameless))
			if len(r.attic.dirs) == 0 { // An attic may yet add more.
				r.catchUp.do(r.catchUp.ToldForfeits())
			}
		}
	})
	return report, err
}

// addNameless counts lost versions that nothing in the store names.
func (report *Report) addNameless(count int, notice string) {
	if count > 0 {
		report.Damaged += count
		report.Lost = append(report.Lost, notice)
	}
}

const (
	behindNotice    = "(name unknown) the store has lost changes that may have been synced: bring another member online"
	namelessNotice  = "(name unknown) some changes are lost, and their files may be missing or older"
	lostSavesNotice = "(name unknown) changes that were saved here are gone from the store, " +
		"and their files may be missing or older; this is said once"
	forfeitNotice = "(name unknown) a change is lost that no member could give back, " +
		"and its file may be missing or older; this is said once"
)

// vanished returns the changes, by any device, that were in the folder and of which not even a name is left.
func (r *Replica) vanished() causal.Set {
	dots := r.catchUp.Forfeited(r.holdings())
	if r.catchUp.alone() && len(r.archive.missing) > 0 {
		return dots.Union(r.lostListed())
	}
	return dots
}

// lostListed returns the versions that a checkpoint lists and that are not here, unless they may merely have yet to come.
func (r *Replica) lostListed() causal.Set {
	if c := &r.catchUp; c.alone() {
		return r.checkpoints.local().Lacking()
	} else if c.Filled || c.Joined {
		return nil
	}
	return r.checkpoints.local().Absent()
}

// awaitRepairs waits until the members in reach have supplied what they can of some damaged
// versions. If any is left, or with ask, it reports whether every member has said all that it has.
func (r *Replica) awaitRepairs(ctx context.Context, found *causal.Set, ask bool) (unanimous bool, err error) {
	var ping uint64
	var askedAt time.Time
	err = r.clock.Await(ctx, func() (bool, error) {
		r.askFor(*found)
		if repairing := r.wants.repairing(*found); repairing || !ask && len(found.Intersect(r.wants.damaged)) == 0 {
			return !repairing, r.health.usable()
		} else if ping == 0 {
			ping, askedAt = r.peers.ping(), r.cfg.Now()
		}
		answers := 0
		for _, s := range r.peers.sessions {
			if f := s.flow; f != nil && f.reported() && f.pong >= ping {
				answers++
			} else if until := clock.Earliest(clock.Latest(s.heard, askedAt).Add(silenceTime), askedAt.Add(fence.AnswerTime)); s.online() && r.cfg.Now().Before(until) {
				r.clock.SignalAt(until)
				return false, r.health.usable()
			}
		}
		unanimous = answers == len(r.book.Peers)
		return true, r.health.usable()
	})
	return unanimous, err
}

// unheldFiles returns the listed files whose content no member, and no depot, is known to have.
// A pending save is left to its author if that is in reach, which is about to report it or give it up.
// A device that has lost the members' reports with its index cannot say, until it has one again.
func (r *Replica) unheldFiles() causal.Set {
	if peers := r.book.Peers; len(peers) > 0 && !slices.ContainsFunc(peers, func(p *copies.Report) bool { return len(p.Headers) > 0 }) {
		return nil
	}
	a, inReach := &r.archive, r.peers.inReach()
	none, _ := r.book.Count(a.tree.Files.Minus(r.book.Content).Minus(r.committer.undurable()))
	none = none.Minus(r.depot.offered()).Minus(r.leaning())
	return none.Minus(folder.WrittenBy(a.tree, none.Intersect(a.firm.Waiting()), func(id circle.DeviceID) bool { return slices.Contains(inReach, id) }))
}

// repairing reports whether some of the damaged versions may be about to be made good.
func (w *wants) repairing(found causal.Set) bool {
	r, a := w.r, &w.r.archive
	left := found.Intersect(w.damaged)
	if len(left.Intersect(r.committer.undurable().Union(w.Unchecked).Union(w.fetcher.Dots()))) > 0 {
		return true
	}
	restating := len(left.Intersect(a.missing.Union(a.stranded))) > 0 && !r.space.Full()
	lost := found.Intersect(a.lost.Union(a.unarrived()))
	for f := range r.peers.flows() {
		if !f.caughtUp() && len(lost.Intersect(f.report.Headers)) > 0 && !r.space.Full() {
			return true
		} else if offered := left.Minus(w.Unfit).Intersect(f.report.Content); restating || len(offered) > 0 && !r.space.Full() {
			w.Current.AddAll(offered.Intersect(w.History))
			w.History.RemoveAll(offered)
			w.poke()
			return true
		}
	}
	return restating && len(r.book.Peers) == 0
}

func (report *Report) tally(r *Replica, found, untold causal.Set) {
	tree := r.archive.tree
	nameless := found.Intersect(r.archive.lost.Union(r.checkpoints.local().Absent()))
	left := found.Intersect(r.wants.damaged.Union(nameless).Union(untold))
	report.Damaged, report.Repaired, report.StaleEnvelopes = found.Len(), found.Len()-left.Len(), r.rewrapper.stale()
	for v := range tree.Each(left) {
		if id, _, _ := v.Byline(); tree.Past.Has(v.Dot) {
			report.Lost = append(report.Lost, tree.Path(v)+" (version "+id.String()[:8]+", in history)")
		} else if v.Kind != folder.Stub {
			report.Lost = append(report.Lost, tree.Path(v))
		}
	}
	if len(nameless) > 0 {
		report.Lost = append(report.Lost, namelessNotice)
	}
	slices.Sort(report.Lost)
	report.Lost = slices.Compact(report.Lost)
}
