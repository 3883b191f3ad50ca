//go:build !race

package model

// A mutant names one way to break the rules. The empty one breaks nothing.
type mutant string

// A view is the folder as one device works it out, from its own state alone.
type view struct {
	firm   set // Marked, or without content, and so is all that it follows.
	dead   set
	live   set
	usable set // Like firm, but content that is here counts as a mark does.
	hidden set // Replaced by a usable version.
	shown  set
}

func (m mutant) view(g *graph, d device) (v view) {
	// A stub cannot be shown, so its mark waits for the envelope.
	marked := d.marks &^ d.stubs
	if m == "firm-stub" {
		marked = d.marks
	}
	bare := d.headers & (g.strikes | g.moves)
	v.firm = m.inOrder(g, d, marked|bare)
	if m == "one-at-a-time" {
		v.firm = m.oneAtATime(g, d, marked|bare)
	}
	v.dead = d.forgotten | m.replaced(g, d, v.firm)
	v.live = d.headers &^ v.dead &^ g.strikes

	here := (d.content | d.parts) & d.headers
	v.usable = m.inOrder(g, d, marked|bare|here)
	if m == "here-is-enough" {
		v.usable |= here
	}
	for i, move := range (v.usable & g.files[moveFile]).each() {
		if m == "move-on-usable" && !g.follows[i].within(v.usable) ||
			m == "move-on-usable-or-dead" && !g.follows[i].within(v.usable|v.dead) {
			v.usable &^= move
		}
	}
	v.hidden = m.replaced(g, d, v.usable)
	v.shown = v.live & v.usable &^ v.hidden
	return v
}

func (m mutant) replaced(g *graph, d device, by set) set {
	if m == "shallow" {
		return g.below(by, 0)
	}
	return g.below(by, d.headers)
}

// needs returns all that version i follows, directly or by way of the headers
// that it follows or replaces.
func (m mutant) needs(g *graph, d device, i int) set {
	switch m {
	case "unordered":
		return 0
	case "last-only":
		return g.follows[i]
	}
	needed, past := g.follows[i], g.follows[i]|g.replaces[i]
	if m == "no-inheritance" {
		past = needed
	}
	for j := i - 1; j >= 0; j-- {
		if (past&d.headers)>>j&1 == 0 {
			continue
		}
		needed |= g.follows[j]
		past |= g.follows[j]
		if m != "no-inheritance" {
			past |= g.replaces[j]
		}
	}
	return needed
}

// inOrder returns the largest part of ready in which each version needs only
// versions that the part holds or replaces. It must be the largest, because a
// database and its log each wait for a version that only the other's successor
// replaces.
func (m mutant) inOrder(g *graph, d device, ready set) set {
	for {
		before, done := ready, ready|m.replaced(g, d, ready)|d.forgotten
		for i, v := range before.each() {
			if !m.needs(g, d, i).within(done) {
				ready &^= v
			}
		}
		if ready == before {
			return ready
		}
	}
}

// oneAtATime is inOrder gone wrong: it finds the smallest such part.
func (m mutant) oneAtATime(g *graph, d device, ready set) (part set) {
	for range g.count {
		for i, v := range ready.each() {
			if m.needs(g, d, i).within(part | m.replaced(g, d, part|v) | d.forgotten) {
				part |= v
			}
		}
	}
	return part
}

// durable returns the device as a crash would leave it.
func (d device) durable() device {
	d.marks &^= d.unsaved
	d.unsaved = 0
	return d
}

// expendable returns the versions whose content and envelope may go.
func (m mutant) expendable(g *graph, d device) set {
	marks := d.marks
	if m != "amnesia" {
		d = d.durable()
	}
	v := m.view(g, d)
	free := v.dead | v.hidden&^marks
	switch m {
	case "hoard":
		free = v.dead
	case "unshown-may-go":
		free = ^v.shown &^ (v.live & marks)
	case "pin":
		for i := range v.live.each() {
			free &^= g.borrows[i]
		}
	}
	if !d.cache && m != "trusting" {
		// The last whole version stays until what took its place is whole here.
		awaited := v.shown & g.edits() &^ d.content
		if m != "hole-deletes" {
			awaited |= d.holes()
		}
		for _, old := range (d.content &^ g.below(d.content&v.usable, d.headers)).each() {
			if awaited&g.fileOf(old) != 0 {
				free &^= old
			}
		}
	}
	return free & g.edits()
}

// placeholders returns the live edits of files that show nothing, and are listed all the same.
func (m mutant) placeholders(g *graph, d device, orphans set) (listed set) {
	v := m.view(g, d)
	for _, file := range g.files {
		if v.shown&file == 0 {
			listed |= v.live & file &^ v.hidden & g.edits()
		}
	}
	if m == "rumour" {
		return listed & (^orphans | d.rumours)
	}
	return listed &^ orphans
}

// lost returns the saves of this device that it must report as lost.
func (m mutant) lost(g *graph, d device) set {
	if m == "silent" {
		return 0
	}
	v := m.view(g, d)
	return d.own & v.live & g.edits() &^ v.usable &^ v.hidden
}

// checkpoint forgets the dead, and the strikes that have taken effect.
func (m mutant) checkpoint(g *graph, d device, orphans set) device {
	v := m.view(g, d)
	gone := v.dead | v.firm&g.strikes
	switch m {
	case "hasty":
		gone |= v.live & g.edits() &^ v.usable
	case "orphan":
		gone |= v.live & orphans &^ v.usable
	case "all-strikes":
		gone |= d.headers & g.strikes
	}
	d.listed |= d.headers
	d.vouched |= v.firm & g.edits()
	d.unsaved = 0
	return d.forget(gone)
}

// install takes a peer's checkpoints, if the peer can supply what they list.
func (m mutant) install(g *graph, d, peer device) (device, bool) {
	stubs := peer.listed & peer.stubs &^ d.forgotten &^ (d.headers &^ d.stubs)
	if m == "no-stubs" && stubs != 0 || m == "no-holes" && !peer.holes().within(d.known()) {
		return d, false
	}
	if m != "half" {
		headers, marks := peer.listed&peer.headers, peer.vouched
		if stubs&peer.vouched != 0 && m != "bare-stub" {
			// It has died since, so what killed it comes too.
			headers, marks = peer.headers, peer.marks
		}
		d.stubs = d.stubs&^(headers&^peer.stubs) | peer.stubs&headers&^d.headers
		d.headers |= headers
		d.marks |= marks & d.headers
		d.unsaved &^= marks
		d.listed |= peer.listed
		d.vouched |= peer.vouched
	}
	return d.forget(d.forgotten | peer.forgotten), true
}

// caughtUp reports whether a device that refills from peer may answer again.
func (m mutant) caughtUp(g *graph, d, peer device) bool {
	v := m.view(g, d)
	doubted := peer.content & v.live &^ v.usable &^ v.hidden
	return peer.known().within(d.known()) && peer.marks.within(d.marks|d.forgotten) && (doubted == 0 || m == "no-doubt")
}
