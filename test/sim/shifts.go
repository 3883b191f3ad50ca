package sim

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

// shiftTime is ample for a device to collect, and to deposit its answer.
const shiftTime = 45 * time.Second

// playShifts is a random script for devices of which one at most is awake. The depot may lose its disk or lie,
// and a laptop may be lost with its last work. They must then agree with no two ever in reach.
func playShifts(s stage) {
	w := s.w
	w.beginShifts()
	faults := []func(){w.tendDepots, w.sleep}
	for _, fault := range []func(){w.spoilDepot, w.corruptKeeper, w.setQuota, w.loseLaptop} {
		if w.oneIn(3) {
			faults = append(faults, fault)
		}
	}
	w.workShifts(3+w.rng.IntN(8), faults)
	w.mendDepots()
	w.takeTurns(nil)
	w.drainDepots(func() {
		w.takeTurns(func(*device) *problem {
			w.ageHistory()
			return nil
		})
	})
	if w.climate.checkpointAfter == 1 && w.failure == nil {
		w.forgetApart()
	}
}

// playLossyShifts has such devices lose power and disks, so that notes must answer their doubts.
func playLossyShifts(s stage) {
	w := s.w
	w.beginShifts()
	w.workShifts(8+w.rng.IntN(12), []func(){w.tendDepots, w.backUp, w.crashAtWrite, w.loseDisks})
}

func (w *world) beginShifts() {
	w.climate.gap, w.climate.large, w.climate.checkpointAfter = 300*time.Millisecond, w.oneIn(3), pick(w, []int{0, 1, 1, 4})
	w.climate.latency = pick(w, []time.Duration{1, 10, 60}) * time.Millisecond
	w.keepApart()
	for _, d := range w.devices {
		w.endShift(d)
	}
}

// workShifts has one of some faults follow every other shift.
func (w *world) workShifts(shifts int, faults []func()) {
	deck := []func(*world){
		(*world).put, (*world).put, (*world).put, (*world).putMany, (*world).edit, (*world).autosave, (*world).rename, (*world).remove,
		(*world).link, (*world).touch, (*world).resolve, (*world).restore, (*world).read,
	}
	if w.oneIn(3) {
		deck = append(deck, (*world).meter, (*world).pause)
	}
	for range shifts {
		d := pick(w, w.devices)
		w.wakeUp(d)
		w.run(w.upTo(10 * time.Second))
		for range w.rng.IntN(6) {
			pick(w, deck)(w)
			w.run(w.upTo(w.climate.gap))
		}
		if w.endShift(d); w.oneIn(2) {
			pick(w, faults)()
		}
	}
	for _, d := range w.devices {
		d.endPauses()
	}
}

// keepApart lets no two devices reach each other until the circle settles.
func (w *world) keepApart() {
	w.note(nil, "devices never meet")
	w.apart = true
	for _, c := range slices.Clone(w.conns) {
		c.cut()
	}
}

func (w *world) endShift(d *device) {
	if d.asleep = true; d.proc != nil {
		d.proc.fallAsleep()
	}
	for d.proc != nil && w.failure == nil {
		w.run(time.Second)
	}
}

// loseLaptop evicts a device, if two members are left then.
func (w *world) loseLaptop() {
	if len(w.hub.log.Members()) > 2 {
		w.adminEvict()
	}
}

// takeTurns wakes the members one after another, until in one round each has found nothing to do.
func (w *world) takeTurns(also func(*device) *problem) {
	members := slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return !w.hub.log.Live(d.id()) })
	var last *problem
	for range 2 * maxRounds {
		var first []folder.Entry
		last = nil
		loads := w.depots.loads
		for i, d := range members {
			w.wakeUp(d)
			if w.run(shiftTime); w.failure != nil {
				return
			} else if i == 0 {
				first = d.listing()
			}
			if d.proc.recoverLeft() {
				last = problemf(Durable, "%v cannot recover what a removed device has left", d)
				w.run(shiftTime)
			}
			if last == nil {
				last = w.behindAlone(d, first)
			}
			if also != nil {
				last = cmp.Or(last, also(d))
			}
			w.endShift(d)
		}
		if w.run(5 * time.Second); last == nil && w.depots.loads > loads {
			last = problemf(Running, "the devices never stop depositing")
		}
		if last == nil {
			return
		}
	}
	for _, d := range members { // for the trace
		w.wakeUp(d)
	}
	w.fail(last.check, "never meeting, %s", last.detail)
}

// behindAlone requires that a device shows a folder, has all of it, and knows that it is synced.
func (w *world) behindAlone(d *device, want []folder.Entry) *problem {
	ours, status := d.listing(), d.proc.replica.Status()
	if !slices.EqualFunc(ours, want, sameEntry) {
		return problemf(Same, "%v shows %v and another %v", d, names(ours), names(want))
	} else if status.UnsyncedChanges > 0 {
		return problemf(Durable, "%v has %d changes with one copy", d, status.UnsyncedChanges)
	}
	for _, e := range files(ours) {
		// A laptop that is lost along with the depot's copy can take a file with it. The ending judges that.
		if d.proc.lacks(e.Content) && w.hub.log.Live(e.Version.Author) {
			return problemf(Same, "%v never gets %s", d, e.Path)
		}
	}
	return checkStatus(d)
}

// forgetApart requires that a deleted file's header is forgotten once its history has expired.
func (w *world) forgetApart() {
	s := stage{w}
	w.wakeUp(w.anchor)
	w.run(shiftTime)
	s.save(w.anchor.index, "passing")
	s.rest()
	dead := w.ledger.saves[len(w.ledger.saves)-1].edit
	s.remove(w.anchor.index, "passing")
	w.run(shiftTime)
	w.endShift(w.anchor)
	w.takeTurns(nil)
	w.takeTurns(func(d *device) (p *problem) {
		must.Get(0, d.proc.replica.View(func(t *folder.Tree) {
			if t.Get(dead) != nil {
				p = problemf(Running, "%v never forgets %v", d, dead)
			}
		}))
		if p != nil {
			w.ageHistory()
		}
		return p
	})
	w.counts["header forgotten apart"]++
}

// ageHistory lets that of the device which is on expire. The others do not count the time.
func (w *world) ageHistory() {
	stage{w}.sleep()
	w.run(shiftTime)
}
