package folder

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"unique"

	"lockbox/internal/circle"
)

type author = unique.Handle[circle.DeviceID]

// A line holds its versions in a treap, ordered by place and then id. A sorted
// slice would make thinning a long line, or receiving one backwards, quadratic.
type line struct {
	root   *Version
	author author // of the first version added
	cut    uint32 // every place up to this one is replaced
	tip    uint32
	cutAt  int64 // local time of the latest cut
	rare   *lineRare

	vacatedBy *Version // the furthest link to it from its own run
}

// lineRare is what most lines can do without.
type lineRare struct {
	stubs []*Version // effective headers that lead to other lines
	marks []mark     // where other devices replaced this line
	mixed bool       // two authors have used the line, so one is hostile
}

type mark struct {
	n  uint32
	by author
}

func (l *line) more() *lineRare {
	if l.rare == nil {
		l.rare = new(lineRare)
	}
	return l.rare
}

func lineOrder(a, b *Version) int {
	if a.Place.N != b.Place.N {
		return cmp.Compare(a.Place.N, b.Place.N)
	}
	return bytes.Compare(a.ID[:], b.ID[:])
}

// treapSeed keeps authors from choosing ids that unbalance a line. The shape of
// a treap never shows in any result.
var treapSeed = maphash.MakeSeed()

func priority(v *Version) uint64 { return maphash.Bytes(treapSeed, v.ID[:]) }

func (l *line) insert(v *Version) {
	before, after := split(l.root, v)
	l.root = join(join(before, v), after)
	v.state |= onLine
}

func (l *line) remove(v *Version) {
	*l.find(v) = join(v.left, v.right)
	v.left, v.right = nil, nil
	v.state &^= onLine
}

// find returns the link that leads, or would lead, to a version like v.
func (l *line) find(v *Version) **Version {
	link := &l.root
	for *link != nil {
		switch c := lineOrder(v, *link); {
		case c < 0:
			link = &(*link).left
		case c > 0:
			link = &(*link).right
		default:
			return link
		}
	}
	return link
}

func split(root, at *Version) (before, after *Version) {
	if root == nil {
		return nil, nil
	}
	if lineOrder(root, at) < 0 {
		root.right, after = split(root.right, at)
		return root, after
	}
	before, root.left = split(root.left, at)
	return before, root
}

func join(a, b *Version) *Version {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	case priority(a) > priority(b):
		a.right = join(a.right, b)
		return a
	default:
		b.left = join(a, b.left)
		return b
	}
}

// between appends the versions under root whose places are in (lo, hi].
func between(out []*Version, root *Version, lo, hi uint32) []*Version {
	if root == nil {
		return out
	}
	n := root.Place.N
	if n > lo {
		out = between(out, root.left, lo, hi)
	}
	if n > lo && n <= hi {
		out = append(out, root)
	}
	if n <= hi {
		out = between(out, root.right, lo, hi)
	}
	return out
}

// floor returns the last place up to n that holds a version, or 0.
func (l *line) floor(n uint32) (found uint32) {
	for v := l.root; v != nil; {
		if v.Place.N <= n {
			found, v = v.Place.N, v.right
		} else {
			v = v.left
		}
	}
	return found
}

// nearest appends the versions at the last occupied place up to n.
func (l *line) nearest(out []*Version, n uint32) []*Version {
	if n = l.floor(n); n == 0 {
		return out
	}
	return between(out, l.root, n-1, n)
}
