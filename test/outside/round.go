package outside

import (
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"lockbox/test/trace"
)

const (
	steps       = 8
	fewestToCut = 3 // members needed to remove one
	// relayed, before an event's name, has its round played and audited behind a wall.
	relayed = "relayed-"
	// cached, before that, has its round played and audited with small caches.
	cached = "cached-"
	// tight, before an event in shifts, gives its round large files, a small quota and a spare that stays off.
	tight = "tight-"
)

// An event happens once in a round, among the lesser faults.
type event struct {
	do func(*run)
	// before, if set, prepares the round.
	before func(*run)
	// after, if set, follows its audit.
	after func(*run)
	// spare is how many members it needs beyond fewestToCut.
	spare int
	// first puts it before the load, while every member still holds everything.
	first bool
	// hubDisks keeps the lesser faults from taking another hub's disk.
	hubDisks bool
	// manyDisks says that it takes the disks of two or more devices.
	manyDisks bool
	// shifts has it run the whole round, which starts with every member asleep.
	shifts bool
	// byName leaves it out of the draw, so that recorded seeds keep their events.
	byName bool
}

var events = map[string]event{
	"empty":            {do: func(r *run) { r.replaceDisks(false, pick(r.rng, r.members)) }},
	"rollback":         {do: func(r *run) { r.replaceDisks(true, pick(r.rng, r.members)) }},
	"empty-two":        {do: (*run).emptyTwo, first: true, manyDisks: true},
	"lose-many":        {do: (*run).loseMany, manyDisks: true},
	"interrupt-refill": {do: (*run).interruptRefill},
	"caches":           {do: (*run).shrinkCaches, first: true, byName: true},
	"upgrade":          {do: (*run).upgrade, byName: true},
	"upgrade-evict":    {do: (*run).evictMidUpgrade, byName: true},
	"undo":             {before: (*run).startRaid, do: (*run).undoRaid},
	"policy":           {before: (*run).startPolicy, do: (*run).seize, after: (*run).endPolicy, hubDisks: true},
	"rules":            {before: (*run).makeSecrets, do: (*run).meddle, first: true},
	"rollback-rot":     {do: (*run).restoreDamage, byName: true},
	"rot":              {do: (*run).rot, first: true},

	"liar":       {before: func(r *run) { r.startLying(false) }, do: (*run).evictLiar, byName: true},
	"liar-empty": withLiar(func(r *run, m *machine) { r.replaceDisks(r.rng.IntN(3) == 0, m) }),
	"liar-evict": withLiar((*run).evictByAnother),

	"empty-hubs":       {do: func(r *run) { r.replaceDisks(false, r.hubs...) }},
	"no-hubs":          {do: (*run).doWithoutHubs, byName: true},
	"lone-hub":         {do: (*run).loneHub, hubDisks: true},
	"empty-other-hubs": {do: (*run).emptyOtherHubs, hubDisks: true, byName: true},
	"rekey-hub":        {do: (*run).rekeyHub, hubDisks: true},
	"admin-evict":      {do: (*run).adminEvict},
	"evict-hubs-fail":  {do: (*run).evictAsHubsFail},
	"evict-absent":     {do: (*run).evictAbsent},
	"evict-unheard":    {do: (*run).evictUnheard, hubDisks: true},

	"depot":          inShifts(func(*run) {}, 0),
	"depot-blackout": inShifts((*run).restartHubs, 0),
	"depot-empty":    inShifts(func(r *run) { r.replaceDisks(false, pick(r.rng, r.hubs)) }, longerThanPassing),
	"depot-rollback": inShifts(func(r *run) { r.replaceDisks(true, pick(r.rng, r.hubs)) }, longerThanPassing),
	"depot-rot":      inShifts((*run).rotDepot, longerThanPassing),
	"depot-rekey":    inShifts((*run).rekeyHub, longerThanPassing),
	"depot-site":     inShifts((*run).loseSite, longerThanPassing),
	"depot-in-turn":  inShifts((*run).loseHubsInTurn, longerThanPassing),
	"depot-quota":    inShifts((*run).fillQuota, 0),
	"depot-full":     inShifts((*run).fillHubs, 0),
	"depot-bucket":   inShifts((*run).strandInBucket, 0),

	"rescue":     rescuing(false),
	"rescue-all": rescuing(true),

	"evict":          {do: (*run).evict},
	"evict-blackout": {do: func(r *run) { r.evict(); r.blackout() }},
	"join":           {do: func(r *run) { r.join(r.newMachine(), pick(r.rng, r.members)) }},
	"rejoin":         {do: (*run).rejoin},
	"interrupt-join": {do: (*run).interruptJoin},
	"fork":           {do: (*run).fork},
	"thief":          {do: (*run).thief},
	"phrase":         {do: (*run).newPhrase},
	"leave":          {do: (*run).leave},
}

