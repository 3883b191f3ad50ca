package folder

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// An Author is who makes a change, and how.
type Author struct {
	Device circle.DeviceID
	Rand   io.Reader
	// Bulk says that the drafts may reach other devices in any order.
	Bulk bool
}

// A stamping is the work of one call of Stamp.
type stamping struct {
	t *Tree
	Author
	drafts   []Draft
	bases    []Draft // They come first.
	changes  []*unitChange
	dirs     map[DirID]Link // where the drafts put directories
	born     map[DirID]bool
	mixed    map[DirID]bool // as in findMixed
	written  map[DirID]bool // as in reviveParent
	replaced causal.Set
	victims  map[causal.Ref]*Version // those that have been read
	summed   uint64                  // as in sealAfter
	// closing has the notes that complete changes, by the index of the draft that each comes after.
	closing map[int]Draft
}

// named is Named, but reads each version once.
func (s *stamping) named(ref causal.Ref) *Version {
	if s.victims[ref] == nil {
		s.victims[ref] = s.t.Named(ref)
	}
	return s.victims[ref]
}

func (t *Tree) newStamping(by Author) *stamping {
	return &stamping{t: t, Author: by, victims: map[causal.Ref]*Version{}, closing: map[int]Draft{}}
}

// all returns the drafts in order. A change is complete before any later draft deletes its source.
func (s *stamping) all() []Draft {
	drafts := slices.Grow(s.bases, len(s.drafts)+len(s.closing))
	for i := range s.drafts {
		drafts = append(drafts, s.drafts[i])
		if note, ok := s.closing[i]; ok {
			drafts = append(drafts, note)
		}
	}
	return drafts
}

// A unitChange is what the drafts do to one unit.
type unitChange struct {
	*unitDir
	drafts []int
	// real is set unless they are all looks.
	real bool
}

// Stamp returns the drafts of a change, ready to be written if some are in units. It keeps their
// order, and marks as Added those that it adds.
func (t *Tree) Stamp(drafts []Draft, by Author) ([]Draft, error) {
	born := t.bornUnits(drafts)
	if len(t.units.all)+len(born) == 0 && !slices.ContainsFunc(drafts, func(d Draft) bool { return t.foundedBy(&d) != nil }) {
		return drafts, nil
	}
	s := t.newStamping(by)
	s.born, s.drafts, s.written = born, make([]Draft, 0, len(drafts)), map[DirID]bool{}
	for i := range drafts {
		if drafts[i].Kind == Dir && drafts[i].Role != Touch {
			s.written[drafts[i].Dir] = true
		}
		for _, ref := range drafts[i].Replaces {
			s.replaced.Add(ref.Dot)
		}
	}
	for _, d := range drafts {
		s.keepCopyNames(&d)
		switch {
		case d.stamped, d.Kind == Cuts, d.Carries(), d.GivesUp, d.IsStrike() && len(d.Replaces) == 0:
			s.add(d, nil, false)
		case d.IsStrike():
			s.addStrike(d)
		default:
			s.addVersion(d)
		}
	}
	s.mixed = s.findMixed()
	for _, c := range s.changes {
		if err := s.finish(c); err != nil {
			return nil, fmt.Errorf("choosing a tag: %w", err)
		}
	}
	s.drafts = s.all()
	for i := range s.drafts {
		if s.drafts[i].Added {
			s.drafts[i].Intent = drafts[0].Intent
		}
	}
	return s.drafts, nil
}

// add appends a draft, which is in u unless that is nil.
func (s *stamping) add(d Draft, u *unitDir, changes bool) {
	if s.drafts = append(s.drafts, d); u == nil {
		return
	}
	i := slices.IndexFunc(s.changes, func(c *unitChange) bool { return c.unitDir == u })
	if i < 0 {
		i, s.changes = len(s.changes), append(s.changes, &unitChange{unitDir: u})
	}
	c := s.changes[i]
	c.drafts, c.real = append(c.drafts, len(s.drafts)-1), c.real || changes
}

