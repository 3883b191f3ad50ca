// Package repair decides which versions a device writes that no user has asked for: to say
// again what peers cannot be given as it is, and to free content that is stored twice. They are
// ordinary versions, so the other devices need no rule for them.
package repair

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A Restatement gathers the drafts that replace some stranded versions.
type Restatement struct {
	echoes []folder.Draft
	struck []*folder.Version
}

// Add takes each of them that is not waiting, in the order of admission.
func (s *Restatement) Add(v *folder.Version, shown, pending bool) {
	if shown {
		d := v.Echo()
		d.Firm = !pending
		d.Replaces = append(d.Replaces, v.Replaces[:min(len(v.Replaces), causal.MaxRefs-1)]...)
		s.echoes = append(s.echoes, d)
	} else if v.ReplacedBy() != (causal.Dot{}) && !v.Echoed() || v.Strike {
		s.struck = append(s.struck, v)
	}
}

// Rescue is Add for a file's last whole version, which has been replaced only on the word of a checkpoint
// that is not believed, as a lone device's. Its successor may never come. An echo would end with the
// original, so it is saved anew, at the risk of a needless conflict copy.
func (s *Restatement) Rescue(v *folder.Version) {
	d := v.Restate()
	d.Firm = true
	s.echoes = append(s.echoes, d)
}

// Drafts returns them. dead is what checkpoints have removed, of which every device hears from those.
func (s *Restatement) Drafts(dead causal.Set) []folder.Draft {
	drafts := s.echoes
	for _, d := range folder.StrikeAgain(s.struck) {
		if d.Replaces = slices.DeleteFunc(d.Replaces, func(ref causal.Ref) bool { return dead.Has(ref.Dot) }); len(d.Replaces) > 0 {
			drafts = append(drafts, d)
		}
	}
	return drafts
}

// TipBefore returns where to cut a chain so that it loses d.
func TipBefore(log *causal.Log, tree *folder.Tree, d causal.Dot) causal.Tip {
	to := log.Floor(d.Chain)
	if before := tree.Get(causal.Dot{Chain: d.Chain, Seq: d.Seq - 1}); d.Seq-1 > to.Seq && before != nil {
		return causal.Tip{Dot: before.Dot, Tag: before.ID.Tag()}
	}
	return to
}

// PutOff takes from a tree's chores the strikes of echoes whose originals only pending versions
// have replaced. If those are lost, the echo is all that is left.
func PutOff(tree *folder.Tree, pending causal.Set, chores []folder.Draft) (now []folder.Draft, later []causal.Ref) {
	for i := range chores {
		if d := &chores[i]; d.IsStrike() && len(pending) > 0 {
			d.Replaces = slices.DeleteFunc(d.Replaces, func(ref causal.Ref) bool {
				v := tree.Named(ref)
				if v == nil || tree.Enders(v) == nil || !pending.Includes(tree.Enders(v)) {
					return false
				}
				later = append(later, ref)
				return true
			})
		}
	}
	return slices.DeleteFunc(chores, func(d folder.Draft) bool { return d.IsStrike() && len(d.Replaces) == 0 }), later
}
