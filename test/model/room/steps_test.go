//go:build !race

package room

import (
	"fmt"
	"slices"
)

type verb int

const (
	wake     verb = iota // The device that was on is put to sleep first.
	wakeSoon             // Its lid is shut with no warning.
	save
	rewrite
	edit
	remove
	meet
	wait
	backUp
	restore
	join
	steal
	flood
	lie
	evict
	recoverWork
)

// A step is done by the device that is on. One that makes no sense just then does nothing.
type step struct {
	verb        verb
	device      int
	file        int
	count, size int
}

func (s step) String() string {
	switch s.verb {
	case wake:
		return names[s.device] + " wakes"
	case wakeSoon:
		return "the lid shuts and " + names[s.device] + " wakes"
	case save:
		return fmt.Sprintf("saves %d of %.3g quotas", s.count, float64(s.size)/quota)
	case rewrite:
		return fmt.Sprintf("writes file %d of %.3g quotas %d times", s.file, float64(s.size)/quota, s.count)
	case edit:
		return fmt.Sprint("edits file ", s.file)
	case remove:
		return fmt.Sprint("deletes file ", s.file)
	case meet:
		return "meets " + names[s.device]
	case wait:
		return fmt.Sprint(s.count, " days pass")
	}
	return [...]string{
		backUp: "is backed up", restore: "is restored", join: "newcomer joins", steal: "laptop is stolen",
		flood: "the thief withdraws and floods", lie: "the thief lies", evict: "laptop is evicted", recoverWork: "recovers",
	}[s.verb]
}

func (w *world) honest(d int) bool { return w.live.has(d) && (d != laptop || !w.stolen) }

func (w *world) sleep() {
	if w.on != nobody {
		w.deposit(w.on, true)
	}
	w.on = nobody
}

func (w *world) wake(d int) {
	if w.honest(d) {
		w.on, w.disturbed = d, w.disturbed || d == spare
	}
}

func (w *world) do(s step) {
	w.now++
	switch s.verb {
	case wake, wakeSoon:
		if s.verb == wake {
			w.sleep()
		}
		w.on, w.now = nobody, w.now+8*hour
		w.wake(s.device)
	case wait:
		w.sleep()
		w.now += s.count * day
	case join: // By a meeting that is too short for anything else.
		w.live, w.called[newcomer], w.disturbed = w.live|one(newcomer), w.now, true
	case steal, flood, lie, evict:
		w.rob(s.verb)
	default:
		if w.on != nobody {
			w.work(s)
		}
	}
	if w.on != nobody {
		w.call(w.on)
		w.checkDevice(w.on)
	}
	w.checkPromises()
}

func (w *world) work(s step) {
	d := &w.devices[w.on]
	switch old := w.latest(s.file); {
	case s.verb == save:
		for range s.count {
			w.write(-len(w.versions)-1, nil, w.newPieces(s.size))
		}
	case s.verb == rewrite:
		for range s.count {
			w.write(s.file, w.latest(s.file), w.newPieces(s.size))
			w.now += 5
			w.call(w.on)
		}
	case s.verb == edit && old != nil && len(old.pieces) > 0:
		w.write(s.file, old, append(w.newPieces(w.sizes[old.pieces[0]]), old.pieces[1:]...))
	case s.verb == remove && old != nil && len(old.pieces) > 0:
		w.write(s.file, old, nil)
	case s.verb == meet && s.device != w.on && w.honest(s.device):
		w.meet(w.on, s.device)
	case s.verb == backUp:
		d.backup = d.clone()
	case s.verb == restore:
		d.disk, d.unsynced, w.disturbed = d.backup.clone(), nil, true
	case s.verb == recoverWork:
		w.recoverWork()
	}
}

func (w *world) latest(file int) *version {
	for _, v := range slices.Backward(w.versions) {
		if v.file == file && w.devices[w.on].whole.has(v.header) {
			return v
		}
	}
	return nil
}

// recoverWork takes what the removed laptop has left, and discards what cannot be taken.
func (w *world) recoverWork() {
	w.collect(w.on, true)
	for _, p := range slices.Clone(w.parcels) {
		if w.left(p) && p.slips.has(w.on) && !p.stored.has(w.on) {
			w.parcels = only(w.parcels, func(q *parcel) bool { return q != p })
			w.promised = only(w.promised, func(v *version) bool { return !slices.Contains(p.versions, v) })
		}
	}
}

// rob does what may happen to a stolen laptop.
func (w *world) rob(v verb) {
	if !w.live.has(laptop) || v != steal && v != evict && !w.stolen {
		return
	}
	w.stolen, w.disturbed = true, true
	if w.on == laptop {
		w.on = nobody
	}
	switch v {
	case evict:
		w.live &^= one(laptop)
		// A parcel goes with its last slip. Its author, which is still here, calls it deposited only once it has sent it again.
		w.promised = only(w.promised, func(v *version) bool { return v.author == laptop })
	case flood:
		w.called[laptop] = w.now
		for _, p := range only(w.parcels, func(p *parcel) bool { return p.by == laptop }) {
			w.withdraw(p)
		}
		for _, size := range []int{partSize, smallSize * 5, 1} {
			for _, bulk := range []bool{true, false} {
				for taken := true; taken; {
					taken = w.send(&parcel{by: laptop, items: []item{w.newItem(size)}, slips: w.live, bulk: bulk})
				}
			}
		}
	case lie:
		w.lie()
	}
	w.tidy()
}

// lie says that the laptop has stored everything, and tells newcomers that its parcels are empty.
func (w *world) lie() {
	for _, p := range w.parcels {
		p.stored |= one(laptop)
		if w.broken("newcomers-are-told-labels") && p.by == laptop {
			p.stored |= w.live &^ p.slips
		}
	}
	for _, v := range w.versions {
		w.store(laptop, v.items()...)
	}
	w.leaveNote(laptop)
}
