package order

import "strings"

// An import copies a tree that is at rest, in whatever order a disk or an archive lists it. To
// keep that order would give git its refs before their objects as often as not. So the files
// that lead to others are saved last, and follow those. The rest need wait for nothing.

// A Role is the part that a file plays in an import.
type Role uint8

// The roles.
const (
	// Plain is a file that rests on no other.
	Plain Role = iota
	// Object is a file among a git repository's objects.
	Object
	// Pointer is a file that names objects, such as a ref.
	Pointer
)

// RoleOf goes by a path alone, since the rest of a repository may have yet to be read. A file
// that only looks like a part of one is saved a little later.
func RoleOf(path string) Role {
	role, above, inGit := Plain, "", false
	for name := range strings.SplitSeq(path, "/") {
		switch {
		case above == "refs" && (inGit || name == "heads" || name == "tags" || name == "remotes"),
			role == Object && (strings.HasPrefix(name, "commit-graph") || strings.HasPrefix(name, "multi-pack-index")):
			return Pointer
		case above == "objects" && (len(name) == 2 || name == "pack" || name == "info"):
			role = Object
		}
		above, inGit = name, inGit || strings.HasSuffix(name, ".git")
	}
	if above == "HEAD" || above == "packed-refs" || inGit && (above == "index" || strings.HasSuffix(above, "_HEAD")) {
		return Pointer
	}
	return role
}
