package folder

import (
	"math"
	"path"
	"slices"
	"strings"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/order"
	"lockbox/internal/rules/unit"
)

// Repositories returns all the units that a directory is in or is, and the tops of the working trees that
// such units describe. One may be moved into another or out of it, and its changes must keep their order.
func (t *naming) Repositories(id DirID) (tops []DirID) {
	for d, depth := t.dirs[id], 0; d != nil && depth < MaxDepth && t.HasUnits(); d, depth = d.parent, depth+1 {
		if d.unit.active() || slices.ContainsFunc(unit.Trackers(), func(name string) bool { return d.subs[name] != nil }) {
			tops = append(tops, d.id)
		}
	}
	return tops
}

// InRepository reports whether a directory has Repositories, or is in a working tree whose unit is elsewhere.
func (t *Tree) InRepository(id DirID) bool {
	for d, depth := t.dirs[id], 0; d != nil && depth < MaxDepth; d, depth = d.parent, depth+1 {
		for _, name := range unit.Trackers() {
			if countFiles(t.claims(key(nameRows, d.id[:], name))) > 0 {
				return true
			}
		}
	}
	return t.Repositories(id) != nil
}

// Extends reports whether a name extends that of a file beside it, as mail.idx does mail.
func (t *records) Extends(l Link) bool {
	for stem := range order.Stems(l.Name) {
		if countFiles(t.claims(key(nameRows, l.Parent[:], stem))) > 0 {
			return true
		}
	}
	return false
}

// Accompanied reports whether a file may be sound only together with one beside it, whose name extends
// its own or is extended by it. A backup or a note of metadata is no such companion.
func (t *records) Accompanied(l Link) bool {
	if t.Extends(l) && !standsAlone(l.Name) {
		return true
	}
	prefix, seen := key(nameRows, l.Parent[:]), 0
	for _, c := range []byte(order.Separators) {
		for k := range t.rows.Scan(prefix+l.Name+string(c), "") {
			name, _, _ := strings.Cut(k[len(prefix):], "\x00")
			if seen++; seen > maxTrail || !standsAlone(name) {
				return true
			}
		}
	}
	return false
}

func standsAlone(name string) bool {
	return IsBackupName(name) || strings.EqualFold(path.Ext(name), ".xmp")
}

// Carries reports whether m is a carrier: see Origin.
func (m *Meta) Carries() bool { return m.carried() != nil }

// FollowsCarrier reports whether v is a carrier whose name or line shows another, which it may be about to replace.
func (t *lineage) FollowsCarrier(v *Version) bool {
	o := v.carried()
	if o == nil {
		return false
	}
	earlier := func(c *Version) bool { return c.carried() != nil && c.carried().Time < o.Time }
	name := key(nameRows, v.Parent[:], v.Name)
	return len(t.shownUpTo(Cut{o.Place.Line, o.Place.N - 1})) > 0 ||
		!t.isCrowded(name) && slices.ContainsFunc(t.claimed(t.claims(name)), earlier)
}

// Uncutting returns the shown carriers that come after a draft's cuts on their lines.
func (t *lineage) Uncutting(d *Draft) (dots causal.Set) {
	for _, c := range d.extra().Cuts {
		for _, v := range t.shownUpTo(Cut{c.Line, math.MaxUint32}) {
			if v.carried().Place.N > c.N {
				dots.Add(v.Dot)
			}
		}
	}
	return dots
}
