package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// This file has random scripts for devices that take turns at a depot which is too small for their work.

const (
	day = 24 * time.Hour
	// stepTime is ample for a device to deposit all that fits.
	stepTime = 10 * time.Second
	// refusedFor is longer than the chunks of a refused parcel keep their room, and its depositor then waits.
	refusedFor = 2 * time.Minute
	// tiny is the size of a small save.
	tiny = 200
)

// AllTight stands in a Sweep for each of tightScenes in turn.
const AllTight = "tight"

var tightScenes = []string{"tight-two", "tight-spare", "tight-three", "tight-late", "tight-rough"}

// A household says who takes turns.
type household struct {
	inUse int
	// spare adds a founder that stays off. late has a device join halfway, and rough adds faults.
	spare, late, rough bool
}

func (h household) scene(takes uint64) scene {
	s := scene{devices: h.inUse, takes: takes, depot: true, script: h.play}
	if h.spare {
		s.devices++
	}
	return s
}

// A rota is one such script as it is played. It draws from a source of its own, so that it can be played again without the spare.
type rota struct {
	*world
	household
	draw  *rand.Rand
	quota int
	// users are the devices that take turns, and on is the one whose turn it is.
	users []*device
	on    *device
	// written counts the new bytes of all saves, and files numbers the new names.
	written, files int
	// disturbed is set from the first fault, join, or lid that was shut on unfinished work.
	disturbed bool
	roomChecks
}

func (h household) play(s stage) {
	r := h.begin(s.w)
	r.work()
	r.checkSpare()
	r.level()
	r.checkQuiet()
}

func (h household) begin(w *world) *rota {
	r := &rota{world: w, household: h, draw: rand.New(rand.NewPCG(w.Seed, 2)), users: slices.Clone(w.devices[:h.inUse])}
	r.quota = choose(r, 2<<20, 2<<20, 2<<20, 3<<20)
	w.climate.gap, w.climate.large = 300*time.Millisecond, false
	w.climate.retention.Age = choose(r, 0, time.Minute)
	if choose(r, true, true, false) {
		w.depots.keepers = w.depots.keepers[:1]
	}
	if !h.rough || len(w.depots.keepers) == 1 {
		w.useOnly(w.depots.keepers[0])
	}
	w.limitDepots(int64(r.quota))
	w.run(stepTime)
	w.keepApart()
	for _, d := range slices.Backward(w.devices) {
		r.putToSleep(d)
	}
	return r
}

func choose[T any](r *rota, among ...T) T { return among[r.draw.IntN(len(among))] }

func (r *rota) work() {
	deck := []func(){r.saveNew, r.saveNew, r.saveNew, r.saveSmall, r.saveSmall, r.rewrite, r.patch, r.patch, r.delete}
	for range 4 {
		deck = append(deck, r.changeOver)
	}
	if choose(r, true, false) {
		deck = append(deck, r.meetAnother)
	}
	if r.rough {
		deck = append(deck, r.snatch, r.fault, r.fault)
	}
	r.sit(r.users[0], time.Hour)
	steps := 6 + r.draw.IntN(18)
	for i := 0; i < steps && r.failure == nil; i++ {
		if r.late && i == steps/2 {
			r.welcome()
		}
		choose(r, deck...)()
		r.run(stepTime)
		if r.depots.refusedAt > r.now-refusedFor {
			r.checkStep(true)
			r.run(refusedFor)
		}
		r.checkStep(false)
	}
}

// sit ends the sitting that is under way, and after a gap begins one of d.
func (r *rota) sit(d *device, gap time.Duration) {
	r.rise()
	r.skip(gap)
	r.on = d
	r.wakeUp(d)
	r.run(shiftTime)
	if d.working() && d.stolen == nil && d.proc.recoverLeft() {
		r.run(shiftTime)
	}
	r.checkSitting()
}

func (r *rota) rise() {
	if d := r.on; d != nil {
		r.putToSleep(d)
		r.checkPromised()
	}
	r.on = nil
}

// putToSleep gives a device warning enough.
func (r *rota) putToSleep(d *device) {
	if d.asleep = true; d.proc != nil {
		p := d.proc
		r.note(d, "fall asleep")
		p.block(stepTime, p.replica.DepositAll, func(error) { p.shutDown() })
	}
	for d.proc != nil && r.failure == nil {
		r.run(time.Second)
	}
}

func (r *rota) another() *device {
	return r.users[(slices.Index(r.users, r.on)+1+r.draw.IntN(len(r.users)-1))%len(r.users)]
}

func (r *rota) changeOver() { r.sit(r.another(), choose(r, time.Hour, 8*time.Hour, 8*time.Hour)) }

// meetAnother has two devices on together for a while.
func (r *rota) meetAnother() {
	other := r.another()
	r.note(other, "meets", r.on)
	r.apart = false
	r.wakeUp(other)
	r.run(shiftTime)
	r.putToSleep(other)
	r.keepApart()
}

