package folder

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// The change that makes a unit of a plain directory lists the versions that its author had there, which are the
// unit's basis. Any other version from before it was made apart: see unit_apart.go.

const (
	basisTag Tag = 29
	// basisName is that of the notes which have the list. Later changes leave them standing.
	basisName = ".lockbox-basis"
	// basisSpans is how many spans surely fit in one field.
	basisSpans = 4096
)

// A founding is such a change.
type founding struct {
	line   unit.Line
	author circle.DeviceID
	notes  causal.Set
	// weighed says that the directory has been compared with the basis. odd, if set, is where they differ.
	weighed bool
	odd     causal.Dot
	// dots is the basis, once it has been read from the notes.
	dots causal.Set
}

func (m *Meta) isBasis() bool { return m.Kind == Deleted && m.Name == basisName }

// withoutBasis returns those of a unit's versions that go with it. A device that has worked there apart still needs the basis.
func withoutBasis(versions []*Version) []*Version {
	return slices.DeleteFunc(slices.Clone(versions), (*Version).isBasis)
}

func appendFounding(b []byte, f *founding) []byte {
	b = append(appendLine(b, f.line), f.author[:]...)
	return causal.AppendDot(compact.AppendFlags(causal.AppendSet(b, f.notes), f.weighed), f.odd)
}

func readFounding(r *compact.Reader) *founding {
	f := &founding{line: readLine(r), author: readDevice(r), notes: causal.ReadSet(r)}
	r.Flags(&f.weighed)
	f.odd = causal.ReadDot(r)
	return f
}

func dotsOf(versions []*Version) (dots causal.Set) {
	for _, v := range versions {
		dots.Add(v.Dot)
	}
	return dots
}

// needsBasis reports whether u's next change is a founding. What has had a unit's name from the start was never plain.
func (u *unitDir) needsBasis() bool {
	return !u.active() || u.apart() || !u.stamped() && unit.Named(u.top.name) == unit.None
}

// basisNotes returns the drafts that list the versions that u has now, as parts of the change with a stamp.
func (t *Tree) basisNotes(u *unitDir, versions []*Version, stamp unit.Stamp) (drafts []Draft) {
	var basis causal.Set
	var earlier heads
	for _, v := range versions {
		if v.isBasis() && v.Parent == u.top.id {
			earlier = append(earlier, v)
		} else {
			basis.Add(v.Dot)
		}
	}
	for stamp.Role = unit.Part; len(basis) > 0; earlier = nil {
		some := basis.Head(basisSpans)
		d := Draft{Meta: Meta{Kind: Deleted, Parent: u.top.id, Name: basisName, File: u.basisFile(len(drafts))}, Added: true}
		d.SetField(stampTag, stamp.Encode())
		d.SetField(basisTag, string(causal.AppendSet(nil, some)))
		d.replace(earlier)
		drafts, basis = append(drafts, d), basis.Minus(some)
	}
	return append(drafts, t.mergedNote(u, stamp)...)
}

func (u *unitDir) basisFile(n int) FileID {
	id := sha256.Sum256(fmt.Append(u.top.id[:], basisName, n))
	return FileID(id[:])
}

// noteBasis is called with each version of u that takes effect.
func (t *Tree) noteBasis(u *unitDir, s *unit.Stamp, v *Version) {
	for _, f := range u.foundings {
		if v != nil && s.Role == unit.End && v.Author == t.hooks.Self { // A replay may not show that this device has copied it.
			f.weighed, f.odd = true, causal.Dot{}
		}
	}
	if v == nil || !v.isBasis() || v.Field(basisTag) == "" || s.Role != unit.Part || v.extra().Origin != nil { // A carrier's dots are of another log.
		return
	}
	i := slices.IndexFunc(u.foundings, func(f *founding) bool { return f.line.End() == s.Line.End() })
	if i < 0 && len(u.foundings) == MaxCrowd {
		return
	} else if i < 0 {
		i, u.foundings = len(u.foundings), append(u.foundings, &founding{line: s.Line, author: v.Author})
	}
	f := u.foundings[i]
	f.notes.Add(v.Dot)
	f.weighed, f.odd, f.dots = v.Author == t.hooks.Self, causal.Dot{}, nil
	f.dots = t.basisOf(f).Union(v.basis()) // v may have yet to be stored.
	t.units.founded, t.units.unarranged = true, t.units.unarranged || u.related
	t.touch(u.top)
}

