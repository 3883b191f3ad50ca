package outside

import (
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"lockbox/internal/outside/trace"
	"lockbox/internal/proctest"
)

const (
	steps       = 8
	fewestToCut = 3 // members needed to remove one
)

// events are what can happen once in a round, among the lesser faults.
var events = map[string]func(*run){
	"empty":       func(r *run) { r.replaceDisks(false, pick(r.rng, r.members)) },
	"rollback":    func(r *run) { r.replaceDisks(true, pick(r.rng, r.members)) },
	"empty-two":   (*run).emptyTwo,
	"empty-hubs":  func(r *run) { r.replaceDisks(false, r.hubs...) },
	"lone-hub":    (*run).loneHub,
	"evict":       func(r *run) { r.evict(pick(r.rng, r.members), false) },
	"admin-evict": func(r *run) { r.evict(pick(r.rng, r.members), r.org != nil) },
	"join":        func(r *run) { r.join(r.newMachine(), pick(r.rng, r.members)) },
	"rejoin":      (*run).rejoin,
	"fork":        (*run).fork,
	"thief":       (*run).thief,
	"leave":       (*run).leave,
}

// Events returns the names of the events.
func Events() []string { return slices.Sorted(maps.Keys(events)) }

// Draw returns the events of a seed.
func Draw(seed uint64, rounds int) (names []string) {
	rng := rand.New(rand.NewPCG(seed, 1))
	for range rounds {
		names = append(names, pick(rng, append(Events(), "empty", "rollback", "rollback", "rejoin")))
	}
	return names
}

func (r *run) playRound(name string) {
	event := events[name]
	if event == nil {
		r.t.Fatalf("no event is called %q: choose from %q", name, Events())
	}
	r.resolveConflicts()
	for len(r.members) < fewestToCut {
		r.join(r.newMachine(), pick(r.rng, r.members))
		r.audit()
		r.round++
	}
	at := 2 + r.rng.IntN(steps-3)
	r.load = &load{stop: make(chan struct{})}
	if name == "empty-two" { // Only now is everything on a third device.
		event(r)
		at = -1
	}
	for _, m := range r.members {
		r.addClients(m)
	}
	if r.org != nil {
		r.load.repeat(r.Step, r.noteRoster)
	}
	hubAt := r.rng.IntN(2 * steps)
	for step := range steps {
		time.Sleep(time.Duration(r.rng.Int64N(int64(2 * r.Step))))
		switch {
		case step == 0:
			for _, m := range slices.Concat(r.members, r.hubs) {
				r.backUp(m)
			}
		case step == at:
			event(r)
		case step == hubAt && len(r.hubs) > 1 && name != "lone-hub":
			r.replaceDisks(r.rng.IntN(2) == 0, pick(r.rng, r.hubs))
		default:
			r.stir()
		}
	}
	time.Sleep(r.Step)
	for len(r.outages) > 0 {
		r.end(r.outages[0])
	}
}

func (r *run) noteRoster() {
	start := r.now()
	if states := r.roster(); states != nil {
		note(r, &r.trace.Rosters, trace.Roster{Span: r.since(start), States: states})
	}
}

// resolveConflicts deletes the copies that the last audit found.
func (r *run) resolveConflicts() {
	c := r.newClient(pick(r.rng, r.members), 3)
	for _, f := range r.trace.Audits[r.round-1].Views[0].Files {
		if c.start = r.now(); f.Name != f.Path && f.Path[:len(sharedDir)] == sharedDir {
			c.send("api", trace.Change{Old: f.Item}, func(level string) answer {
				return c.m.request(http.MethodDelete, "files/"+f.Name, waiting(level), "", nil)
			})
		}
	}
}

// emptyTwo has two empty devices meet, with nobody else in reach.
func (r *run) emptyTwo() {
	i := r.rng.IntN(len(r.members))
	pair := []*machine{r.members[i], r.members[(i+1)%len(r.members)]}
	r.cut(false, pair...)
	r.replaceDisks(false, pair...)
}

// loneHub leaves the admin with one hub, whose disk is then old or empty.
func (r *run) loneHub() {
	if r.org == nil {
		return
	}
	const longerThanItsRefill = 5 * time.Second
	hub := pick(r.rng, r.hubs)
	r.part([]*proctest.Node{hub.Node, r.org.Admin})
	r.replaceDisks(r.rng.IntN(2) == 0, hub)
	time.Sleep(longerThanItsRefill)
}

