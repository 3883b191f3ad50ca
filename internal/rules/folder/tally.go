package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// tally counts the view's files. It is adjusted one name at a time.
type tally struct {
	counts
	paused bool // while the directories are loaded

	// stale is set if keeping count has become dear, and is left to a recount. That is so in
	// a directory that is not handy, or when large ones merge or part. missed has the names
	// that have changed uncounted.
	stale   bool
	missed  map[*dir][]string
	recount *recount // nil unless one is under way

	// copyChanges is for CopyChanges.
	copyChanges uint64

	batching bool
	// open has the crowded names that a batch has yet to count again.
	open []openName
}

type counts struct{ files, copies int }

func (c *counts) add(more counts, sign int) {
	c.files, c.copies = c.files+sign*more.files, c.copies+sign*more.copies
}

type openName struct {
	dir    *dir
	name   string
	before []shownCopy
}

// crowded is the size of a row of claims from which a batch puts off counting it.
const crowded = 128

// countOnce runs changes that do not read the view. Counting a name costs in step with
// the versions that claim it, so one that has many is counted once, at the end.
func (t *naming) countOnce(changes func()) {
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
func (t *naming) Count() (files, copies int) {
	return max(t.tally.files, 0), max(t.tally.copies, 0) + t.units.copies
}

// CopyChanges returns a count that grows whenever a conflict copy may have come, gone or been given another name.
func (t *naming) CopyChanges() uint64 { return t.tally.copyChanges }

func (t *naming) countTree(g group, sign int) {
	for name, some := range t.byName(g) {
		if t.count(some, name, sign); some.sub(name) != nil {
			t.countTree(some.sub(name), sign)
		}
	}
}

// room returns what is left of so many names after those in and under g, and stops below zero.
func (t *records) room(g group, names int) int {
	for i := 0; i < len(g) && names >= 0; i++ {
		keys, last := t.rows.Page(key(nameRows, g[i].id[:]), "", names+1)
		if names -= 1 + len(keys); last != "" {
			return -1
		}
		for _, subs := range g[i].subs {
			if names = t.room(subs, names); names < 0 {
				break
			}
		}
	}
	return names
}

// spoil leaves the counts to a recount, and gives up any that is under way.
func (c *tally) spoil() { c.stale, c.recount = true, nil }

// miss notes that what d holds under a name has changed, and has not been counted.
func (t *naming) miss(d *dir, name string) {
	t.tally.copyChanges++
	t.rows.Delete(contestedKey(d, name))
	if t.tally.spoil(); len(t.watchers) == 0 {
		return
	} else if t.tally.missed == nil {
		t.tally.missed = map[*dir][]string{}
	}
	t.tally.missed[d] = append(t.tally.missed[d], name)
	t.notify(d.self[:], name)
}

// count adds a name to the tally or takes it away, and reports whether it has copies.
func (t *naming) count(g group, name string, sign int) (contested bool) {
	found := t.countName(g, name, sign)
	if t.tally.add(found, sign); t.tally.recount.isPast(g, name) {
		t.tally.recount.add(found, sign)
	}
	return found.copies > 0
}

// countName also keeps the rows of contested names.
func (t *naming) countName(g group, name string, sign int) (c counts) {
	if files, held, ok := t.countClaims(g, name); ok {
		if c.files = files; held {
			c.copies = 1
		}
	} else {
		for _, f := range t.slot(g, name).files {
			if c.files++; f.copy {
				c.copies++
			}
			if sign > 0 {
				t.noteDuplicates(f)
			}
		}
	}
	t.tally.copyChanges += uint64(c.copies)
	for i := 0; i < len(g) && c.copies > 0; i++ {
		if sign < 0 {
			t.rows.Delete(contestedKey(g[i], name))
		} else if t.rows.Get(key(nameRows, g[i].id[:], name)) != nil {
			t.rows.Put(contestedKey(g[i], name), nothing)
			break
		}
	}
	return c
}

func contestedKey(d *dir, name string) string { return key(contestedRows, d.id[:], name) }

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
		} else if c.rank == asideRank {
			return 0, false, false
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

// maxMerged is the most names that are counted at once when directories merge or part.
const maxMerged = 64

// changingDir runs change, which lists or unlists d. If d has a twin, their
// contents merge or part, and are counted afresh.
func (t *naming) changingDir(d *dir, change func()) {
	t.lastLinked = foundLinks{}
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
	if t.tally.recount != nil && (twinned || !d.empty()) {
		t.tally.spoil() // Its walk could miss d, or meet it twice.
	}
	if twinned && d.empty() && !t.mayHoldNames(d) {
		twinned = false // nothing is counted differently
	} else if twinned && (t.tally.stale || t.room(parent.sub(d.name), t.room(d.self[:], min(maxMerged, t.crowd))) < 0) {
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

// mayHoldNames is false if no file or deletion claims a name in d, and few ever have.
func (t *records) mayHoldNames(d *dir) bool {
	keys, last := t.rows.Page(key(nameRows, d.id[:]), "", 8*pageSize)
	return keys != nil || last != ""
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
