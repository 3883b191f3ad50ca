package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
)

// This file says which versions are deposited.

// elsewhere returns what another member has reported, or can collect.
func (r *Replica) elsewhere() (all deposit.Goods) {
	for _, p := range r.book.Peers {
		all.Add(deposit.Goods{Headers: p.Headers, Content: p.Content, Checkpoints: r.member(p.ID).Checkpoints})
		all.Add(r.depot.listing.KeptFor(p.ID).Goods)
		if len(p.Headers) == 0 && !r.member(p.ID).Filling { // Its report is forgotten, but not that these were synced.
			all.Headers.AddAll(r.member(p.ID).Before.Minus(r.catchUp.Lone.Withheld))
		}
	}
	return all
}

// soundOf returns those of the headers elsewhere whose whole past is too. It takes a step's worth
// at a time, and has the waiters look again if more may be.
func (r *Replica) soundOf(elsewhere deposit.Goods) causal.Set {
	a, d := &r.archive, &r.depot
	headers := elsewhere.Headers.Intersect(a.log.Frontier.Dots())
	if covered := a.log.Covered(); !headers.Includes(covered) {
		if !(deposit.Goods{Headers: covered.Minus(a.log.Dead()), Checkpoints: r.checkpoints.ids}).Minus(elsewhere).Empty() {
			return nil
		}
		headers, d.sound = headers.Union(covered), d.sound.Union(covered)
	}
	if headers.Includes(a.log.Frontier.Dots().Minus(r.withheld.Dots())) {
		d.sound = headers
	} else if !headers.Includes(d.sound) {
		d.sound = slices.Clone(a.log.Covered())
	}
	for _, p := range r.book.Peers {
		d.sound.AddAll(p.Headers.Intersect(headers))
	}
	unsound := func(past causal.Dot) bool { return past.Seq > 0 && !d.sound.Has(past) && a.log.Frontier.Has(past) }
	moved, some := false, deposit.Oldest(a.tree, headers.Minus(d.sound), folder.StepRows)
	for _, v := range some {
		if !unsound(causal.Dot{Chain: v.Chain, Seq: v.Seq - 1}) && !slices.ContainsFunc(v.Past(), unsound) {
			d.sound.Add(v.Dot)
			moved = true
		}
	}
	if moved && len(some) == folder.StepRows {
		r.clock.SignalAt(r.cfg.Now())
	}
	return d.sound
}

// deposited returns those of some versions that are durable here, and that another member could show
// with what it has and what the depot holds.
func (r *Replica) deposited(among causal.Set) causal.Set {
	if !r.depot.expected || len(among) == 0 {
		return nil
	}
	a, elsewhere := &r.archive, r.elsewhere()
	whole := elsewhere.Content.Intersect(r.book.Content)
	// A deletion or a move needs no content, and a change that has settled without it needs no more.
	bare := a.firm.Empty().Union(among.Intersect(a.tree.Shown).Minus(a.tree.Files).Minus(a.firm.Pending())).Union(a.tree.Strikes)
	dots := r.book.Frontier.Within(among.Intersect(whole.Union(bare)).Intersect(elsewhere.Headers)).Minus(a.stranded)
	if len(dots) == 0 {
		return nil
	}
	return dots.Intersect(r.soundOf(elsewhere)).Minus(a.firm.Unsteady(elsewhere.Content))
}

// undeposited returns those of some versions that are not deposited, nor replaced by one that is.
func (r *Replica) undeposited(among causal.Set) causal.Set {
	tree := r.archive.tree
	among = among.Minus(r.deposited(among))
	if !r.depot.expected {
		return among
	}
	heirs, last := map[causal.Dot]causal.Dot{}, causal.Set(nil)
	for _, d := range among.Minus(tree.Shown).Minus(tree.Waiting).Take(step) {
		heir := d
		for v, n := tree.Get(d), 0; v != nil && v.ReplacedBy() != (causal.Dot{}) && n < step/4; v, n = tree.Get(heir), n+1 {
			heir = v.ReplacedBy()
		}
		heirs[d] = heir
		last.Add(heir)
	}
	last = r.deposited(last)
	for d, heir := range heirs {
		if last.Has(heir) && among.Remove(d) && len(heirs) == step {
			r.clock.SignalAt(r.cfg.Now())
		}
	}
	return among
}
