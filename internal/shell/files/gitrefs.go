package files

import (
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/git"
)

// MergePackedRefs gives git's packed refs the changes that their conflict copies have made, and
// deletes those that then say nothing more. One side alone would bring back a ref whose commits
// the other has pruned, and hide one that it has made.
func (f *Folder) MergePackedRefs() (Result, error) {
	return f.shared.mergeCopies(git.PackedRefs, git.MergePacked)
}

// MergeStashes does the same for the log of stashes, if the folder is seen from a repository's logs/refs.
// git would prune the stashes that only a copy lists.
func (f *Folder) MergeStashes() (Result, error) {
	l := &f.shared
	refs := l.self()
	logs := l.in(refs.Parent).self()
	if refs.Name != "refs" || logs.Name != "logs" {
		return Result{}, nil
	}
	repo := l.in(logs.Parent)
	ref, _ := repo.readLocal(maxRef, repo.named("refs/"+git.Stash))
	return l.mergeCopies(git.Stash, func(base, ours, theirs string) (string, bool) {
		return git.MergeStashes(string(ref), base, ours, theirs)
	})
}

func (l *layer) mergeCopies(name string, merge func(base, ours, theirs string) (merged string, whole bool)) (all Result, _ error) {
	copies, err := l.copiesOf(name)
	if copies == nil {
		return all, err
	}
	text, ours := l.readLocal(git.MaxPackedRefs, l.named(name))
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
		base := l.commonText(ours.Dot, side.Dot)
		if theirs == nil || base == nil {
			continue
		}
		var whole bool
		if merged, whole = merge(string(base), merged, string(theirs)); whole {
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

// commonText returns the last version that both a and b stem from, or nil if that is not known.
// It is empty if each device made the file by itself.
func (l *layer) commonText(a, b causal.Dot) []byte {
	apart := false
	text, _ := l.readLocal(git.MaxPackedRefs, func(t *folder.Tree) (Entry, error) {
		of, last := t.Get(a), new(folder.Version)
		ours, theirs := t.Ancestors(causal.SetOf(a)), t.Ancestors(causal.SetOf(b))
		common := ours.Intersect(theirs)
		for v := range t.Each(common) {
			if of != nil && v.Order > last.Order && (v.File == of.File || v.Kind == folder.Stub) {
				last = v
			}
		}
		if apart = len(common) == 0 && reachBack(t, ours.Union(theirs).Union(causal.SetOf(a, b))); last.Kind != folder.File {
			return Entry{}, syscall.ENOENT
		}
		return dotted(last.Dot)(t)
	})
	if apart {
		return []byte{}
	}
	return text
}

// reachBack reports whether the tree has all that some versions replace.
func reachBack(t *folder.Tree, dots causal.Set) bool {
	for v := range t.Each(dots) {
		if slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool { return t.Named(ref) == nil }) {
			return false
		}
	}
	return true
}

// replaceText does nothing if old has just been replaced. The text stands where old did,
// so that a side which comes later is still its equal.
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
		} else if err := p.Put(old.Path, folder.Write{Content: ref, Key: key, Base: old}); err != nil {
			return err
		}
		p.StandBy(old, refreshStep, l.r.Self(), old.Version.Tag())
		return nil
	})
}
