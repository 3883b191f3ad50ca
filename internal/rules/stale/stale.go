// Package stale decides whether a save may replace a version that has another device's work.
//
// Once a device has shown an earlier version of a file, anything that is saved there may have been made
// from that one: an editor's buffer, a shell's variable, a copy on a stick. So a save replaces the
// later version only if the process that wrote it had read that, or if it contains that version's change.
// Otherwise the version stays, as a conflict copy. A spare copy is the safe error.
package stale

import "slices"

// Content names a version's bytes.
type Content struct {
	Sum  [16]byte
	Size int64
}

// A Sighting says that a process on this device knew some bytes of the file.
type Sighting struct {
	Content
	// Own says that it is the process that wrote the save, and that it knew them before it wrote.
	Own bool
	// Behind says that another device has changed the file since.
	Behind bool
}

// Bases returns the earlier versions that a save over current may have been made from.
// With none, it replaces current.
func Bases(sightings []Sighting, current Content) (bases []Content) {
	for _, s := range sightings {
		behind := s.Behind && s.Content != current
		switch {
		case s.Own && behind:
			return []Content{s.Content}
		case s.Own:
			return nil
		case behind && !slices.Contains(bases, s.Content):
			bases = append(bases, s.Content)
		}
	}
	return bases
}

// MaxCompared is the size of the largest version whose bytes are compared.
const MaxCompared = 8 << 20

// Replaces reports whether save may take the place of current. read gives a version's
// bytes, if they are at hand. It is called only if the sightings do not decide.
func Replaces(sightings []Sighting, current, save Content, read func(Content) ([]byte, bool)) bool {
	bases := Bases(sightings, current)
	if len(bases) == 0 || save == current {
		return true
	}
	if save.Size == 0 { // It lacks every removed line, but may be only the first step of a save.
		return false
	}
	var texts []lines
	for _, c := range append([]Content{current, save}, bases...) {
		if c.Size > MaxCompared {
			return false
		}
		data, ok := read(c)
		if !ok {
			return false
		}
		texts = append(texts, linesOf(data))
	}
	return !slices.ContainsFunc(texts[2:], func(base lines) bool { return !texts[1].contains(base, texts[0]) })
}
