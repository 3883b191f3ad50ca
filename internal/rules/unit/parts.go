package unit

import (
	"path"
	"slices"
	"strings"
)

// borgSegments matches what borg has in data. A project with hints.txt has its markers too, and keeps other things there.
var borgSegments = paths(`data/\d+(?:/\d+(?:\.tmp)?)?`)

// Needs reports whether the program of a unit may need an entry, given by its path from the top. top is the unit's name.
// Only its user knows what a marked one needs.
func (k Kind) Needs(top, name string, isDir bool) bool {
	switch {
	case k == None || k == marked || int(k) >= len(table) || k.Use(name).Scratch:
		return false
	case k == bundle && path.Ext(top) == ".app": // A project may be named after its domain.
		return strings.HasPrefix(name+"/", "Contents/")
	case k == bundle:
		return !slices.Contains(strings.Split(name, "/"), "xcuserdata")
	case k == borg && strings.HasPrefix(name, "data/"):
		return borgSegments.MatchString(name)
	}
	isMarker := func(m Marker) bool { return m.Matches(name, isDir) }
	return k.Use(name).Owned || isDir && k.Use(name+"/x").Owned || slices.ContainsFunc(k.Markers(), isMarker)
}

// Markers returns the entries by which a unit of a kind is known, if not by its name.
func (k Kind) Markers() (all []Marker) {
	for _, text := range slices.Concat(table[k].markers...) {
		all = append(all, markerOf(text))
	}
	return all
}

// MayNeed is Needs for a directory whose name says nothing. No program uses Mercurial's or Subversion's under such a name.
func MayNeed(name string, isDir bool) bool {
	return git.Needs("", name, isDir) || levelDB.Needs("", name, isDir) || borg.Needs("", name, isDir) || restic.Needs("", name, isDir)
}
