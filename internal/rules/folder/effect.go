package folder

import (
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// removed is a shown version, and what replaces it.
type removed struct {
	*Version
	by Removal
}

// expected returns what replaced v before it arrived, if anything did.
func (t *lineage) expected(v *Version) (by Removal, ok bool) {
	if by, ok = t.takeExpected(v.Ref()); ok {
		if t.Waiting.Has(by.Dot) { // It takes v's place only once it takes effect.
			by, ok, v.Superseded = Removal{}, false, true
		} else if next := t.Get(by.Dot); next != nil && next.isEcho() && v.isEcho() {
			by.echo = next.original() == v.original()
		}
	}
	if o := v.carried(); v.recalled() {
		return o.By, true
	} else if o != nil && !ok {
		by, ok = t.cutBy(o.Place)
	}
	return by, ok || t.forgotten(v.Dot)
}

// takeExpected returns, and forgets, what was noted as replacing a version.
func (t *records) takeExpected(ref causal.Ref) (by Removal, ok bool) {
	b := t.rows.Get(expectedKey(ref))
	if b == nil {
		return by, false
	}
	t.rows.Delete(expectedKey(ref))
	return readRemoval(compact.NewReader(b)), true
}

func (t *records) doomed(d causal.Dot) bool { return t.hooks.Doomed != nil && t.hooks.Doomed(d) }

func (t *records) covered(d causal.Dot) bool { return t.hooks.Covered != nil && t.hooks.Covered(d) }

func (t *records) forgotten(d causal.Dot) bool {
	return t.hooks.Forgotten != nil && t.hooks.Forgotten(d)
}

// victim returns a version that by replaces. If that is not here, it is replaced
// as it arrives. A forgotten one may yet come as history, which must tell what replaced it.
func (t *lineage) victim(ref causal.Ref, by *Version) *Version {
	v := t.Named(ref)
	if v != nil {
		return v
	}
	// An echo leaves the blame where it is, unless that is with a version which has had no effect.
	removal, noted := by.removal(ref, nil), t.rows.Get(expectedKey(ref))
	if !removal.echo || noted == nil || t.Waiting.Has(readRemoval(compact.NewReader(noted)).Dot) {
		t.rows.Put(expectedKey(ref), appendRemoval(nil, removal))
	}
	return nil
}

// takeEffect replaces what v replaces, and what the waiting ones among those do
// in turn. v enters the view, unless it is a strike or has been replaced by gone.
func (t *Tree) takeEffect(v *Version, gone *Removal) {
	t.news.note(v)
	t.noteOldNames(v)
	if _, ok := v.givers(); ok {
		t.rows.Put(key(givenRows, nil, dotKey(v.Dot)), nothing)
	}
	if v.Intent.Cause == causal.BySplit || hasOldNames(v) {
		t.noteSplits()
	}
	var victims []removed
	e := effect{cause: v}
	taken, bareNotes := map[causal.Dot]bool{}, t.bareNotesBefore(v)
	take := func(old, by *Version) {
		if !taken[old.Dot] {
			taken[old.Dot], victims = true, append(victims, removed{old, by.removal(old.Ref(), old)})
		}
	}
	for work := []*Version{v}; len(work) > 0 && !v.GivesUp; work = work[1:] {
		by := work[0]
		t.skipped(by, &e)
		if by.isEcho() {
			t.noteEcho(by)
		}
		for _, ref := range by.Replaces {
			old := t.victim(ref, by)
			if old != nil {
				t.unnamed.Remove(ref.Dot)
			}
			if old != nil && t.Kept.Has(ref.Dot) {
				e.kept = append(e.kept, old)
			}
			if t.noteReplaced(ref, old, by); old != nil && hasOldNames(old) {
				t.noteSplits()
			}
			switch removal := by.removal(ref, old); {
			case old == nil:
			case t.Waiting.Remove(ref.Dot):
				e.overtaken = append(e.overtaken, old.Field(stampTag))
				if bareNotes.Has(old.Dot) {
					old.at.Name = noteName
				}
				t.retire(old, old.link(), removal, by)
				t.notePassing(old)
				t.noteOldNames(old)
				work = append(work, old)
			case t.Shown.Has(ref.Dot) && gone != nil && t.doomed(ref.Dot):
				// v puts nothing in its place, so it stays until the checkpoint's versions show.
				old.Superseded = true
				t.Update(old)
				t.rows.Put(expectedKey(ref), appendRemoval(nil, removal))
			case t.Shown.Has(ref.Dot):
				take(old, by)
			case (old.by.Authors == nil || old.by.echo && !removal.echo) && t.Past.Has(ref.Dot):
				if old.by.Authors == nil && t.leavesBody(v, gone) {
					t.noteOutlived(old)
				}
				t.rows.Delete(historyKey(old))
				t.file(old, old.at, removal, by)
			default:
				t.noteReplacer(old, by.Dot)
				t.NoteOvertaken()
			}
		}
	}
	for _, old := range t.applyCuts(v) {
		take(old, v)
	}
	switch {
	case v.Strike:
		t.noteUndo(v)
		if t.Strikes.Add(v.Dot); v.GivesUp {
			t.Waivers.Add(v.Dot)
		}
		t.Stubs.Add(v.Dot)
		t.Update(v)
		v = nil
	case gone != nil:
		t.retire(v, v.link(), *gone, nil)
		if t.notePassing(v); v.recalled() {
			t.noteRenamed(v)
		}
		v = nil
	}
	t.pass(e, v, victims)
}

// maxReplacers bounds what a version remembers of those that have replaced it.
const maxReplacers = 8

// noteReplacer is called when by replaces a version that has been replaced before.
func (t *lineage) noteReplacer(old *Version, by causal.Dot) {
	if by != old.by.Dot && len(old.alsoBy) < maxReplacers && !slices.Contains(old.alsoBy, by) {
		old.alsoBy = append(old.alsoBy, by)
		t.Update(old)
	}
}

// NoteOvertaken is called when versions may have been replaced elsewhere, of which an upgrade has made copies.
func (t *Tree) NoteOvertaken() {
	t.noteSplits()
	t.units.unreviewed = t.units.unreviewed || slices.ContainsFunc(t.units.watched, (*unitDir).isAsUpgraded)
}

// exchange shows v, which may be nil, in place of the victims. It changes each
// file once, so that none is seen to vanish and return.
func (t *Tree) exchange(v *Version, victims []removed) {
	var order []object
	leaving := map[object][]removed{}
	if v != nil {
		t.noteReturn(v)
		t.enter(v)
		t.noteSuccessor(v)
		order, leaving[v.object()] = append(order, v.object()), nil
	}
	for _, old := range victims {
		o := old.object()
		if _, ok := leaving[o]; !ok {
			order = append(order, o)
		}
		leaving[o] = append(leaving[o], old)
		t.Shown.Remove(old.Dot)
		t.Files.Remove(old.Dot)
	}
	for i, o := range order {
		var entering []*Version
		if i == 0 && v != nil && v.Kind != Cuts {
			entering = []*Version{v}
		}
		at, made := t.change(o, entering)
		for _, old := range leaving[o] {
			if !made || at == (Link{}) && old.InUnit() { // It may have been parked.
				at = old.link()
			}
			if t.Backlog() > 0 {
				t.lingering[old.Dot] = true
			}
			t.retire(old.Version, at, old.by, v)
		}
	}
	if v != nil && t.hooks.Shown != nil {
		t.hooks.Shown(v)
	}
}

func (t *records) enter(v *Version) {
	t.Shown.Add(v.Dot)
	t.noteHeir(v)
	if v.Kind.hasBody() && v.Role == Edit {
		t.Files.Add(v.Dot)
	}
	if v.carried() != nil {
		t.rows.Put(carrierKey(v), nothing)
	}
	t.Update(v)
}

// change brings an object's heads up to date, unless that is put off. It returns the
// name that the object had.
func (t *Tree) change(o object, entering []*Version) (was Link, made bool) {
	if t.putOff(o, entering) {
		return was, false
	} else if o.dir {
		return t.changeDir(t.dir(o.id), entering), true
	}
	old := t.claims(key(fileRows, o.id[:]))
	before := heads(t.claimed(old))
	from := before.names()
	if t.changeFile(o.id, old, before, from, entering); len(from) > 0 {
		was = from[0]
	}
	return was, true
}

// standing returns the heads that are still shown, and those that are entering.
func (t *Tree) standing(before, entering heads) heads {
	after := slices.DeleteFunc(slices.Clone(before), func(h *Version) bool {
		return !t.inView(h.Dot) || len(entering) == 1 && entering[0].Dot == h.Dot // One that was parked may have come again.
	})
	after = append(after, entering...)
	t.noteChores(after)
	return after
}

// changeFile brings a file's rows up to date. They have the claims old, of the heads
// before, under the names from.
func (t *Tree) changeFile(id FileID, old []claim, before heads, from []Link, entering heads) {
	after := t.standing(before, entering)
	t.noteHeads(before, after)
	claims, to, bodies := claimsOf(after), after.names(), after.bodies()
	for _, v := range after {
		if v.Role == Move && v.Kind.hasBody() && bodies[0].Role == Move && t.Shown.Has(v.Dot) { // The Kept are heads too.
			t.Files.Add(v.Dot)
		} else if v.Role == Move {
			t.Files.Remove(v.Dot)
		}
	}
	t.putClaims(key(fileRows, id[:]), claims)
	t.noteInodes(id, before, after)
	t.lastLinked = foundLinks{}
	if after.unsplit() {
		t.unsplit[id] = true
	}
	for _, l := range to {
		t.reclaim(l, id, old, claims)
	}
	for _, l := range from {
		if !slices.Contains(to, l) {
			t.reclaim(l, id, old, nil)
		}
	}
}

func (t *Tree) changeName(l Link, without, with []claim) (after []claim) {
	d, k := t.dir(l.Parent), key(nameRows, l.Parent[:], l.Name)
	before := t.claims(k)
	gone := make(map[claim]bool, len(without))
	for _, c := range without {
		gone[c] = true
	}
	after = append(slices.DeleteFunc(slices.Clone(before), func(c claim) bool { return gone[c] }), with...)
	t.changing(d, l.Name, func() { t.putClaims(k, after) })
	t.noteCopyName(l)
	if delta := min(countFiles(after), 1) - min(countFiles(before), 1); delta != 0 {
		d.names += delta
		t.noteEntry(d, l.Name, false)
		t.touch(d)
		t.relist(d)
	}
	return after
}

func countFiles(claims []claim) (n int) {
	for _, c := range claims {
		if !c.hold {
			n++
		}
	}
	return n
}

// retire makes v past, or a stub if history has no use for it. next is the
// version that is taking effect, if it is at hand.
func (t *Tree) retire(v *Version, at Link, by Removal, next *Version) {
	t.news.noteOf(by.Authors...)
	if v.went, v.by = t.now, by; v.Strike {
		t.Strikes.Add(v.Dot)
	}
	o := v.carried()
	if o != nil {
		t.noteUnnamed(v)
	}
	if o != nil && o.Went > 0 {
		v.came, v.went = min(o.Went, t.now), min(o.Went, t.now)
	} else if o != nil && by.Deleted && (v.Kind != Dir || next == nil || !next.IsNote()) { // A unit's directory stands until the change shows.
		by.Deleted = !t.succeeded(v, at)
	}
	if v.Kind == Stub || v.Kind == Cuts || at == (Link{}) || o != nil && !t.Kept.Has(v.Dot) && t.leaveToTwin(v) {
		t.makeStub(v)
		return
	}
	if o != nil {
		t.rows.Put(carrierKey(v), nothing)
	}
	t.Past.Add(v.Dot)
	if top := t.dirs[v.Parent]; top != nil && v.IsNote() {
		t.units.disturb(top.unit)
	}
	if t.rows.Put(pastKey(v), nothing); v.Role != Edit && v.Content.Stored() {
		t.rows.Put(tweakKey(v), nothing)
	}
	if t.dir(at.Parent); v.Kind == Dir {
		t.haunt(v)
	}
	if k := t.file(v, at, by, next); t.hooks.Retired != nil {
		t.hooks.Retired(v, k)
	}
}

// file enters a past version in the history of a name.
func (t *lineage) file(v *Version, at Link, by Removal, next *Version) Keepsake {
	v.at, v.by = at, by
	k := describe(v, next)
	// An undo's note tells its later runs where it has been, for as long as history has what it took back.
	k.protected = k.protected || v.IsNote() && v.Intent.Cause == causal.ByUndo
	if t.leavesLink(v) {
		k.Cost, k.Guessed = 0, false
	}
	t.Update(v)
	t.rows.Put(historyKey(v), k.encode())
	return k
}

// Expected returns those of some versions, yet to arrive, that something here replaces.
func (t *records) Expected(among causal.Set) (dots causal.Set) {
	for _, part := range among {
		for k := range t.rows.Scan(key(expectedRows, part.Chain[:]), "") {
			dots.Add(lastDot(k[:1+dotKeySize]))
		}
	}
	return dots.Intersect(among)
}

// Outdated reports whether a later version of v's file is waiting for its content.
func (t *records) Outdated(v *Version) bool {
	return v.Superseded || v.Role != Edit && slices.ContainsFunc(t.headsOf(v.File), func(h *Version) bool { return h.Superseded })
}

// Drop removes a version that has been replaced, to make way for another at its dot.
func (t *Tree) Drop(v *Version) {
	t.releaseAny(v)
	t.Expire(v)
	t.Stubs.Remove(v.Dot)
	t.Strikes.Remove(v.Dot)
	t.rows.Delete(versionKey(v.Dot))
}

// Replaced reports whether the version at a dot is known to be past, a stub or forgotten.
func (t *records) Replaced(d causal.Dot) bool {
	return t.Past.Has(d) || t.Stubs.Has(d) || t.forgotten(d) && !t.Shown.Has(d) && !t.Waiting.Has(d)
}
