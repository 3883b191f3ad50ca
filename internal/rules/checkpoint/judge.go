package checkpoint

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// A Verdict is what taking on a checkpoint means for one device.
type Verdict struct {
	// Checkable says that the device has every header that it covers.
	Checkable bool
	// Excused has the stranded versions that it speaks for. Their chain was only cut short
	// here, which is no fork.
	Excused causal.Set
	// Restated has the versions that it is wrong about, and that are to be said again.
	Restated causal.Set
	// Disputed has those, and the stranded ones that it removes. A replay must keep them all.
	Disputed causal.Set
	// Doomed has the versions that it removes, and that stay until what it lists has come.
	Doomed causal.Set
}

// Judge weighs a checkpoint that the log does not yet have. forks has the chains on which its
// frontier contradicts the log.
func (l Local) Judge(k *causal.Checkpoint, forks []causal.ChainID) Verdict {
	had, covered, removed := l.Log.Frontier.Dots(), k.Frontier.Dots(), k.Dead().Minus(l.Log.Dead())
	v := Verdict{Checkable: had.Includes(covered)}
	believed := !v.Checkable && (len(k.Signers) > 1 || k.SignedBy(l.Self) || l.Taking)
	if believed {
		v.Excused = l.Stranded.Intersect(covered).Minus(had).Minus(l.Forked)
	}
	if !v.Checkable || l.Doubting {
		// One that waits counts too: what follows it must not show ahead of its successor.
		v.Doomed = l.Tree.Shown.Union(l.Tree.Waiting).Intersect(k.Dead())
	}
	var forking causal.Set
	for _, chain := range forks {
		forking.AddSpan(causal.Span{Chain: chain, From: l.Log.Floor(chain).Seq + 1, To: causal.MaxSeq})
	}
	v.Restated = l.denied(k, removed, believed).Union(l.revived(k, had))
	v.Disputed = l.Stranded.Minus(v.Excused).Union(forking).Intersect(l.Tree.Shown).Intersect(removed).Union(v.Restated)
	return v
}

// denied returns the shown versions that k removes, and that stay all the same.
func (l Local) denied(k *causal.Checkpoint, removed causal.Set, believed bool) (dots causal.Set) {
	discredited := !slices.ContainsFunc(k.Signers, func(s causal.Signer) bool { return l.Members.Live(s.ID) })
	if believed && !discredited {
		return nil
	}
	replacers := l.Firm.Replacers()
	for v := range l.Tree.Each(l.Tree.Shown.Intersect(removed)) {
		// Removed devices are not believed about a save that only this one is known to have.
		private := discredited && v.Author == l.Self && len(l.Copies.Knowers(v.Dot)) < 2
		// A header here explains the removal only if k says that it has settled.
		explained := len(replacers[v.Dot].Minus(k.Pending)) > 0 || v.Superseded && replacers[v.Dot] == nil
		if (!believed || private) && !explained {
			dots.Add(v.Dot)
		}
	}
	return dots
}

// revived returns the versions that k lists as live, though it lets the header that
// replaced them be forgotten. They must be struck again.
func (l Local) revived(k *causal.Checkpoint, had causal.Set) (dots causal.Set) {
	dead := l.Log.Dead().Union(k.Dead())
	for v := range l.Tree.Each(k.Live.Minus(dead).Intersect(had).Minus(l.Tree.Shown).Minus(l.Tree.Waiting)) {
		if by := v.ReplacedBy(); dead.Has(by) && k.Frontier.Has(by) {
			dots.Add(v.Dot)
		}
	}
	return dots
}
