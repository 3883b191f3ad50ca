package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A save can settle with no second copy: it is deleted or waived, or the circle has one member. Nothing here then
// waits for it. But what follows it does on another device, until that has its bytes or its deletion.

// depositedWithPast is deposited, less the versions that follow or replace a save which has settled only
// here. Status has no need of this, since that save or its deletion is itself undeposited.
func (r *Replica) depositedWithPast(among causal.Set) causal.Set {
	dots := r.deposited(among)
	if len(dots) == 0 {
		return nil
	}
	shown := r.archive.log.Dead()
	for _, p := range r.sureReports() {
		shown = shown.Union(p.Content.Minus(p.Blocked))
	}
	awaited, carried := r.settledOnlyHere(shown)
	if len(awaited) == 0 {
		return dots
	}
	return dots.Minus(followers(r.archive.tree, dots.Minus(shown), awaited, carried, shown))
}

// settledOnlyHere returns the settled versions whose headers are elsewhere, and neither their bytes, their
// marks nor a successor that would take effect. Until every waiver is elsewhere it adds the waived ones, and
// those that pass only with a successor, which may follow one. carried has the rest of those that pass only
// with a successor: each waits for whatever that one does.
func (r *Replica) settledOnlyHere(shown causal.Set) (awaited, carried causal.Set) {
	a, elsewhere := &r.archive, r.elsewhere()
	headers, whole := r.depot.sound, elsewhere.Content.Union(a.tree.Strikes).Union(shown)
	for _, p := range r.sureReports() {
		whole = whole.Union(p.Firm.Minus(r.book.Content)) // A peer tells of a mark before its own copy is durable.
	}
	lacking := headers.Minus(whole).Minus(a.log.Covered()).Minus(a.firm.Pending()).Minus(a.tree.Shown.Minus(a.tree.Files))
	var stuck causal.Set
	if len(lacking) > 0 {
		stuck = a.firm.WouldWait(headers, elsewhere.Content).Minus(shown)
	}
	if lacking.Minus(a.tree.Shown).Len() > folder.StepRows { // Too many to look for their successors, so it starts from the other end.
		onlyHere := a.log.Frontier.Dots().Minus(headers).Union(stuck).Union(lacking.Intersect(a.tree.Shown))
		lacking = endingIn(a.tree, lacking, onlyHere)
	}
	replaced := map[causal.Dot][]causal.Dot{}
	var passing []causal.Dot
	for v := range a.tree.Each(causal.SetOf(lacking.Minus(a.tree.Shown).Take(folder.StepRows)...)) {
		if by := v.ReplacedBy(); (whole.Has(by) || a.isTweak(by)) && headers.Has(by) && !stuck.Has(by) {
			passing = append(passing, v.Dot)
		} else {
			replaced[by] = append(replaced[by], v.Dot)
		}
	}
	for ; len(passing) > 0; passing = passing[1:] {
		if lacking.Remove(passing[0]) {
			carried.Add(passing[0])
			passing = append(passing, replaced[passing[0]]...)
		}
	}
	spared := a.firm.Spared().Intersect(a.firm.Pending()).Minus(whole)
	if len(a.tree.Waivers.Minus(headers)) > 0 {
		lacking = lacking.Union(a.firm.Waived().Minus(whole)).Union(spared)
	}
	return lacking, carried.Union(spared.Minus(a.firm.Empty()))
}

// endingIn returns those of some versions that are among the ends, or that one of those replaces, if only
// by way of others. If a step's worth of rows does not tell, it returns them all.
func endingIn(tree *folder.Tree, among, ends causal.Set) causal.Set {
	found, work := among.Intersect(ends), ends.Take(folder.StepRows+1)
	for i := 0; i < len(work); i++ {
		if len(work) > folder.StepRows {
			return among
		}
		v := tree.Get(work[i])
		if v == nil {
			continue
		}
		for _, old := range v.Replaces {
			if among.Has(old.Dot) && !found.Has(old.Dot) {
				found, work = found.Union(causal.SetOf(old.Dot)), append(work, old.Dot)
			}
		}
	}
	return found
}

// followers returns those of some versions that follow or replace an awaited one, other than by way of
// one that is shown. A carried one counts as following its successor. If a step's worth of rows does not
// tell, it returns them all.
func followers(tree *folder.Tree, among, awaited, carried, shown causal.Set) (found causal.Set) {
	users, met := map[causal.Dot][]causal.Dot{}, slices.Clone(among)
	work := among.Take(folder.StepRows + 1)
	for i := 0; i < len(work); i++ {
		if len(work) > folder.StepRows {
			return among
		}
		v := tree.Get(work[i])
		if v == nil {
			continue
		}
		past := slices.Clone(v.Needs)
		for _, ref := range v.Replaces {
			past = append(past, ref.Dot)
		}
		if by := v.ReplacedBy(); carried.Has(v.Dot) && by != (causal.Dot{}) {
			past = append(past, by)
		}
		for _, d := range past {
			if users[d] = append(users[d], v.Dot); !met.Has(d) && !shown.Has(d) && !awaited.Has(d) {
				met.Add(d)
				work = append(work, d)
			}
		}
	}
	work = work[:0]
	for d := range users {
		if awaited.Has(d) {
			work = append(work, d)
		}
	}
	for ; len(work) > 0; work = work[1:] {
		for _, user := range users[work[0]] {
			if !found.Has(user) {
				found.Add(user)
				work = append(work, user)
			}
		}
	}
	return found
}
