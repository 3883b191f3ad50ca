package git

import (
	"slices"
	"strings"
)

// Stash is the name of a ref, and of its log. The ref has the latest stash, and only the log has the rest.
const Stash = "stash"

// A stashEntry is a line of that log, without the id of the entry before.
type stashEntry struct{ id, rest string }

func readStashes(log string) (entries []stashEntry, ok bool) {
	for line := range strings.Lines(log) {
		fields := strings.SplitN(line, " ", 3)
		if len(fields) < 3 || len(fields[0]) != len(fields[1]) || !strings.HasSuffix(line, "\n") {
			return nil, false
		}
		entries = append(entries, stashEntry{fields[1], fields[2]})
	}
	return entries, true
}

// MergeStashes gives the log of stashes the changes that theirs has made to base. ref is the text
// of the ref, whose entry must come last. If that cannot be done it returns ours, and false.
func MergeStashes(ref, base, ours, theirs string) (merged string, whole bool) {
	was, baseOK := readStashes(base)
	entries, oursOK := readStashes(ours)
	other, theirsOK := readStashes(theirs)
	for _, e := range other {
		if !slices.Contains(was, e) && !slices.Contains(entries, e) {
			entries = append(entries, e)
		}
	}
	entries = slices.DeleteFunc(entries, func(e stashEntry) bool { return slices.Contains(was, e) && !slices.Contains(other, e) })
	top := slices.IndexFunc(entries, func(e stashEntry) bool { return e.id+"\n" == ref })
	if !baseOK || !oursOK || !theirsOK || top < 0 {
		return ours, false
	}
	var b strings.Builder
	before := strings.Repeat("0", len(entries[top].id))
	for _, e := range slices.Concat(entries[:top], entries[top+1:], entries[top:top+1]) {
		b.WriteString(before + " " + e.id + " " + e.rest)
		before = e.id
	}
	return b.String(), true
}
