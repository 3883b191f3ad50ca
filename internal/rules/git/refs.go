package git

import (
	"iter"
	"strings"
)

// PackedRefs is the file in which `git gc` gathers refs. A ref's own file, if it has one, overrides it.
const PackedRefs = "packed-refs"

// Packed yields the name of each ref in a PackedRefs, and the bytes that its own file would have.
func Packed(text string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for line := range strings.Lines(text) {
			id, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
			isRef := strings.HasPrefix(name, "refs/") && !strings.Contains(name, "..") && strings.HasSuffix(line, "\n")
			if isRef && !yield(name, id+"\n") {
				return
			}
		}
	}
}

// MaxPackedRefs is the size of the largest PackedRefs that is worth reading.
const MaxPackedRefs = 64 << 20

// KeepsFile reports whether a ref is to have its own file in the folder, so that commits made apart
// meet there as two edits. Tags and remotes' branches do not, since there may be thousands.
func KeepsFile(ref string) bool {
	return !strings.HasPrefix(ref, "refs/tags/") && !strings.HasPrefix(ref, "refs/remotes/")
}
