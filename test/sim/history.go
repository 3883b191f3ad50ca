package sim

import (
	"cmp"
	"slices"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// checkHistory requires that d lists no version ahead of one that has replaced it.
func (w *world) checkHistory(d *device, final []folder.Entry) (p *problem) {
	misdated := slices.ContainsFunc(w.devices, func(d *device) bool { return d.skew != 0 })
	must.Get(0, d.proc.replica.View(func(tree *folder.Tree) {
		for _, e := range final {
			history, _ := tree.At(folder.DirID{}).History(e.Path) // The listing has been checked.
			p = cmp.Or(p, w.watch.twin.checkOrder(d, history, misdated))
		}
	}))
	return p
}

// checkOrder also covers a version that was replaced by way of others, which d may never have
// had. It has only the dates to go by then, so that is not asked if a clock was wrong.
func (t twin) checkOrder(d *device, history []folder.Revision, misdated bool) *problem {
	history = slices.DeleteFunc(history, func(r folder.Revision) bool { return r.Version == nil || r.Current || r.Carries() })
	var ahead causal.Set
	for _, r := range history {
		replaced := t[r.Dot].victims()
		if !misdated {
			replaced = t.under(r.Dot)
		}
		if old := replaced.Intersect(ahead); len(old) > 0 {
			return problemf(Honest, "%v lists %v ahead of %v, which has replaced it, in the history of %s", d, old, r.Dot, r.Path)
		}
		ahead.Add(r.Dot)
	}
	return nil
}
