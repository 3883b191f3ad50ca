package sim

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
)

// depots is the hub's part in holding parcels. It runs the rules that ship, in memory.
type depots struct {
	keepers []*keeper
	nearest *keeper // nil if devices dial any
	runs    uint64
	passing bool
	hoard   hoard
	harms   []harm
	// usedAt is when an honest device last sent a parcel. loads counts those that were no notes.
	usedAt time.Duration
	loads  int
	// depositors has, for each version, those that have put it in a parcel.
	depositors map[causal.Dot][]depositor
	// discarded has the work that the owner has chosen to throw away.
	discarded causal.Set
	// refusedAt is when a keeper last said that it was full.
	refusedAt time.Duration
	// tight is set once the quota has been less than the default.
	tight bool
	// mended is set once the faults have ended.
	mended bool
	// ahead is how wrong the keepers' clocks are. lagging says that they pass each other nothing.
	ahead   time.Duration
	lagging bool
	// inventories is the quota for those.
	inventories int64
	// kept has what an inventory keeps as of each of its parcels.
	kept      map[parcel.ID]causal.Set
	additions []addition
}

// A keeper is one hub's depot.
type keeper struct {
	*depot.Memory
	log    *circle.Log
	backup *depot.Memory
	// lies is how rarely it spoils a frame, or zero. hasLied outlasts that.
	lies    int
	hasLied bool
}

// openDepots gives an enrolled circle one keeper or two.
func (w *world) openDepots() {
	w.counts["circle with a depot"]++
	w.depots = &depots{hoard: newHoard(), depositors: map[causal.Dot][]depositor{}, kept: map[parcel.ID]causal.Set{}}
	if w.stocked {
		w.depots.inventories = pick(w, []int64{scantInventories, depot.DefaultInventories})
	}
	for range 1 + w.rng.IntN(2) {
		k := &keeper{log: w.hub.log}
		w.depots.keepers = append(w.depots.keepers, k)
		w.restartKeeper(k, w.emptyDepot(k.log))
	}
}

func (w *world) emptyDepot(log *circle.Log) *depot.Memory {
	return depot.NewMemory(w.depots.nextRun(), log, func() time.Time { return genesis.Add(w.now + w.depots.ahead) })
}

func (d *depots) nextRun() uint64 { d.runs++; return d.runs }

// visits returns the sessions that a keeper has.
func (w *world) visits(k *keeper) (all []*visit) {
	for _, d := range w.devices {
		if d.proc != nil && d.proc.visit != nil && d.proc.visit.keeper == k {
			all = append(all, d.proc.visit)
		}
	}
	return all
}

// useOnly moves every device to one keeper.
func (w *world) useOnly(k *keeper) {
	w.depots.nearest = k
	for _, d := range w.devices {
		if d.proc != nil && d.proc.visit != nil && d.proc.visit.keeper != k {
			d.proc.visit.hangUp()
		}
	}
}

// restartKeeper starts it on another disk. As a hub does, it catches up with the log before it serves.
func (w *world) restartKeeper(k *keeper, disk *depot.Memory) {
	for _, v := range w.visits(k) {
		v.hangUp()
	}
	if k.Memory = disk; w.hasInventories() {
		k.SetInventories(w.depots.inventories)
	}
	k.Changed = func() {
		for _, v := range w.visits(k) {
			v.serve()
		}
	}
	w.tellKeeper(k)
}

// tellKeepers has the first hear of new records at once, and the second a little later.
func (w *world) tellKeepers() {
	for i, k := range w.depots.keepers {
		w.after(time.Duration(i)*w.upTo(time.Second), func() { w.tellKeeper(k) })
	}
}

func (w *world) tellKeeper(k *keeper) {
	k.log = w.hub.log
	k.SetLog(k.log)
	w.checkSlipsErased(k)
	w.passParcels()
}

// passParcels has each keeper collect from the other, after a moment.
func (w *world) passParcels() {
	d := w.depots
	if d.passing || d.lagging || len(d.keepers) < 2 {
		return
	}
	d.passing = true
	w.after(w.upTo(2*time.Second), func() {
		d.passing = false
		for i, k := range d.keepers {
			k.CollectFrom(d.keepers[1-i].Memory, true)
			w.checkSlipsErased(k)
		}
	})
}

var depotActions = []action{
	{6, true, (*world).nap},
	{2, true, (*world).spoilDepot},
	{2, true, (*world).setQuota},
	{2, true, (*world).corruptKeeper},
	{2, true, (*world).recoverAny},
	{2, false, (*world).tendDepots},
}

// tendDepots also backs one up.
func (w *world) tendDepots() {
	for _, k := range w.depots.keepers {
		k.Tend()
	}
	k := pick(w, w.depots.keepers)
	k.backup = k.Copy(w.depots.nextRun())
}

// spoilDepot restarts a keeper, perhaps with less than it had.
func (w *world) spoilDepot() {
	d := w.depots
	k := pick(w, d.keepers)
	had := w.intact(k)
	switch choice := w.rng.IntN(4); {
	case choice == 0:
		w.note(nil, "depot restarted")
		w.restartKeeper(k, k.Copy(d.nextRun()))
		return
	case choice == 1:
		w.note(nil, "depot damaged")
		n := w.rng.IntN(3)
		k.Lose(func(data []byte) bool { return len(data)%3 == n })
	case choice == 2 && k.backup != nil:
		w.note(nil, "depot restored")
		w.restartKeeper(k, k.backup.Copy(d.nextRun()))
	default:
		w.note(nil, "depot emptied")
		w.restartKeeper(k, w.emptyDepot(k.log))
	}
	has := w.intact(k)
	for _, id := range had {
		if !slices.Contains(has, id) {
			w.harm(id)
		}
	}
}

func (w *world) setQuota() {
	w.limitDepots(pick(w, []int64{0, 3 << 10, 20 << 10, 200 << 10, depot.DefaultQuota}))
}

func (w *world) limitDepots(quota int64) {
	w.note(nil, "depot's quota", quota)
	w.depots.tight = w.depots.tight || quota < depot.DefaultQuota
	for _, k := range w.depots.keepers {
		k.SetQuota(quota)
	}
}

// mendDepots ends the keepers' faults.
func (w *world) mendDepots() {
	w.depots.mended = true
	w.tendDepots()
	for _, k := range w.depots.keepers {
		if k.SetQuota(depot.DefaultQuota); k.lies > 0 {
			k.lies = 0
			w.restartKeeper(k, k.Copy(w.depots.nextRun()))
		}
	}
	w.passParcels()
}

// nap puts a device to sleep for a few steps of the script.
func (w *world) nap() {
	if d := w.any((*device).working); d != nil {
		d.proc.fallAsleep()
		w.after(w.upTo(40*w.climate.gap)+sleepWarning, func() { w.wakeUp(d) })
	}
}

// sleepWarning is how long a device has once it is told of a sleep.
const sleepWarning = 2 * time.Second

// fallAsleep stops a device until wakeUp, with a warning or with none.
func (p *process) fallAsleep() {
	w := p.w
	w.note(p.device, "fall asleep")
	if p.asleep = true; w.oneIn(3) {
		p.crash(w.oneIn(2))
		return
	}
	p.block(sleepWarning, p.replica.DepositAll, func(error) { p.shutDown() })
}

func (w *world) wakeUp(d *device) {
	d.asleep = false
	w.start(d)
}