func (s *stamping) addVersion(d Draft) {
	t := s.t
	d.SetField(stampTag, "")
	d.SetField(sealTag, "")
	at := d.link()
	for depth := 0; s.dirs[at.Parent].Name != "" && depth < MaxDepth; depth++ {
		above := s.dirs[at.Parent]
		if known := t.dirs[at.Parent]; known != nil && known.unit.active() {
			break
		}
		at = Link{above.Parent, above.Name + "/" + at.Name}
	}
	u, use := t.locate(at.Parent, at.Name)
	if d.Kind == Dir {
		if s.dirs == nil {
			s.dirs = map[DirID]Link{}
		}
		s.dirs[d.Dir] = d.link()
	}
	if u == nil {
		u = s.bornAround(&d)
	}
	if u == nil {
		u = s.revivedBy(&d)
	}
	if u == nil {
		s.addOutside(d)
		return
	}
	look := s.isLook(&d, use)
	if d.Kind.hasBody() && d.Role != Touch && use.Look {
		s.replaceRivals(&d)
	}
	if !look {
		s.reviveParent(&d, u)
	}
	s.add(d, u, !look)
}

// reviveParent makes it a part of the change to bring back the deleted directory of u in which a draft puts something.
// A chore would do so after the seal, and outside any state.
func (s *stamping) reviveParent(d *Draft, u *unitDir) {
	in := s.t.dirs[d.Parent]
	if d.Role == Touch || d.Kind == Deleted || in == nil || in.exists() || in.ghost == nil || s.written[in.id] {
		return
	}
	if around, _ := s.t.locate(in.ghost.Parent, ""); around == u {
		s.written[in.id] = true
		s.addVersion(Draft{Meta: *in.ghost, Added: true})
	}
}

// revivedBy returns the deleted unit whose own directory a restore or an undo brings back with d, or nil. d is then a
// part of the unit's change. It is made to name an earlier version, or it would pass for the unit's first.
func (s *stamping) revivedBy(d *Draft) *unitDir {
	u := s.t.stampedAt(d.Dir)
	if d.Kind != Dir || d.Role != Edit || d.Intent.Cause == causal.ByUser || u == nil || !u.seal.Deleted || u.ended || u.top.visible() {
		return nil
	}
	if past := s.t.pastOf(d.object()); len(d.Replaces) == 0 && len(past) > 0 {
		d.replace(heads{s.t.newest(past)})
	}
	if len(d.Replaces) == 0 {
		return nil
	}
	return u
}

// addOutside adds a draft that is in no unit. If it makes one, that gets its first state. Otherwise it would
// merge with another of its name until its next change.
func (s *stamping) addOutside(d Draft) {
	switch top := cmp.Or(s.t.foundedBy(&d), s.t.keptBy(&d)); {
	case top == nil:
		s.add(d, s.source(&d), true)
	case top.id == d.Parent:
		s.add(d, s.t.unitIn(top), true)
	default:
		s.add(d, nil, false)
		note := Draft{Meta: noteOf(top.id), Added: true}
		s.replaceRivals(&note)
		s.add(note, s.t.unitIn(top), true)
	}
}

// keptBy returns the conflict copy of a unit that a draft renames, or nil. That is how a side is chosen, so
// it counts as a change, and outlives another device's choice to delete that side.
func (t *naming) keptBy(d *Draft) *dir {
	if top := t.dirs[d.Dir]; d.Kind == Dir && d.Role == Edit && top != nil && !top.isPlain() && LooksLikeCopy(top.name) {
		return top
	}
	return nil
}

// foundedBy returns the directory that a draft makes a unit, by its last marker or by a new name, or else nil.
func (t *naming) foundedBy(d *Draft) *dir {
	isDir := d.Kind == Dir
	if d.Role == Touch || !isDir && !d.Kind.hasBody() {
		return nil
	}
	var top *dir
	if isDir && unit.Named(d.Name) != unit.None {
		top = t.dirs[d.Dir]
	} else if in := t.dirs[d.Parent]; in != nil && unit.IsMarker(d.Name, isDir) {
		has := func(m unit.Marker) bool { return m.Matches(d.Name, isDir) || t.hasMarker(in.self[:], m) }
		if unit.KindOf("", has) != unit.None {
			top = in
		}
	}
	if top == nil || top == t.root || !top.exists() || top.unit.active() {
		return nil
	}
	return top
}

// source returns the unit out of which a draft moves something, or nil.
func (s *stamping) source(d *Draft) *unitDir {
	var before []*Version
	if d.Role == Move {
		before = s.t.headsOf(d.File)
	}
	for _, ref := range d.Replaces {
		before = append(before, s.t.Named(ref))
	}
	for _, old := range before {
		if old == nil || old.Parent == d.Parent || !s.t.inView(old.Dot) {
			continue
		}
		if u := s.t.unitOf(old); u != nil && u.top.id != old.Dir {
			return u
		}
	}
	return nil
}

