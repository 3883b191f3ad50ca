package replica

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// restate says again what the stranded versions say, and replaces them.
func (m *mender) restate() error {
	a := &m.r.archive
	stranded := slices.Clone(a.stranded)
	versions := slices.Collect(a.tree.Each(stranded))
	slices.SortFunc(versions, func(a, b *folder.Version) int { return cmp.Compare(a.Order, b.Order) })
	var drafts []folder.Draft
	var struck []*folder.Version
	for _, v := range versions {
		switch {
		case a.firm.Waiting().Has(v.Dot) || a.tree.Waiting.Has(v.Dot): // Whoever has its content says it again.
			a.recede(causal.SetOf(v.Dot).Intersect(a.tree.Shown))
			a.firm.Withdraw(v.Dot)
			a.tree.Withdraw(v)
		case a.tree.Shown.Has(v.Dot):
			d := v.Echo()
			d.Firm = !a.firm.Pending().Has(v.Dot)
			d.Replaces = append(d.Replaces, v.Replaces[:min(len(v.Replaces), causal.MaxRefs-1)]...)
			drafts = append(drafts, d)
		case v.ReplacedBy() != causal.Dot{} && !v.Echoed() || v.Strike:
			struck = append(struck, v)
		}
	}
	for _, d := range folder.StrikeAgain(struck) {
		// Every device hears from a checkpoint what that has removed.
		if d.Replaces = slices.DeleteFunc(d.Replaces, func(ref causal.Ref) bool { return a.log.Dead().Has(ref.Dot) }); len(d.Replaces) > 0 {
			drafts = append(drafts, d)
		}
	}
	err := m.write(drafts)
	if err == nil && len(stranded) > 0 {
		a.stranded.RemoveAll(stranded)
		m.r.wants.damaged.RemoveAll(stranded)
		m.r.checkpoints.forgetDue = true
	}
	return err
}
