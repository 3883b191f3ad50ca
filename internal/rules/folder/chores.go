package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// Changes made apart can leave versions that do nothing, or a directory that only
// its children keep. The Tree notes them, and its owner writes the changes that
// tidy up. Any number of devices may do so at once, to the same effect.

// Duplicate is two versions of one name whose sums are equal, but whose content
// is stored twice.
type Duplicate struct{ Keep, Drop causal.Dot }

// noted has the duplicates that the owner has yet to compare.
type noted struct{ duplicates []Duplicate }

// noteChores is called with a file's or a directory's new heads.
func (t *Tree) noteChores(h heads) {
	bodies := h.bodies()
	for _, v := range h {
		if v.Role == Touch && bodies == nil || rescues(v, bodies) || len(h) > 1 && v.carried() != nil {
			t.chores.Add(v.Dot)
		}
	}
}

// noteRivals is called when several files, or deletions, claim a name.
func (t *Tree) noteRivals(claims []claim) {
	for _, c := range claims {
		if c.hold && !t.chores.Has(c.dot) {
			t.chores.Add(c.dot)
		}
	}
}

// noteDuplicates is called with a file of the view, whose parts may lie in
// directories that have merged. Carriers are left alone: one that is struck with no
// cut can return, and two devices might each cut a different one.
func (t *naming) noteDuplicates(f file) {
	var edits []*Version
	for _, p := range f.parts {
		for _, v := range p.bodies {
			if v.Role == Edit && v.Content.Stored() && v.link() == p.at && v.carried() == nil {
				edits = append(edits, v)
			}
		}
	}
	slices.SortFunc(edits, func(a, b *Version) int { return a.Compare(b.Dot) })
	recent := map[Duplicate]bool{}
	for _, d := range t.duplicates[max(0, len(t.duplicates)-len(edits)):] {
		recent[d] = true
	}
	for _, v := range edits {
		if d := (Duplicate{edits[0].Dot, v.Dot}); v.Content != edits[0].Content && !recent[d] {
			t.duplicates = append(t.duplicates, d)
		}
	}
}

// noteUnnamed is called with a carrier that has been replaced. If no header names it,
// one must: a device that gets only its stub could not tell, and would wait for it.
func (t *Tree) noteUnnamed(v *Version) {
	if by := t.Get(v.by.Dot); v.recalled() || by != nil && by.Kind == Cuts {
		t.unnamed.Add(v.Dot)
	}
}

// strikeUnnamed returns a strike of some of those carriers. It follows their cuts, so
// that everywhere a cut's author answers for it.
func (t *Tree) strikeUnnamed() []Draft {
	var d Draft
	for _, dot := range t.unnamed.Take(choresAtOnce) {
		if v := t.Get(dot); t.unnamed.Remove(dot) && v != nil && t.Replaced(dot) && !t.forgotten(dot) {
			if d.Replaces = append(d.Replaces, v.Ref()); !v.recalled() && t.Shown.Has(v.by.Dot) && !slices.Contains(d.Needs, v.by.Dot) {
				d.Needs = append(d.Needs, v.by.Dot)
			}
		}
	}
	if d.Replaces == nil {
		return nil
	}
	return []Draft{d}
}

func (t *placing) noteRevival(d *dir) {
	if t.needsRevival(d) {
		t.revivable = append(t.revivable, d)
	}
	if d.broken {
		if parent, _ := t.wanted(d); parent != d && t.needsRevival(parent) {
			t.revivable = append(t.revivable, parent)
		}
	}
}

// needsRevival reports whether a deleted directory must be written again. That is so
// if it has children, or would but for a broken cycle: a device that has no history
// could not tell its name.
func (t *placing) needsRevival(d *dir) bool {
	if d.exists() || d.ghost == nil {
		return false
	}
	if u, _ := t.locate(d.id, ""); u != nil && u.ended { // It would come back in another device's state.
		return false
	}
	b := t.brokenChild(d)
	return b != nil && b.visible() || d.visible()
}

