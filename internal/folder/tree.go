package folder

import (
	"iter"
	"slices"

	"lockbox/internal/circle"
)

// Tree holds a folder's versions and keeps its view up to date.
type Tree struct {
	deviceName func(circle.DeviceID) string
	lines      map[LineID]*line
	dirs       map[DirID]*dir
	root       *dir
	twins      int // names that two directories have in one parent
	orphans    bool
	tally      tally
	watchers   []*func(DirID, string)

	now       int64
	past      []*Version // retired versions, and some forgotten since
	pastCount int
	unguarded map[author]bool // see Unguarded
	outdone   []outdoing
	work      []*Version // scratch space for takeEffect
}

// NewTree returns an empty folder. Conflict copies are named by deviceName.
func NewTree(deviceName func(circle.DeviceID) string) *Tree {
	t := &Tree{deviceName: deviceName, lines: map[LineID]*line{}, root: newDir(DirID{})}
	t.dirs = map[DirID]*dir{{}: t.root}
	return t
}

// SetNow gives the local time of the Add and Show calls that follow. History is
// aged by it, because an author's own clock may lie. What is replaced at time 0
// starts to age at the next call of Expired.
func (t *Tree) SetNow(now int64) { t.now = now }

// Add records a version whose content may not be here yet. It changes nothing
// in the view until it is shown or replaced. Its Meta must be valid, or a Stub.
// Adding a version twice does nothing, except that a full one takes the place
// of its stub.
func (t *Tree) Add(v *Version) {
	l := t.line(v.Place.Line)
	if old := *l.find(v); old != nil {
		if old == v || old.Kind != Stub {
			return
		}
		l.remove(old)
	}
	if l.author == (author{}) {
		l.author = v.Author
	} else if l.author != v.Author {
		l.more().mixed = true
	}
	l.tip = max(l.tip, v.Place.N)
	l.insert(v)
	v.came = t.now
	if v.Place.N <= l.cut {
		t.retire(l, v, nil)
		t.takeEffect(v)
		return
	}
	t.defuse(l, v.Place)
}

// defuse gives effect to the versions that share a place with one that is shown,
// which only a hostile author makes. Otherwise they would lie hidden, and strike
// when an honest device replaced that place, long after the eviction.
func (t *Tree) defuse(l *line, p Place) {
	t.work = between(t.work[:0], l.root, p.N-1, p.N)
	if len(t.work) < 2 || !slices.ContainsFunc(t.work, func(v *Version) bool { return v.is(shown) }) {
		return
	}
	for _, v := range slices.Clone(t.work) {
		if !v.is(effective) {
			l.more().stubs = append(l.more().stubs, v)
			t.takeEffect(v)
		}
	}
}

// Show records that all the content of an added version is here.
func (t *Tree) Show(v *Version) {
	if v.is(shown) || v.Kind == Stub {
		return
	}
	if !v.is(onLine) { // a replaced stub that has been given its Meta
		if t.Add(v); !v.is(onLine) {
			return
		}
	}
	v.state |= shown
	v.came = t.now
	if v.is(retired) {
		if v.Place.N == t.lines[v.Place.Line].cut {
			v.state |= describeReplacement(v, nil, v.went-v.came)
		}
		return
	}
	t.enter(v)
	t.takeEffect(v)
	t.defuse(t.lines[v.Place.Line], v.Place)
}

// takeEffect replaces what v replaces, and what those replace in turn.
func (t *Tree) takeEffect(v *Version) {
	t.work = append(t.work[:0], v)
	for len(t.work) > 0 {
		v, t.work = t.work[len(t.work)-1], t.work[:len(t.work)-1]
		if v.is(effective) {
			continue
		}
		v.state |= effective
		t.noteLink(v)
		if v.Place.N > 1 {
			t.cut(t.lines[v.Place.Line], v.Place.N-1, v)
		}
		for _, p := range v.Replaces {
			l := t.line(p.Line)
			if l.author != v.Author {
				l.more().marks = append(l.more().marks, mark{p.N, v.Author})
			}
			t.cut(l, p.N, v)
		}
	}
}

