//go:build !race

package model

import "math/bits"

// A draft is a version that a user asks for.
type draft struct {
	file                       int
	replaces, follows, borrows set
	strike, deletes, move      bool
}

const moveFile = 2

// write returns the step in which device n writes the draft.
func (s *search) write(w world, n int, what string, on set, dr draft) step {
	g, d := &w.graph, w.devices[n]
	i, v := g.count, set(1)<<g.count
	g.count++
	g.replaces[i], g.follows[i], g.borrows[i] = dr.replaces, dr.follows, dr.borrows
	g.files[dr.file] |= v
	e := d
	e.headers |= v
	if s.can(evicts|damages) || s.program != nil {
		e.own |= v // Left out elsewhere, where it would only tell equal states apart.
	}
	switch {
	case dr.deletes:
		g.deletes |= v
		g.strikes |= v
	case dr.strike:
		g.strikes |= v
	case dr.move:
		g.moves |= v
	case dr.borrows != 0:
		e.parts |= v
	default:
		e.content |= v
	}
	return step{what: what, version: on, before: d, after: e, world: w.with(n, e)}
}

// writesOf yields all that a user of device n can write.
func (s *search) writesOf(w *world, n int, yield func(step)) {
	g, d := &w.graph, w.devices[n]
	view := s.mutant.view(g, d)
	if s.program != nil {
		s.runProgram(w, n, view, yield)
		return
	}
	if s.files == 0 && g.count == 0 {
		yield(s.write(*w, n, "creates a file", 0, draft{}))
	}
	elsewhere := w.devices[(n+1)%3].content | w.devices[(n+2)%3].content
	for file, versions := range g.files[:moveFile] {
		shown := view.shown & versions
		if s.can(deletes) && shown != 0 {
			yield(s.write(*w, n, "deletes", shown, draft{file: file, replaces: shown, deletes: true}))
		}
		for _, v := range shown.each() {
			write := func(what string, dr draft) { yield(s.write(*w, n, what, v, dr)) }
			// An edit fetches its file first, and is then a save like any other.
			absent := v & elsewhere &^ d.content
			if s.can(saves) {
				dr := draft{file: file, replaces: v}
				if s.mutant == "blind" {
					dr.replaces = view.live & versions
				}
				write("saves over", dr)
			}
			if (s.mutant == "patch" || s.mutant == "pin") && absent != 0 {
				write("patches", draft{file: file, replaces: v, borrows: v})
			}
			if s.can(copies) && file == 0 && (d.content&v != 0 || s.mutant == "borrow" && absent != 0) {
				write("puts in place of the other file", draft{file: 1, replaces: view.shown & g.files[1], borrows: v &^ d.content})
			}
			if s.can(moves) {
				// A move of bytes that are not firm needs them, and so is an edit of the file of moves.
				bare := view.firm&v != 0 || s.mutant == "bare-move"
				write("moves", draft{file: moveFile, replaces: view.shown & g.files[moveFile], follows: v, move: bare})
			}
		}
		if shown != 0 {
			s.removals(w, n, view, file, yield)
		}
	}
}

// removals yields the ways to be rid of some versions of a file and keep another.
func (s *search) removals(w *world, n int, view view, file int, yield func(step)) {
	g, d := &w.graph, w.devices[n]
	shown := view.shown & g.files[file]
	stays := set(1) << (bits.Len8(uint8(shown)) - 1) // Every device gives the name to the same side.
	var unwanted set
	if s.can(dismisses) {
		unwanted |= shown &^ stays
	}
	if s.can(undoes) {
		unwanted |= view.live & g.files[file] &^ view.usable &^ view.hidden
	}
	for _, v := range unwanted.each() {
		under := g.below(v, d.headers)&shown != 0
		if !under || s.mutant == "strike-over" {
			// It waits for the side that stays: even if that is firm here, others may hear of the strike first.
			dr := draft{file: file, replaces: v, follows: stays, strike: true}
			if s.mutant == "strike-beside" && view.firm&stays != 0 {
				dr.follows = 0
			}
			yield(s.write(*w, n, "strikes", v, dr))
		} else if d.content&stays != 0 {
			yield(s.write(*w, n, "writes the other again in place of", v, draft{file: file, replaces: v | stays}))
		}
	}
}

// A change is one write of a program.
type change struct {
	file      int
	deletes   bool
	unrelated bool // Another program makes it, on the same device.
}

// runProgram yields the next change of the scenario's program, on the device that began it.
func (s *search) runProgram(w *world, n int, view view, yield func(step)) {
	g := &w.graph
	done := int(g.count) - s.files
	if done == len(s.program) || done > 0 && w.devices[n].own == 0 || view.shown == 0 {
		return
	}
	c := s.program[done]
	dr := draft{file: c.file, replaces: view.shown & g.files[c.file], deletes: c.deletes}
	for i, earlier := range s.program[:done] {
		if !c.unrelated && !earlier.unrelated {
			dr.follows = 1 << (s.files + i)
		}
	}
	if dr.follows.within(view.usable | view.hidden | view.dead) {
		yield(s.write(*w, n, "changes", dr.replaces, dr))
	}
}
