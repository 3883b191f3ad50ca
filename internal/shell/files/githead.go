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
	text, file := l.readLocal(maxRef, l.named(git.Head))
	ref, symbolic := git.BranchOf(string(text))
	if !symbolic {
		return stateOf(text, nil, file.MTime)
	}
	common := l
	if above := l.in(l.self().Parent).self(); above.Name == "worktrees" {
		common = l.in(above.Parent)
	}
	id, file := common.readLocal(maxRef, common.named(ref))
	if file.Kind == folder.Stub {
		packed, _ := common.readLocal(git.MaxPackedRefs, common.named(git.PackedRefs))
		for name, packedID := range git.Packed(string(packed)) {
			if name == ref {
				id, file.MTime = []byte(packedID), 0
			}
		}
	}
	if id == nil { // It has no commit yet, or keeps its refs in a table.
		return digest{}
	}
	return stateOf(text, id, file.MTime)
}

func stateOf(head, branch []byte, mtime int64) digest {
	if head == nil {
		return digest{}
	}
	return digestOf(string(head) + string(branch) + strconv.FormatInt(mtime, 10))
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

// MatchIndex swaps git's index with a conflict copy, if that goes with HEAD and the index does not.
func (f *Folder) MatchIndex() (Result, error) { return f.shared.matchIndex() }

func (l *layer) matchIndex() (Result, error) {
	if copies, err := l.copiesOf(git.IndexName); copies == nil {
		return Result{}, err
	}
	head := l.head()
	return l.apply(lane.Urgent, git.IndexName, func(p *folder.Plan) error {
		now, _ := p.Lookup(git.IndexName)
		if has := tagOf(&now).head; head == (digest{}) || has == (digest{}) || has == head {
			return nil
		}
		copies := p.CopiesOf(git.IndexName)
		i := slices.IndexFunc(copies, func(e Entry) bool { return tagOf(&e).head == head && l.local(&e) })
		if i < 0 {
			return nil
		} else if err := putAgain(p, &copies[i]); err != nil {
			return err
		}
		// If HEAD has merely come ahead of its index, that will still win.
		p.StandBy(&now, refreshStep, l.r.Self(), copies[i].Version.Tag())
		return nil
	})
}

func (l *layer) copiesOf(name string) ([]Entry, error) {
	return inTree(l, func(t *folder.Tree) ([]Entry, error) { return t.At(l.dir).CopiesOf(name), nil })
}
