package folder

import (
	"encoding/binary"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// A device that joins again brings back what the members in reach have never had. One that was
// away may then pass on the original. The carrier is a second file with the same bytes, and would
// be left as a conflict copy once the first is edited. So it goes, as if it had never been needed.

// returns has, for each author, the latest time of the versions that have been brought back. It
// spares nearly every version the search for its carriers.
type returns map[circle.DeviceID]int64

func (t *Tree) loadReturns() {
	for k, b := range t.rows.Scan(string(returnRows), "") {
		t.returns[circle.DeviceID([]byte(k[1:]))] = compact.NewReader(b).Varint()
	}
}

// notePassing is called with a version that is replaced without having been shown. What a user
// does to one that has been shown says nothing of its carriers, which they may have seen too.
func (t *Tree) notePassing(v *Version) {
	if v.carried() == nil && v.by.Authors != nil && !v.by.echo {
		t.noteReturn(v)
	}
}

// leavesBody reports whether v, which is taking effect, shows a file, or gives way to one that does.
func (t *Tree) leavesBody(v *Version, gone *Removal) bool {
	if gone != nil {
		return !gone.Deleted && t.Shown.Has(gone.Dot)
	}
	return v.Kind.hasBody()
}

// noteOutlived is notePassing for a version that came as history, and for those that it has replaced.
// Their carriers have stayed until a successor shows, since that might have been lost.
func (t *Tree) noteOutlived(v *Version) {
	for trail, i := []*Version{v}, 0; len(t.returns) > 0 && i < min(len(trail), maxTrail); i++ {
		if trail[i].carried() == nil {
			t.noteReturn(trail[i])
		}
		for _, ref := range trail[i].Replaces {
			if old := t.Named(ref); old != nil && old.cameLate() {
				trail = append(trail, old)
			}
		}
	}
}

// noteReturn is called with each version that takes effect. A carrier may be waiting again when its original
// comes, for bytes that were thought lost. So its row names the original, whose chore is due when it shows once more.
func (t *Tree) noteReturn(v *Version) {
	o := v.carried()
	if o == nil {
		t.noteOriginal(v)
		return
	}
	if original := t.rows.Get(carrierKey(v)); len(original) == dotKeySize {
		t.chores.Add(lastDot(string(original)))
	}
	if latest, ok := t.returns[o.Author]; (!ok || o.Time > latest) && o.Place == ownPlace(o.ID) {
		t.returns[o.Author] = o.Time
		t.rows.Put(key(returnRows, o.Author[:]), binary.AppendVarint(nil, o.Time))
	}
}

func (t *Tree) noteOriginal(v *Version) {
	if latest, ok := t.returns[v.Author]; !ok || v.Time > latest {
		return
	}
	for _, c := range t.carriers(ownPlace(v.ID)) {
		t.chores.Add(v.Dot)
		t.rows.Put(carrierKey(c), []byte(dotKey(v.Dot)))
	}
}

// A checkpoint may have forgotten the original, so a carrier says which that is: its file, and then its dot.
const originalTag Tag = 27

func originalField(v *Version) string { return string(v.File[:]) + dotKey(v.Dot) }

func (m *Meta) broughtBackFor() (file FileID, dot causal.Dot, ok bool) {
	said := m.Field(originalTag)
	if len(said) != len(file)+dotKeySize || m.carried() == nil {
		return file, dot, false
	}
	return FileID([]byte(said)), lastDot(said), true
}

// noteSuccessor is called with each version that is shown. An edit may have outdated its file's carriers.
func (t *Tree) noteSuccessor(v *Version) {
	if len(t.returns) == 0 || v.Role != Edit {
		return
	}
	file, _, carries := v.broughtBackFor()
	if !carries {
		file = v.File
	}
	k := key(broughtRows, file[:])
	before := t.claims(k)
	after := slices.DeleteFunc(slices.Clone(before), func(c claim) bool { return !t.Shown.Has(c.dot) })
	if carries && len(after) < maxCarriers {
		after = append(after, claim{dot: v.Dot})
	}
	if !slices.Equal(before, after) {
		t.putClaims(k, after)
	}
	for _, c := range after {
		t.chores.Add(c.dot)
	}
}

// strikeOutdated returns the strike of c, if that is an untouched carrier of a version which a checkpoint has
// forgotten, and a later edit of that one's file can be read. If the file has gone, c may be all that is left.
func (t *Tree) strikeOutdated(c *Version, h heads) []Draft {
	file, original, ok := c.broughtBackFor()
	if !ok || !t.forgotten(original) || t.Shown.Has(original) || len(h) > 1 || c.Superseded {
		return nil
	}
	for _, later := range t.headsOf(file) {
		edited := later.Role == Edit && later.Replaces != nil && later.extra().Origin == nil && later.Time > c.carried().Time
		asMoved := later.Moves > c.Moves || later.link() == c.link()
		if edited && asMoved && !t.forgotten(later.Dot) && (t.hooks.Held == nil || t.hooks.Held(later.Dot)) {
			d := Draft{Needs: []causal.Dot{later.Dot}} // A device that heard of the strike first would have neither.
			d.replace(h)
			return []Draft{d}
		}
	}
	return nil
}

// strikeCarriers returns the strikes of the files that only repeat v, which has taken effect. One
// stays if it has been changed since, or has a name that v's file has not had after as many renames.
func (t *Tree) strikeCarriers(v *Version) (drafts []Draft) {
	for _, c := range t.carriers(ownPlace(v.ID)) {
		if !t.Shown.Has(c.Dot) || !c.Kind.hasBody() {
			continue
		}
		h, file := t.headsOf(c.File), t.fileOf(v)
		changed := func(other *Version) bool {
			return other.Superseded || other.body() != c.body() || other.Touches != c.Touches
		}
		own := func(l Link) bool {
			return !slices.ContainsFunc(file, func(had *Version) bool { return had.Moves == c.Moves && slices.Contains(had.Names(), l) })
		}
		if len(h) <= strikeSize && !slices.ContainsFunc(h, changed) && !slices.ContainsFunc(h.names(), own) {
			d := Draft{Needs: []causal.Dot{v.Dot}} // A device that heard of the strike first would have neither.
			d.replace(h)
			drafts = append(drafts, d)
		}
	}
	return drafts
}

// fileOf returns the shown versions of v's file, and some of the past ones. A stub does not say
// which file that is, but what has replaced it may.
func (t *Tree) fileOf(v *Version) []*Version {
	for steps := 0; v != nil && v.Kind == Stub && steps < maxTrail; steps++ {
		v = t.Get(v.by.Dot)
	}
	if v == nil || v.Kind == Stub {
		return nil
	}
	return slices.Concat([]*Version{v}, t.headsOf(v.File), t.firstUnder(v.object().pastPrefix(), maxTrail))
}

// onlyRepeats reports whether v, one of h, is a name that has been brought back, and that keeps
// a file alive which was deleted after the original gave it that name.
func (t *Tree) onlyRepeats(v *Version, h heads) bool {
	o := v.extra().Origin
	return o != nil && o.Stand == nil && len(v.Replaces) == 0 && rescues(v, h.bodies()) &&
		slices.ContainsFunc(t.fileOf(v), func(old *Version) bool { return old.ID == o.ID })
}

// rescues reports whether v is a move that gives its file, which has those bodies, stored bytes.
func rescues(v *Version, bodies []*Version) bool {
	return v.Role == Move && v.Content.Stored() && len(bodies) > 0 && bodies[0].Role == Move
}
