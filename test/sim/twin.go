package sim

import (
	"maps"
	"slices"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/test/scan"
)

// A twin keeps every header that any device has ever had, and knows nothing of
// checkpoints, history or content.
type twin map[causal.Dot]twinHeader

type twinHeader struct {
	causal.Header
	// repeats is set on a version that can be replaced by way of the one that it repeats.
	repeats bool
	content content.Ref
	file    folder.FileID
	// empty is set if it needs no content, and cut if it is lost with what it follows.
	empty, cut bool
	role       folder.Role
	// held has the devices that have had its content, each with the ledger's clock of that time.
	held map[*device]int
	// entered has the devices that have had it, each with its indexedAt of that time.
	entered map[*device]int
	// firstOn has the ledger's clock when each device first had it, whatever that has lost since.
	firstOn map[*device]int
	// opened is entered for the devices that have had its body too.
	opened map[*device]int
	// shownOver has what was left under an edit, in each device's history, as it first showed there.
	shownOver map[*device]causal.Set
}

func (t twin) enter(d *device, v *folder.Version) {
	h := t[v.Dot]
	if h.entered == nil {
		h.entered, h.opened, h.held, h.shownOver = map[*device]int{}, map[*device]int{}, map[*device]int{}, map[*device]causal.Set{}
		h.firstOn = map[*device]int{}
	}
	h.Header, h.repeats, h.entered[d] = v.Header, h.repeats || v.Repeats != nil || v.Extra != nil && v.Extra.Origin != nil, d.indexedAt()
	if v.Kind != folder.Stub || v.Strike {
		h.content, h.file, h.cut, h.opened[d] = v.Content, v.File, v.Kind == folder.Cuts, d.indexedAt()
		h.role = v.Role
		h.empty = v.Role != folder.Edit && !v.Provisional || v.Kind != folder.File
	}
	t[v.Dot] = h
}

func (t twin) noteShown(d *device, edit causal.Dot, history causal.Set) {
	if _, before := t[edit].shownOver[d]; !before {
		t[edit].shownOver[d] = t.under(edit).Intersect(history)
	}
}

// forgetTorn forgets that d has had the versions which a power cut or a failed fsync has
// kept from its disk.
func (t twin) forgetTorn(d *device) {
	ids := map[causal.ID]bool{}
	must.Get(0, scan.Home(d.disk.Synced().Mount(), func(s scan.Envelope) { ids[s.ID] = true }))
	for _, h := range t {
		if !ids[h.ID] {
			delete(h.entered, d)
			delete(h.opened, d)
		}
	}
}

// within returns the headers at some dots.
func (t twin) within(dots causal.Set) twin {
	part := maps.Clone(t)
	maps.DeleteFunc(part, func(d causal.Dot, _ twinHeader) bool { return !dots.Has(d) })
	return part
}

// reached reports whether d has had the version since it last lost its disk or its
// membership, or has its envelope from before.
func (h twinHeader) reached(d *device) bool { return h.among(h.entered, d) }

// reachedWhole is reached for more than the bare header.
func (h twinHeader) reachedWhole(d *device) bool { return h.among(h.opened, d) }

func (h twinHeader) among(had map[*device]int, d *device) (found bool) {
	if at, ok := had[d]; ok && at == d.indexedAt() {
		return true
	}
	must.Get(0, scan.Home(d.disk.Synced().Mount(), func(s scan.Envelope) { found = found || s.ID == h.ID }))
	return found
}

// inEffect returns the versions that have taken effect, given which have content to be had.
// That is the largest group in which each has, or is replaced by another, and of which none
// follows or replaces one outside. skip says which of those that it follows are not waited for.
func (t twin) inEffect(has func(twinHeader) bool, skip func(h twinHeader, need causal.Dot) bool) (group, replaced causal.Set) {
	for dot := range t {
		group.Add(dot)
	}
	all := slices.Clone(group) // A crash can tear a header from under one that replaces it.
	var met func(h twinHeader, need causal.Dot) bool
	met = func(h twinHeader, need causal.Dot) bool {
		return group.Has(need) || skip(h, need) && !slices.ContainsFunc(t[need].Needs, func(d causal.Dot) bool { return !met(h, d) })
	}
	for {
		replaced = nil
		for dot := range group.All() {
			replaced.AddAll(t[dot].victims())
		}
		var out causal.Set
		for dot := range group.All() {
			h := t[dot]
			if !replaced.Has(dot) && !h.empty && !has(h) || !group.Includes(h.victims().Intersect(all)) ||
				slices.ContainsFunc(h.Needs, func(d causal.Dot) bool { return !met(h, d) }) {
				out.Add(dot)
			}
		}
		if len(out) == 0 {
			return group, replaced
		}
		group = group.Minus(out)
	}
}

// victims returns what a version replaces. A waiver only names versions that are not to be waited for.
func (h twinHeader) victims() (dots causal.Set) {
	for i := 0; i < len(h.Replaces) && !h.GivesUp; i++ {
		dots.Add(h.Replaces[i].Dot)
	}
	return dots
}

// under returns all that a version replaces, directly or not.
func (t twin) under(d causal.Dot) (dots causal.Set) {
	for work := []causal.Dot{d}; len(work) > 0; work = work[1:] {
		victims := t[work[0]].victims().Minus(dots)
		dots.AddAll(victims)
		work = slices.AppendSeq(work, victims.All())
	}
	return dots
}

