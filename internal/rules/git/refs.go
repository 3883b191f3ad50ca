package git

import (
	"iter"
	"maps"
	"slices"
	"strings"
)

// Head is the file that names the branch which is checked out, or else a commit.
const Head = "HEAD"

// BranchOf returns the ref that a Head names, if it names one.
func BranchOf(head string) (ref string, ok bool) {
	return strings.CutPrefix(strings.TrimSuffix(head, "\n"), "ref: ")
}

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

// packedLines returns each ref's line, with the one that peels it. The header has the empty name.
func packedLines(text string) (lines map[string]string, ok bool) {
	lines, last := map[string]string{}, ""
	for line := range strings.Lines(text) {
		_, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		switch {
		case !strings.HasSuffix(line, "\n"):
			return nil, false
		case line[0] == '#' && len(lines) == 0, line[0] == '^' && last != "":
		case strings.HasPrefix(name, "refs/") && lines[name] == "":
			last = name
		default:
			return nil, false
		}
		lines[last] += line
	}
	return lines, true
}

// MergePacked gives a PackedRefs the changes that theirs has made to base. A ref that both have
// moved stays as ours has it. whole reports whether the result has all of those changes.
func MergePacked(base, ours, theirs string) (merged string, whole bool) {
	was, baseOK := packedLines(base)
	lines, oursOK := packedLines(ours)
	other, theirsOK := packedLines(theirs)
	if !baseOK || !oursOK || !theirsOK {
		return ours, false
	}
	if lines[""] != other[""] { // It would promise what does not hold of their lines.
		delete(lines, "")
	}
	delete(other, "")
	delete(was, "")
	for name, line := range was {
		if other[name] == "" && lines[name] == line {
			delete(lines, name)
		}
	}
	whole = true
	for name, line := range other {
		switch now := lines[name]; {
		case line == was[name] || line == now:
		case now == was[name] || now == "":
			lines[name] = line
		default:
			whole = false
		}
	}
	return packedText(lines), whole
}

// WithPacked returns a PackedRefs with the lines that another has for some refs.
func WithPacked(text, other string, wanted func(ref, id string) bool) string {
	lines, ok := packedLines(text)
	more, otherOK := packedLines(other)
	if !ok || !otherOK {
		return text
	}
	for ref, id := range Packed(other) {
		if wanted(ref, id) {
			lines[ref] = more[ref]
		}
	}
	return packedText(lines)
}

func packedText(lines map[string]string) string {
	var b strings.Builder
	for _, name := range slices.Sorted(maps.Keys(lines)) {
		b.WriteString(lines[name])
	}
	return b.String()
}
