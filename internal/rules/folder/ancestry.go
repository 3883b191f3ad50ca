package folder

// An ancestry answers questions about all the directories above one in logarithmic
// time, however deep a thief has nested them. It is a node of a link-cut tree: the
// forest is split into paths, and each path is a splay tree in order of depth. Asking
// rearranges it, so it is no safer for concurrent readers than for writers.
type ancestry struct {
	// up is the parent in the splay tree or, at its root, the directory above the path.
	up   *dir
	side [2]*dir // shallower, deeper
	// lowest and size cover the node's part of its splay tree.
	lowest *dir
	size   int
}

func (d *dir) sum() {
	d.lowest, d.size = d, 1
	for _, c := range d.side {
		if c != nil {
			if d.size += c.size; byID(c.lowest, d.lowest) < 0 {
				d.lowest = c.lowest
			}
		}
	}
}

// hand returns which side of up d is on, or -1 at the root of a splay tree.
func (d *dir) hand() int {
	for i := 0; d.up != nil && i < len(d.side); i++ {
		if d.up.side[i] == d {
			return i
		}
	}
	return -1
}

func (d *dir) rotate() {
	p, i := d.up, d.hand()
	if j := p.hand(); j >= 0 {
		p.up.side[j] = d
	}
	if p.side[i] = d.side[1-i]; p.side[i] != nil {
		p.side[i].up = p
	}
	d.side[1-i], d.up, p.up = p, p.up, d
	p.sum()
	d.sum()
}

func (d *dir) splay() {
	for d.hand() >= 0 {
		if above := d.up.hand(); above == d.hand() {
			d.up.rotate()
		} else if above >= 0 {
			d.rotate()
		}
		d.rotate()
	}
}

// expose makes d the root of a splay tree that has just d and all above it.
func (d *dir) expose() *dir {
	var below *dir
	for a := d; a != nil; below, a = a, a.up {
		a.splay()
		a.side[1] = below
		a.sum()
	}
	d.splay()
	return d
}

// setParent changes parent, which must not make a cycle.
func (d *dir) setParent(parent *dir) {
	if above := d.expose().side[0]; above != nil {
		above.up, d.side[0] = nil, nil
		d.sum()
	}
	if d.parent, d.up = parent, parent; parent != nil {
		parent.expose()
	}
}

// depth counts the directories above d.
func (d *dir) depth() int { return d.expose().size - 1 }

// ancestor returns the directory at a depth on the way to d, which is no shallower.
func (d *dir) ancestor(depth int) *dir {
	for a := d.expose(); ; {
		shallower := 0
		if a.side[0] != nil {
			shallower = a.side[0].size
		}
		switch {
		case depth < shallower:
			a = a.side[0]
		case depth > shallower:
			a, depth = a.side[1], depth-shallower-1
		default:
			a.splay()
			return a
		}
	}
}
