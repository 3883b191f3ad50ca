// Package sim runs a circle of real replicas on a fake clock, network and disk,
// in one goroutine, and checks the six promises as it goes. Every choice comes
// from the seed, so a failure replays exactly.
//
// A schedule founds a circle, plays a random script of saves, membership
// changes and faults, then ends every fault and lets the circle settle.
//
//	world.go, process.go            the event queue, and a device's shell
//	network.go, dial.go, hub.go     links, dialling and a hub
//	script.go                       what happens, with saves.go, edits.go, reads.go,
//	                                members.go, faults.go, pauses.go, loss.go, thief.go and epilogue.go
//	standby.go                      rescues, which one scene adds to such a script
//	inventories.go                  what a rescue takes, with inventories_checks.go
//	scenes.go, stage.go             written scripts, and the words that they use
//	pairs.go                        a circle whose members meet only two at a time
//	depot.go, visit.go              the hub's depots and sessions with them, with lying_hub.go
//	shifts.go                       a circle whose members never meet
//	tight.go, tight_checks.go       the same with a depot that is too small
//	promises.go                     random scripts that aim at the verdict "deposited"
//	deposited.go, recover.go        the depot's checks, with rehearsal.go and gap.go
//	watch.go, acks.go, answers.go   the checks during the run, with shown.go
//	ledger.go, final.go, kept.go    the checks at its end, with followed.go and twin.go
//	excuses.go                      what the checks accept, and why
package sim

import (
	"fmt"
	"io"
	"runtime/debug"
)

// Check names what a Failure broke.
type Check string

// The promises, and three things that they take for granted.
const (
	Durable   Check = "durable"
	Sealed    Check = "sealed"
	Agreed    Check = "agreed"
	Rewrapped Check = "rewrapped"
	Kept      Check = "kept"
	Opaque    Check = "opaque"
	Same      Check = "same"    // members end with one folder, and no replaced file returns
	Honest    Check = "honest"  // a read gives a whole content that someone wrote, and no synced save is denied
	Running   Check = "running" // no panic, endless loop, or error that no fault explains
)

// A Schedule is all that decides a run.
type Schedule struct {
	Seed uint64 `json:"seed"`
	// Scene, unless empty, names the script to play in place of a random one. The
	// seed then decides only how long things take.
	Scene string `json:"scene,omitempty"`
	// CrashAt, unless zero, cuts the power of the device that makes that
	// change to a disk, counting all devices' changes from 1.
	CrashAt int `json:"crash_at,omitempty"`
	// standby gives the circle one from the start. padded gives it a record of that size which changes nothing.
	standby, padded bool
}

// Flags returns the flags of `lockbox-lab sim` that replay the schedule.
func (s Schedule) Flags() string {
	return fmt.Sprintf("--trace --seed=%d --scene=%s --crash-at=%d", s.Seed, s.Scene, s.CrashAt)
}

// Name says which schedule it is, in a report.
func (s Schedule) Name() string {
	name := fmt.Sprint("seed ", s.Seed)
	if s.Scene != "" {
		name += " of " + s.Scene
	}
	if s.CrashAt > 0 {
		name += fmt.Sprint(", crash at ", s.CrashAt)
	}
	return name
}

// A Failure is the first check that a schedule broke.
type Failure struct {
	Schedule
	Check  Check  `json:"check"`
	Detail string `json:"detail"`
}

func (f *Failure) Error() string {
	return fmt.Sprintf("%s: %s: %s", f.Name(), f.Check, f.Detail)
}

// Result is the outcome of one schedule.
type Result struct {
	Failure *Failure // nil if every check held
	// Digest covers the time and length of every frame and the time and target
	// of every disk change. Replays have equal digests.
	Digest uint64
	// DiskChanges is the highest CrashAt that has any effect.
	DiskChanges int
	// Counts says how often each kind of thing happened.
	Counts map[string]int
}

// Run plays one schedule. It tells the story to trace, unless that is nil.
func Run(s Schedule, trace io.Writer) Result {
	w := newWorld(s, trace)
	func() {
		defer func() {
			if p := recover(); p != nil {
				w.fail(Running, "panic: %v\n%s", p, debug.Stack())
			}
		}()
		if s.Scene != "" {
			w.perform(scenes[s.Scene])
			return
		} else if w.oneIn(3) {
			random := scenes[pick(w, []string{"working-apart", "working-apart", "in-pairs", "three-caches", "four-caches", "two-shifts", "three-shifts"})]
			random.depot = random.depot || w.oneIn(3)
			w.perform(random)
			return
		}
		w.playOrdinary(nil)
	}()
	return Result{w.failure, w.digest, w.diskChanges, w.counts}
}

// playOrdinary founds a circle, and plays a random script with some more actions. Those need an organisation.
func (w *world) playOrdinary(more []action) {
	w.found(2+w.rng.IntN(maxFounders-1), w.oneIn(2) || more != nil)
	if w.hub != nil && (!w.oneIn(3) || w.stocked) {
		w.openDepots()
		if w.oneIn(3) {
			w.keepApart()
		}
	}
	w.begin(pick(w, w.devices))
	w.play(more)
	w.settle()
	w.epilogue()
}
