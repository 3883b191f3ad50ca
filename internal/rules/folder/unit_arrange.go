package folder

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"lockbox/internal/rules/unit"
)

// A UnitHold says that programs are at work in a unit, which keeps its name meanwhile.
type UnitHold struct {
	on *unitDir
	// firm says that other devices' changes wait too.
	firm bool
	// lasting says that no other takes its place.
	lasting bool
}

// Hold firmly holds the unit that a directory is or is in. It returns nil if there is none.
func (t *Tree) Hold(dir DirID) *UnitHold { return t.holdWith(dir, &UnitHold{firm: true}) }

// HoldName is Hold, but only keeps the unit's name.
func (t *Tree) HoldName(dir DirID) *UnitHold { return t.holdWith(dir, &UnitHold{lasting: true}) }

func (t *Tree) holdWith(dir DirID, h *UnitHold) *UnitHold {
	u, _ := t.locate(t.forwarded(dir), "")
	if u == nil {
		return nil
	}
	u.take(h)
	t.units.disturb(u)
	return h
}

// busy reports whether u is firmly held.
func (u *unitDir) busy() bool {
	for h := range u.holds {
		if h.firm {
			return true
		}
	}
	return false
}

func (u *unitDir) take(h *UnitHold) {
	if u.holds == nil {
		u.holds = map[*UnitHold]bool{}
	}
	h.on, u.holds[h] = u, true
}

// Loosen lets other devices' changes in again. The hold takes the place of the unit's other loose ones.
func (t *Tree) Loosen(h *UnitHold) {
	u := h.on
	maps.DeleteFunc(u.holds, func(other *UnitHold, _ bool) bool { return !other.firm && !other.lasting })
	t.units.disturb(u)
	if h.firm = false; !u.busy() {
		t.afterHold(u)
	}
}

// LetGo ends a hold.
func (t *Tree) LetGo(h *UnitHold) {
	if u := h.on; u.holds[h] {
		delete(u.holds, h)
		t.units.disturb(u)
		t.afterHold(u)
	}
}

func (t *Tree) afterHold(u *unitDir) {
	t.units.unarranged = t.units.unarranged || u.related
	t.thaw(u)
	t.settleUnits()
}

type forwarding struct{ top, to DirID }

// forwarded returns the directory that has taken the place of one in a hidden unit, or else that one.
// Programs may still be using its id.
func (t *naming) forwarded(id DirID) DirID {
	for range len(t.units.forward) {
		next, ok := t.units.forward[id]
		if d := t.dirs[id]; !ok || d != nil && !d.descendsFrom(next.top) { // Another device has moved it out.
			break
		}
		id = next.to
	}
	return id
}

// settleUnits is called after each change to the view.
func (t *Tree) settleUnits() {
	t.closeGaps()
	t.thawHeldBack()
	for len(t.units.changed) > 0 || t.units.unarranged {
		for _, d := range t.units.changed {
			t.recognize(d)
		}
		if t.units.changed = nil; t.units.unarranged {
			t.arrange()
		}
	}
}

// arrange hides the units whose states others have, and gives those that share a name each its own.
func (t *Tree) arrange() {
	units := t.takeDisturbed()
	t.findHeirs(units)
	var hidden, aside []*unitDir
	var places []Link
	rivals := map[Link][]*unitDir{}
	for _, u := range units {
		switch at := t.placeOf(u); {
		case u.unfinished || u.top.visible() && (u.ended || u.yields()):
			hidden = append(hidden, u)
		case u.alias != "" && u.top.isPlain() && u.top.visible():
			aside = append(aside, u)
		case !u.top.visible() || u.top.isLeftToLooks() || !u.stamped() && !u.apart() || at.Name == "":
			t.show(u, false, "")
		default:
			if rivals[at] = append(rivals[at], u); len(rivals[at]) == 1 {
				places = append(places, at)
			}
		}
	}
	for _, u := range units {
		next := u.heir
		if namesakes := rivals[t.placeOf(u)]; next == nil && namesakes != nil {
			next = namesakes[0]
		}
		if u.ended || u.yields() {
			t.handOver(u, next)
		} else {
			t.stopForwarding(u)
		}
	}
	for _, u := range hidden {
		t.show(u, true, "")
	}
	// A unit's own name may be the one that a copy would get, which is longer than its place's.
	slices.SortStableFunc(places, func(a, b Link) int { return len(b.Name) - len(a.Name) })
	for _, at := range places {
		t.nameRivals(at, rivals[at])
	}
	if t.nameNamesakes(places, rivals, aside) { // The units in them have other places now.
		t.units.disturb(units...)
		t.arrange()
		return
	}
	t.units.unarranged, t.units.unreviewed = false, len(t.units.all) > 0
	for _, u := range hidden {
		if !t.tally.paused {
			t.thaw(u)
		}
	}
}

