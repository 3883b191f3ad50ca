package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
)

// Check tests the invariants of each part of a replica, and those between them. It
// reads everything, and is for tests.
func Check(r *Replica) error { return new(Checker).Check(r) }

// A Checker checks one replica many times. It reads the folder again only if that may
// have changed: some row has been touched or saved, or some version has changed its state.
type Checker struct {
	rows   [2]int
	states []causal.Set
}

func (c *Checker) checkFolder(rows *table.Table, t *folder.Tree) error {
	counts := func() [2]int { return [2]int{rows.Touched(), rows.Unsaved()} }
	states := func() []causal.Set {
		return []causal.Set{slices.Clone(t.Waiting), slices.Clone(t.Shown), slices.Clone(t.Past), slices.Clone(t.Stubs)}
	}
	if c.rows == counts() && slices.EqualFunc(c.states, states(), slices.Equal) {
		return nil
	}
	err := folder.Check(t)
	c.rows, c.states = counts(), states()
	return err
}

// Check is like the function of that name.
func (c *Checker) Check(r *Replica) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	a, tree := &r.archive, r.archive.tree
	if r.health.check() != nil {
		return nil
	} else if err := errors.Join(a.log.Check(), a.firm.Check(), c.checkFolder(a.rows, tree)); err != nil {
		return err
	}
	frontier, held := a.log.Frontier.Dots(), r.book.Content.Union(r.committer.undurable())
	w := &r.wants
	queued := w.Current.Union(w.Large).Union(w.History).Union(w.Unfit).Union(w.fetcher.Dots()).Union(r.cache.parked).Union(r.fence.Leaving())
	var due deposit.Goods
	var stock deposit.Stock
	var bases causal.Set
	if s := r.depot.session; s != nil && !s.stirred && !s.due.Empty() {
		due, stock, bases = s.due, r.depotStock(), s.bases()
	}
	for _, rule := range []struct {
		broken string
		dots   fmt.Stringer
	}{
		{"reported, but not admitted", r.book.Frontier.Dots().Minus(frontier)},
		{"reported as held without its header", r.book.Content.Minus(r.book.Frontier.Dots())},
		{"reported as held without its envelope", r.book.Content.Intersect(a.missing)},
		{"held, but expired", held.Minus(a.bodies()).Minus(tree.Strikes)},
		{"admitted, and neither here, wanted nor forgotten", a.unexplained()},
		{"current, and neither held nor wanted", tree.Shown.Intersect(frontier).Minus(held).Minus(queued).Minus(a.missing).Minus(a.stranded)},
		{"current, and beyond the frontier for good", tree.Shown.Minus(frontier).Minus(a.stranded)},
		{"held, and yet parked or leaving", held.Intersect(r.cache.parked.Union(r.fence.Leaving()))},
		{"waiting, though it has taken effect", tree.Waiting.Minus(a.firm.Waiting()).Minus(a.missing).Minus(a.log.Dead()).Minus(a.stranded)},
		{"kept as the last whole version, and not past", r.earlier.Dots().Minus(tree.Past)},
		{"content due at the depot, and not in stock", due.Content.Minus(stock.Content).Minus(stock.Held.Intersect(bases))},
		{"header due at the depot, and not in stock", due.Headers.Minus(stock.Headers)},
		{"marked firm, and yet pending", r.book.Firm.Intersect(a.firm.Pending())},
		{"reported as held, and yet damaged", r.book.Content.Intersect(w.damaged)},
	} {
		if dots := rule.dots.String(); dots != "" {
			return fmt.Errorf("%s: %s", rule.broken, dots)
		}
	}
	return nil
}

// Describe returns a replica's state as text, for the trace of a failed test.
func Describe(r *Replica) string {
	if !r.mu.TryLock() {
		return "busy"
	}
	defer r.mu.Unlock()
	a, w := &r.archive, &r.wants
	var b strings.Builder
	fmt.Fprintf(&b, "%.6s filled=%t starting=%t partial=%t whole=%t", r.self, r.catchUp.Filled, r.catchUp.Starting, r.catchUp.Partial, r.catchUp.Claim.Whole())
	for _, set := range []struct {
		name string
		dots causal.Set
	}{
		{"frontier", a.log.Frontier.Dots()}, {"dead", a.log.Dead()}, {"shown", a.tree.Shown}, {"waiting", a.tree.Waiting},
		{"past", a.tree.Past}, {"held", r.book.Content}, {"missing", a.missing}, {"stranded", a.stranded}, {"pending", a.firm.Pending()},
		{"spared", a.firm.Spared()}, {"waived", a.firm.Waived()}, {"firm", r.book.Firm}, {"earlier", r.earlier.Dots()},
		{"lost", a.lost}, {"damaged", w.damaged}, {"wanted", w.lacking()}, {"unfit", w.Unfit},
		{"erased", r.catchUp.Refetching()}, {"unsure", r.catchUp.Unsure}, {"gone", r.catchUp.Gone}, {"skipped", a.skipped},
		{"parked", r.cache.parked}, {"leaving", r.fence.Leaving()}, {"thin", r.book.Thin(a.owed())},
	} {
		if len(set.dots) > 0 {
			fmt.Fprintf(&b, "\n    %s: %v", set.name, set.dots)
		}
	}
	return b.String()
}
