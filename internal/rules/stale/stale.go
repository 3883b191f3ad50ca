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
	// Again says that the process had read an earlier version too, and has not saved since.
	Again bool
	// Silent says that it has written nothing but the save since that reading, which so went into no backup.
	Silent bool
	// InPlace says that the save went through the descriptor of that reading.
	InPlace bool
	// Foreign says that another device wrote these bytes.
	Foreign bool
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

// maxSearched bounds the bytes of the earlier versions that one save is compared with. Each counts as perVersion more.
const maxSearched, perVersion = 8 * MaxCompared, 32 << 10

// A Source gives a version's bytes, if they are at hand.
type Source func(Content) ([]byte, bool)

func (read Source) texts(versions ...Content) (texts []lines, ok bool) {
	if slices.ContainsFunc(versions, func(c Content) bool { return c.Size > MaxCompared }) {
		return nil, false
	}
	for _, c := range versions {
		data, ok := read(c)
		if !ok {
			return nil, false
		}
		texts = append(texts, linesOf(data))
	}
	return texts, true
}

// Replaces reports whether save may take the place of current. read is called only if the sightings do
// not decide. earlier has the file's history, which matters only if there are Bases.
func Replaces(sightings []Sighting, current, save Content, read Source, earlier ...Content) bool {
	bases := Bases(sightings, current)
	switch {
	case save == current:
		return true
	case len(bases) == 0:
		return !ignoresReading(sightings, current, save, read)
	case save.Size == 0: // It lacks every removed line, but may be only the first step of a save.
		return false
	}
	texts, ok := read.texts(append([]Content{current, save}, bases...)...)
	if !ok || slices.ContainsFunc(texts[2:], func(base lines) bool { return !texts[1].contains(base, texts[0]) }) {
		return false
	}
	// A copy from before a line was added seems to contain its removal.
	edits, _ := distance(texts[0], texts[1]) // contains has found it.
	searched := int64(0)
	return !slices.ContainsFunc(earlier, func(c Content) bool {
		if c == current || slices.Contains(bases, c) {
			return false
		} else if searched += c.Size + perVersion; searched > maxSearched {
			return true
		}
		old, ok := read.texts(c)
		return !ok || old[0].mayBeWithin(edits, texts[1])
	})
}

// ignoresReading reports whether a process that has read current may be saving an edit of a version from before.
// Those bytes then went into a backup or a comparison, and not into its buffer. If it has been silent, a save
// that keeps neither a line nor most words is a new text. Otherwise the save must show that it was made from another device's version.
func ignoresReading(sightings []Sighting, current, save Content, read Source) bool {
	i := slices.IndexFunc(sightings, func(s Sighting) bool { return s.Own && s.Again })
	if i < 0 {
		return false
	}
	silent := sightings[i].Silent
	mustShow := sightings[i].Foreign && !silent
	texts, ok := read.texts(current, save)
	if !ok { // A cache drops what it has read, and must not copy every file that it edits.
		return mustShow && max(current.Size, save.Size) > MaxCompared
	} else if sightings[i].InPlace && isNewText(sightings, texts[0], texts[1], read) {
		return false
	}
	edits, ok := distance(texts[0], texts[1])
	return !ok || slices.ContainsFunc(sightings, func(s Sighting) bool {
		if !s.Behind || s.Content == current {
			return false
		}
		old, ok := read.texts(s.Content)
		switch {
		case !ok:
			return mustShow && !texts[1].contains(lines{}, texts[0])
		case silent && sightings[i].Foreign && texts[1].undoes(old[0], texts[0]) && !texts[1].contains(old[0], texts[0]):
			return true
		case old[0].mayBeWithin(edits-1, texts[1]):
			return !silent || len(old[0].sharedWith(texts[1])) > 0
		}
		return mustShow && !texts[1].contains(old[0], texts[0]) && !texts[1].takesAfter(old[0], texts[0])
	})
}

// isNewText reports whether a save is made from none of the earlier versions that have been seen: it has
// fewer than half the lines of each, and takes back no change since.
func isNewText(sightings []Sighting, current, save lines, read Source) bool {
	return !slices.ContainsFunc(sightings, func(s Sighting) bool {
		old, ok := read.texts(s.Content)
		if !s.Behind || !ok {
			return false
		}
		shared := len(old[0].sharedWith(save))
		return shared > 0 && 2*shared >= len(old[0].order) || save.undoes(old[0], current)
	})
}

// MayTakeIn reports whether a save over old may bring in work from another side of a conflict.
func MayTakeIn(side, old, save Content, read Source) bool {
	texts, ok := read.texts(side, old, save)
	if !ok {
		return true
	}
	return slices.ContainsFunc(texts[0].order, func(line uint64) bool {
		theirs, was, now := texts[0].counts[line], texts[1].counts[line], texts[2].counts[line]
		return theirs > was && now > was
	}) || texts[2].contains(texts[1], texts[0])
}
