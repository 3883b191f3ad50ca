package folder

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
)

// A file with several names, from format 2 or 3, is split: each name gets a file of its own, made of
// carriers. Any number of devices may do that apart, since they write twins, and a change to one
// name cuts the twins that are yet to come. The owner splits all that it can before any other change.

const forebearsTag Tag = 26

// splitID is the id of the file that one of a file's names becomes.
func splitID(of FileID, name Link) FileID {
	id := sha256.Sum256(appendLink(of[:], name))
	return FileID(id[:])
}

// splitPlace is where a version is carried under one name. Its line starts as the version's id does.
func splitPlace(id VersionID, name Link) Cut {
	hash := name.hash()
	return Cut{[16]byte(slices.Concat(id[:8], hash[:])), 1}
}

// isSplit reports whether m carries a version under one of its names.
func (m *Meta) isSplit() bool {
	o := m.carried()
	return o != nil && [8]byte(o.Place.Line[:]) == [8]byte(o.ID[:])
}

// splitCarrier returns m, which describes v under one name, as a carrier.
func splitCarrier(v *Version, m Meta) Meta {
	m = carrier(v, m)
	o := m.Extra.Origin
	o.Place, o.Stand = splitPlace(o.ID, m.link()), new(v.stand())
	if v.isSplit() { // A late link has reached it. The cut of v must spare its successor.
		o.Place.N += v.carried().Place.N
	}
	return m
}

// Unsplit returns the files that may have several names, now or in their history.
func (t *Tree) Unsplit() []FileID {
	if len(t.unsplit) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(t.unsplit), func(a, b FileID) int { return bytes.Compare(a[:], b[:]) })
}

// HasUnsplit reports whether there are any.
func (t *Tree) HasUnsplit() bool { return len(t.unsplit) > 0 }

// saveUnsplit keeps that list in a row, which an index of an older format lacks.
func (t *Tree) saveUnsplit() {
	row := slices.Clone(nothing)
	for _, id := range t.Unsplit() {
		row = append(row, id[:]...)
	}
	if t.order > 0 && !bytes.Equal(row, t.rows.Get(string(unsplitRow))) {
		t.rows.Put(string(unsplitRow), row)
	}
}

func (t *Tree) loadUnsplit() {
	if row := t.rows.Get(string(unsplitRow)); row != nil {
		for id := range slices.Chunk(row[1:], len(FileID{})) {
			t.unsplit[FileID(id)] = true
		}
		return
	}
	for v := range t.Each(t.Shown.Union(t.Past)) {
		t.noteOldNames(v)
	}
	for _, oldRows := range [...]string{"u", "U"} { // They listed deleted names.
		for k := range t.rows.Scan(oldRows, "") {
			t.rows.Delete(k)
		}
	}
}

// noteOldNames is called with each version that takes effect.
func (t *Tree) noteOldNames(v *Version) {
	if hasOldNames(v) {
		t.unsplit[v.File] = true
	}
}

// Split has write make, as one change and in order, the drafts that split a file. ready says whether a
// version's content is here or synced. If the file's is not, Split does nothing, and the file stays Unsplit.
func (t *Tree) Split(id FileID, ready func(*Version) bool, write func([]Draft) error) error {
	h := t.headsOf(id)
	if t.backlog.object[object{id: id}] != nil {
		return nil
	}
	var current []Draft
	if h.unsplit() {
		if slices.ContainsFunc(h.bodies(), func(v *Version) bool { return !ready(v) }) {
			return nil
		}
		current = t.splitHeads(h)
	}
	drafts := append(t.splitPast(id, h, ready), current...)
	for i := range drafts {
		drafts[i].Firm = true
	}
	err := write(drafts)
	if err == nil {
		delete(t.unsplit, id)
	}
	return err
}

// ChangesUnsplit reports whether some drafts, which were planned for one name, would affect others.
func (t *Tree) ChangesUnsplit(drafts []Draft) bool {
	unsplit := func(d causal.Dot) bool {
		v := t.Get(d)
		return v != nil && t.unsplit[v.File] && t.Shown.Has(d) && t.headsOf(v.File).unsplit()
	}
	return len(t.unsplit) > 0 && slices.ContainsFunc(drafts, func(d Draft) bool {
		return slices.ContainsFunc(d.Needs, unsplit) ||
			slices.ContainsFunc(d.Replaces, func(ref causal.Ref) bool { return unsplit(ref.Dot) })
	})
}

// splitHeads carries each side of a file under each name. The last carrier replaces the heads. It has the
// first name, under which history files those.
func (t *Tree) splitHeads(h heads) []Draft {
	p := Plan{intent: causal.Intent{Cause: causal.BySplit}}
	names := h.names()
	for i, name := range slices.Backward(names) {
		sides := new(slot).addParts(nil, h, name)
		slices.SortFunc(sides, partOrder)
		for j, side := range slices.Backward(sides) {
			m := splitCarrier(side.bodies[0], side.meta)
			m.Extra.Origin.Stand.Time = side.face.stand().Time
			m.SetField(forebearsTag, t.forebears(side.bodies[0]))
			m.SetField(giversTag, giversOf(&side, names))
			var victims heads
			if i+j == 0 {
				victims = h
			}
			p.draft(&m, victims)
		}
	}
	if p.Drafts == nil { // A thief has given further names to a deletion.
		p.strike(h)
	}
	return p.Drafts
}