func (r *run) join(m, sponsor *machine) {
	r.restore(sponsor)
	var invite struct{ Code string }
	var joined struct{ Device string }
	start := r.now()
	sponsor.JSON(&invite, "invite")
	m.JSON(&joined, "join", invite.Code, "--name", m.Name)
	m.id, m.backups = joined.Device, nil
	r.noteMembership(trace.Membership{Span: r.since(start), Kind: trace.Join, By: sponsor.id}, m)
	r.start(m)
	r.members = append(r.members, m)
	r.removed = slices.DeleteFunc(r.removed, func(other *machine) bool { return other == m })
	if r.load != nil {
		r.addClients(m)
	}
}

// rejoin brings back a removed machine with its files, or else adds a new one.
func (r *run) rejoin() {
	r.restore(nil)
	if len(r.removed) == 0 {
		r.join(r.newMachine(), pick(r.rng, r.members))
	} else {
		r.join(pick(r.rng, r.removed), pick(r.rng, r.members))
	}
}

func (r *run) remove(m *machine, how trace.Membership) {
	r.noteMembership(how, m)
	r.members = slices.DeleteFunc(r.members, func(other *machine) bool { return other == m })
	r.removed = append(r.removed, m)
}

// evict leaves the target running, and its clients at work.
func (r *run) evict(target *machine, byAdmin bool) {
	start := r.now()
	if !byAdmin {
		by := pick(r.rng, slices.DeleteFunc(slices.Clone(r.members), func(m *machine) bool { return m == target }))
		r.evictOn(by, target)
		return
	}
	r.world.Eventually("the admin has evicted "+target.Name, func() error {
		r.admin.Lock()
		defer r.admin.Unlock()
		var eviction struct{ State string }
		answer := r.org.Admin.Try(nil, "admin", "evict", user, target.id, "--yes", "--json")
		if json.Unmarshal([]byte(answer.Stdout), &eviction) != nil {
			for _, m := range append([]*machine{nil}, r.hubs...) {
				r.restore(m) // It is right to refuse with no hub in reach.
			}
			return errors.New(answer.Stderr)
		}
		r.remove(target, trace.Membership{Span: r.since(start), Kind: trace.Evict, Accepted: eviction.State != "pending"})
		return nil
	})
}

func (r *run) evictOn(by, target *machine) {
	if by.paused {
		r.restore(by)
	}
	start := r.now()
	if answer := by.Try(nil, "evict", target.id, "--yes"); answer.Status != 0 && answer.Status != 3 {
		r.t.Fatalf("%s cannot evict %s: %s", by.Name, target.Name, answer.Stderr)
	}
	r.remove(target, trace.Membership{Span: r.since(start), Kind: trace.Evict, By: by.id})
}

// fork evicts a device on one side of a partition while it admits another on
// its own. The newcomer is then held, until the audit invites it again.
func (r *run) fork() {
	i := r.rng.IntN(len(r.members))
	sponsor, by, newcomer := r.members[i], r.members[(i+1)%len(r.members)], r.newMachine()
	r.cut(true, sponsor, newcomer)
	r.evictOn(by, sponsor)
	start := r.now()
	r.join(newcomer, sponsor)
	r.remove(newcomer, trace.Membership{Span: r.since(start), Kind: trace.Void})
	time.Sleep(2 * r.Step)
}

// thief starts a removed device on a copy of its home from before it heard.
func (r *run) thief() {
	for _, m := range r.removed {
		if len(m.backups) > 0 {
			r.damage(m, true)
			r.start(m)
			r.addClients(m)
			return
		}
	}
	r.evict(pick(r.rng, r.members), false)
}

func (r *run) leave() {
	for len(r.outages) > 0 {
		r.end(r.outages[0])
	}
	m, start := pick(r.rng, r.members), r.now()
	r.world.Eventually(m.Name+" has left", func() error {
		if answer := m.Try(nil, "leave", "--yes"); answer.Status != 0 {
			return errors.New(answer.Stderr)
		}
		return nil
	})
	r.remove(m, trace.Membership{Span: r.since(start), Kind: trace.Leave, By: m.id})
}
