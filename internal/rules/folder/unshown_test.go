package folder

import (
	"slices"
	"testing"
)

// Whatever differs once the waiting versions show must have been named, and not much else.
func TestUnshownNamesWhatWouldChange(t *testing.T) {
	type query struct {
		path  string
		scope Scope
	}
	for name, c := range map[string]struct {
		before, waiting func(a, b *device)
		changed, same   []query
	}{
		"a new file": {
			waiting: func(a, _ *device) { a.put("d/new", "") },
			changed: []query{{"d/new", OneName}, {"d", Entries}, {"", Subtree}},
			same:    []query{{"d/f", OneName}, {"d/other", OneName}, {"d", OneName}, {"", Entries}, {"e", Subtree}},
		},
		"new directories": {
			waiting: func(a, _ *device) { a.put("d/x/y/new", "") },
			changed: []query{{"d/x/y/new", OneName}, {"d/x", Entries}, {"d", Subtree}},
			same:    []query{{"d/f", OneName}, {"", Entries}},
		},
		"a deletion": {
			waiting: func(a, _ *device) { a.remove("d/f") },
			changed: []query{{"d/f", OneName}, {"d", Entries}},
			same:    []query{{"e", Entries}},
		},
		"a move": {
			waiting: func(a, _ *device) { a.move("d/f", "e/moved") },
			changed: []query{{"d/f", OneName}, {"e/moved", OneName}, {"d", Entries}, {"e", Entries}},
			same:    []query{{"e/g", OneName}, {"", Entries}},
		},
		"a directory's move": {
			waiting: func(a, _ *device) { a.move("d", "e/d") },
			changed: []query{{"d", OneName}, {"d/f", OneName}, {"e/d/f", OneName}, {"", Entries}},
			same:    []query{{"e/g", OneName}},
		},
		"an edit of a file that has moved here": {
			before:  func(_, b *device) { b.move("d/f", "e/moved") },
			waiting: func(a, _ *device) { a.put("d/f", "edit") },
			changed: []query{{"e/moved", OneName}, {"e", Entries}},
		},
		"a file in a directory that is deleted here": {
			before:  func(_, b *device) { b.remove("d") },
			waiting: func(a, _ *device) { a.put("d/new", "") },
			changed: []query{{"d/new", OneName}, {"d", OneName}, {"", Entries}},
		},
		"a directory that would merge": {
			before:  func(_, b *device) { b.put("twin/ours", "") },
			waiting: func(a, _ *device) { a.put("twin/theirs", "") },
			changed: []query{{"twin/theirs", OneName}, {"twin", Entries}},
		},
		"a conflict": {
			before:  func(_, b *device) { b.put("d/f", "ours") },
			waiting: func(a, _ *device) { a.put("d/f", "theirs") },
			changed: []query{{"d/f" + copyMarker + "a 00000000)", OneName}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "d/f", "e/g")
			if c.before != nil {
				c.before(a, b)
			}
			from := len(a.log)
			c.waiting(a, b)
			var u Unshown
			for _, v := range a.log[from:] {
				v.Order = 0
				b.Add(&v, false)
			}
			for v := range b.Each(b.Waiting) {
				u.Note(b.Tree, v)
			}
			for _, q := range slices.Concat(c.changed, c.same) {
				if got := u.Changes(b.Waiting, b.At(DirID{}), q.path, q.scope); got != slices.Contains(c.changed, q) {
					t.Errorf("%v would change: %v", q, got)
				} else if u.Changes(nil, b.At(DirID{}), q.path, q.scope) {
					t.Errorf("%v is changed by no version", q)
				}
			}
		})
	}
}
