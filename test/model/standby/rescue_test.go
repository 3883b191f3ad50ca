//go:build !race

package standby

import (
	"fmt"
	"slices"
)

var inventories = world{name: "inventories", most: 30, play: playInventories, verbs: []string{
	"save", "save", "save", "save", "rewrite", "sit", "sit", "sit", "meet", "meet", "invite", "wait", "wait", "wait",
	"back up", "restore", "steal", "steal", "vandalise", "flood", "report", "rescue",
}}

func playInventories(m mutant, steps []step) *story {
	w := &inventoryWorld{story: story{broken: m}, now: 1, devices: []*device{{name: "laptop", filled: true}}}
	for _, s := range steps {
		if w.failure == "" {
			w.now++
			w.do(s)
			w.expire()
			w.checkUnharmed()
		}
	}
	w.checkEnd()
	return &w.story
}

func (w *inventoryWorld) newDevice(kind string) *device {
	d := &device{name: fmt.Sprint(kind, len(w.devices))}
	w.devices = append(w.devices, d)
	return d
}

func (w *inventoryWorld) do(s step) {
	switch s.verb {
	case "wait":
		days := nth([]int{1, 3, 6, 8, 8, 31}, s.a)
		w.now += days * day
		w.tell("%d days pass", days)
	case "report":
		w.evictLost()
	case "rescue":
		w.rescue(s)
	case "vandalise", "flood":
		if d := nth(those(w.members(), func(d *device) bool { return d.stolen != 0 }), s.a); d != nil {
			w.thiefDoes(d, s.verb)
		}
	default:
		if d := nth(w.inHand(), s.a); d != nil {
			w.userDoes(d, s)
		}
	}
}

func (w *inventoryWorld) userDoes(d *device, s step) {
	short := s.a/6%3 == 0
	switch s.verb {
	case "steal":
		d.stolen = w.now
		w.tell("%s is stolen", d.name)
		return
	case "back up":
		d.backup = d.holdings
		return
	case "restore":
		d.holdings, d.believed, d.saved, d.behind = d.backup, 0, 0, true
		w.tell("%s is put back from a backup", d.name)
	case "invite", "meet":
		other := nth(w.inHand(), s.b)
		if s.verb == "invite" {
			other = w.newDevice("desktop")
		}
		if other != d {
			w.meet(d, other)
			w.tell("%s meets %s", d.name, other.name)
			w.tend(other, s.c%3 == 0)
		}
	case "checkpoint":
		other := nth(w.inHand(), s.b)
		w.meet(d, other)
		w.sign(d, other)
	case "trip":
		if other := nth(w.inHand(), s.b); other != d {
			w.trip(d, other, s)
			return
		}
	case "save":
		size := nth([]int{0, small, small, small, large, huge}, s.b)
		w.write(d, s.c%3, size, s.c/3%3 == 0)
		w.tell("%s saves file %d, of size %d", d.name, s.c%3, size)
	case "rewrite":
		for range 8 {
			w.write(d, 3, large, false)
			w.tend(d, short)
			w.now++
		}
		w.tell("%s saves a deck eight times", d.name)
	case "sit":
		w.tell("%s is on", d.name)
	}
	if w.tend(d, short); short {
		w.tell("briefly")
	}
}

// thiefDoes replaces every file with content that nobody has, or fills the room. Either way he then completes an empty inventory.
func (w *inventoryWorld) thiefDoes(d *device, verb string) {
	w.tell("the thief uses %s to %s", d.name, verb)
	first, a := len(w.versions), addition{at: w.now}
	if verb == "flood" {
		w.write(d, 4, max(0, quota-w.sizeOf(w.charged())), false)
		a.chunks = d.chunks &^ (one(first) - 1)
	} else {
		for file := range 3 {
			w.write(d, file, small, false)
		}
	}
	a.headers, a.firm = d.headers, d.headers
	for _, i := range those(w.depot, func(i *inventory) bool { return i.author == d }) {
		i.additions = append(i.additions, a)
	}
	if w.broken == "receipts-count" { // He signs as a guest for the others' parcels, which then have two copies and nobody waiting.
		w.depot = those(w.depot, func(i *inventory) bool { return i.author == d })
	}
	w.depot = append(w.depot, &inventory{author: d, begun: w.now, complete: w.now, additions: []addition{{at: w.now}}})
}

func (w *inventoryWorld) evictLost() {
	for _, d := range w.members() {
		if d.stolen != 0 {
			d.removed = w.now
			w.tell("%s is evicted", d.name)
		}
	}
}

