package folder

// A slot is a name in a directory of the view.
type slot struct {
	dir  *dir // the first of its group
	name string
}

// tally counts the view's files. It is adjusted one name at a time, except when
// directories merge or part: then it is counted afresh when next asked for.
type tally struct {
	fresh     bool
	files     int
	copies    int
	contested map[slot]struct{} // the names that have copies
}

// Files returns the number of files and links, conflict copies included.
func (t *Tree) Files() int { return t.counted().files }

// Conflicts returns the number of conflict copies.
func (t *Tree) Conflicts() int { return t.counted().copies }

func (t *Tree) counted() *tally {
	if !t.tally.fresh {
		t.tally = tally{fresh: true, contested: map[slot]struct{}{}}
		for _, d := range t.dirs {
			if d.parent == nil {
				t.tally.addTree(d.self[:])
			}
		}
	}
	return &t.tally
}

func (c *tally) addTree(g group) {
	seen := map[string]bool{}
	for _, d := range g {
		for name := range d.files {
			if len(g) > 1 {
				if seen[name] {
					continue
				}
				seen[name] = true
			}
			c.add(g, name, +1)
		}
	}
	for _, name := range names(g, subsOf) {
		c.addTree(g.sub(name))
	}
}

func (c *tally) add(g group, name string, sign int) {
	if d := g[0]; len(g) == 1 {
		v := d.files[name]
		if v == nil {
			return
		}
		if v.next == nil && d.graves[name] == nil && d.subs[name] == nil {
			c.files += sign
			return
		}
	}
	for _, f := range g.files(name) {
		c.files += sign
		if !f.copy {
			continue
		}
		c.copies += sign
		if sign > 0 {
			c.contested[slot{g[0], name}] = struct{}{}
		} else {
			delete(c.contested, slot{g[0], name})
		}
	}
}

// changing runs change, which alters what d holds under name and nothing else.
func (t *Tree) changing(d *dir, name string, change func()) {
	if !t.tally.fresh && len(t.watchers) == 0 {
		change()
		return
	}
	g := t.group(d)
	t.account(g, name, -1)
	change()
	t.account(g, name, +1)
}

// changingDir runs change, which lists or unlists d.
func (t *Tree) changingDir(d *dir, change func()) {
	if t.tally.fresh {
		peers := t.group(d.parent).sub(d.name)
		t.tally.fresh = len(peers) == 0 || len(peers) == 1 && peers[0] == d
	}
	t.changing(d.parent, d.name, change)
}

func (t *Tree) account(g group, name string, sign int) {
	if t.tally.fresh {
		t.tally.add(g, name, sign)
	}
	if len(t.watchers) == 0 {
		return
	}
	if sign > 0 {
		t.notify(g, name)
	}
	for _, f := range t.named(g, name) {
		if f.copy {
			t.notify(g, f.name)
		}
	}
}

func (t *Tree) notify(g group, name string) {
	for _, fn := range t.watchers {
		for _, d := range g {
			(*fn)(d.id, name)
		}
	}
}
