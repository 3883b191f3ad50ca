package folder

import (
	"math"
	"slices"
)

// A save by rename ends the temporary file's line with a link: a header that
// names it. With a new line for each such file, every link would be needed for
// good. So a writer may put a new file further along a line that it has ended,
// and the next link to that line then says all that the last one did.
//
// Each file has a stretch of the line. Stretches change nothing about what is
// replaced. They keep history and undo from taking one file for another's past.
const (
	secondStretch = 1 << 31 // where it begins
	stretchLength = 1 << 16 // of all but the first
)

// first returns the number that begins p's stretch.
func (p Place) first() uint32 {
	if p.N < secondStretch {
		return 1
	}
	return p.N - p.N%stretchLength
}

// Next returns the place for the same file's next version, if there is room.
func (p Place) Next() (Place, bool) {
	next := Place{p.Line, p.N + 1}
	return next, next.first() == p.first()
}

// NextStretch returns the place for another file's first version, if there is room.
func (p Place) NextStretch() (Place, bool) {
	if p.N < secondStretch {
		return Place{p.Line, secondStretch}, true
	}
	return Place{p.Line, p.first() + stretchLength}, p.N <= math.MaxUint32-stretchLength
}

// Stretch returns the versions that are held in p's stretch, up to p, and
// whether none is missing.
func (t *Tree) Stretch(p Place) (held []*Version, all bool) {
	if l := t.lines[p.Line]; l != nil {
		held = between(nil, l.root, p.first()-1, p.N)
	}
	return held, len(held) == int(p.N-p.first())+1
}

// Links reports whether v's header says something that no other does, so that
// it is needed even once v is replaced.
func (v *Version) Links() bool { return len(v.Replaces) > 0 && !v.is(outdone) }

// Vacates reports whether all that v names is a line of its own run.
func (v *Version) Vacates() bool {
	return len(v.Replaces) == 1 && v.Replaces[0].Line.BelongsTo(v.Author.Value(), v.Run)
}

// An outdoing is a link, and another to a later stretch of the same line.
type outdoing struct{ link, by *Version }

// noteLink is called when v takes effect.
func (t *Tree) noteLink(v *Version) {
	if !v.Vacates() {
		return
	}
	l := t.line(v.Replaces[0].Line)
	link, by := l.vacatedBy, v
	if link != nil && link.Replaces[0].N >= by.Replaces[0].N {
		link, by = by, link
	}
	if l.vacatedBy = by; link != nil && link.Replaces[0].N < by.Replaces[0].first() {
		link.state |= outdone
		t.outdone = append(t.outdone, outdoing{link, by})
	}
}

// LastLink returns the version that vacates a line furthest, and did so first.
// The line must have had one.
func (t *Tree) LastLink(id LineID) *Version { return t.lines[id].vacatedBy }

// DropLinks offers drop each stub that another link has outdone, and lets go of
// those that it takes. A link stays while history has anything from the stretch
// that it names, since it tells Undo where that went.
func (t *Tree) DropLinks(drop func(link, by *Version) bool) {
	dropped, lines := map[*Version]bool{}, map[*line]bool{}
	t.outdone = slices.DeleteFunc(t.outdone, func(o outdoing) bool {
		named := o.link.Replaces[0]
		if o.link.Kind != Stub || o.link.is(onLine) || t.lines[named.Line].floor(named.N) >= named.first() || !drop(o.link, o.by) {
			return false
		}
		dropped[o.link], lines[t.lines[o.link.Place.Line]] = true, true
		return true
	})
	for l := range lines {
		l.more().stubs = slices.DeleteFunc(l.more().stubs, func(v *Version) bool { return dropped[v] })
	}
}
