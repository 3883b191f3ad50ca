package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// tally counts the view's files. It is adjusted one name at a time.
type tally struct {
	files, copies int
	// contested has the names that have copies, in the first dir of their group.
	contested map[Link]bool
	paused    bool // while the directories are loaded

	// stale is set if keeping count has become dear, and is left to the next Settle. That
	// is so in a directory that is not handy, or once merging has counted far more names
	// than the folder has. missed has the names that have changed uncounted.
	stale   bool
	counted int
	missed  map[*dir][]string

	batching bool
	// open has the crowded names that a batch has yet to count again.
	open []openName
}

type openName struct {
	dir    *dir
	name   string
	before []shownCopy
}

// crowded is the size of a row of claims from which a batch puts off counting it.
const crowded = 128

// Batch runs changes that do not read the view. Counting a name costs in step with
// the versions that claim it, so one that has many is counted once, at the end.
func (t *naming) Batch(changes func()) {
	outer := t.tally.batching
	t.tally.batching = true
	changes()
	if t.tally.batching = outer; !outer {
		t.countOpen()
	}
}

func (t *naming) countOpen() {
	for _, o := range t.tally.open {
		t.changed(t.group(o.dir), o.name, o.before)
	}
	t.tally.open = nil
}

// Count returns the number of files and links, and how many are conflict copies.
// They may be out until the Tree is Settled.
func (t *naming) Count() (files, copies int) { return max(t.tally.files, 0), max(t.tally.copies, 0) }

func (t *naming) countTree(g group, sign int) {
	for _, d := range g {
		for _, name := range t.tally.missed[d] {
			t.notify(g[:1], name)
		}
		delete(t.tally.missed, d)
	}
	for name, some := range t.byName(g) {
		t.count(some, name, sign)
		if t.tally.counted += len(some); some.sub(name) != nil {
			t.countTree(some.sub(name), sign)
		}
	}
}

func (t *naming) countAll() {
	var tops []*dir
	for _, d := range t.dirs {
		if d.parent == nil {
			tops = append(tops, d)
		}
	}
	for _, d := range slices.SortedFunc(slices.Values(tops), byID) {
		t.countTree(d.self[:], +1)
	}
}

// recount counts afresh if the tally is stale, and returns how many names it has met.
func (t *naming) recount() (names int) {
	if t.tally.stale {
		t.tally = tally{contested: map[Link]bool{}, missed: t.tally.missed}
		t.countAll()
		names, t.tally.counted, t.tally.missed = t.tally.counted, 0, nil
	}
	return names
}

// miss notes that what d holds under a name has changed, and has not been counted.
func (t *naming) miss(d *dir, name string) {
	if t.tally.stale = true; len(t.watchers) == 0 {
		return
	} else if t.tally.missed == nil {
		t.tally.missed = map[*dir][]string{}
	}
	t.tally.missed[d] = append(t.tally.missed[d], name)
	t.notify(d.self[:], name)
}

// count reports whether the name has copies.
func (t *naming) count(g group, name string, sign int) (contested bool) {
	c := &t.tally
	copies := 0
	if files, held, ok := t.countClaims(g, name); ok {
		if c.files += sign * files; held {
			copies = 1
		}
	} else {
		for _, f := range t.slot(g, name).files {
			if c.files += sign; f.copy {
				copies++
			}
			if sign > 0 {
				t.noteDuplicates(f)
			}
		}
	}
	if copies == 0 {
		return false
	}
	c.copies += sign * copies
	if l := (Link{g[0].id, name}); sign > 0 {
		c.contested[l] = true
	} else {
		delete(c.contested, l)
	}
	return true
}

// countClaims reads no version. It succeeds if the name has at most one that is a file,
// and no deletion competes with that.
func (t *records) countClaims(g group, name string) (files int, held, ok bool) {
	if len(g) > 1 {
		return 0, false, false
	}
	var hold int16
	for _, c := range t.claims(key(nameRows, g[0].id[:], name)) {
		if c.hold {
			hold = max(hold, c.rank)
		} else {
			files++
		}
	}
	return files, files == 1 && g[0].subs[name] != nil, files == 0 || files == 1 && hold == 0
}

// changing runs change, which alters what d holds under name and nothing else.
func (t *naming) changing(d *dir, name string, change func()) {
	if t.tally.paused {
		change()
		return
	}
	g := t.handy(d)
	if g == nil {
		change()
		t.miss(d, name)
		return
	} else if slices.ContainsFunc(t.tally.open, func(o openName) bool { return o.dir == g[0] && o.name == name }) {
		change()
		return
	}
	before := t.account(g, name, -1)
	if change(); t.tally.batching && len(t.rows.Get(key(nameRows, d.id[:], name))) >= crowded {
		t.tally.open = append(t.tally.open, openName{g[0], name, before})
	} else {
		t.changed(g, name, before)
	}
}

func (t *naming) changed(g group, name string, before []shownCopy) {
	after := t.account(g, name, +1)
	t.notify(g, name)
	t.notifyCopies(g, before, after)
}

// changingDir runs change, which lists or unlists d. If d has a twin, their
// contents merge or part, and are counted afresh.
func (t *naming) changingDir(d *dir, change func()) {
	if t.tally.paused {
		change()
		return
	}
	t.countOpen() // Their groups may be about to change.
	parent := t.handy(d.parent)
	if parent == nil || !t.narrow(parent, d.name) || t.crowdedIn(parent, d.name) {
		change()
		t.miss(d.parent, d.name)
		return
	}
	recount := func(sign int) {
		if t.countTree(parent.sub(d.name), sign); !d.listed {
			t.countTree(d.self[:], sign)
		}
	}
	twinned := slices.ContainsFunc(parent.sub(d.name), func(s *dir) bool { return s != d })
	if twinned && d.empty() && len(t.tally.contested) == 0 && !t.hasRows(key(nameRows, d.id[:])) {
		twinned = false // nothing is counted differently
	} else if twinned && (t.tally.stale || t.tally.counted > 4*(t.tally.files+len(t.dirs))+t.crowd*t.crowd) {
		twinned, t.tally.stale = false, true
	}
	if twinned {
		recount(-1)
	}
	t.changing(d.parent, d.name, change)
	if t.countOpen(); twinned {
		recount(+1)
	}
}

func (t *records) hasRows(prefix string) bool {
	for range t.rows.Scan(prefix, "") {
		return true
	}
	return false
}

// account counts a name, and if anyone watches returns its copies.
func (t *naming) account(g group, name string, sign int) (copies []shownCopy) {
	if !t.count(g, name, sign) || len(t.watchers) == 0 {
		return nil
	}
	for _, f := range t.named(g, name) {
		if p := &f.parts[0]; f.copy {
			copies = append(copies, shownCopy{f.name, p.face.Dot, p.meta.Moves, p.meta.Touches})
		}
	}
	return copies
}

// shownCopy differs whenever a conflict copy's entry does.
type shownCopy struct {
	name           string
	face           causal.Dot
	moves, touches uint32
}

// notifyCopies names only the copies that have come, gone or changed. A watcher
// looks each one up, at a cost in step with their number.
func (t *naming) notifyCopies(g group, before, after []shownCopy) {
	lists := map[shownCopy]int{}
	all := slices.Concat(before, after)
	for _, c := range all {
		lists[c]++
	}
	for _, c := range all {
		if lists[c] == 1 {
			t.notify(g, c.name)
		}
	}
}

func (t *naming) notify(g group, name string) {
	for _, fn := range t.watchers {
		for _, d := range g {
			(*fn)(d.id, name)
		}
	}
}
