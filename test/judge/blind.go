package judge

import (
	"cmp"
	"regexp"
	"slices"

	"lockbox/test/trace"
)

// marks checks that no edit is lost whose client had not read its file.
func (j *judge) marks(a *trace.Audit) {
	found := slices.Clone(a.Marks)
	for _, v := range j.salvaged(a) {
		found = append(found, v.Marks...)
	}
	for i := range j.Marks {
		if c := &j.Marks[i]; c.Round <= a.Round && !slices.Contains(found, c.New.Sum) && j.owed(c, a.End) {
			j.fail(markLost, a.Round, "%s", describe(c))
		}
	}
}

// namings checks that a round's renames and links stand at its end. A file that has lost every
// copy keeps its names too, and is judged by those under which the audit found it to delete it.
func (j *judge) namings(a *trace.Audit) {
	listed := func(name string) bool {
		return slices.ContainsFunc(a.Views[0].Files, func(f trace.File) bool { return f.Name == name }) ||
			slices.ContainsFunc(j.Salvages, func(s trace.Salvage) bool { return s.Round == a.Round && !s.Restored && s.File.Name == name })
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
		// So may a rename by a device whose old disk had not seen an earlier one from that name.
		rival = rival || slices.ContainsFunc(j.Namings, func(d trace.Change) bool {
			return d.Old.Path != "" && d.Old.Path == c.Old.Path && d.End < c.Start && !refused(&d) && j.wiped(c.Node, d.Start, c.Start) != nil
		})
		// Even so, the file has to have one of the names that it was given.
		named := slices.ContainsFunc(j.Namings, func(d trace.Change) bool {
			return j.firstName(d.New.Path) == j.firstName(c.New.Path) && listed(d.New.Path)
		})
		if listed(c.Old.Path) && !j.returnedAs(c.Old.Path, a) || !listed(c.New.Path) && (!rival || !named) {
			j.fail(namingUndone, a.Round, "%s", describe(c))
		}
	}
}

// returnedAs reports whether a name has what a removed device alone had, and brought back as it
// joined again in an audit's round. That is a new file, which a rename made apart leaves there.
func (j *judge) returnedAs(name string, a *trace.Audit) bool {
	return slices.ContainsFunc(a.Views[0].Files, func(f trace.File) bool {
		known := slices.ContainsFunc(j.Audits, func(then trace.Audit) bool {
			return then.Round < a.Round && slices.ContainsFunc(then.Views[0].Files, func(old trace.File) bool { return old.Sum == f.Sum })
		})
		return f.Name == name && !known && slices.ContainsFunc(j.Loot, func(l trace.Loot) bool {
			return slices.Contains(l.Sums, f.Sum) && j.joined(l.Node, max(l.End, j.startOf(a.Round)), a.End)
		})
	})
}

// firstName follows the renames that led to a name back to where they began.
func (j *judge) firstName(name string) string {
	i := slices.IndexFunc(j.Namings, func(c trace.Change) bool { return c.New.Path == name && c.Old.Path != "" })
	if i < 0 {
		return name
	}
	return j.firstName(j.Namings[i].Old.Path)
}

// recoveredMark is in the name of what a file held as its device was killed.
var recoveredMark = regexp.MustCompile(` \((unfinished|fragments|damaged) [^)]*\)`)

// origin follows renames, links and recoveries back to a file's first name.
func (j *judge) origin(name string) string {
	name = recoveredMark.ReplaceAllString(name, "")
	i := slices.IndexFunc(j.Namings, func(c trace.Change) bool { return c.New.Path == name })
	if i < 0 || j.Namings[i].Old.Path+j.Namings[i].Linked == "" {
		return name
	}
	return j.origin(cmp.Or(j.Namings[i].Old.Path, j.Namings[i].Linked))
}

// links checks that hard links are local: a device that has linked none of a file's names writes to one alone.
// A link takes along what was written before it, and a recovered file has the writes of its original.
func (j *judge) links(a *trace.Audit) {
	for name, marks := range a.MarksAt {
		first, origin := j.firstName(name), j.origin(name)
		for _, mark := range j.Marks {
			at := mark.New.Path
			if !slices.Contains(marks, mark.New.Sum) || j.firstName(at) == first {
				continue
			}
			explains := func(link trace.Change) bool {
				takenAlong := link.New.Path == first && link.End >= mark.Start
				return link.Linked != "" && j.origin(link.Linked) == origin && (link.Node == mark.Node || takenAlong)
			}
			if j.origin(at) != origin || !recoveredMark.MatchString(first) && !slices.ContainsFunc(j.Namings, explains) {
				j.fail(linkSpread, a.Round, "%q has %s", name, describe(&mark))
			}
		}
	}
}