// placeOf returns the name that u's versions give it, in the directory that stands for its parent.
func (t *naming) placeOf(u *unitDir) Link {
	own, _ := u.top.own()
	return t.inMerged(own.link())
}

func (t *Tree) findHeirs(units []*unitDir) {
	for _, u := range units {
		u.heir, u.rivals, u.related, u.incomplete = nil, nil, false, false
		for _, other := range t.units.kin(u) {
			if other.ended || other.unfinished || !other.stamped() {
				continue
			}
			if u.related = u.related || other != u; other != u && !u.apart() && other.succeeds(cmp.Or(u.heir, u)) {
				u.heir = other
			}
		}
	}
}

// succeeds reports whether u makes another of its family needless. Of two with one state the larger
// does, since a device that was catching up may have copied only a part.
func (u *unitDir) succeeds(other *unitDir) bool {
	switch {
	case !u.tip.Line.Proves(other.tip.Line):
		return false
	case other.ended || !other.tip.Line.Proves(u.tip.Line):
		return true
	}
	larger := cmp.Compare(u.size(), other.size())
	return cmp.Or(larger, cmp.Compare(u.tip.Copies, other.tip.Copies), byID(other.top, u.top)) > 0
}

func (u *unitDir) size() uint64 {
	if u.tip.Size > 0 {
		return u.tip.Size
	}
	return u.top.entries()
}

// entries counts d and all that is in it.
func (d *dir) entries() (n uint64) {
	for work := []*dir{d}; len(work) > 0; work = work[1:] {
		n += 1 + uint64(work[0].names)
		for _, subs := range work[0].subs {
			work = append(work, subs...)
		}
	}
	return n
}

// yields reports whether u's heir can take its place. Under a program, that takes the very same state.
func (u *unitDir) yields() bool {
	return u.heir != nil && (!u.busy() || u.tip.Line.Proves(u.heir.tip.Line))
}

// handOver has the programs that use u go on in next, if that is not nil.
func (t *Tree) handOver(u, next *unitDir) {
	if next == nil || u.forwarded != nil {
		return
	}
	if len(u.holds) > 0 && len(next.holds) == 0 {
		next.aliasOf = u.aliasOf
		t.show(next, true, u.alias)
	}
	for h := range u.holds {
		next.take(h)
	}
	u.deserted, u.holds = u.busy(), nil
	t.units.disturb(u, next)
	var pair func(from *dir, to group)
	pair = func(from *dir, to group) {
		if t.units.forward == nil {
			t.units.forward = map[DirID]forwarding{}
		}
		t.units.forward[from.id], u.forwarded = forwarding{u.top.id, to[0].id}, append(u.forwarded, from.id)
		for _, name := range to.dirNames(subsOf) {
			for _, sub := range group(from.self[:]).everSub(name) {
				pair(sub, to.sub(name))
			}
		}
	}
	t.stopForwarding(next)
	pair(u.top, next.top.self[:])
}

func (t *Tree) stopForwarding(u *unitDir) {
	for _, id := range u.forwarded {
		delete(t.units.forward, id)
	}
	u.forwarded, u.deserted = nil, false
}

