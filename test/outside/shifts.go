package outside

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lockbox/test/trace"
)

// longerThanPassing is how long keepers are given to pass a deposit or an eviction on.
const longerThanPassing = 6 * time.Second

// lastWork starts the name of the file that a device saves just before it is lost.
const lastWork = canary + "-last-"

// inShifts is the event of a round whose members are never on together. The hubs suffer
// a fault twice: under load, and when only they have the last work of a lost device.
func inShifts(fault func(*run), after time.Duration) event {
	return event{byName: true, shifts: true, do: func(r *run) {
		r.workShifts(fault, func(m *machine) { r.loseAuthor(m, func() { time.Sleep(after); fault(r) }) })
	}}
}

// workShifts ends by having the last member to work lost in its sleep.
func (r *run) workShifts(fault func(*run), lose func(*machine)) {
	if r.org == nil {
		return
	}
	r.inShifts.Store(true)
	defer r.inShifts.Store(false)
	var m *machine
	for step := range steps {
		m = r.anotherThan(m)
		began := r.wake(m)
		switch r.rest(4 * r.Step); step {
		case 0:
			r.backUpHubs()
			r.sendBadParcels(m)
		case steps / 2:
			fault(r)
		case steps - 1:
			r.restoreHubs()
		default:
			r.stirHubs()
		}
		r.rest(4 * r.Step)
		if step == steps-1 && r.squeeze == nil {
			r.finishWork(m, began)
		} else if r.rng.IntN(2) == 0 {
			_ = r.closeLid(m, began) // A fault may be in its way.
		}
		r.sleep(m)
	}
	if r.squeeze != nil {
		m = r.crossInTurns()
	}
	lose(m)
}

func (r *run) anotherThan(m *machine) *machine {
	return pick(r.rng, slices.DeleteFunc(r.workers(), func(other *machine) bool { return other == m }))
}

// workers returns the members that take shifts.
func (r *run) workers() []*machine {
	return slices.DeleteFunc(slices.Clone(r.members), func(m *machine) bool { return r.squeeze != nil && m == r.squeeze.spare })
}

// sleep freezes or ends a device. Its clients start nothing more until it wakes.
func (r *run) sleep(m *machine) {
	o := pick(r.rng, []func(*machine) *outage{r.pause, r.kill})(m)
	m.asleep.Store(true)
	undo, frozen := o.undo, m.paused
	o.undo = func() {
		if undo(); frozen {
			m.request(http.MethodPost, "wake", "", "", nil)
		}
		m.asleep.Store(false)
	}
}

// wake starts a device's shift, and returns when.
func (r *run) wake(m *machine) time.Duration {
	r.restore(m)
	began := r.now()
	r.collect(m)
	return began
}

// collect runs sync once, and then reads the newest files that were called deposited.
func (r *run) collect(m *machine) {
	const sample = 40
	var said struct {
		Depots  []string
		Partial bool `json:"partial_depot"`
	}
	c := r.newClient(m, 13)
	a := m.command(nil, "sync", "--wait", "deposited", "--timeout", "5s", "--json")
	_ = json.Unmarshal(a.body, &said) // It then names no depot.
	collection := trace.Collection{Call: c.call("cli", a)}
	for _, addr := range said.Depots {
		if !said.Partial {
			collection.Hubs = append(collection.Hubs, r.hubAt(addr))
		}
	}
	r.trace.Collections = append(r.trace.Collections, collection)
	paths := map[string]bool{}
	r.mu.Lock()
	for _, change := range slices.Backward(r.trace.Changes) {
		if change.DepositedAt != 0 && change.Round == r.round && change.New.Path != "" && len(paths) < sample {
			paths[change.New.Path] = true
		}
	}
	r.mu.Unlock()
	for path := range paths {
		if c.fetch("api", path).outcome == trace.NotHere {
			return // Each of the rest might wait as long.
		}
	}
}