// Events returns the names of the events.
func Events() []string { return slices.Sorted(maps.Keys(events)) }

// Draw returns the events of a seed. Lost disks come up more often than the rest.
func Draw(seed uint64, rounds int) (names []string) {
	rng := rand.New(rand.NewPCG(seed, 1))
	weighted := slices.DeleteFunc(Events(), func(name string) bool { return events[name].byName })
	weighted = append(weighted, "empty", "rollback", "rollback", "rejoin", "lose-many", "lose-many", "interrupt-refill", "interrupt-refill")
	for range rounds {
		names = append(names, pick(rng, []string{"", "", "", relayed})+pick(rng, weighted))
	}
	return names
}

// WithShifts puts a round in shifts before each of some rounds.
func WithShifts(o Options, names []string) (all []string) {
	rng := rand.New(rand.NewPCG(o.Seed, 3))
	choice := slices.DeleteFunc(Events(), func(name string) bool {
		return !strings.HasPrefix(name, "depot") || name == "depot-full" && !o.Disks || name == "depot-bucket" && !o.Bucket
	})
	for _, name := range names {
		all = append(all, pick(rng, choice), name)
	}
	return all
}

// WithTightQuota makes the rounds in shifts tight, but for the one that sets a quota of its own.
func WithTightQuota(names []string) (changed []string) {
	for _, name := range names {
		if events[name].shifts && name != "depot-quota" {
			name = tight + name
		}
		changed = append(changed, name)
	}
	return changed
}

// playRound plays one round, and audits it.
func (r *run) playRound(name string) {
	name, small := strings.CutPrefix(name, cached)
	name, walled := strings.CutPrefix(name, relayed)
	name, squeezed := strings.CutPrefix(name, tight)
	e, known := events[name]
	if !known || squeezed && !e.shifts {
		r.t.Fatalf("no event is called %q: choose from %q", name, Events())
	}
	r.resolveConflicts()
	for len(r.members) < fewestToCut+e.spare {
		r.join(r.newMachine(), pick(r.rng, r.members))
		r.audit()
		r.round++
	}
	if e.before != nil {
		e.before(r)
	}
	if squeezed && r.org != nil {
		r.tighten()
	}
	if small {
		r.limitCaches(some(r.rng, r.members, len(r.members)-r.rng.IntN(2)))
	}
	if walled && r.org != nil {
		r.raiseWall()
	}
	r.load = &load{stop: make(chan struct{})}
	if e.first {
		e.do(r)
	}
	for _, m := range r.members {
		if e.shifts {
			r.sleep(m)
		}
		r.addClients(m)
	}
	if r.org != nil {
		r.load.repeat(r.Step, r.noteRoster)
		r.load.repeat(2*r.Step, r.noteProgress)
	}
	if e.shifts {
		e.do(r)
	} else {
		r.makeFaults(e)
	}
	time.Sleep(r.Step)
	r.restoreAll()
	r.audit()
	r.idle.Store(false)
	if r.squeeze != nil {
		r.loosen()
	}
	r.lowerWall()
	if slices.ContainsFunc(r.all, func(m *machine) bool { return m.cache != nil }) {
		r.liftCaches()
	}
	if e.after != nil {
		e.after(r)
	}
}

func (r *run) makeFaults(e event) {
	eventAt, hubAt := 2+r.rng.IntN(steps-3), r.rng.IntN(2*steps)
	for step := range steps {
		r.rest(2 * r.Step)
		switch {
		case step == 0:
			for _, m := range slices.Concat(r.members, r.hubs) {
				r.backUp(m)
			}
		case step == eventAt && !e.first:
			e.do(r)
		case step == hubAt && len(r.hubs) > 1 && !e.hubDisks:
			r.replaceDisks(r.rng.IntN(2) == 0, pick(r.rng, r.hubs))
		default:
			r.stir()
		}
	}
}

// resolveConflicts deletes the copies that the last audit found.
func (r *run) resolveConflicts() {
	c := r.newClient(pick(r.rng, r.members), 3)
	for _, f := range r.trace.Audits[r.round-1].Views[0].Files {
		if c.start = r.now(); f.Name != f.Path && f.Path[:len(sharedDir)] == sharedDir {
			c.send("api", trace.Change{Old: f.Item, Copy: true}, func(level string) answer {
				return c.m.request(http.MethodDelete, "files/"+f.Name, waiting(level), "", nil)
			})
		}
	}
}
