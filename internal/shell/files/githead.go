package files

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/git"
)

// git's index goes with one state of HEAD: a branch, and the commit that it is at. Yet HEAD, the
// branch and the index are three files, and after work apart each has its own winner. So an index is
// tagged with its state of HEAD, and gives way to a conflict copy that has the one which has won.

const maxRef = 4096

func (l *layer) in(dir folder.DirID) *layer {
	in := *l
	in.dir = dir
	return &in
}

func (l *layer) self() (e Entry) {
	e, _ = inTree(l, l.named("")) // A directory that is gone has no name.
	return e
}

// head returns the state of the HEAD in l's directory. That includes when it came to its commit, so that
// an index from an earlier visit does not pass for the present one.
func (l *layer) head() digest {
	state, _ := l.readHead(git.Head)
	return state
}

// common returns the directory that has the refs and objects of the checkout in l's.
func (l *layer) common() *layer {
	if above := l.in(l.self().Parent).self(); above.Name == "worktrees" {
		return l.in(above.Parent)
	}
	return l
}

// readHead is head for HEAD or a conflict copy of it, and also returns the text of the commit's id.
func (l *layer) readHead(name string) (state digest, commit string) {
	text, file := l.readLocal(maxRef, l.named(name))
	ref, symbolic := git.BranchOf(string(text))
	if text == nil {
		return digest{}, ""
	} else if !symbolic {
		return digestOf(string(text) + strconv.FormatInt(file.MTime, 10)), string(text)
	}
	common := l.common()
	id, file := common.readLocal(maxRef, common.named(ref))
	if file.Kind == folder.Stub {
		packed, _ := common.readLocal(git.MaxPackedRefs, common.named(git.PackedRefs))
		for packedRef, packedID := range git.Packed(string(packed)) {
			if packedRef == ref {
				id = []byte(packedID)
			}
		}
	}
	if id == nil { // It has no commit yet, or keeps its refs in a table.
		return digest{}, ""
	}
	return digestOf(string(text) + string(id) + strconv.FormatInt(file.MTime, 10)), string(id)
}

// checkouts returns the directories whose HEAD may move if a file in l's does.
func (l *layer) checkouts(name string) (dirs []*layer) {
	if name == git.Head {
		return []*layer{l}
	}
	for dir, depth := l.self(), 0; dir.Name != "" && depth < folder.MaxDepth; depth++ {
		above := l.in(dir.Parent).self()
		if dir.Name == "heads" && above.Name == "refs" {
			common := l.in(above.Parent)
			worktrees, _ := inTree(common, func(t *folder.Tree) ([]Entry, error) { return t.At(common.dir).List("worktrees") }) // Most have none.
			dirs = append(dirs, common)
			for _, e := range worktrees {
				if e.IsDir() {
					dirs = append(dirs, l.in(e.Dir))
				}
			}
		}
		dir = above
	}
	return dirs
}

// WatchHead is called before a program renames a file, and follow after. If that has moved
// a HEAD, follow tags its index anew, and has it stand at the present.
func (f *Folder) WatchHead(from, to string) (follow func() (Result, error)) {
	var dirs []*layer
	if name, ok := strings.CutSuffix(from, ".lock"); ok && name == to {
		dirs = f.shared.checkouts(to)
	}
	before := make([]digest, len(dirs))
	var failed error
	for i, l := range dirs {
		_, err := l.matchIndex()
		before[i], failed = l.head(), errors.Join(failed, err)
	}
	return func() (all Result, _ error) {
		for i, l := range dirs {
			if head := l.head(); head != before[i] {
				res, err := l.retagIndex(head)
				all.add(&res)
				failed = errors.Join(failed, err)
			}
		}
		return all, failed
	}
}

func (l *layer) retagIndex(head digest) (Result, error) {
	x := l.indexAt(git.IndexName)
	if x == nil {
		return Result{}, nil
	}
	return l.apply(lane.Urgent, git.IndexName, func(p *folder.Plan) error {
		now, _ := p.Lookup(git.IndexName)
		if now.Kind != folder.File || now.Version == nil {
			return nil
		} else if err := putAgain(p, &now); err != nil {
			return err
		}
		p.StandNow(&now, l.r.Self(), indexTag{head, x.lastTree()}.String())
		return nil
	})
}

// putAgain makes one side of the index its next version.
func putAgain(p *folder.Plan, side *Entry) error {
	return p.Put(git.IndexName, folder.Write{Content: side.Content, Attrs: Attrs{MTime: &side.MTime}, Base: side})
}