// isLook reports whether a draft says nothing new: it sets only a time, or is what a look leaves.
func (s *stamping) isLook(d *Draft, use unit.Use) bool {
	if d.Role == Touch {
		h := s.t.headsOf(d.File)
		if d.Kind == Dir {
			h = s.t.dir(d.Dir).heads
		}
		return len(h) > 0 && h.most(touches).Touches == d.Touches
	}
	if !use.Look || d.Kind != File || d.Role != Edit {
		return false
	}
	files := s.t.slot(s.t.group(s.t.dir(d.Parent)), d.Name).files
	return files != nil && d.meansSame(&files[0].parts[0].meta) &&
		!slices.ContainsFunc(d.Replaces, func(ref causal.Ref) bool {
			old := s.t.Named(ref)
			return old != nil && old.Kind != Stub && old.Name != d.Name && (old.File != d.File || old.Role != Touch)
		})
}

// replaceRivals has a draft replace all else that claims its name.
func (s *stamping) replaceRivals(d *Draft) {
	for _, dir := range s.t.group(s.t.dir(d.Parent)) {
		for _, v := range s.t.claimed(s.t.claims(key(nameRows, dir.id[:], d.Name))) {
			if !s.replaced.Has(v.Dot) && (d.Role == Edit || v.File != d.File) && len(d.Replaces) < 2*strikeSize {
				s.replaced.Add(v.Dot)
				d.Replaces = slices.Clip(d.Replaces)
				d.replace(heads{v})
			}
		}
	}
}

// addStrike gives to a note what a strike replaces in each unit.
func (s *stamping) addStrike(d Draft) {
	var order []*unitDir
	victims := map[*unitDir][]*Version{}
	rest := d
	rest.Replaces, rest.Cuts, rest.gists = nil, nil, nil
	for _, ref := range d.Replaces {
		old := s.named(ref)
		if old == nil || !s.t.inView(ref.Dot) {
			rest.Replaces = append(rest.Replaces, ref)
		} else if u := s.t.unitOf(old); u == nil {
			rest.replace(heads{old})
		} else if victims[u] = append(victims[u], old); len(victims[u]) == 1 {
			order = append(order, u)
		}
	}
	if order == nil {
		s.add(d, nil, false)
		return
	}
	for i, u := range order {
		note := d
		note.Meta, note.Replaces, note.Cuts, note.gists, note.Added = noteOf(u.top.id), nil, nil, nil, i > 0
		note.Unordered = false // It leads to a state, which follows the one before.
		note.replace(victims[u])
		s.replaceRivals(&note)
		s.add(note, u, true)
	}
	if rest.Added = true; rest.Replaces != nil {
		s.add(rest, nil, false)
	}
}

func noteOf(top DirID) Meta {
	return Meta{Kind: Deleted, Parent: top, Name: noteName, File: FileID(top)}
}

// keepCopyNames makes real the names of a unit's conflict copies, if a draft moves or deletes it.
// Otherwise one would slip into its place, which only an undo means it to.
func (s *stamping) keepCopyNames(d *Draft) {
	for i := 0; i < len(d.Replaces) && s.t.units.copies > 0 && d.Role == Edit && d.Intent.Cause != causal.ByUndo; i++ {
		old := s.t.Named(d.Replaces[i])
		if old == nil || old.Kind != Dir || old.Role != Edit {
			continue
		}
		u := s.t.dir(old.Dir).unit
		if u == nil || u.alias != "" {
			continue
		}
		for _, rival := range u.rivals {
			if h := rival.top.heads; len(h) > 0 && !s.replaced.Has(h[0].Dot) {
				named := Draft{Meta: rival.top.meta(), Added: true}
				named.SetField(stampTag, "")
				named.replace(h)
				s.replaced.Add(h[0].Dot)
				outer, _ := s.t.locate(named.Parent, "")
				s.add(named, outer, true)
			}
		}
	}
}

