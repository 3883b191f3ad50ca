package folder

import (
	"path"
	"slices"
)

// maxFormerPaths bounds the combinations of the names that a path's parts have had.
const maxFormerPaths = 64

// FormerPaths returns other paths that the entry at a path may have had, by its own renames and by those of its
// directories, as far as history has them. Not each need have been its path at any one time.
func (t *Tree) FormerPaths(at string) []string {
	e, err := t.Lookup(at)
	if err != nil {
		return nil
	}
	known := map[object][]string{{dir: true}: {""}}
	var pathsOf func(object) []string
	pathsOf = func(o object) []string {
		paths, seen := known[o]
		if seen {
			return paths
		}
		known[o] = nil // Two directories may have been in each other.
		for _, v := range slices.Backward(t.byAge(t.everyVersionOf(o, nil))) {
			for _, dir := range pathsOf(object{v.Parent, true}) {
				if p := path.Join(dir, v.Name); len(paths) < maxFormerPaths && !slices.Contains(paths, p) {
					paths = append(paths, p)
				}
			}
		}
		known[o] = paths
		return paths
	}
	return slices.DeleteFunc(slices.Clone(pathsOf(e.object())), func(p string) bool { return p == at })
}
