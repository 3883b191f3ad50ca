//go:build !race

package model

// An ability is a kind of step that only some scenarios have. Pulling headers,
// fetching, marking and letting go happen in all.
type ability uint32

const (
	saves       ability = 1 << iota
	deletes             // of a whole file
	dismisses           // of a conflict copy
	undoes              // of a save that never came
	copies              // of one file over another, as a rename over it does
	moves               //
	checkpoints         //
	thins               // An envelope goes with its content.
	drops               // A cache lets current content go, if both others hold it.
	crashes             // Marks reach the disk late.
	refills             // An emptied device decides when to answer again.
	wipes               // This and the rest are faults.
	damages             // to content
	holes               // Damage to a listed envelope and the index.
	lies                // A mark for what was never synced.
	evicts              //
)

// A step is one thing that one device does.
type step struct {
	what    string
	version set    // The one that it acts on, if any.
	before  device // The device that acts.
	after   device
	peer    device // The one that it refills from.
	fault   bool
	world   world
}

const (
	letsGo     = "lets go of"
	restarts   = "crashes"
	endsRefill = "answers again"
	damaged    = "finds damaged"
)

// exchanges yields each single thing that d can learn from a peer.
func (s *search) exchanges(g *graph, d, peer device, yield func(what string, v set, after device)) {
	for i, v := range (peer.headers &^ d.known()).each() {
		if !(g.replaces[i] | g.follows[i]).within(d.known() | d.listed) {
			continue // The log is causally closed.
		}
		e := d
		e.headers |= v
		e.stubs |= peer.stubs & v
		e.marks |= d.vouched & v
		if s.mutant == "eager" && g.replaces[i]&d.content == 0 {
			e.marks |= v
		}
		if s.mutant == "rumour" {
			e.rumours |= peer.content & v
		}
		yield("pulls", v, e)
	}
	view := s.mutant.view(g, d)
	wanted := view.live & g.edits() &^ (view.hidden &^ d.marks)
	for i, v := range (wanted &^ d.content).each() {
		if peer.content&v != 0 && peer.headers&v != 0 || (d.parts|peer.parts)&v != 0 && (d.content|peer.content)&g.borrows[i] != 0 {
			e := d
			e.content |= v
			e.stubs &^= v
			yield("fetches", v, e)
		}
	}
	for _, v := range (view.live & d.stubs & d.marks & peer.headers &^ peer.stubs).each() {
		e := d
		e.stubs &^= v
		yield("fetches the envelope of", v, e)
	}
	for _, v := range ((d.content&peer.content | peer.marks) & d.headers &^ d.marks).each() {
		e := d
		e.marks |= v
		if s.can(crashes) {
			e.unsaved |= v
		}
		yield("marks", v, e)
	}
	if !peer.forgotten.within(d.forgotten) {
		if e, ok := s.mutant.install(g, d, peer); ok {
			yield("installs a checkpoint", 0, e)
		}
	}
}

// steps yields all that can happen next.
func (s *search) steps(w *world, yield func(step)) {
	for n, d := range w.devices {
		if d.asleep || n > 0 && d == w.devices[n-1] {
			continue
		}
		g, a, b := &w.graph, w.devices[(n+1)%3], w.devices[(n+2)%3]
		then := func(what string, v set, e device) {
			yield(step{what: what, version: v, before: d, after: e, world: w.with(n, e)})
		}
		for _, peer := range []device{a, b} {
			if !s.alone {
				s.exchanges(g, d, peer, then)
			}
			if d.refilling && !peer.refilling && s.mutant.caughtUp(g, d, peer) {
				e := d
				e.refilling = false
				yield(step{what: endsRefill, before: d, after: e, peer: peer, world: w.with(n, e)})
			}
		}
		s.chores(w, d, a.content&b.content, then)
		if int(g.count) < s.files+s.writes && !d.refilling {
			s.writesOf(w, n, yield)
		}
		if int(w.faults) < s.faults {
			s.faultsOf(w, n, yield)
		}
	}
}

// chores yields what a device does by itself.
func (s *search) chores(w *world, d device, heldByBothOthers set, yield func(string, set, device)) {
	g := &w.graph
	held := d.content
	if s.can(thins) {
		held |= d.headers &^ d.stubs
	}
	for _, v := range (held & s.mutant.expendable(g, d)).each() {
		e := d
		e.content &^= v
		if s.can(thins) {
			e.stubs |= v & d.headers
		}
		yield(letsGo, v, e)
	}
	if s.can(drops) && d.cache {
		for _, v := range (d.content & d.durable().marks & heldByBothOthers).each() {
			e := d
			e.content &^= v
			yield("drops", v, e)
		}
	}
	if s.can(checkpoints) {
		if e := s.mutant.checkpoint(g, d, w.orphans); e.forgotten != d.forgotten {
			yield("makes a checkpoint", 0, e)
		}
	}
	if d.unsaved != 0 {
		yield(restarts, 0, d.durable())
		d.unsaved = 0
		yield("commits", 0, d)
	}
}

func (s *search) faultsOf(w *world, n int, yield func(step)) {
	d, hurt := w.devices[n], *w
	hurt.faults++
	then := func(what string, v set, e device, in world) {
		yield(step{what: what, version: v, before: d, after: e, fault: true, world: in.with(n, e)})
	}
	if s.can(wipes) {
		then("loses its disk", 0, device{cache: d.cache, refilling: s.can(refills)}, hurt)
	}
	if s.can(evicts) && d.own != 0 {
		in := hurt
		in.orphans |= d.own
		then("is evicted and replaced", 0, device{cache: d.cache}, in)
	}
	for _, v := range d.headers.each() {
		if s.can(damages) && d.content&v != 0 {
			e := d
			e.content &^= v
			then(damaged, v, e, hurt)
		}
		if s.can(holes) && d.vouched&v != 0 {
			e := d
			e.headers &^= v
			e.content &^= v
			e.marks &^= v
			then("loses the envelope of", v, e, hurt)
		}
		if s.can(lies) && (w.graph.edits()&^w.synced&^d.marks)&v != 0 {
			e, in := d, hurt
			e.marks |= v
			in.lies |= v
			then("is told the lie that it may mark", v, e, in)
		}
	}
}
