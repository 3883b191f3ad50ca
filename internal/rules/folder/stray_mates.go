package folder

import (
	"slices"

	"lockbox/internal/rules/git"
)

// A stray replaces nothing, and some files would by merely taking a free name. A
// branch's own file overrides git's packed refs. Such a
// stray gets its name only if its mate has come back too: the branch's reflog.

// mateOf returns the mate of a file, which may be missing, if it has the name and place to need one.
func (t *naming) mateOf(g group, name string) (mate node, needed bool) {
	var dirs []string
	for d := g[0]; d.parent != nil && len(dirs) < MaxDepth; d = d.parent {
		if dirs = append(dirs, d.name); d.name != "heads" || d.parent.name != "refs" || d.parent.parent == nil {
			continue
		}
		in := t.group(d.parent.parent)
		if packed := t.child(in, git.PackedRefs); !packed.isFile() {
			continue
		}
		for _, dir := range slices.Backward(append(dirs, "refs", "logs")) {
			if in = in.sub(dir); in == nil {
				return node{}, false
			}
		}
		mate = t.child(in, name)
		return mate, mate.isFile() // git deletes it with the branch.
	}
	return node{}, false
}

// bodyOfMate returns the version that gives the mate of a file its bytes, or nil.
func (t *naming) bodyOfMate(g group, name string) *Version {
	if mate, _ := t.mateOf(g, name); mate.isFile() {
		return mate.file.parts[0].bodies[0]
	}
	return nil
}

// overrides reports whether a stray under n's name would change what the folder has under another.
func (t *naming) overrides(s *Stray, n *node) bool {
	if s.Kind != File {
		return false
	}
	mate, needed := t.mateOf(n.in, n.name)
	if !mate.isFile() || s.mate == nil {
		return needed
	}
	now := mate.file.parts[0].bodies[0]
	cameBack := now.Carries() && now.Dot != s.mate.Dot && now.body() == s.mate.body()
	return !cameBack
}
