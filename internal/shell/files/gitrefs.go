package files

import (
	"strings"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/git"
)

// MergePackedRefs gives git's packed refs the changes that their conflict copies have made, and
// deletes those that then say nothing more. One side alone would bring back a ref whose commits
// the other has pruned, and hide one that it has made.
func (f *Folder) MergePackedRefs() (all Result, _ error) {
	l := &f.shared
	copies, err := l.copiesOf(git.PackedRefs)
	if copies == nil {
		return all, err
	}
	text, ours := l.readLocal(git.MaxPackedRefs, l.named(git.PackedRefs))
	if text == nil {
		return all, nil
	}
	merged, settled := string(text), []*Entry(nil)
	for i := range copies {
		side := &copies[i]
		if side.Rank != ours.Rank { // git has since gone on without it, and may have pruned what it names.
			continue
		}
		theirs, _ := l.readLocal(git.MaxPackedRefs, dotted(side.Dot))
		base, _ := l.readLocal(git.MaxPackedRefs, func(t *folder.Tree) (Entry, error) { return dotted(lastInCommon(t, ours.Dot, side.Dot))(t) })
		if theirs == nil || base == nil {
			continue
		}
		var whole bool
		if merged, whole = git.MergePacked(string(base), merged, string(theirs)); whole {
			settled = append(settled, side)
		}
	}
	if merged != string(text) {
		if all, err = l.replaceText(&ours, merged); err != nil || all.Receipts == nil {
			return all, err
		}
	}
	for _, side := range settled {
		res, err := l.apply(lane.Urgent, side.Path, func(p *folder.Plan) error { return removeIfStill(p, side.Path, side) })
		if all.add(&res); err != nil {
			return all, err
		}
	}
	return all, nil
}

// lastInCommon returns the last version of a's file that both a and b stem from, or the zero Dot.
func lastInCommon(t *folder.Tree, a, b causal.Dot) causal.Dot {
	of, last := t.Get(a), new(folder.Version)
	for v := range t.Each(t.Ancestors(causal.SetOf(a)).Intersect(t.Ancestors(causal.SetOf(b)))) {
		if v.Order > last.Order && (v.File == of.File || v.Kind == folder.Stub) {
			last = v
		}
	}
	if last.Kind != folder.File {
		return causal.Dot{}
	}
	return last.Dot
}

// replaceText does nothing if old has just been replaced.
func (l *layer) replaceText(old *Entry, text string) (Result, error) {
	lease := l.lease()
	defer lease.Release()
	ref, key, err := l.stream(lease, strings.NewReader(text), content.Ref{})
	if err != nil {
		return Result{}, err
	}
	return l.apply(lane.Urgent, old.Path, func(p *folder.Plan) error {
		if now, _ := p.Lookup(old.Path); now.Dot != old.Dot {
			return nil
		}
		return p.Put(old.Path, folder.Write{Content: ref, Key: key, Base: old})
	})
}
