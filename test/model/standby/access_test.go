//go:build !race

package standby

import (
	"crypto/rand"
	"errors"
	"slices"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

var access = world{name: "access", most: 16, play: playAccess, verbs: []string{
	"sync", "sync", "gossip", "invite", "standby", "phrase", "phrase", "forget", "evict", "rescue", "rescue", "rescue", "report", "report", "day", "offboard", "suspend",
	"steal", "steal", "steal", "find", "find", "dupe", "forge", "forge", "forge",
}}

var enrolment = must.Get(org.Enrol(rand.Reader, cert, helpdesk.private, "user", nil))

func playAccess(m mutant, steps []step) *story {
	w := &accessWorld{story: story{broken: m}, day: 1}
	w.phrase = w.newKey("phrase")
	laptop := w.newDevice("laptop")
	laptop.log = must.Get(circle.New(laptop.private, laptop.name, kem, w.phrase.private, enrolment))
	w.accepted = laptop.log
	for i := range w.keepers {
		w.keepers[i] = &keeper{log: laptop.log}
	}
	w.phrases = []*key{w.phrase}
	w.makeStandby(laptop, w.keepers[:])
	for _, s := range steps {
		if w.failure == "" {
			w.do(s)
			w.askEverywhere()
		}
	}
	w.checkEnd()
	return &w.story
}

// inHand returns one of the user's devices that takes itself for a member.
func (w *accessWorld) inHand(n int) *key {
	return nth(those(w.keys, func(k *key) bool { return !k.thiefs && k.log != nil && k.log.Live(k.id()) }), n)
}

func (w *accessWorld) do(s step) {
	d, two := w.inHand(s.a), w.two(s.b)
	switch s.verb {
	case "gossip":
		w.gossip(two[0], two[1])
	case "day":
		w.day++
		w.tell("a day passes")
	case "report":
		w.adminEvicts(s.b, w.lost)
	case "suspend":
		w.tell("the user is suspended")
		w.suspended, two[0].suspended, two[1].suspended = true, true, true
	case "offboard":
		w.do(step{verb: "suspend", b: s.b})
		w.tell("the user is offboarded")
		w.offboarded = true
		w.adminEvicts(s.b, func(k *key) bool { return k.phrase == nil || w.broken != "offboarding-evicts-only-members" })
	case "rescue":
		w.rescue(s)
	case "find", "dupe", "forge":
		w.thiefDoes(s)
	}
	if d == nil {
		return
	}
	switch s.verb {
	case "sync":
		w.sync(d, two[:1])
	case "invite":
		newcomer := w.newDevice("desktop")
		d.log = joined(d.log, newcomer, d, w.phrase)
		newcomer.log = d.log
		w.offer(d, d.log, two[:s.c%3]...)
		w.tell("%s invites %s", d.name, newcomer.name)
	case "evict":
		if target := nth(w.members(d.log), s.c); target != d {
			d.log, w.apart = evicted(d.log, target, d, w.phrase), true
			w.tell("%s evicts %s offline", d.name, target.name)
		}
	case "standby":
		if w.sync(d, two) {
			w.dropStandbys(d)
			w.apart = w.apart || s.c%3 < 2
			w.makeStandby(d, two[:s.c%3]) // The command may be cut short.
		}
	case "phrase":
		w.changePhrase(d, two)
	case "forget":
		w.forgetPhrase(d, two)
	case "steal":
		w.steal(d)
	}
}

// sync reports whether the device is still a member, with the user's phrase as its circle's.
func (w *accessWorld) sync(d *key, keepers []*keeper) bool {
	w.offer(d, d.log, keepers...)
	for _, k := range keepers {
		d.log = union(d.log, k.log)
	}
	return d.log.Live(d.id()) && d.log.IsOwner(w.phrase.public())
}

func (w *accessWorld) makeStandby(d *key, heardBy []*keeper) {
	standby := w.newStandby(w.phrase)
	d.log = joined(d.log, standby, d, w.phrase)
	w.offer(d, d.log, heardBy...)
	w.tell("%s makes %s, and tells %d keepers", d.name, standby.name, len(heardBy))
}

func (w *accessWorld) dropStandbys(d *key) {
	w.apart = w.apart || slices.ContainsFunc(w.rescued, func(k *key) bool { return !d.log.Live(k.id()) })
	for _, standby := range w.standbys(d.log) {
		d.log = evicted(d.log, standby, d, w.phrase)
		if w.broken == "one-standby-is-evicted" {
			break
		}
	}
}

// changePhrase is what a user does who fears that the phrase is known. That includes evicting every device that is not in hand.
func (w *accessWorld) changePhrase(d *key, two []*keeper) {
	if !w.sync(d, two) {
		return
	}
	w.tell("%s changes the phrase", d.name)
	w.dropStandbys(d)
	next := w.newKey("phrase")
	d.log, w.phrase, w.phrases = rephrased(d.log, next, d, w.phrase), next, append(w.phrases, next)
	w.evictLost(d)
	w.makeStandby(d, two)
	w.exposed = w.exposed && union(w.accepted, d.log).Len() > w.accepted.Len()
	w.apart = true // A device that is off may have a join that nobody has heard of.
}

// forgetPhrase has an admin approve a new phrase. That record evicts nothing, and the device is off by then.
func (w *accessWorld) forgetPhrase(d *key, two []*keeper) {
	if !w.sync(d, two) || w.exposed {
		return
	}
	next := w.newKey("phrase")
	draft := must.Get(d.log.ForgottenPhrase(next.public(), d.id()))
	if err := errors.Join(draft.Sign(next.private, d.private), draft.Approve(cert, helpdesk.private)); err != nil {
		panic(err)
	}
	d.log = must.Get(d.log.Add(draft))
	w.phrase, w.phrases, w.apart = next, append(w.phrases, next), true
	w.offer(d, d.log, two...)
	w.tell("an admin approves a new phrase for %s", d.name)
}

func (w *accessWorld) evictLost(d *key) {
	for _, k := range w.evictable(d.log) {
		if w.lost(k) || k.thiefs && k.phrase == nil {
			d.log = evicted(d.log, k, d, w.phrase)
		}
	}
}

// rescue runs with one keeper down, and may be cut short before the keepers hear of the join.
func (w *accessWorld) rescue(s step) {
	machine, two := w.newDevice("replacement"), w.two(s.b)
	machine.approvedOn = w.day
	w.gossip(two[0], two[1])
	released := those(w.keys, func(k *key) bool {
		return k.phrase == w.phrase && w.gives(two[0], two[1], k, machine, true) && w.gives(two[1], two[0], k, machine, true)
	})
	if older := those(released, func(k *key) bool { return !k.sinceLoss }); len(older) > 0 && w.broken != "any-standby-admits" {
		released = older
	}
	standby := nth(released, s.a)
	if standby == nil {
		promised := func(k *key) bool { return live(w.accepted, k) && k.phrase == w.phrase }
		if slices.ContainsFunc(w.standbys(two[0].log), promised) && !w.suspended && !w.revokedByThief {
			w.fail("5", "a rescue is refused")
		}
		return
	}
	w.tell("%s is rescued by %s", machine.name, standby.name)
	if w.suspended {
		w.fail("7", "a suspended user is given the share")
	}
	machine.log = joined(two[0].log, machine, standby, w.phrase)
	switch w.broken {
	case "a-rescue-replaces-the-standby":
		machine.log = joined(evicted(machine.log, standby, machine, w.phrase), w.newStandby(w.phrase), machine, w.phrase)
	case "the-share-is-stored":
		w.stored = append(w.stored, [2]*key{machine, standby})
	}
	w.evictLost(machine)
	w.offer(machine, machine.log, two[:s.c%3]...)
	w.rescued = append(w.rescued, machine)
}

// checkEnd has all that anyone holds reach the keepers, and the stolen devices reported.
func (w *accessWorld) checkEnd() {
	everywhere := func() {
		for _, k := range w.keys {
			if k.log != nil {
				w.offer(k, k.log, w.keepers[:]...)
			}
		}
		for down := range w.keepers {
			w.gossip(w.two(down)[0], w.two(down)[1])
		}
	}
	everywhere()
	w.adminEvicts(0, w.lost)
	everywhere()
	l := w.keepers[0].log
	for _, k := range slices.Concat(w.members(l), w.standbys(l)) {
		if k.thiefs && !w.exposed {
			w.fail("3", "the thief has %s, which is live", k.name)
		} else if w.offboarded {
			w.fail("7", "%s is live after the offboarding", k.name)
		}
	}
	for _, k := range w.served(l) {
		if k.phrase != w.phrase && !w.exposed {
			w.fail("8", "inventories are still sealed to %s, whose phrase has been replaced", k.name)
		}
	}
	for _, k := range w.rescued {
		if !k.thiefs && !l.Live(k.id()) && !w.apart && !w.offboarded && !w.revokedByThief {
			w.fail("6", "%s is no member", k.name)
		}
	}
}