func (t twin) waived() (dots causal.Set) {
	for _, h := range t {
		for i := 0; i < len(h.Replaces) && h.GivesUp; i++ {
			dots.Add(h.Replaces[i].Dot)
		}
	}
	return dots
}

// isMadeOn reports whether h is a move or touch of some synced edit. It is waived with that, and not freed of it.
func (t twin) isMadeOn(h twinHeader, edit causal.Dot) bool {
	return h.empty && h.content.Stored() && t[edit].role == folder.Edit && t[edit].file == h.file && t[edit].content == h.content
}

// mayBeInEffect is inEffect for all the content that could have passed for synced. With
// pastLost, a change need not wait for one that it follows, if such content of that one is gone.
func (t twin) mayBeInEffect(surely func(twinHeader) bool, texts map[[16]byte]*text, pastLost bool) (group, replaced causal.Set) {
	waived := t.waived()
	return t.inEffect(func(h twinHeader) bool {
		return surely(h) || texts[h.content.Sum].maySeemSynced() || len(h.Replaces) == 0 && !waived.Has(h.Dot) || h.Provisional
	}, func(_ twinHeader, need causal.Dot) bool {
		text := texts[t[need].content.Sum] // nil if only its header has been seen
		return waived.Has(need) || pastLost && !t[need].empty && !surely(t[need]) && (text == nil || text.maySeemSynced())
	})
}

// whyShown returns the excuse, if some versions need it and it covers them.
func (t twin) whyShown(shown causal.Set, surely func(twinHeader) bool, texts map[[16]byte]*text) excuse {
	strict, _ := t.mayBeInEffect(surely, texts, false)
	if lax, _ := t.mayBeInEffect(surely, texts, true); strict.Includes(shown) || !lax.Includes(shown) {
		return ""
	}
	return followsALostFile
}

// asSent returns t as some devices have it. Of a replaced version they may have had only the header,
// which passes in one step with its successor, whether or not it had content.
func (t twin) asSent(to []*device) twin {
	sent := maps.Clone(t)
	for dot, h := range t {
		if !h.Strike && slices.ContainsFunc(to, h.reached) && !slices.ContainsFunc(to, h.reachedWhole) {
			h.empty, h.held = false, nil
			sent[dot] = h
		}
	}
	return sent
}

// handingOnNeeds returns t with each waived version needing what those under it need, which its header does not
// repeat. A waiver frees what follows from that version alone.
func (t twin) handingOnNeeds(waived causal.Set) twin {
	handed := maps.Clone(t)
	for dot, h := range t.within(waived) {
		for old := range t.under(dot).All() {
			h.Needs = slices.Concat(h.Needs, t[old].Needs)
		}
		handed[dot] = h
	}
	return handed
}

// mayBeBare reports whether anything has ever replaced a version, so that its header may travel alone.
func (t twin) mayBeBare(dot causal.Dot) bool {
	for _, h := range t {
		if h.victims().Has(dot) {
			return true
		}
	}
	return t[dot].repeats
}

// check requires that d shows what the headers of its frontier amount to. Content that a
// survivor has must count. Content that is gone may, and need not be waited for, if it could have passed for synced. A
// checkpoint can bring into the frontier a version that has reached no survivor. Whether its
// content was owed is for the ending to say.
func (t twin) check(d *device, survivors []*device, texts map[[16]byte]*text, excused func(excuse)) (p *problem) {
	frontier := replica.Frontier(d.proc.replica)
	if t = t.within(frontier); len(t) != frontier.Len() {
		return problemf(Same, "%v has admitted a version that nobody wrote", d)
	}
	waived := t.waived()
	for dot, h := range t {
		if slices.ContainsFunc(h.Needs, func(need causal.Dot) bool { return waived.Has(need) && t.isMadeOn(h, need) }) {
			waived.Add(dot)
		}
	}
	surely := func(h twinHeader) bool {
		return slices.ContainsFunc(survivors, func(s *device) bool { return h.held[s] > max(s.lostAt, s.damagedAt) && !s.proc.lacks(h.content) })
	}
	sure, surelyReplaced := t.asSent(survivors).handingOnNeeds(waived).inEffect(surely, func(h twinHeader, need causal.Dot) bool {
		return waived.Has(need) && !h.cut && !t.isMadeOn(h, need)
	})
	maybe, maybeReplaced := t.mayBeInEffect(surely, texts, true)
	must.Get(0, d.proc.replica.View(func(tree *folder.Tree) {
		if back := tree.Shown.Minus(maybe.Minus(surelyReplaced)); len(back) > 0 {
			p = problemf(Same, "%v shows %v, which a device that forgets nothing would not", d, back)
		} else if why := t.whyShown(tree.Shown, surely, texts); why != "" {
			excused(why)
		}
		for dot := range sure.Minus(maybeReplaced).Minus(tree.Shown).All() {
			if h := t[dot]; !h.Strike && !h.repeats && slices.ContainsFunc(survivors, h.reached) {
				p = problemf(Kept, "%v does not show %v, which no header replaces", d, dot)
			}
		}
	}))
	return p
}

// neverSynced returns those of some edits whose bytes no device has had grounds to call synced.
func (t twin) neverSynced(dots causal.Set, texts map[[16]byte]*text) (found causal.Set) {
	for dot := range dots.All() {
		if h := t[dot]; h.content.Stored() && !h.empty && !texts[h.content.Sum].maySeemSynced() {
			found.Add(dot)
		}
	}
	return found
}
