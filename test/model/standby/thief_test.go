//go:build !race

package standby

import (
	"slices"

	"lockbox/internal/rules/circle"
)

// A thief has unlocked devices, and may find the phrase before or after they are evicted.
type thief struct {
	stolen  []*key
	phrases []*key // all that there have been, whoever has them
	// pieces has, for each standby, the keepers that have given him theirs.
	pieces map[*key]map[*keeper]bool
	// stored has the machines that hold a standby's share, each with that standby.
	stored [][2]*key
	// logs are all that he has seen.
	logs []*circle.Log
	// revokedByThief says that he has signed an eviction or a new phrase, which may void any join.
	revokedByThief bool
	// exposed says that he has had the user's phrase together with an approval that still counted.
	// Only a new phrase is promised to end that.
	exposed bool
}

func (w *accessWorld) steal(d *key) {
	d.thiefs, w.stolen = true, append(w.stolen, d)
	w.logs = append(w.logs, d.log)
	w.tell("%s is stolen", d.name)
	for _, s := range w.stored {
		if s[0] == d {
			w.getPiece(s[1], w.keepers[0])
			w.getPiece(s[1], w.keepers[1])
		}
	}
}

func (w *accessWorld) thiefDoes(s step) {
	switch s.verb {
	case "find":
		w.phrase.thiefs = true
		w.tell("the thief finds the phrase")
	case "dupe": // The helpdesk is shown only requests that the phrase has signed.
		if w.phrase.thiefs {
			machine := w.newDevice("dupe")
			machine.thiefs, machine.approvedOn = true, w.day
			w.tell("the helpdesk approves the thief's machine")
		}
	case "forge":
		w.forge(s)
	}
}

// forge signs a record on any log that he has seen, and offers it to one keeper with each key that he has.
func (w *accessWorld) forge(s step) {
	l := nth(slices.Concat(w.logs, []*circle.Log{w.keepers[0].log, w.keepers[1].log, w.keepers[2].log}), s.a)
	by := nth(those(w.keys, func(k *key) bool { return k.thiefs && live(l, k) }), s.b/3)
	phrase := nth(those(w.phrases, func(k *key) bool { return k.thiefs && l.IsOwner(k.public()) }), s.b/3)
	switch kind := s.c % 8; {
	case by == nil:
		return
	case phrase == nil || kind == 0:
		l = forged(l, circle.Body{Kind: circle.Leave, Subject: by.id()}, by)
		w.tell("the thief has %s leave", by.name)
	case kind == 1:
		target := nth(slices.Concat(w.members(l), w.standbys(l)), s.c/8)
		l, w.revokedByThief = forged(l, circle.Body{Kind: circle.Evict, Subject: target.id(), Member: by.id(), Owner: phrase.public()}, by, phrase), true
		w.tell("the thief evicts %s", target.name)
	case kind == 2:
		next := w.newKey("phrase")
		l = forged(l, circle.Body{Kind: circle.Phrase, Subject: next.id(), Member: by.id(), Owner: phrase.public()}, next, by, phrase)
		next.thiefs, w.phrases = true, append(w.phrases, next)
		w.revokedByThief = true
		w.tell("the thief changes the phrase")
	default:
		k := w.newDevice("thief")
		join := circle.Body{Kind: circle.Join, Subject: k.id(), Member: by.id(), Owner: phrase.public(), Name: k.name, KEM: kem}
		if k.thiefs = true; kind < 6 && by.phrase == nil {
			k.name, k.phrase, join.Time = "the standby of "+k.name, phrase, -1
		}
		k.sinceLoss = by.sinceLoss || slices.Contains(w.stolen, by)
		l = forged(l, join, k, by, phrase)
		w.tell("the thief has %s admit %s", by.name, k.name)
	}
	w.logs = append(w.logs, l)
	for _, k := range w.keys {
		if k.thiefs {
			w.offer(k, l, w.keepers[s.b%3])
		}
	}
}

// forged adds a record that is valid, though the product might not draft it.
func forged(l *circle.Log, b circle.Body, signers ...*key) *circle.Log {
	b.Circle, b.Parents = l.ID(), l.Heads()
	return signed(l, &circle.Draft{Body: b}, nil, signers...)
}

// stranger is a machine of his that nobody has approved.
var stranger = newKey("stranger")

// askEverywhere has him ask every keeper for every piece, with each machine that he has. He does so after each step.
func (w *accessWorld) askEverywhere() {
	machines := those(w.keys, func(k *key) bool { return k.thiefs && k.phrase == nil })
	for _, m := range machines {
		w.exposed = w.exposed || w.phrase.thiefs && m.approvedOn == w.day && state(w.accepted, m) != circle.Evicted
	}
	machines = append(machines, stranger)
	for _, standby := range those(w.keys, func(k *key) bool { return k.phrase != nil && !k.thiefs }) {
		for i, k := range w.keepers {
			for _, m := range machines {
				if slices.ContainsFunc(w.two(i), func(other *keeper) bool { return w.gives(k, other, standby, m, standby.phrase.thiefs) }) {
					w.getPiece(standby, k)
					if removed(w.accepted, standby) {
						w.fail("4", "a piece of %s leaves after its eviction", standby.name)
					}
				}
			}
		}
		if len(w.pieces[standby]) < 2 {
			continue
		} else if !standby.phrase.thiefs {
			w.fail("1", "the thief has the share of %s, and never had its phrase", standby.name)
		} else if !w.exposed {
			w.fail("2", "the thief has the keys of %s", standby.name)
		}
		standby.thiefs = true
	}
}

func (w *accessWorld) getPiece(standby *key, from *keeper) {
	if w.pieces == nil {
		w.pieces = map[*key]map[*keeper]bool{}
	}
	if w.pieces[standby] == nil {
		w.pieces[standby] = map[*keeper]bool{}
	}
	w.pieces[standby][from] = true
}