// parkFoundingRename parks a rename that makes a unit with the rest of its founding, and reports whether it has.
// It has no stamp, and would give a unit's name to a directory that may still lack files.
func (t *Tree) parkFoundingRename(v *Version, victims []removed) bool {
	if !t.units.founded || v.Kind != Dir || v.InUnit() || unit.Named(v.Name) == unit.None {
		return false
	}
	top := t.dirs[v.Dir]
	if top == nil || top.unit == nil || !top.exists() && top.ghost != nil && !t.aloneReplaces(v) || top.unit.stamped() || top.unit.apart() {
		return false
	}
	for _, text := range top.unit.parkedStamps() {
		p := top.unit.parked[text]
		if t.wroteHere(v) && t.tornBasis(top.unit, p.stamp.Line) == nil {
			continue
		}
		if p.stamp.Role == unit.Part && p.by.author == v.Author && slices.ContainsFunc(v.Needs, p.entering.Has) {
			if !top.exists() { // Its first name has been skipped, so it has none to stay under.
				top.unit.unfinished = true
				t.touch(top)
				t.show(top.unit, true, "")
				return false
			}
			t.park(top.unit, text, v, victims)
			return true
		}
	}
	return false
}

// aloneReplaces reports whether nothing else has replaced v's victims. One that was skipped leaves a ghost too, though nobody deleted it.
func (t *Tree) aloneReplaces(v *Version) bool {
	return len(v.Replaces) > 0 && !slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool {
		old := t.Named(ref)
		return old == nil || slices.ContainsFunc(t.replacers(old), func(by *Version) bool { return by.Dot != v.Dot })
	})
}

// tornBasis returns the saves that a power cut may have taken from under the founding which leads to a state,
// if this device made that and never called it saved.
func (t *Tree) tornBasis(u *unitDir, line unit.Line) causal.Set {
	for _, f := range u.foundings {
		if t.units.replaying != nil && f.author == t.hooks.Self && f.line.End() == line.End() && !t.intact(f.notes.First()) {
			if lacked := t.basisOf(f).Intersect(t.Waiting); len(lacked) > 0 {
				return lacked
			}
		}
	}
	return nil
}

func (m *Meta) basis() causal.Set {
	return causal.ReadSet(compact.NewReader([]byte(m.Field(basisTag))))
}

func (t *records) basisOf(f *founding) causal.Set {
	if f.dots == nil {
		for note := range t.Each(f.notes) {
			f.dots.AddAll(note.basis())
		}
	}
	return f.dots
}

// isRevoked reports whether a founding's notes have been deleted, other than by the end of its unit.
func (t *records) isRevoked(f *founding) bool {
	if t.Shown.Has(f.notes.First()) {
		return false
	}
	note := t.Get(f.notes.First())
	return note != nil && note.by.Deleted
}

// foundingOf returns the last founding on the way to a state of u, or nil.
func (t *records) foundingOf(u *unitDir, line unit.Line) (last *founding) {
	for _, f := range u.foundings {
		if line.Includes(f.line) && (last == nil || f.line.Includes(last.line)) && !t.isRevoked(f) {
			last = f
		}
	}
	return last
}

// dropRevoked stops waiting for a founding that has been taken back. Release 0.3.0 could replace the version
// that completes one with a plain change, which then waited for it.
func (t *Tree) dropRevoked(u *unitDir) {
	for _, f := range u.foundings {
		if !u.awaits(f) || !t.isRevoked(f) {
			continue
		}
		for _, text := range u.parkedStamps() {
			p := u.parked[text]
			if p.stamp.Role == unit.Part && p.stamp.Line.End() == f.line.End() &&
				!slices.ContainsFunc(slices.Collect(t.Each(p.entering)), func(v *Version) bool { return !v.isBasis() }) {
				u.unpark(text)
				t.unpack(u, p, false)
			}
		}
	}
}

// spentBasis returns the notes to strike once release 0.3.0 has made a unit plain again, here or by a restore.
func (t *Tree) spentBasis(u *unitDir) causal.Set {
	if u.by.author == t.hooks.Self && !u.active() || t.isRestoredPlain(u) {
		return t.basisLeft(u)
	}
	return nil
}

func (t *Tree) basisLeft(u *unitDir) (notes causal.Set) {
	for _, f := range u.foundings {
		notes.AddAll(f.notes.Intersect(t.Shown))
	}
	return notes
}