// rescue may be cut short after the join, and its user may give too late a time.
func (w *inventoryWorld) rescue(s step) {
	w.evictLost()
	machine, late := w.newDevice("replacement"), s.b%5 == 0
	if machine.rescued = true; s.a%5 == 0 {
		w.tell("the rescue of %s ends after the join", machine.name)
		return
	}
	w.tell("%s is rescued", machine.name)
	if late {
		w.tell("up to too late a time")
	}
	cut := func(d *device) int {
		if d.stolen == 0 || late || w.broken == "no-time-is-asked" {
			return w.now
		}
		if w.broken == "one-time-for-all" {
			return slices.MaxFunc(w.devices, func(a, b *device) int { return a.stolen - b.stolen }).stolen
		}
		return d.stolen
	}
	var taken holdings
	var ofMembers set
	for _, i := range w.depot {
		if at := cut(i.author); i.complete != 0 && i.complete <= at || w.broken == "a-part-is-taken" && i.begun <= at {
			taken.add(i.upTo(at))
			machine.filled = true
			if i.author.removed == 0 {
				ofMembers |= i.upTo(at).chunks
			}
		}
	}
	if w.broken == "marks-are-not-believed" {
		taken.firm = 0
	}
	w.believe(machine, taken)
	w.checkRescue(machine, late)
	if s.c%3 == 0 {
		w.tell("and sleeps before it has fetched the content")
		machine.chunks, machine.due = ofMembers, taken.chunks&^ofMembers
	}
}

// owes reports whether a rescue must still give what a device has promised.
func (w *inventoryWorld) owes(d *device) bool {
	if d.removed == 0 {
		return true
	}
	unreported := func(d *device) bool { return d.removed >= d.stolen+7*day }
	replaced := w.lastFilled > d.removed || slices.ContainsFunc(w.devices, unreported)
	return !unreported(d) && (w.now < d.removed+30*day || !replaced)
}

func (w *inventoryWorld) checkRescue(machine *device, late bool) {
	listed := w.shown(machine) | w.replaced(w.shown(machine))
	for _, d := range w.devices {
		for n, p := range d.promises {
			if w.crowded && n < len(d.promises)-1 {
				p.headers &= p.firm
			}
			if !w.owes(d) {
				continue
			} else if p.headers&^listed != 0 || !machine.filled {
				w.fail("1", "%s does not list all that %s did", machine.name, d.name)
			} else if n == len(d.promises)-1 && p.keeps&^w.whole(machine.holdings) != 0 {
				w.fail("2", "%s cannot open all that %s kept", machine.name, d.name)
			}
		}
	}
	w.misled = w.misled || late
	if !w.misled && slices.ContainsFunc(slices.Collect(machine.headers.each), func(v int) bool { return w.versions[v].thiefs }) {
		w.fail("4", "%s has a change of the thief's", machine.name)
	}
	partial, had := machine.headers, those(w.states, func(s set) bool { return s&^machine.headers == 0 })
	for _, state := range had {
		partial &^= state
	}
	if machine.filled && (partial != 0 || len(had) == 0) && !late {
		w.fail("3", "%s lists a part of the past as the folder", machine.name)
	}
}

// checkEnd has the stolen devices evicted, and all the others meet.
func (w *inventoryWorld) checkEnd() {
	w.evictLost()
	all := w.members()
	for _, d := range all {
		w.fetch(d)
	}
	for again := true; again; { // A checkpoint brings new questions, and their answers new versions.
		versions, asked := len(w.versions), true
		for _, a := range all {
			for _, b := range those(all, func(b *device) bool { return b != a }) {
				w.meet(a, b)
			}
			w.review(a)
		}
		for _, d := range all {
			asked = asked && d.installed == d.checkpoint
		}
		again = len(w.versions) > versions || !asked
	}
	for _, d := range all {
		if w.current(d) != w.current(all[0]) {
			w.fail("7", "%s and %s end with different folders", all[0].name, d.name)
		}
	}
	for _, d := range all {
		whole := w.whole(d.holdings)
		if d.saved&^whole != 0 {
			w.fail("9", "a save on %s opens nowhere", d.name)
		} else if hidden := w.replaced(w.current(d)&^whole) & whole &^ w.replaced(whole); w.sizeOf(hidden) > 0 {
			w.fail("8", "%s has a file whole, and shows a version that nobody has in its place", d.name)
		}
	}
}
