//go:build linux || darwin

package mount

import (
	"path"

	"lockbox/internal/rules/git"
)

// `git gc` copies every branch into one file, and then deletes the branches' own. Another device's
// commit to a branch would then hide this one's with no conflict, and its deletion of any branch would
// set all the others back. So the mount lets a branch keep its file, which says the same to git.
// So does any other ref but tags and remotes' branches, of which there may be thousands.

// isPackedBranch reports whether a program that deletes a name is git, and has just packed it. To delete
// a branch, git takes it out of the packed ones first. Anything else holds no lock on it.
func (t *table) isPackedBranch(at spot) bool {
	if at.parent.dir.children[at.name+".lock"] == nil {
		return false
	}
	ref := at.name
	for dir := at.parent; dir.parent != nil; dir = dir.parent {
		ref = path.Join(dir.name, ref)
		if dir.name != "refs" || !git.KeepsFile(ref) {
			continue
		}
		for name, id := range git.Packed(t.readLocal(dir.parent.dir.view, git.PackedRefs, git.MaxPackedRefs)) {
			if name == ref {
				return t.readLocal(at.parent.dir.view, at.name, int64(len(id))+1) == id
			}
		}
	}
	return false
}