// MatchIndex swaps git's index with a conflict copy or a past version, if that goes with HEAD and the index does not.
func (f *Folder) MatchIndex() (Result, error) { return f.shared.matchIndex() }

func (l *layer) matchIndex() (Result, error) {
	copies, err := l.copiesOf(git.IndexName)
	if copies == nil {
		return Result{}, err
	}
	head, commit := l.readHead(git.Head)
	past := l.pastIndex(copies, head, commit)
	return l.apply(lane.Urgent, git.IndexName, func(p *folder.Plan) error {
		now, _ := p.Lookup(git.IndexName)
		if !isAstray(&now, head) {
			return nil
		}
		sides := append(p.CopiesOf(git.IndexName), past...)
		i := slices.IndexFunc(sides, func(e Entry) bool { return tagOf(&e).head == head && l.local(&e) })
		if i < 0 {
			return nil
		} else if err := putAgain(p, &sides[i]); err != nil {
			return err
		}
		// If HEAD has merely come ahead of its index, that will still win.
		p.StandBy(&now, refreshStep, l.r.Self(), sides[i].Version.Tag())
		return nil
	})
}

// isAstray reports whether an index is known to go with another state of HEAD.
func isAstray(index *Entry, head digest) bool {
	has := tagOf(index).head
	return head != digest{} && has != digest{} && has != head
}

// pastIndex returns, if there is one, the index that a device had before it left the branch which has won. The tag
// does not tell it, since git writes the next branch's index before it moves HEAD. It is best known by the commit's tree.
func (l *layer) pastIndex(copies []Entry, head digest, commit string) []Entry {
	now, _ := inTree(l, l.named(git.IndexName)) // One that is gone has no tag.
	object, ok := git.LoosePath(commit)
	if !ok || !isAstray(&now, head) || !l.inFreshConflict(&now, copies) {
		return nil
	}
	common := l.common()
	loose, _ := common.readLocal(git.MaxCommit, common.named(object))
	tree := git.TreeOf(loose)
	if tree == "" {
		return nil
	}
	history, _ := inTree(l, func(t *folder.Tree) ([]folder.Revision, error) { return t.At(l.dir).History(git.IndexName) })
	for i := range history {
		if e := &history[i].Entry; !history[i].Current && tagOf(e) == (indexTag{head, digestOf(tree)}) {
			if x := asIndex(l.readLocal(git.MaxIndex, dotted(e.Dot))); x != nil && x.Tree == tree {
				return []Entry{*e}
			}
		}
	}
	return lastOfVisit(history, head)
}

// lastOfVisit is for a commit beside which something stayed staged, so that no index had its tree. Of a device's
// versions in a row that have one tag, the first may be from before the commit, and the last the next branch's.
func lastOfVisit(history []folder.Revision, head digest) []Entry {
	var visit []Entry // the newest first
	var before Entry
	for i := range history {
		if e := &history[i].Entry; visit != nil && e.Author != visit[0].Author {
			continue
		} else if tagOf(e).head == head {
			visit = append(visit, *e)
		} else if visit != nil {
			before = *e
			break
		}
	}
	switch {
	case len(visit) == 1 && visit[0].Content == before.Content: // It only got the tag.
		return visit
	case len(visit) == 2 && visit[0].MTime < visit[1].Time: // A commit writes it before the branch moves, and saves it after.
		return visit[:1]
	case len(visit) >= 2:
		return visit[1:2]
	}
	return nil
}

// inFreshConflict reports whether git has yet to go on from a conflict of its index. A copy of a lower rank may be
// from an old one. But beside an old copy each save raises the rank, so it is also enough that the index
// goes with a HEAD which has lost.
func (l *layer) inFreshConflict(index *Entry, copies []Entry) bool {
	heads, _ := l.copiesOf(git.Head) // With none, the ranks decide.
	return slices.ContainsFunc(copies, func(e Entry) bool { return e.Rank == index.Rank }) || slices.ContainsFunc(heads, func(e Entry) bool {
		lost, _ := l.readHead(e.Name)
		return lost == tagOf(index).head
	})
}

func (l *layer) copiesOf(name string) ([]Entry, error) {
	return inTree(l, func(t *folder.Tree) ([]Entry, error) { return t.At(l.dir).CopiesOf(name), nil })
}