func (t *Tree) cut(l *line, n uint32, by *Version) {
	if n <= l.cut {
		return
	}
	first := len(t.work)
	t.work = between(t.work, l.root, l.cut, n)
	l.cut, l.cutAt = n, max(t.now, by.went)
	for _, v := range t.work[first:] {
		t.retire(l, v, by)
	}
}

// retire moves v into history. by is what replaced it, if that is known.
func (t *Tree) retire(l *line, v, by *Version) {
	// Versions load in no set order, so t.now may be from before the cut.
	if v.went = l.cutAt; by == nil {
		v.went = max(v.went, t.now)
	}
	if v.Kind == Stub {
		l.dropToStub(v)
		return
	}
	if v.head() {
		t.leave(v)
		v.state |= describeReplacement(v, by, v.went-v.came)
	}
	v.state |= retired
	if !v.Kind.ofDir() {
		t.dir(v.Parent).past.add(v)
	}
	t.past = append(t.past, v)
	t.pastCount++
}

func (l *line) dropToStub(v *Version) {
	l.remove(v)
	if len(v.Replaces) > 0 {
		l.more().stubs = append(l.more().stubs, v)
	}
}

// Forget clears the Meta of a replaced version, leaving a Stub. The caller must
// keep its header if it has Replaces. Other versions are left alone.
func (t *Tree) Forget(v *Version) {
	if !v.is(retired) {
		return
	}
	if !v.Kind.ofDir() {
		t.dirs[v.Parent].past.remove(v)
	}
	t.lines[v.Place.Line].dropToStub(v)
	v.Meta, v.state = Meta{}, v.state&(effective|outdone)
	t.pastCount--
}

func (t *Tree) line(id LineID) *line {
	l := t.lines[id]
	if l == nil {
		l = new(line)
		t.lines[id] = l
	}
	return l
}

// Replaced reports whether a version at p is, or would be, replaced.
func (t *Tree) Replaced(p Place) bool {
	l := t.lines[p.Line]
	return l != nil && p.N <= l.cut
}

// Tip returns the highest place added on a line, or 0.
func (t *Tree) Tip(id LineID) uint32 {
	if l := t.lines[id]; l != nil {
		return l.tip
	}
	return 0
}

// Prior returns the held versions that v directly replaces: the nearest before
// it in its stretch, and likewise for each place that it names. None is a Stub.
func (t *Tree) Prior(v *Version) []*Version {
	var out []*Version
	for _, p := range v.behind() {
		if l := t.lines[p.Line]; l != nil && l.floor(p.N) >= p.first() {
			out = l.nearest(out, p.N)
		}
	}
	return slices.DeleteFunc(out, func(p *Version) bool { return p.Kind == Stub || p == v })
}

// behind lists the places that v replaces, the one on its own line first.
func (v *Version) behind() []Place {
	if v.Place.N <= v.Place.first() {
		return v.Replaces
	}
	return append([]Place{{v.Place.Line, v.Place.N - 1}}, v.Replaces...)
}

// Ancestors returns the heads of the directories above v, outermost first.
func (t *Tree) Ancestors(v *Version) []*Version {
	var out []*Version
	for d := t.dirs[v.Parent]; d != nil; d = d.parent {
		out = append(out, d.heads...)
	}
	slices.Reverse(out)
	return out
}

// Heads yields the versions that are shown and not replaced, deletions among
// them, in no particular order.
func (t *Tree) Heads() iter.Seq[*Version] {
	return func(yield func(*Version) bool) {
		for _, d := range t.dirs {
			for _, v := range d.heads {
				if !yield(v) {
					return
				}
			}
			for _, c := range []chains{d.files, d.graves} {
				for _, v := range c {
					for ; v != nil; v = v.next {
						if !yield(v) {
							return
						}
					}
				}
			}
		}
	}
}

// OnChange has fn called, until stop is, with each entry of the view that may
// have changed. It runs in the middle of a change, and must not use the Tree.
func (t *Tree) OnChange(fn func(dir DirID, name string)) (stop func()) {
	t.watchers = append(t.watchers, &fn)
	return func() {
		if i := slices.Index(t.watchers, &fn); i >= 0 {
			t.watchers = slices.Delete(t.watchers, i, i+1)
		}
	}
}
