package sim

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/depot"
)

// rehearseFor is ample for members that all reach each other and a depot to collect.
const rehearseFor = 2 * time.Minute

// rehearse starts a world in which only some members and the depots are left, with just what each
// has synced. It has no faults, caches or checks, and nothing in it changes w.
func (w *world) rehearse(members []*device) *world {
	const ms = time.Millisecond
	r := newWorld(Schedule{Seed: w.Seed + uint64(w.events)}, nil)
	r.rehearsal, r.now, r.members, r.hub = true, w.now, w.members, &hub{w.hub.log}
	r.ledger.texts = w.ledger.texts
	r.climate = climate{latency: ms, jobDelay: ms, rewrapDelay: ms, downtime: ms}
	r.depots = &depots{hoard: newHoard(), depositors: map[causal.Dot][]depositor{}, runs: w.depots.runs, inventories: w.depots.inventories}
	k := &keeper{log: r.hub.log}
	r.depots.keepers = []*keeper{k}
	r.restartKeeper(k, w.depots.keepers[0].Copy(r.depots.nextRun()))
	k.SetQuota(depot.DefaultQuota)
	for _, other := range w.depots.keepers[1:] {
		second := other.Copy(r.depots.nextRun())
		second.SetLog(k.log)
		second.SetQuota(depot.DefaultQuota)
		if k.CollectFrom(second, true) != 0 { // A keeper comes again for what it could not take.
			k.CollectFrom(second, true)
		}
	}
	for _, d := range members {
		r.devices = append(r.devices, &device{index: d.index, key: d.key, kems: d.kems, former: d.former, tenure: d.tenure, skew: d.skew, disk: d.disk.Synced()})
	}
	for _, d := range r.devices {
		r.start(d)
	}
	return r
}

// collect runs a rehearsal, whose owner recovers all that is left, until its members have what is wanted.
// It returns them.
func (w *world) collect(have func(members []*device) bool) (members []*device) {
	for wait, deadline := 30*time.Millisecond, w.now+rehearseFor; ; wait *= 2 {
		w.run(wait)
		members = slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return !d.working() })
		if have(members) || w.now > deadline || w.failure != nil {
			return members
		}
		for _, d := range members {
			if p, left := d.proc, d.proc.replica.Status().Left; len(left) > 0 && !p.recovering {
				p.recovering = true
				p.block(steadyFor, func(ctx context.Context) error {
					for _, work := range slices.Concat(left, left) { // One device's may follow another's.
						_, _ = p.replica.TakeLeft(ctx, work.Device, time.Time{}) // What then shows is judged.
					}
					return nil
				}, func(error) { p.recovering = false })
			}
		}
	}
}

// dismiss ends a rehearsal, and with it the calls that still wait.
func (w *world) dismiss() {
	for _, d := range w.devices {
		if d.asleep = true; d.proc != nil {
			w.dropConns(d.proc)
			d.proc = nil
		}
	}
	w.run(time.Second)
}
