package folder

import (
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/causal"
)

// Check tests the Tree's invariants. It reads everything, and is for tests.
func Check(t *Tree) error {
	var all, placed causal.Set
	View{t: t}.settle()
	for k, b := range t.rows.Scan(string(versionRows), "") {
		v := decodeVersion(lastDot(k), b)
		if all.Add(v.Dot); v.Kind == Cuts {
			placed.Add(v.Dot)
		}
		if err := checkVersion(t, v); err != nil {
			return fmt.Errorf("version %v: %w", v.Dot, err)
		}
	}
	if t.Waiting.Len()+t.Shown.Len()+t.Past.Len()+t.Stubs.Len() != all.Len() || !slices.Equal(all, t.Waiting.Union(t.Shown).Union(t.Past).Union(t.Stubs)) {
		return errors.New("some version is not in exactly one state")
	} else if !t.Shown.Includes(t.Files) {
		return fmt.Errorf("%v count as files, and are not shown", t.Files.Minus(t.Shown))
	}
	placed = placed.Intersect(t.Shown)
	for k := range t.rows.Scan(string(fileRows), "") {
		for _, c := range t.claims(k) {
			placed.Add(c.dot)
		}
	}
	counted, contested := t.tally.counts, t.contestedNames()
	for _, d := range t.dirs {
		for _, v := range d.heads {
			placed.Add(v.Dot)
		}
	}
	t.tally.spoil()
	View{t: t}.settle()
	switch {
	case !t.Past.Includes(t.Kept):
		return errors.New("a unit keeps a version that is not past")
	case !slices.Equal(placed.Minus(t.Kept).Union(t.Parked()), t.Shown):
		return errors.New("the heads of files and directories are not the shown versions")
	case counted != t.tally.counts || slices.ContainsFunc(t.contestedNames(), func(path string) bool { return !slices.Contains(contested, path) }):
		return fmt.Errorf("the tally is %v of %q, and should be %v of %q", counted, contested, t.tally.counts, t.contestedNames())
	}
	if paths := t.UnsoundUnits(nil); paths != nil {
		return fmt.Errorf("the units %q differ from their seals", paths)
	}
	return nil
}

// contestedNames returns the paths that are listed as having conflict copies.
func (t *Tree) contestedNames() (paths []string) {
	for k := range t.rows.Scan(string(contestedRows), "") {
		paths = append(paths, t.linkPath(Link{DirID([]byte(k[1:])), k[1+len(DirID{}):]}))
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func checkVersion(t *Tree, v *Version) error {
	switch {
	case t.Stubs.Has(v.Dot) && v.Kind != Stub, v.Kind == Stub && (t.Shown.Has(v.Dot) || t.Past.Has(v.Dot)):
		return errors.New("its Meta does not fit its state")
	case t.Past.Has(v.Dot) != (v.Kind != Stub && t.rows.Get(historyKey(v)) != nil):
		return errors.New("history does not list it just while it is past")
	case t.Shown.Has(v.Dot) && slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool {
		return t.Named(ref) != nil && (t.Shown.Has(ref.Dot) || t.Waiting.Has(ref.Dot))
	}):
		return errors.New("it is shown, and so is something that it replaces")
	}
	return nil
}