// brokenChild returns the directory that would be in d, had it not broken a cycle.
func (t *placing) brokenChild(d *dir) *dir {
	if b := d.breaker(); b != nil {
		if parent, _ := t.wanted(b); parent == d {
			return b
		}
	}
	return nil
}

// HasChores reports whether Chores may return drafts. They wait for any backlog.
func (t *Tree) HasChores() bool {
	return len(t.chores)+len(t.unnamed)+len(t.revivable)+len(t.cleared)+btoi(t.splitsDue) > 0 && t.Backlog() == 0
}

// Chores returns some of the drafts that tidy up, and takes them as done.
func (t *Tree) Chores() (drafts []Draft) {
	revived, objects, names := map[*dir]bool{}, map[object]heads{}, map[Link]bool{}
	headsOf := func(v *Version) heads {
		if v.Kind == Dir {
			return t.dirs[v.Dir].heads
		} else if objects[v.object()] == nil {
			objects[v.object()] = t.headsOf(v.File)
		}
		return objects[v.object()]
	}
	empty := func(l Link) bool {
		if _, known := names[l]; !known {
			names[l] = t.slot(t.group(t.dir(l.Parent)), l.Name).files == nil
		}
		return names[l]
	}
	var dropped causal.Set
	for _, d := range t.revivable {
		if !t.needsRevival(d) || revived[d] {
			continue
		}
		notes := t.dropLooksIn(d)
		if revived[d] = true; notes == nil {
			drafts = append(drafts, Draft{Meta: *d.ghost})
		}
		for _, note := range notes {
			if look := note.Replaces[0].Dot; !dropped.Has(look) {
				dropped.Add(look)
				drafts = append(drafts, note)
			}
		}
	}
	t.revivable = nil
	t.reviewSplits()
	var needless Draft
	var holds Plan // A carrier of one is cut, or a late twin would hold the name again.
	for _, dot := range t.chores.Take(choresAtOnce) {
		t.chores.Remove(dot)
		v := t.Get(dot)
		if v != nil && !t.Waiting.Has(dot) {
			drafts = append(drafts, t.strikeCarriers(v)...)
		}
		if v == nil || !t.Shown.Has(dot) || v.IsNote() {
			continue
		} else if again := t.followRename(v); again != nil {
			drafts = append(drafts, again...)
		} else if later := t.splitLater(v, headsOf(v)); later != nil {
			drafts = append(drafts, later...)
		} else if outdated := t.strikeOutdated(v, headsOf(v)); outdated != nil {
			drafts = append(drafts, outdated...)
		} else if v.Kind == Deleted && !LooksLikeCopy(v.Name) && empty(v.link()) {
			holds.strike([]*Version{v})
		} else if t.outlived(v) || v.carried() == nil && headsOf(v).bodies() == nil || t.onlyRepeats(v, headsOf(v)) ||
			t.isSpare(v, headsOf(v)) {
			needless.Replaces = append(needless.Replaces, v.Ref())
		} else if kept := t.keptTwin(v, headsOf(v)); kept != v && !rescues(v, headsOf(v).bodies()) {
			// A device that heard of the strike first would have neither.
			needless.Replaces, needless.Needs = append(needless.Replaces, v.Ref()), append(needless.Needs, kept.Dot)
		}
	}
	if drafts = append(drafts, holds.Drafts...); needless.Replaces != nil {
		drafts = append(drafts, needless)
	}
	return slices.Concat(drafts, t.strikeUnnamed(), t.lateCuts())
}

// KeepChores takes back drafts from Chores that could not be written.
func (t *Tree) KeepChores(drafts []Draft) {
	for i := range drafts {
		if d := t.dirs[drafts[i].Dir]; d != nil && drafts[i].Kind == Dir {
			t.revivable = append(t.revivable, d)
		}
		for _, ref := range drafts[i].Replaces {
			if t.Shown.Has(ref.Dot) {
				t.chores.Add(ref.Dot)
			} else {
				t.unnamed.Add(ref.Dot)
			}
		}
	}
}

