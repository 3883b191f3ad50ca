package sim

import (
	"slices"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

const (
	// meetingTime is ample for two devices to exchange all that they have.
	meetingTime = 40 * time.Second
	// maxRounds is how often news may have to cross the circle: a question, its answers, a waiver, what that
	// frees, and the reports of it.
	maxRounds = 5
)

// A relay is a circle whose members only ever meet two at a time.
type relay struct {
	stage
	// route has the pairs that can meet, in an order that takes news from anywhere to everywhere.
	route [][2]*device
}

// playPairs is a random script for a relay. Devices work alone and in pairs, make checkpoints apart, lose
// their disks, and restart between the meetings. They must then catch up with no three ever in reach.
func playPairs(s stage) {
	w := s.w
	w.climate.gap, w.climate.large, w.climate.checkpointAfter = 300*time.Millisecond, w.oneIn(3), pick(w, []int{0, 1, 4})
	w.climate.retention = pick(w, []folder.Retention{{}, {Age: folder.None}, w.climate.retention})
	r := relay{s, w.drawRoute()}
	s.save(0, "0", "-a/1")
	s.rest()
	lossy := w.oneIn(2)
	for range 3 + w.rng.IntN(8) {
		pair := pick(w, r.route)
		r.part()
		r.work(pair)
		if d := pick(w, w.devices[1:]); lossy && w.oneIn(3) {
			w.lose(w.anyLoss, d)
		} else if w.oneIn(4) {
			w.backUp()
		}
		r.join(pair)
		w.run(w.upTo(meetingTime))
		r.work(pair)
		if !w.oneIn(4) { // The rest are cut short.
			w.run(meetingTime)
		}
	}
	r.catchUp()
}

// drawRoute has one courier visit the others, or each device meet only its neighbours.
func (w *world) drawRoute() (route [][2]*device) {
	order := slices.Clone(w.devices)
	w.rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	courier := w.oneIn(2)
	for i, d := range order[1:] {
		if courier {
			i = 0
		}
		route = append(route, [2]*device{order[i], d})
	}
	for i := len(route) - 2; i >= 0; i-- {
		route = append(route, route[i])
	}
	return route
}

// part ends a meeting. Both devices are then stopped, killed, or lose their power.
func (r relay) part() {
	w := r.w
	for _, c := range slices.Clone(w.conns) {
		c.cut()
	}
	var met []*device
	for i, d := range w.devices {
		if d.side == 0 {
			met = append(met, d)
		}
		d.side = 1 + i
	}
	w.rewire()
	for _, d := range met {
		if d.proc != nil && w.oneIn(2) {
			d.proc.crash(w.oneIn(2))
		} else if d.proc != nil {
			d.proc.shutDown()
		}
	}
	w.run(w.climate.downtime + time.Second)
}

func (r relay) join(pair [2]*device) {
	r.w.note(pair[0], "meeting of two", pair[1])
	pair[0].side, pair[1].side = 0, 0
	r.w.rewire()
}

func (r relay) work(pair [2]*device) {
	w := r.w
	w.writers = pair[:]
	deck := []func(*world){
		(*world).put, (*world).put, (*world).putTwice, (*world).edit, (*world).autosave, (*world).rename, (*world).remove,
	}
	for range w.rng.IntN(5) {
		pick(w, deck)(w)
		w.run(w.upTo(w.climate.gap))
	}
	w.writers = nil
}

// catchUp goes round the route until all have the same folder.
func (r relay) catchUp() {
	w := r.w
	var last *problem
	for range maxRounds {
		for _, pair := range r.route {
			r.part()
			r.join(pair)
			w.run(meetingTime)
		}
		r.part()
		w.run(meetingTime)
		if last = r.behind(); last == nil || w.failure != nil {
			return
		}
	}
	w.fail(last.check, "meeting in pairs, %s", last.detail)
}

// behind asks each device while it is alone.
func (r relay) behind() *problem {
	w := r.w
	for _, d := range w.devices {
		if !d.working() || d.proc.replica == nil {
			return problemf(Running, "%v does not stay up", d)
		}
		var doubt error
		_ = d.proc.replica.View(func(*folder.Tree) { doubt = d.proc.replica.DoubtHistory() }) // It is working.
		if doubt != nil {
			return problemf(Same, "%v never catches up: %v", d, doubt)
		} else if ours, theirs := d.listing(), w.anchor.listing(); !slices.EqualFunc(ours, theirs, sameEntry) {
			return problemf(Same, "%v shows %v and %v shows %v", d, names(ours), w.anchor, names(theirs))
		} else if state := d.proc.replica.Status().State; state == replica.CatchingUp {
			return problemf(Same, "%v is still %s", d, state)
		}
	}
	return nil
}