// nameRivals gives a name to the latest of the units that want it, and has the others be conflict copies.
func (t *Tree) nameRivals(at Link, all []*unitDir) {
	for _, u := range all {
		if u.aliasOf != at && u.alias != "" { // Its user has renamed it.
			t.show(u, true, "")
		}
		u.aliasOf = at
	}
	claim := func(u *unitDir) int { // No program is to find another state under the name that it is using.
		return btoi(len(u.holds) > 0) * (2*btoi(u.alias == "") - 1)
	}
	slices.SortFunc(all, func(a, b *unitDir) int {
		return cmp.Or(claim(b)-claim(a), cmp.Compare(b.stand().Time, a.stand().Time), byID(a.top, b.top))
	})
	var given []string
	for i, u := range slices.Backward(all) {
		alias := ""
		if i > 0 || claim(u) < 0 || claim(u) == 0 && t.isHeldAsCopy(at) {
			alias = t.aliasFor(u, at, given)
			given = append(given, alias)
			t.countCopy(u)
			u.related = true
		}
		if alias == "" && strings.HasSuffix(at.Name, IncompleteMark) {
			t.countCopy(u)
			u.incomplete, u.related = true, true
		}
		if len(all) > 1 {
			u.rivals, u.related = slices.Delete(slices.Clone(all), i, i+1), true
		}
		t.show(u, false, alias)
	}
}

func (t *Tree) countCopy(u *unitDir) {
	u.copies++
	t.units.copies++
}

// isHeldAsCopy reports whether a program is at work in a conflict copy that has a name.
func (t *Tree) isHeldAsCopy(at Link) bool {
	return LooksLikeCopy(at.Name) && slices.ContainsFunc(t.group(t.dir(at.Parent)).sub(at.Name), func(d *dir) bool {
		return d.unit != nil && d.unit.alias == at.Name && len(d.unit.holds) > 0
	})
}

// hasRivalsForGood reports whether u is a side of a conflict whose sides would not merge in another log either.
func (u *unitDir) hasRivalsForGood() bool {
	return u != nil && (u.rivals != nil || u.alias != "") && !u.apart() && !slices.ContainsFunc(u.rivals, (*unitDir).apart)
}

// aliasFor returns a name for u that hides nothing, and that is not among those given to its rivals.
func (t *Tree) aliasFor(u *unitDir, at Link, given []string) string {
	own, _ := u.top.own()
	if len(u.holds) > 0 && u.alias != "" {
		t.units.indexName(u, Link{Parent: own.Parent, Name: u.alias})
		return u.alias
	}
	g := t.group(t.dir(at.Parent))
	for attempt := 1; ; attempt++ {
		name := t.copyName(u.stand(), at.Name, attempt, false)
		t.units.indexName(u, Link{Parent: own.Parent, Name: name})
		// What has the name now must not count, or devices would differ by the order in which they heard.
		taken := t.isClaimed(g, name) || slices.ContainsFunc(g.sub(name), func(d *dir) bool {
			return d.unit == nil || d.unit.alias != name || len(d.unit.holds) > 0 // It may have lost its markers.
		})
		if !taken && !slices.Contains(given, name) {
			return name
		}
	}
}

// stand orders u among its rivals. It stays as it is when u is changed, since a program may do that
// merely to read a conflict copy. Of the sides of a fork, the one that was changed last comes first,
// unless it has no marker.
func (u *unitDir) stand() (s Stand) {
	if bodies := u.top.heads.bodies(); bodies != nil {
		s = slices.MinFunc(bodies, timeOrder).stand()
	}
	if u.alias == "" && u.tip.Size == 0 && u.kind != unit.None && (u.late || u.forked()) {
		s.Time = max(s.Time, u.by.time)
	}
	return s
}

func standOf(state string, by byline) Stand {
	sum := sha256.Sum256([]byte(state))
	return Stand{string(sum[:8]), by.author, by.time}
}

// forked reports whether u has to be copied, since its directory has another state too.
func (u *unitDir) forked() bool {
	for text, p := range u.parked {
		if u.judge(text, &p.stamp) == unit.Fork {
			return true
		}
	}
	return u.older
}

func (t *Tree) show(u *unitDir, hidden bool, alias string) {
	if u.hidden != hidden {
		own, _ := u.top.own()
		for _, outer := range t.unitsAround(own.Parent) {
			t.forgetSum(outer)
		}
	}
	if u.hidden != hidden || u.alias != alias {
		u.hidden, u.alias = hidden, alias
		t.tally.copyChanges++
		t.units.disturb(u)
		t.reseat(u.top)
	}
}

// eachUnitCopy emits the units that are conflict copies.
func (t *Tree) eachUnitCopy(emit func(Entry)) {
	for _, u := range t.units.all {
		if u.alias == "" && !u.incomplete {
			continue
		}
		if path, rooted := t.dirPath(u.top); rooted {
			emit(t.group(u.top).entry(path))
		}
	}
}
