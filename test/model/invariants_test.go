//go:build !race

package model

// The invariants judge by the whole graph and by the truth of what was synced,
// which no device sees. Each returns what is wrong, or nothing.

// wrongStep checks what a step did to the device that took it.
func (s *search) wrongStep(st *step) string {
	g := &st.world.graph
	before, after := s.mutant.view(g, st.before), s.mutant.view(g, st.after)
	succeeded := g.below(after.usable|st.after.forgotten, everything) | st.after.forgotten
	switch {
	case st.what == damaged:
		vanished := before.shown & st.before.own & g.edits() &^ after.shown
		if !vanished.within(s.mutant.lost(g, st.after) | g.below(s.mutant.lost(g, st.after), everything)) {
			return "a save has left the folder of its author, who is not told"
		}
	case st.what == restarts:
		if after.shown == 0 && before.shown != 0 && st.after.stubs&st.after.marks&after.live != 0 {
			return "a crash has made the file vanish"
		}
	case st.what == endsRefill:
		if !(st.peer.content & st.world.synced).within(after.shown | succeeded) {
			return "a refilled device answers with less than a synced version that its source holds"
		}
	case st.what == letsGo && st.before.content&st.version != 0:
		replacements := st.after.content | st.after.known()&(g.strikes|g.moves)
		if st.before.cache {
			replacements |= st.world.synced | st.world.lies
		}
		if g.below(replacements, everything)&st.version == 0 {
			return "a device let go of its last whole version"
		}
	case st.after.headers&^st.before.headers != 0 && st.what == "saves over":
		if !g.replaces[g.count-1].within(before.shown) {
			return "a save replaces a version that its author never saw"
		}
	}
	if !st.fault && st.what != restarts && !before.shown.within(after.shown|succeeded) {
		return "a change came undone without a fault"
	}
	return ""
}

// wrongState checks one state, and what each group of its devices would come to.
func (s *search) wrongState(w *world) string {
	g := &w.graph
	var whole set
	for _, d := range w.devices {
		whole |= d.content
		if why := s.wrongDevice(w, d); why != "" {
			return why
		}
	}
	for _, d := range w.devices {
		for i := range (d.parts &^ whole &^ g.below(everything, everything)).each() {
			if g.borrows[i]&whole == 0 {
				return "a saved edit can never be made whole"
			}
		}
	}
	if g.borrows != [8]set{} {
		return "" // The twin knows only of whole saves.
	}
	a, b, c := w.devices[0], w.devices[1], w.devices[2]
	for _, group := range []group{{2, [3]device{a, b}}, {2, [3]device{a, c}}, {2, [3]device{b, c}}, {3, w.devices}} {
		if why := s.wrongAtRest(w, group); why != "" {
			return why
		}
	}
	return ""
}

func (s *search) wrongDevice(w *world, d device) string {
	g, v := &w.graph, s.mutant.view(&w.graph, d)
	claimed := w.synced | w.lies
	deleted := g.below(d.known()&g.deletes, everything)
	switch {
	case !(v.shown & g.edits()).within(d.content | d.parts | claimed):
		return "a version is shown that is neither here nor was ever synced"
	case !v.dead.within(g.strikes | g.below(claimed|g.strikes|g.moves, everything)):
		return "a version is dead, though no synced save or strike replaced it"
	case v.shown&g.below(v.shown, everything) != 0:
		return "a version is shown beside its successor"
	case v.shown&d.stubs != 0:
		return "a version is shown without its envelope"
	case s.alone && d.content&s.mutant.expendable(g, d) == 0 && (d.content&^g.files[moveFile]).size() > 2:
		return "saves pile up on a device that is alone"
	case s.program != nil && !s.onceExisted(g, d, v.shown):
		return "the folder is in a state that the program never made"
	case d.holes() != 0:
		return "" // The file is missing until a member has the envelope. Only its old bytes must stay.
	}
	for i := range (v.shown & g.moves).each() {
		if v.shown&g.fileOf(g.follows[i]) == 0 && !g.follows[i].within(d.content|claimed) {
			return "a move keeps a file listed that is neither here nor was ever synced"
		}
	}
	for _, file := range g.files[:moveFile] {
		had := (d.content | d.forgotten | v.dead) & file &^ g.strikes
		if s.program == nil && v.shown&file == 0 && !had.within(deleted) {
			return "a file has vanished, and nobody deleted it"
		}
	}
	return ""
}

// onceExisted reports whether shown is the folder as it was after some change of the program.
// A device that is still pulling the first headers is not held to those.
func (s *search) onceExisted(g *graph, d device, shown set) bool {
	first := set(1)<<s.files - 1
	d.marks |= d.forgotten
	coming := first &^ d.marks &^ d.content
	for n := s.files; n <= int(g.count); n++ {
		if made := set(1)<<n - 1; shown&^coming == made&^g.below(made, everything)&^g.strikes&^coming {
			return true
		}
	}
	return false
}

// A group is some devices that can talk, while any other lies in a drawer.
type group struct {
	size    int
	devices [3]device
}

type restKey struct {
	graph   graph
	group   group
	orphans set
}

// wrongAtRest lets a group talk until it is quiet. With no write, all must then
// show what a twin does that has pooled their facts and forgets no header.
func (s *search) wrongAtRest(w *world, gr group) string {
	key := restKey{w.graph, gr, w.orphans}
	if s.rested[key] {
		return ""
	}
	s.rested[key] = true
	g, devices := &w.graph, gr.devices[:gr.size]
	for busy := true; busy; {
		busy = false
		for a := range devices {
			for b := range devices {
				if a != b {
					s.exchanges(g, devices[a], devices[b], func(_ string, _ set, after device) { devices[a], busy = after, true })
				}
			}
		}
	}

	var twin device
	var envelopes, holes set
	for _, d := range key.group.devices[:gr.size] {
		twin.headers |= d.known()
		twin.content |= d.content & d.headers
		twin.marks |= d.marks | d.vouched
		envelopes |= d.headers &^ d.stubs
		holes |= d.holes()
	}
	twin.stubs = twin.headers &^ envelopes
	want := mutant("").view(g, twin).shown
	for _, d := range devices {
		v := s.mutant.view(g, d)
		switch {
		case d.known() != devices[0].known() || v.shown != s.mutant.view(g, devices[0]).shown:
			return "at rest, two devices differ"
		case s.mutant.placeholders(g, d, w.orphans) != s.mutant.placeholders(g, devices[0], w.orphans):
			return "at rest, two devices list different placeholders"
		case holes.within(twin.headers) && v.shown != want:
			return "at rest, the devices differ from the twin"
		case !v.shown.within(v.firm):
			return "at rest, a version is on two devices and never becomes firm"
		}
	}
	return ""
}
