package folder

import (
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// A change from before format 4 names the versions that a split has replaced, and not their carriers. So each
// carrier says which versions gave it its name. It goes if they prove to have lost that.

const giversTag Tag = 31

// givers is that field.
type givers struct {
	file FileID
	// further says that the edit's own name was among the others, so the bytes do not depend on this one.
	further       bool
	edits, tweaks causal.Set
}

// giversOf returns the field for one side of a file, under one of its names.
func giversOf(side *part, names []Link) string {
	body := side.bodies[0]
	if body.Role != Edit || body.carried() != nil && len(side.tweaks) == 0 {
		return ""
	}
	tweaks := slices.DeleteFunc(slices.Clone(side.tweaks), func(v *Version) bool {
		return v.body() != body.body() || !slices.Contains(v.Names(), side.at)
	})
	further := !slices.Contains(body.Names(), side.at) && slices.Contains(names, body.link())
	b := compact.AppendFlags(slices.Clone(body.File[:]), further)
	return string(causal.AppendSet(causal.AppendSet(b, dotsOf(side.bodies)), dotsOf(tweaks)))
}

func (v *Version) givers() (g givers, ok bool) {
	if v.Intent.Cause != causal.BySplit || v.Field(giversTag) == "" || !v.isSplit() {
		return g, false
	}
	r := compact.NewReader([]byte(v.Field(giversTag)))
	g.file = FileID(r.Fixed(len(g.file)))
	r.Flags(&g.further)
	g.edits, g.tweaks = causal.ReadSet(r), causal.ReadSet(r)
	return g, r.Finish() == nil && len(g.edits) > 0
}

// A fate is what changes other than splits have made of a giver.
type fate uint8

const (
	keepsName fate = iota
	isStruck
	losesName
)

// fateOf returns the least fate of some of a carrier's givers. It is keepsName if there are none.
func (t *Tree) fateOf(c *Version, dots causal.Set) fate {
	if len(dots) == 0 {
		return keepsName
	}
	least, met := losesName, causal.Set(nil)
	for work := slices.Collect(dots.All()); len(work) > 0; work = work[1:] {
		d := work[0]
		if met.Has(d) {
			continue
		}
		met.Add(d)
		v, before := t.Get(d), len(work)
		if v != nil {
			for next := range t.Each(causal.SetOf(append(v.alsoBy, v.by.Dot)...)) {
				if next.Intent.Cause != causal.BySplit && !next.InUnit() && next.Kind != Cuts && next.Repeats == nil {
					work = append(work, next.Dot)
				}
			}
		}
		switch {
		case len(work) > before:
		case v != nil && v.Strike, t.forgotten(d) && !t.covered(c.Dot):
			least = isStruck
		case v == nil || dots.Has(d) || v.relies(c.link()):
			return keepsName
		}
	}
	return least
}

// relies reports whether v may have a name for which it has no carrier of its own.
func (v *Version) relies(name Link) bool {
	return v.by.intent.Cause != causal.BySplit && (v.Kind == Stub || slices.Contains(v.Names(), name))
}

// isSpare reports whether v, one of the heads h, carries a name that had been deleted, and nobody has changed it.
func (t *Tree) isSpare(v *Version, h heads) bool {
	g, ok := v.givers()
	if !ok || slices.ContainsFunc(h, func(v *Version) bool { return v.Role != Edit }) {
		return false
	}
	tweaks := t.fateOf(v, g.tweaks)
	return tweaks == losesName || tweaks == isStruck && g.further ||
		(tweaks == isStruck || len(g.tweaks) == 0) && t.fateOf(v, g.edits) != keepsName
}

// reviewSplits makes chores of all carriers that have givers, if a change has come for any of those.
func (t *Tree) reviewSplits() {
	if !t.splitsDue {
		return
	}
	t.splitsDue = false
	for k := range t.rows.Scan(string(givenRows), "") {
		if d := lastDot(k); t.Shown.Has(d) {
			t.chores.Add(d)
		} else {
			t.rows.Delete(k)
		}
	}
}

// noteSplits has them reviewed, if there are any.
func (t *Tree) noteSplits() { t.splitsDue = t.splitsDue || t.hasRows(string(givenRows)) }

// namer returns the move that first gave a carrier's name to its file, if history can tell, or else nil.
func (t *lineage) namer(c *Version) *Version {
	g, ok := c.givers()
	if !ok {
		return nil
	}
	past := t.byAge(t.pastOf(object{id: g.file}))
	i := slices.IndexFunc(past, func(v *Version) bool { return slices.Contains(v.Names(), c.link()) })
	if i <= 0 || past[i].Role != Move || slices.ContainsFunc(past[i].Replaces, func(ref causal.Ref) bool { return !t.Past.Has(ref.Dot) }) {
		return nil
	}
	return past[i]
}

// itNamed reports whether v carries a name that one of the device's changes has made.
func (u *undo) itNamed(v *Version) bool {
	namer := u.t.namer(v)
	return namer != nil && u.suspect.wrote(namer)
}

// itUnnamed reports whether v is an edit that has been split, after one of the device's changes took its name.
func (u *undo) itUnnamed(v *Version) bool {
	if v.by.intent.Cause != causal.BySplit || v.Role != Edit {
		return false
	}
	return slices.ContainsFunc(u.t.pastOf(v.object()), func(move *Version) bool {
		return move.Role == Move && move.by.Dot == v.by.Dot && u.suspect.wrote(move) && !slices.Contains(move.Names(), v.link())
	})
}