// onlySplits reports whether v is the carrier with which a split has replaced a file's heads, and every
// name and side of those has been carried. Any device may have written it, and it changes nothing.
func (t *Tree) onlySplits(v *Version) bool {
	if v == nil || v.Intent.Cause != causal.BySplit || !v.isSplit() || len(v.Replaces) == 0 || len(v.Replaces) > t.crowd {
		return false
	}
	var h heads
	for _, ref := range v.Replaces {
		old := t.Named(ref)
		if old == nil || !old.Kind.hasBody() || h != nil && old.File != h[0].File {
			return false
		}
		h = append(h, old)
	}
	isOne := false
	for _, name := range h.names() {
		for _, side := range new(slot).addParts(nil, h, name) {
			if m := splitCarrier(side.bodies[0], side.meta); !t.HasHad(m.carried().Place) {
				return false
			}
			isOne = isOne || alike(&side.meta, &v.Meta)
		}
	}
	return isOne
}

// forebears lists the starts of the ids of the versions that v has replaced, as far as they are known.
func (t *Tree) forebears(v *Version) string {
	var list []byte
	for old := range t.Each(t.replacedBy([]*Version{v})) {
		id, _, _ := old.Byline()
		list = append(list, id[:8]...)
	}
	return string(list)
}

// splitLater returns the strike of v, one of the heads h, if it carries a version that another's has replaced.
// A device that had yet to upgrade has then edited the file after another had split it.
func (t *Tree) splitLater(v *Version, h heads) []Draft {
	if !v.isSplit() || len(h) >= t.crowd {
		return nil
	}
	for _, later := range h {
		for id := range slices.Chunk([]byte(later.Field(forebearsTag)), 8) {
			if later.isSplit() && bytes.Equal(id, v.carried().ID[:8]) && later.carried().Time > v.carried().Time {
				// Whoever wrote the later one answers for the strike.
				d := Draft{Needs: []causal.Dot{later.Dot}, Repeats: later.Repeated()}
				d.replace(heads{v})
				return []Draft{d}
			}
		}
	}
	return nil
}

// splitPast carries a file's past edits into the history of its other names, along with the deletion of any
// name that it has lost.
func (t *Tree) splitPast(id FileID, h heads, ready func(*Version) bool) (drafts []Draft) {
	later := map[Link]bool{}
	for _, name := range h.names() {
		later[name] = true
	}
	past, filed := t.pastOf(object{id: id}), map[Link]bool{}
	for _, v := range past {
		filed[v.at] = true
	}
	var next *Version
	for _, v := range slices.Backward(t.byAge(slices.Concat(h, past))) {
		for _, name := range v.Names() {
			by, kept := v.endUnder(name, next, later[name])
			later[name] = true
			if !kept || filed[name] && !by.Deleted || !ready(v) {
				continue
			}
			m := v.Meta
			m.File, m.Rank = splitID(id, name), v.oldRank(name)
			m.setName(name)
			m = splitCarrier(v, m)
			o := m.Extra.Origin
			if filed[name] { // That name's history has v itself, and lists an id once.
				o.ID = sha256.Sum256(o.ID[:])
				o.Place = splitPlace(o.ID, name)
			}
			o.Went, o.By = v.went, Removal{Authors: by.Authors, Time: by.Time, Deleted: by.Deleted}
			if o.Went == 0 {
				o.Went = t.now
			}
			if by.Deleted {
				o.Grave = (&Version{at: name, by: by}).deletion("").ID
			}
			if !t.Knows(o) && len(by.Authors) <= causal.MaxRepeaters {
				drafts = append(drafts, Draft{Meta: m})
			}
		}
		next = v
	}
	slices.Reverse(drafts)
	return drafts
}

// endUnder says what ended v under one of its names, if that name's history needs a copy of v. next is the
// file's next version, or nil. later says that some later one has the name.
func (v *Version) endUnder(name Link, next *Version, later bool) (by Removal, kept bool) {
	further := len(v.extra().Old.Further)
	switch {
	case further == 0:
		return by, false
	case later || next == nil || v.by.Deleted || len(next.extra().Old.Further) >= further:
		return v.by, v.went != 0 && name != v.at && (v.Role == Edit || v.by.Deleted && !later)
	}
	by = next.removal(v.Ref(), v)
	by.Deleted = true
	// Programs rename a temporary file by a link and an unlink.
	renamed := v.Role == Move && name == v.link() && time.Duration(next.Time-v.Time) < time.Second
	return by, !renamed
}

// A full disk can put a split off until its unit has been adopted. That unit has the same state before and after.

// unsplitMembers is membersOf for a file that has several names.
func unsplitMembers(h heads) (members []member) {
	for _, name := range h.names() {
		for _, side := range dropLooks(new(slot).addParts(nil, h, name)) {
			members = append(members, member{meta: side.meta, from: side.bodies[0]})
		}
	}
	return members
}

// splitsShown reports whether v only carries what its name shows already.
func (t *Tree) splitsShown(v *Version) bool {
	return v.isSplit() && slices.ContainsFunc(t.claimed(t.claims(key(nameRows, v.Parent[:], v.Name))), func(shown *Version) bool {
		id, _, _ := shown.Byline()
		return id == v.carried().ID
	})
}