// keptTwin returns the lowest of v and its twins. They show as one, so those in a crowd can all stay.
// So do those with givers, since the one that is kept might prove a spare.
func (t *Tree) keptTwin(v *Version, h heads) *Version {
	kept := v
	if len(h) < t.crowd {
		for _, twin := range h {
			if _, given := twin.givers(); !given && twin.Compare(kept.Dot) < 0 && twins(&twin.Meta, &v.Meta) {
				kept = twin
			}
		}
	}
	return kept
}

// TakeDuplicates returns the duplicates that have been noted, for the caller to
// compare. It hands back with KeepDuplicates those that it cannot compare yet.
func (n *noted) TakeDuplicates() (found []Duplicate) {
	found, n.duplicates = n.duplicates, nil
	return found
}

// KeepDuplicates notes duplicates again.
func (n *noted) KeepDuplicates(later []Duplicate) { n.duplicates = append(n.duplicates, later...) }

// Redundant reports whether nobody would see a change if drop were replaced, given
// that its bytes are keep's.
func (t *naming) Redundant(keep, drop *Version) bool {
	plain := func(v *Version) bool {
		return t.Shown.Has(v.Dot) && !v.Superseded && !hasOldNames(v) &&
			!slices.ContainsFunc(t.headsOf(v.File), func(h *Version) bool { return h.Role != Edit || h.Moves != v.Moves })
	}
	return plain(keep) && plain(drop) && keep.Name == drop.Name && keep.Rank >= drop.Rank &&
		t.group(t.dirs[keep.Parent])[0] == t.group(t.dirs[drop.Parent])[0] &&
		Attrs{Mode: &keep.Mode, Xattrs: orEmpty(keep.Xattrs())}.Describe(&drop.Meta)
}

func orEmpty(xattrs map[string][]byte) map[string][]byte {
	if xattrs == nil {
		return map[string][]byte{}
	}
	return xattrs
}

// choresAtOnce is how many versions one call of Chores looks at.
const choresAtOnce = 32

// strikeSize is how many versions one strike replaces.
const strikeSize = 512

// Strikes returns the drafts that replace versions with nothing.
func Strikes(refs []causal.Ref) (drafts []Draft) {
	for part := range slices.Chunk(refs, strikeSize) {
		drafts = append(drafts, Draft{Replaces: part})
	}
	return drafts
}

// Waivers returns the drafts that say that nothing need wait for some lost saves.
func Waivers(refs []causal.Ref) []Draft {
	drafts := Strikes(refs)
	for i := range drafts {
		drafts[i].GivesUp = true
	}
	return drafts
}

// Prune drops the deleted directories of which history has nothing left, and which no waiting
// version would bring back. It calls pause, which may change the Tree, every so often.
func (t *placing) Prune(pause func()) {
	began := t.rows.Touched()
	pace := func() {
		if t.rows.Touched()-began >= StepRows {
			pause()
			began = t.rows.Touched()
		}
	}
	var seen causal.Set
	parents := map[DirID]bool{}
	awaited := func(d *dir) bool {
		for fresh := t.Waiting.Minus(seen); len(fresh) > 0; fresh = t.Waiting.Minus(seen) {
			for v := range t.Each(fresh) {
				for _, l := range v.Names() {
					parents[l.Parent] = true
				}
				pace()
			}
			seen.AddAll(fresh)
		}
		return parents[d.id]
	}
	unused := func(d *dir) bool {
		return d != nil && d != t.root && t.dirs[d.id] == d && len(d.heads)+len(d.subs)+len(d.gone) == 0 && t.brokenChild(d) == nil &&
			(d.unit == nil || len(d.unit.parked) == 0) &&
			!t.hasRows(key(historyRows, d.id[:])) && !t.hasRows(key(nameRows, d.id[:])) && !t.hasRows(key(pastDirRows, d.id[:]))
	}
	for _, d := range t.dirs {
		for unused(d) && !awaited(d) && unused(d) { // It may have changed in a pause.
			parent := d.parent
			t.detach(d)
			delete(t.dirs, d.id)
			t.dropUnit(d)
			t.rows.Delete(key(dirRows, d.id[:]))
			d = parent
		}
		pace()
	}
}
