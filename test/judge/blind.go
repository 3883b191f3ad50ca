package judge

import (
	"cmp"
	"slices"
	"strings"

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

// origin follows both renames and links back to a file's first name.
func (j *judge) origin(name string) string {
	i := slices.IndexFunc(j.Namings, func(c trace.Change) bool { return c.New.Path == name })
	if i < 0 || j.Namings[i].Old.Path+j.Namings[i].Linked == "" {
		return name
	}
	return j.origin(cmp.Or(j.Namings[i].Old.Path, j.Namings[i].Linked))
}

// broughtBack reports whether a link was known only to a device that was removed. If the audit
// of its round has the name, and no removed device had joined again, the members had taken it.
func (j *judge) broughtBack(c *trace.Change) bool {
	then := j.audit(c.Round)
	taken := slices.ContainsFunc(then.Views[0].Files, func(f trace.File) bool { return f.Path == c.New.Path })
	rejoined := func(node string) bool {
		m := j.removal(node, c.Start)
		return m != nil && j.joined(node, m.Start, then.End)
	}
	return j.stranded(c) && (!taken || slices.ContainsFunc(j.nodes, rejoined))
}

// missedLink reports whether a conflict copy came with a device that joined again, having been
// removed before a link was made. Such a file comes back only by the names that it knew.
func (j *judge) missedLink(link *trace.Change, f trace.File) bool {
	came := slices.IndexFunc(j.Audits, func(a trace.Audit) bool { return present(&a)[f.Item] })
	return f.Name != f.Path && slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool {
		before := j.standing(m.Node, link.Start)
		author := strings.Contains(f.Name, "from "+m.Node+" ") || len(before.Device) > 8 && strings.Contains(f.Name, before.Device[:8])
		return m.Kind == trace.Join && m.Round == j.Audits[came].Round && m.Start > link.Start && out(before) && author
	})
}

// links checks that what is written under one of a file's names shows under all. In a conflict,
// the names may differ in which side is the copy, and a new name takes no copy from before it.
// A rename parts the sides of a conflict, so a file that has had one is left out. So is a name
// that only a removed device had given, which comes back as a file of its own, and one that an
// audit has deleted.
func (j *judge) links(a *trace.Audit) {
	items := present(a)
	for _, c := range j.Namings {
		first := j.origin(c.New.Path)
		renames := func(d trace.Change) bool { return d.Old.Path != "" && !refused(&d) && j.origin(d.Old.Path) == first }
		listed := func(f trace.File) bool { return f.Path == c.New.Path }
		deleted := func(s trace.Salvage) bool {
			return s.Round <= a.Round && !s.Restored && (s.File.Name == first || s.File.Name == c.New.Path)
		}
		if c.Linked == "" || c.Round > a.Round || j.broughtBack(&c) || slices.ContainsFunc(j.Salvages, deleted) || slices.ContainsFunc(j.Namings, renames) || !slices.ContainsFunc(a.Views[0].Files, listed) {
			continue
		}
		then, other := j.audit(c.Round).Views[0].Files, map[string]string{first: c.New.Path, c.New.Path: first}
		for _, f := range a.Views[0].Files {
			oldCopy := f.Name != f.Path && slices.ContainsFunc(then, func(old trace.File) bool { return old.Sum == f.Sum })
			if name, ours := other[f.Path]; ours && !oldCopy && !items[trace.Item{Path: name, Sum: f.Sum}] && (name == first || !j.missedLink(&c, f)) {
				j.fail(linksDiffer, a.Round, "%q has %s, which %s lacks", f.Name, f.Sum, name)
			}
		}
	}
}
