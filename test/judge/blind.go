package judge

import (
	"slices"

	"lockbox/test/trace"
)

// marks checks that no edit is lost whose client had not read its file.
func (j *judge) marks(a *trace.Audit) {
	for i := range j.Marks {
		if c := &j.Marks[i]; c.Round <= a.Round && !slices.Contains(a.Marks, c.New.Sum) && j.owed(c, a.End) {
			j.fail(markLost, a.Round, "%s", describe(c))
		}
	}
}

// namings checks that a round's renames and links stand at its end.
func (j *judge) namings(a *trace.Audit) {
	listed := func(name string) bool {
		return slices.ContainsFunc(a.Views[0].Files, func(f trace.File) bool { return f.Name == name })
	}
	for i := range j.Namings {
		c := &j.Namings[i]
		if c.Round != a.Round || !j.binding(c) {
			continue
		}
		// The new name may have been changed again, or have lost to another device's renames of the same one.
		rival := slices.ContainsFunc(j.Namings, func(d trace.Change) bool {
			return d.Round == c.Round && d.New != c.New && !refused(&d) && d.Old.Path != "" && (d.Old.Path == c.New.Path || d.Node != c.Node && j.firstName(d.Old.Path) == j.firstName(c.Old.Path))
		})
		if listed(c.Old.Path) || !listed(c.New.Path) && !rival {
			j.fail(namingUndone, a.Round, "%s", describe(c))
		}
	}
}

// firstName follows the renames that led to a name back to where they began.
func (j *judge) firstName(name string) string {
	i := slices.IndexFunc(j.Namings, func(c trace.Change) bool { return c.New.Path == name && c.Old.Path != "" })
	if i < 0 {
		return name
	}
	return j.firstName(j.Namings[i].Old.Path)
}
