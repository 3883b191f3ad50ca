package folder

import (
	"encoding/binary"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// In format 1 a version's name was a line, which is a chain of one device's saves to a file, and
// its number on that line. A carrier is such a version, written again in today's format. Two
// devices that upgrade apart each write one, and those are twins. A cut replaces every
// carrier of a line up to a number, including those that have yet to arrive.

// CutDrafts returns the drafts that publish cuts.
func CutDrafts(cuts []Cut) (drafts []Draft) {
	for part := range slices.Chunk(cuts, maxCuts) {
		drafts = append(drafts, Draft{Meta: Meta{Kind: Cuts, Extra: &Extra{Cuts: part}}})
	}
	return drafts
}

// CutsAfter returns the drafts that must follow others, to publish their cuts. It leaves
// out a cut that would also take a different carrier from those that they replace: a thief
// can put junk on any line, and deleting that must delete nothing else. A twin is no
// different carrier, and goes too, whether it came before the drafts were planned or since.
func (t *lineage) CutsAfter(drafts []Draft) []Draft {
	var cuts []Cut
	going := map[gist]bool{}
	for i := range drafts {
		cuts = append(cuts, drafts[i].Cuts...)
		for _, g := range drafts[i].gists {
			going[g] = true
		}
	}
	return CutDrafts(slices.DeleteFunc(cuts, func(c Cut) bool {
		return len(going) > 0 && slices.ContainsFunc(t.shownUpTo(c), func(v *Version) bool { return !going[v.gist()] })
	}))
}

// MadeFor returns what a version of kind Cuts follows. In format 2 its header did not name the
// carriers that take the place of its victims, but they come just before it on its chain. Only
// the pending ones matter.
func (t *lineage) MadeFor(v *Version, pending causal.Set) []causal.Dot {
	if len(v.Needs) > 0 {
		return slices.Clone(v.Needs)
	}
	var dots []causal.Dot
	lines, names := map[[16]byte]bool{}, map[Link]bool{}
	batch := causal.Span{Chain: v.Chain, From: max(v.Seq, format2Batch+1) - format2Batch, To: v.Seq}.Set().Intersect(pending)
	if len(batch) == 0 {
		return nil
	}
	for _, c := range v.extra().Cuts {
		lines[c.Line] = true
		for _, victim := range t.shownUpTo(c) {
			names[victim.link()] = true
		}
	}
	for next := range t.Each(batch) {
		if o := next.carried(); o != nil && !next.recalled() && (lines[o.Place.Line] || names[next.link()]) {
			dots = append(dots, next.Dot)
		}
	}
	return dots
}

// format2Batch is more than the carriers and cuts that format 2 wrote at once.
const format2Batch = 256

// withholding has the cuts that this run has left out. An upgraded member's cuts take effect some
// time after its carriers, so a user can replace one of those while an older one is still shown.
type withholding struct {
	// withheld has one for each line, and cleared those whose lines another has cut since.
	withheld map[[16]byte]withheldCut
	cleared  []withheldCut
}

// A withheldCut is of a carrier with some gist, which one of this device's versions has replaced.
type withheldCut struct {
	Cut
	gist gist
	by   causal.Dot
}

// Wrote is called with drafts, those from CutsAfter among them, and the versions made of them.
// Chores returns a cut that was left out, once another has taken the carrier that was in its way.
func (w *withholding) Wrote(drafts []Draft, versions []*Version) {
	left := map[Cut]withheldCut{}
	for i := range drafts {
		for j, g := range drafts[i].gists {
			left[drafts[i].Cuts[j]] = withheldCut{drafts[i].Cuts[j], g, versions[i].Dot}
		}
		for _, c := range drafts[i].extra().Cuts {
			delete(left, c)
		}
	}
	for _, c := range left {
		w.withhold(c)
	}
}

func (w *withholding) withhold(c withheldCut) {
	if w.withheld == nil {
		w.withheld = map[[16]byte]withheldCut{}
	}
	if c.N >= w.withheld[c.Line].N {
		w.withheld[c.Line] = c
	}
}

// lateCuts returns the drafts of some cleared cuts. Each needs what replaced its carrier, as it
// would have at the time.
func (t *lineage) lateCuts() (drafts []Draft) {
	for n := 0; n < choresAtOnce && len(t.cleared) > 0; n, t.cleared = n+1, t.cleared[1:] {
		c := t.cleared[0]
		if t.isCut(c.Cut) {
			continue
		} else if due := t.CutsAfter([]Draft{{Cuts: []Cut{c.Cut}, gists: []gist{c.gist}}}); due == nil {
			t.withhold(c)
		} else {
			due[0].Needs = []causal.Dot{c.by}
			drafts = append(drafts, due[0])
		}
	}
	return drafts
}

// A cutMark says that one device has replaced a file's versions of format 1, up to number
// n. The index lists a line's marks lowest first. So history can say who replaced such a
// version, even if it is carried into this format only later.
type cutMark struct {
	n  uint32
	by Removal
}

func (t *lineage) cutMarks(line [16]byte) (list []cutMark) {
	for r := compact.NewReader(t.rows.Get(key(cutRows, line[:]))); r.More(); {
		list = append(list, cutMark{uint32(r.Uvarint()), readRemoval(r)})
	}
	return list
}

// cutBy returns what has replaced the version at a place, if anything has.
func (t *lineage) cutBy(c Cut) (Removal, bool) {
	for _, mark := range t.cutMarks(c.Line) {
		if c.N <= mark.n {
			return mark.by, true
		}
	}
	return Removal{}, false
}

func (t *lineage) isCut(c Cut) bool {
	_, cut := t.cutBy(c)
	return cut
}

// Uncut returns those of some cuts that say something new.
func (t *lineage) Uncut(cuts []Cut) []Cut { return slices.DeleteFunc(cuts, t.isCut) }

// shownUpTo returns the shown carriers that a cut would take.
func (t *lineage) shownUpTo(c Cut) (found []*Version) {
	for k := range t.rows.Scan(key(carrierRows, c.Line[:]), "") {
		if d := lastDot(k); t.Shown.Has(d) {
			if v := t.Get(d); v != nil && v.carried().Place.N <= c.N {
				found = append(found, v)
			}
		}
	}
	return found
}

// applyCuts records v's cuts, and returns the shown carriers that they replace.
// One whose successor is waiting stays until that takes effect.
func (t *lineage) applyCuts(v *Version) (victims []*Version) {
	for _, c := range v.extra().Cuts {
		list := t.cutMarks(c.Line)
		if last := len(list) - 1; last >= 0 && c.N <= list[last].n {
			continue
		} else if last >= 0 && list[last].by.Authors[0] == v.Author {
			list = list[:last]
		}
		var b []byte
		for _, mark := range append(list, cutMark{c.N, v.removal(causal.Ref{}, nil)}) {
			b = appendRemoval(binary.AppendUvarint(b, uint64(mark.n)), mark.by)
		}
		t.rows.Put(key(cutRows, c.Line[:]), b)
		if due, ok := t.withheld[c.Line]; ok {
			delete(t.withheld, c.Line)
			t.cleared = append(t.cleared, due)
		}
		victims = append(victims, slices.DeleteFunc(t.shownUpTo(c), func(x *Version) bool { return x.Superseded })...)
	}
	return victims
}