// finish stamps the drafts of one unit.
func (s *stamping) finish(c *unitChange) error {
	stamp, seal := c.tip, c.seal
	stamp.Role, stamp.Size = unit.Look, 0
	inParts := s.Bulk || s.fillsDir(c)
	if c.real {
		tag, err := s.tagFor(c.unitDir, inParts)
		if err != nil {
			return err
		}
		stamp.Role, stamp.Line = unit.Change, stamp.Line.Next(s.t.life().Writer(s.Device, stamp.Unit), tag)
		if line := s.afterFold(c); line != nil && !inParts {
			stamp.Line = line
		}
		if c.ended {
			stamp.Family, stamp.Copies = c.nextFamily(), 0
		}
		if s.restateLooks(c); !s.born[c.top.id] && c.needsBasis() {
			basis := View{t: s.t}.versionsIn(c.top.self[:])
			s.bases, seal = append(s.bases, s.t.basisNotes(c.unitDir, basis, stamp)...), s.firstSeal(c, basis)
		} else {
			seal = s.sealAfter(c)
		}
	}
	c.writing = stamp.Encode()
	var follows []causal.Dot
	if c.last != (causal.Dot{}) && !s.t.Waiting.Has(c.last) {
		follows = []causal.Dot{c.last}
	}
	if c.real && c.seal.Deleted {
		follows = append(follows, s.looksLeftIn(c)...)
	}
	last := c.drafts[len(c.drafts)-1]
	if c.real && (inParts || s.born[c.top.id]) {
		note := Draft{Meta: noteOf(c.top.id), Follows: follows, Added: true}
		s.replaceRivals(&note)
		note.SetField(stampTag, c.writing)
		note.SetField(sealTag, seal.Encode(&stamp))
		s.closing[last], stamp.Role, seal = note, unit.Part, unit.Seal{}
	}
	if follows != nil && (!c.real || !s.Bulk) {
		s.drafts[c.drafts[0]].Follows = follows
	}
	text, unsummed := stamp.Encode(), unit.Seal{Lasts: seal.Lasts, Deleted: seal.Deleted}.Encode(&stamp)
	for _, i := range c.drafts {
		s.drafts[i].SetField(stampTag, text)
		s.drafts[i].SetField(sealTag, unsummed)
	}
	s.drafts[last].SetField(sealTag, seal.Encode(&stamp))
	return nil
}

func (t *records) life() unit.Life {
	if t.hooks.Life == nil {
		return 0
	}
	return t.hooks.Life()
}

// fillsDir reports whether a change brings a directory into a unit along with its entries, as a move does.
// Peers would otherwise show it entry by entry.
func (s *stamping) fillsDir(c *unitChange) bool {
	return !s.born[c.top.id] && slices.ContainsFunc(c.drafts, func(i int) bool { return s.t.dirs[s.drafts[i].Parent] == nil })
}

// tagFor returns the tag of this run. A change in parts has its own, since it may never be completed.
func (s *stamping) tagFor(u *unitDir, inParts bool) (tag [6]byte, err error) {
	if !inParts && u.tag != tag {
		return u.tag, nil
	}
	if _, err = io.ReadFull(s.Rand, tag[:]); err == nil && !inParts {
		u.tag = tag
	}
	return tag, err
}

// restateLooks makes this device's looks a part of the next state. A program may write such a file
// first, and only then the one that shows that it means a change. One whose content is not here would wait
// for that, out of sight of the next save, and then come back as its rival.
func (s *stamping) restateLooks(c *unitChange) {
	for _, dot := range c.looks {
		if v := s.t.Get(dot); v != nil && v.Author == s.Device && s.t.inView(dot) && !s.replaced.Has(dot) && !s.t.lacksContent(v) {
			if len(s.t.headsOf(v.File).bodies()) == 1 || s.t.slot(s.t.group(s.t.dir(v.Parent)), v.Name).has(v) {
				s.add(Draft{Meta: v.Meta, Replaces: []causal.Ref{v.Ref()}, Added: true}, c.unitDir, true)
			}
		}
	}
}

// looksLeftIn returns the looks that have outlived a unit's deletion, and that its next state keeps.
// No earlier version stands in for one on a device that has yet to get it.
func (s *stamping) looksLeftIn(c *unitChange) (looks []causal.Dot) {
	if !s.t.hasOnlyLooks(c.top) {
		return nil
	}
	for _, v := range (View{t: s.t}).versionsIn(c.top.self[:]) {
		if v.isLook() && v.Role == Edit && !s.replaced.Has(v.Dot) && !s.t.lacksContent(v) {
			looks = append(looks, v.Dot)
		}
	}
	return looks
}

func (s slot) has(v *Version) bool {
	return s.files != nil && s.files[0].parts[0].meta.body() == v.body()
}
