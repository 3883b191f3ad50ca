package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// A deletion that lacks a unit's stamp passes its gate. Release 0.3.0 makes those in a directory that it has made a unit,
// and earlier ones anywhere. A change that was made apart would then keep only the files that it has changed.

// mayBeRevival reports whether v may be the chore that brings back a deleted directory for the sake of its entries.
func (v *Version) mayBeRevival() bool {
	return v.Kind == Dir && len(v.Replaces) == 0 && v.Intent == causal.Intent{} && v.extra().Origin != nil
}

func (d *dir) mayBeRevivedUnit() bool {
	return d.unit != nil && d.unit.stamped() && d.exists() && !slices.ContainsFunc(d.heads, func(v *Version) bool { return !v.mayBeRevival() })
}

// refillChanged puts back what such deletions have taken from u, if it is then in the state that its last change has sealed.
func (r *refilling) refillChanged(u *unitDir) {
	t := r.t
	isForeign := func(by *Version) bool {
		_, stamped := by.stampIn(u)
		return !stamped && (by.Strike || by.IsNote()) && !by.endsUnit()
	}
	took := func(v *Version) bool {
		all := t.replacers(v)
		return len(all) > 0 && !slices.ContainsFunc(all, func(by *Version) bool { return !isForeign(by) })
	}
	past, last := t.pastOf(object{u.top.id, true}), t.Get(u.last)
	i := slices.IndexFunc(past, took)
	if r.unsettled = i >= 0 && !u.ended && len(u.parked) > 0; i < 0 || r.unsettled || u.ended || u.hidden || last == nil {
		return
	}
	deletion := t.replacers(past[i])[0]
	if r.later = r.isOthersTurn(last.Author, deletion.Author, max(last.came, deletion.came)); r.later {
		return
	}
	r.eachPast(u.top, func(v *Version) {
		if took(v) && !v.IsNote() && t.canGiveAgain(v) {
			r.had = append(r.had, v)
		}
	})
	all, seal := append(r.versionsIn(u.top.self[:]), r.had...), last.seal(&u.tip)
	whole := seal.Known && newSumming(u.top.id, all...).matches(seal.Sum) || !seal.Known && last.Author == t.hooks.Self
	if whole && u.last == last.Dot && !seal.Deleted {
		t.forgetSum(u) // It has those versions already.
		r.begin(causal.ByRestore)
		r.putBack(u.top, false)
	}
}
