package transfer

import (
	"path"
	"path/filepath"
	"strings"

	"lockbox/internal/rules/ignore"
)

// Marked gives a tree's ignored items names that any rules cover, and that a scan turns back. The topmost ignored
// directory keeps its name, and so does all that is inside a marked one. So whatever is picked from the former is marked too.
func Marked(tree Tree) Tree {
	type directory struct {
		path            string
		ignored, marked bool
	}
	return func(yield func(*Item, error) bool) {
		dirs := map[string]directory{}
		for it, err := range tree {
			if err == nil {
				own, in := it.Path, dirs[path.Dir(it.Path)]
				name, isDir := path.Base(own), it.Mode.IsDir()
				marks := it.Ignored && own != "." && !in.marked && (in.ignored || !isDir) && !ignore.IsLitter(name)
				if marks {
					name = ignore.Exported(name)
				}
				if marks || in.marked {
					it.Path = path.Join(in.path, name)
				}
				if isDir {
					dirs[own] = directory{it.Path, it.Ignored, in.marked || marks}
				}
			}
			if !yield(it, err) {
				return
			}
		}
	}
}

// Unmarked gives the items of a part of such a tree the paths that they have in the folder.
func Unmarked(tree Tree) Tree {
	return func(yield func(*Item, error) bool) {
		for it, err := range tree {
			if err == nil {
				it = new(*it) // A scan may still use it.
				it.Path, _ = unmarkedPath(it.Path)
			}
			if !yield(it, err) {
				return
			}
		}
	}
}

// unmarkedPath takes the marks out of a path, and reports whether it had any.
func unmarkedPath(at string) (_ string, marked bool) {
	names := strings.Split(filepath.ToSlash(at), "/")
	for i := range names {
		own, was := ignore.Unexported(names[i])
		names[i], marked = own, marked || was
	}
	return strings.Join(names, "/"), marked
}
