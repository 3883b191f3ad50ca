package folder

import "slices"

// A recount walks the folder a step at a time, and counts it afresh. Changes behind it are
// counted as they are made. One that would upset the walk makes it start again.
type recount struct {
	counts
	// ahead has the directories that it has yet to finish, and todo those that it has found.
	// It has counted the last of those up to the name after.
	ahead map[*dir]bool
	todo  []group
	after string
}

// isPast reports whether r, which may be nil, has counted a name.
func (r *recount) isPast(g group, name string) bool {
	return r != nil && (!r.ahead[g[0]] || r.todo[len(r.todo)-1][0] == g[0] && name <= r.after)
}

func (t *naming) beginRecount() {
	r := &recount{ahead: make(map[*dir]bool, len(t.dirs))}
	for _, d := range t.dirs {
		isTop := d.parent == nil || d.isLeftToLooks()
		if r.ahead[d] = d.listed || isTop; isTop {
			r.todo = append(r.todo, d.self[:])
		}
	}
	slices.SortFunc(r.todo, func(a, b group) int { return byID(a[0], b[0]) })
	t.tally.stale, t.tally.recount = false, r
}

// Recounting reports whether Settle has begun to count the folder afresh, and has more to do.
func (t *naming) Recounting() bool { return t.tally.recount != nil }

// stepRecount takes a step, if the tally is stale, and returns how many names it has met.
func (t *naming) stepRecount() (names int) {
	if t.tally.stale {
		t.beginRecount()
		names = len(t.dirs) / pageSize
	}
	r := t.tally.recount
	for began := t.rows.Touched(); r != nil && t.rows.Touched()-began < StepRows; {
		g := r.todo[len(r.todo)-1]
		n, done := t.recountPage(g)
		if names += n + len(g); done {
			t.leave(g)
		}
		if len(r.todo) == 0 {
			t.tally.counts, t.tally.recount, t.tally.missed, r = r.counts, nil, nil, nil
		}
	}
	return names
}

func (t *naming) recountPage(g group) (names int, done bool) {
	r := t.tally.recount
	count := func(g group, name string) {
		for _, d := range g {
			if k := contestedKey(d, name); t.rows.Get(k) != nil {
				t.rows.Delete(k)
			}
		}
		r.add(t.countName(g, name, +1), +1)
		names += len(g)
	}
	switch t.rows.Charge(1); {
	case !r.ahead[g[0]]: // It was made since, or has gone.
	case len(g) > maxTwins: // Each page would read all of a thief's crowd.
		for name, some := range t.byName(g) {
			count(some, name)
		}
	default:
		page, upTo := t.namePage(g, nameRows, r.after)
		for _, name := range page {
			count(g, name)
		}
		r.after = upTo
		return names, upTo == ""
	}
	return names, true
}

// leave goes on from a group that has been counted to its subdirectories.
func (t *naming) leave(g group) {
	r := t.tally.recount
	r.todo, r.after = r.todo[:len(r.todo)-1], ""
	subs := map[string]group{}
	for _, d := range g {
		for _, name := range t.tally.missed[d] {
			t.notify(g[:1], name)
		}
		delete(t.tally.missed, d)
		delete(r.ahead, d)
		for name, twins := range d.subs {
			subs[name] = append(subs[name], twins...)
		}
	}
	for _, name := range g.dirNames(subsOf) {
		slices.SortFunc(subs[name], byID)
		r.todo = append(r.todo, subs[name])
	}
}
