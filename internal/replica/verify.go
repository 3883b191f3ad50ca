package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockbox/internal/folder"
)

// redialTime is how long Verify gives the peers that were online to come back.
const redialTime = 8 * time.Second

// Report is the outcome of Verify.
type Report struct {
	// Checked counts chunks and envelopes.
	Checked int
	// Damaged and Repaired count versions.
	Damaged, Repaired int
	// Lost has the paths of the damaged files that no online member supplied.
	Lost           []string
	StaleEnvelopes int
}

// verification collects the damage found while a Verify runs.
type verification struct{ found []*entry }

func (e *entry) damaged() bool {
	return e.loc.File == 0 || e.shown && !e.whole && e.Kind != folder.Stub
}

// Verify reads back every stored byte, and waits for online peers to replace
// what is damaged.
func (r *Replica) Verify(ctx context.Context) (report Report, err error) {
	v := new(verification)
	r.mu.Lock()
	err, segments, online := r.usable(), slices.Clone(r.journal.segments), r.peers.flowing()
	for _, e := range r.catalog.entries {
		if e.damaged() {
			v.found = append(v.found, e)
		}
	}
	if r.upkeep.verifying == nil {
		r.upkeep.verifying = map[*verification]bool{}
	}
	r.upkeep.verifying[v] = true
	r.mu.Unlock()
	defer r.locked(func() { delete(r.upkeep.verifying, v) })
	if err != nil {
		return report, err
	}

	for _, s := range segments {
		checked, err := r.checkSegment(s)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return report, err
		}
		report.Checked += checked
		r.moved.Add(1)
	}
	err = r.store.Chunks.Check(r.store.Chunks.Packs(), func(checked, damaged int) bool {
		if report.Checked += checked; damaged > 0 {
			r.noteDamage()
		}
		r.moved.Add(1)
		return ctx.Err() == nil
	})
	if err = errors.Join(err, r.refetchDamaged(), ctx.Err()); err != nil {
		return report, err
	}

	deadline := r.cfg.Now().Add(redialTime)
	err = r.await(ctx, func() (bool, error) { return !r.repairing(v, online, deadline), r.usable() })
	r.locked(func() { r.tally(&report, v) })
	return report, err
}

func (r *Replica) repairing(v *verification, online mask, deadline time.Time) bool {
	if !slices.ContainsFunc(v.found, func(e *entry) bool { return !e.durable && r.catalog.holds(e) }) {
		return false
	}
	for f := range r.peers.flows() {
		if f.gotOffers {
			online &^= f.slot
		}
	}
	if online != 0 && r.cfg.Now().Before(deadline) {
		r.signalAt(deadline)
		return true
	}
	return slices.ContainsFunc(v.found, func(e *entry) bool { return r.onItsWay(e.key()) })
}

func (r *Replica) tally(report *Report, v *verification) {
	counted := map[*entry]bool{}
	for _, e := range v.found {
		if counted[e] {
			continue
		}
		counted[e] = true
		// History that nobody has any more is simply gone, like expired history.
		if report.Damaged++; !e.damaged() || r.catalog.replaced(e) {
			report.Repaired++
		} else {
			report.Lost = append(report.Lost, r.catalog.tree.Path(&e.Version))
		}
	}
	for key, g := range r.catchUp.missing {
		if !r.found(key, g) {
			report.Damaged++ // it is not in the folder, so it has no path
		}
	}
	slices.Sort(report.Lost)
	report.StaleEnvelopes = r.staleEnvelopes()
}