// closeLid warns a device of a sleep. Its answer may call all the shift's changes deposited.
func (r *run) closeLid(m *machine, began time.Duration) error {
	var status struct {
		Safe      bool
		Unsynced  int `json:"unsynced_changes"`
		Deposited int `json:"deposited_changes"`
	}
	warned := r.now()
	a := m.request(http.MethodPost, "sleep", "within=2s", "", nil)
	if json.Unmarshal(a.body, &status) != nil || !status.Safe && (status.Deposited == 0 || status.Deposited != status.Unsynced) {
		return fmt.Errorf("it says %s%s", a.body, a.detail)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, c := range r.trace.Changes {
		if c.Node == m.Name && c.Start > began && c.End < warned && c.Outcome == trace.Saved && c.DepositedAt == 0 {
			r.trace.Changes[i].DepositedAt = r.now()
		}
	}
	return nil
}

// awaitDeposit waits until the member that is awake, if one is, gets another change deposited.
func (r *run) awaitDeposit() {
	if m := r.awake(); m != nil {
		r.awaitChange(m, "deposited", func(c trace.Change) bool { return c.DepositedAt != 0 })
	}
}

// awaitChange waits until a change that a device's clients have yet to begin is called something.
func (r *run) awaitChange(m *machine, called string, is func(trace.Change) bool) {
	since := r.now()
	r.world.Eventually("a change of "+m.Name+" is called "+called, func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !slices.ContainsFunc(r.trace.Changes, func(c trace.Change) bool { return c.Node == m.Name && c.Start > since && is(c) }) {
			return errors.New("none is")
		}
		return nil
	})
}

// finishWork has a device save a large file, and waits until it is safe to close its lid.
func (r *run) finishWork(m *machine, began time.Duration) {
	m.asleep.Store(true)
	c := r.newClient(m, 14)
	r.world.Eventually(m.Name+" has saved its last work", func() error {
		token := c.token()
		if outcome := c.put("api", trace.Item{}, lastWork+token, c.content(token, 3<<20), ""); outcome != trace.Saved {
			return fmt.Errorf("it answers %s", outcome)
		}
		return nil
	})
	r.world.Eventually("it is safe to close the lid of "+m.Name, func() error { return r.closeLid(m, began) })
}

// loseAuthor has a sleeping device evicted or, in every other round, takes its disk. Another then wakes alone.
func (r *run) loseAuthor(m *machine, fault func()) {
	next := r.anotherThan(m)
	if r.authorsLost++; (r.authorsLost+r.Seed)%2 == 1 {
		r.endInSleep(m)
		r.loseDisk(m, false)
		fault()
		r.wake(next)
		return
	}
	r.backUpHubs()
	m.slips = r.sampleSlips(m)
	evict := func() {
		r.adminEvictAmid(m, func() {})
		time.Sleep(longerThanPassing)
	}
	for _, step := range some(r.rng, []func(){fault, evict}, 2) {
		step()
	}
	r.callAsEvicted(m, m)
	r.restore(next)
	r.recoverWork(next, m, trace.Forever)
	r.collect(next)
	r.restoreHubs()
	r.callAsEvicted(m, next)
	r.awaitErasure(m)
}

// endInSleep kills a device that is frozen, and leaves it no moment awake.
func (r *run) endInSleep(m *machine) {
	if !m.paused {
		return
	}
	frozen := r.outages[slices.IndexFunc(r.outages, func(o *outage) bool { return o.machine == m })]
	m.paused, m.running, frozen.undo = false, false, func() {}
	r.begin(trace.Outage{Kind: "kill", Nodes: []string{m.Name}}, m, m.Kill, func() { r.start(m); m.asleep.Store(false) })
	r.end(frozen)
}

// recoverWork runs recover until it first succeeds, or has taken all that is whole. A user would not try
// again after that, so the judge then asks for all that was called deposited.
func (r *run) recoverWork(m, of *machine, before time.Duration) {
	command := []string{"recover", of.id, "--yes"}
	if before != trace.Forever {
		command = append(command, "--before", r.timeOfDay(before))
	}
	r.world.Eventually(m.Name+" has recovered the work of "+of.Name, func() error {
		c := r.newClient(m, 13)
		a := m.command(nil, command...)
		if a.outcome != trace.OK && !strings.Contains(a.detail, "whole changes were taken") {
			return errors.New(a.detail)
		}
		a.detail += string(a.body)
		r.trace.Recoveries = append(r.trace.Recoveries, trace.Recovery{Call: c.call("cli", a), Of: of.Name, Before: min(before, r.now())})
		return nil
	})
}