// welcome has a device join, by a meeting that is too short for anything else.
func (r *rota) welcome() {
	before := len(r.devices)
	r.join()
	r.run(time.Second)
	for _, d := range r.devices[before:] {
		r.users, r.disturbed = append(r.users, d), true
		r.putToSleep(d)
	}
}

// snatch shuts the lid in the middle of a deposit.
func (r *rota) snatch() {
	r.disturbed = true
	r.saveNew()
	r.run(r.upTo(200 * time.Millisecond))
	if r.on.asleep = true; r.on.proc != nil {
		r.on.proc.crash(r.oneIn(2))
	}
	r.changeOver()
}

func (r *rota) fault() {
	r.disturbed = true
	next := r.another()
	r.rise()
	choose(r, r.backUp, r.loseDisks, r.spoilDepot, r.loseLaptop, r.useSpare, func() { r.skip(choose(r, 8*day, 31*day)) })()
	r.sit(next, time.Hour)
}

func (r *rota) useSpare() {
	if r.spare {
		r.sit(r.devices[r.inUse], time.Hour)
	}
}

// act has the user of the device that is on do something.
func (r *rota) act(call func(*process)) { stage{r.world}.on(r.on.index, call) }

func (r *rota) saveSmall() { r.saveFiles(1, tiny) }

func (r *rota) saveNew() {
	q := r.quota
	files := choose(r, [2]int{12, tiny}, [2]int{1, q / 50}, [2]int{1, q / 20}, [2]int{6, q / 20}, [2]int{1, q * 12 / 25}, [2]int{3, q * 12 / 25}, [2]int{1, 3 * q})
	if r.affords(files[0] * files[1]) {
		r.saveFiles(files[0], files[1])
	}
	if choose(r, true, false) { // It follows at once.
		r.saveSmall()
	}
}

// affords keeps a schedule to what the simulator can play in a second or two.
func (r *rota) affords(size int) bool { return r.written+size <= 5*r.quota }

func (r *rota) saveFiles(count, size int) {
	for range count {
		r.files++
		r.write(hidden(fmt.Sprint("new", r.files)), r.newBytes(size-r.files%64), nil) // Among equals, the order of sending is by chance.
	}
}

func (r *rota) workingFile() string { return hidden(choose(r, "deck", "video")) }

// rewrite saves a file afresh, perhaps several times.
func (r *rota) rewrite() {
	path, times, size := r.workingFile(), choose(r, 1, 1, 5), choose(r, tiny, r.quota/20, r.quota/5, r.quota*3/2)
	for i := 0; i < times && r.affords(size); i++ {
		r.write(path, r.newBytes(size), nil)
		r.run(choose(r, 0, stepTime))
	}
}

// patch changes the start of a file that is here, in place or in a copy, which it may then rename over it.
func (r *rota) patch() {
	path, start := r.workingFile(), r.newBytes(tiny/2)
	to := choose(r, path, hidden(fmt.Sprint("copy", r.written)))
	renamed := to != path && choose(r, true, true, false)
	r.act(func(p *process) {
		for _, e := range p.files() {
			if e.Path != path || p.lacks(e.Content) {
				continue
			}
			r.write(to, slices.Concat(start, r.ledger.textOf(e).data[len(start):]), &e)
			if renamed {
				r.act(func(p *process) { p.renameFile(to, path) })
			}
		}
	})
}

func (r *rota) delete() {
	path := choose(r, r.workingFile(), hidden(fmt.Sprint("new", 1+r.draw.IntN(r.files+1))))
	r.act(func(p *process) { p.remove(path) })
}

// newBytes returns some that are like no others, and do not compress.
func (r *rota) newBytes(size int) []byte {
	r.written += size
	data, seed := make([]byte, size), [32]byte{}
	copy(seed[:], fmt.Sprint(r.Seed, " ", r.written))
	_, _ = rand.NewChaCha8(seed).Read(data)
	copy(data, secret)
	return data
}

// write saves some bytes. They share chunks with from, unless that is nil.
func (r *rota) write(path string, data []byte, from *folder.Entry) {
	r.act(func(p *process) {
		lease := p.replica.Lease(lane.Urgent)
		defer lease.Release()
		var old content.Ref
		if from != nil {
			old = from.Content
			_ = p.replica.View(func(*folder.Tree) { lease.Pin(old) }) // Change reports the same error
		}
		var write folder.Write
		var err error
		chunks := newStaging(lease)
		if write.Content, write.Key, err = r.codec.Write(chunks, bytes.NewReader(data), old); err == nil {
			err = chunks.flush(write.Content)
		}
		if err != nil {
			p.refused(err)
			return
		}
		r.ledger.addText(data, write.Content, r.ledger.texts[old.Sum])
		p.change(lane.Urgent, &save{what: "put", path: path, text: r.ledger.texts[write.Content.Sum]}, func(t *folder.Tree, plan *folder.Plan, s *save) error {
			s.replaces = fileAt(t, path)
			err := plan.PutThrough(path, write)
			if err == nil && from != nil && from.Path != path {
				plan.Drafts[plan.Subject].CutFrom = from.Version.Ref()
			}
			return err
		})
	})
}
