package replica

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
)

// maxFollows bounds the changes that one header follows, and leaves room for its other needs.
const maxFollows = causal.MaxRefs / 2

// A placing is a draft's part in the order of changes.
type placing struct {
	order.Change
	follows causal.Set
	// withheld and young are as in its header.
	withheld, young bool
}

// placings says which earlier changes each draft follows. It may write headers that do
// nothing but follow, for a draft that has too many.
func (a *author) placings(p pen, by order.Program, drafts []folder.Draft) ([]placing, error) {
	archive, all := &a.r.archive, make([]placing, len(drafts))
	if by != 0 {
		a.order.SetSlow(a.r.slow(), ties{archive})
	}
	for i := range drafts {
		d, at := &drafts[i], &all[i]
		if d.GivesUp || d.Unordered || d.IsStrike() && len(d.Replaces) == 0 {
			continue
		}
		at.Change, at.follows = describeChange(archive.tree, d, p == bulkPen)
		at.Program, at.Destroys = by, by != 0 && destroys(archive.tree, d)
		at.follows.AddAll(causal.SetOf(d.Follows...))
		at.follows.AddAll(a.r.overtake(by, d, &at.Change, a.order.Follows(&at.Change, a.unsettled())))
		for at.follows = archive.log.Frontier.Within(at.follows); at.follows.Len() > maxFollows; {
			var made Receipt
			if err := a.write(p, 0, joinsOf(at.follows), &made); err != nil {
				return nil, err
			}
			a.order.Record(&at.Change, made.last, at.follows)
			at.follows = made.left[Saved]
		}
	}
	return all, nil
}

// ties is the order.Graph of an archive.
type ties struct{ *archive }

func (t ties) Followers(d causal.Dot) []causal.Dot { return t.firm.Followers(d) }

func (t ties) Followed(d causal.Dot) (follows, replaces []causal.Dot) {
	v := t.tree.Get(d)
	if v == nil {
		return nil, nil
	}
	for _, ref := range v.Replaces {
		if t.firm.Pending().Has(ref.Dot) {
			replaces = append(replaces, ref.Dot)
		}
	}
	return v.Needs, replaces
}

// destroys reports whether a draft deletes something, puts other bytes in a file's place by renaming, or leaves half of a file or less.
func destroys(tree *folder.Tree, d *folder.Draft) bool {
	return removes(d) || slices.ContainsFunc(d.Replaces, func(ref causal.Ref) bool {
		old := tree.Named(ref)
		return old != nil && old.Kind == folder.File && old.Content.Stored() && (old.File != d.File || d.Content.Size <= old.Content.Size/2)
	})
}

// joinsOf returns drafts that do nothing but follow some changes.
func joinsOf(dots causal.Set) (joins []folder.Draft) {
	for part := range slices.Chunk(slices.Collect(dots.All()), maxFollows) {
		joins = append(joins, folder.Draft{Needs: part})
	}
	return joins
}

// describeChange also returns the versions that are to stay in place of what d removes: a member that
// heard of d first would have neither.
func describeChange(tree *folder.Tree, d *folder.Draft, bulk bool) (c order.Change, sides causal.Set) {
	add := func(names []folder.Link, deleted bool) {
		for _, l := range names {
			place := order.Place{Dir: l.Parent, Name: l.Name}
			if deleted && !slices.Contains(c.After, place.Dir) {
				c.After = append(c.After, place.Dir)
			}
			if n := len(c.Places); n > 0 && (c.Places[n-1] == place || bulk && c.Places[n-1].Dir == place.Dir) {
				continue
			} else if c.Places = append(c.Places, place); bulk {
				continue
			}
			for _, top := range tree.Repositories(l.Parent) {
				if !slices.Contains(c.Repos, order.Dir(top)) {
					c.Repos = append(c.Repos, top)
				}
			}
		}
	}
	if c.Bulk = bulk; !d.IsStrike() && d.Kind != folder.Cuts {
		add(d.Names(), false)
	}
	if d.Kind == folder.Cuts {
		sides = tree.Uncutting(d)
	} else if d.Kind == folder.Dir && d.Role == folder.Touch {
		c.After = append(c.After, d.Dir) // A later entry would change its time again.
	} else if d.Role == folder.Move {
		add(tree.NamesOf(d.File), false)
	}
	if d.CutFrom.Seq > 0 {
		if model := tree.Named(d.CutFrom); model != nil && !model.IsPart() { // A file does not wait for its own beginning.
			add(tree.NamesOf(model.File), false)
		}
	}
	for _, ref := range d.Replaces {
		old := tree.Named(ref)
		if old == nil || old.Kind == folder.Stub || old.Kind == folder.Cuts {
			continue
		} else if add(old.Names(), d.IsStrike()); d.IsStrike() && old.Kind == folder.Dir {
			c.After = append(c.After, old.Dir)
		} else if d.IsStrike() && !bulk {
			for _, side := range tree.Siblings(&old.Meta) {
				if side.Role == folder.Edit && !slices.Contains(d.Replaces, side.Ref()) {
					sides.Add(side.Dot)
				}
			}
		}
	}
	return c, sides
}

// partOfMore reports whether a new file is no use to a program unless it can be read, since
// it is in a repository, or goes with a database.
func (at *placing) partOfMore(tree *folder.Tree, d *folder.Draft) bool {
	if len(d.Replaces) > 0 || !d.Content.Stored() {
		return false
	} else if at.Bulk || d.InUnit() {
		return d.InUnit()
	}
	return at.Repos != nil || tree.Extends(folder.Link{Parent: d.Parent, Name: d.Name})
}

// record has later changes follow v, unless it rests on content that may never come.
func (a *author) record(at *placing, v *folder.Version) {
	state := &a.r.archive.firm
	if state.Waiting().Has(v.Dot) || v.Role != folder.Edit && !a.r.Has(v) && slices.ContainsFunc(v.Needs, state.Waiting().Has) {
		return
	}
	a.order.Record(&at.Change, v.Dot, at.follows)
	if a.seemsAlone() {
		a.lone.add(v.Dot)
	}
	a.order.Sweep(a.unsettled())
}

// recall has this run's changes follow those of earlier runs that are still pending.
func (a *author) recall() {
	archive := &a.r.archive
	own := archive.own(archive.firm.Pending().Union(a.lastAlone()).Minus(archive.firm.Waiting()))
	var later []*folder.Version
	many := own.Len() > maxFollows
	place := func(v *folder.Version, bulk bool) {
		d := folder.Draft{Meta: v.Meta, Replaces: v.Replaces}
		if v.Strike || v.Kind != folder.Stub {
			at := placing{follows: causal.SetOf(v.Needs...)}
			at.Change, _ = describeChange(archive.tree, &d, bulk)
			a.record(&at, v)
		}
	}
	for v := range archive.tree.Each(own) {
		// An import's files follow nothing but their directory, and may be millions.
		if len(v.Needs) <= 1 && len(v.Replaces) == 0 && !v.Ordered && many {
			place(v, true)
		} else {
			later = append(later, v)
		}
	}
	slices.SortFunc(later, func(a, b *folder.Version) int { return cmp.Compare(a.Order, b.Order) })
	for _, v := range later {
		place(v, false)
	}
}
