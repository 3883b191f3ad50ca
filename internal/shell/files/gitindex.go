package files

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"syscall"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/git"
	"lockbox/internal/rules/order"
)

// git takes its index for the last commit plus what is staged. So an index that lacks another
// device's commit makes the next commit undo that one. Yet even `git status` rewrites it, since it
// caches inode numbers. Of indexes saved apart, the name therefore goes to one that a commit or a
// checkout has left, then to one with something newly staged, and last to one that is only refreshed.

// How much later than its predecessor an index stands, unless it has another tree.
const refreshStep, stageStep = time.Nanosecond, 10 * time.Microsecond

var errIndexChanged = fmt.Errorf("another device has just changed git's index: %w", syscall.EBUSY)

// An index is a version of git's index.
type index struct {
	git.Index
	entry Entry
}

// readIndex returns nil for any other content. All of it must be here.
func readIndex(lease *replica.Lease, e Entry) *index {
	if e.Kind != folder.File || e.Content.Size > git.MaxIndex {
		return nil
	}
	r, data := content.NewReader(lease, e.Content), make([]byte, e.Content.Size)
	defer r.Close()
	if _, err := r.ReadAt(data, 0); err != nil {
		return nil
	} else if x, ok := git.ReadIndex(data); ok {
		return &index{x, e}
	}
	return nil
}

// findIndex is readIndex for a version in the folder, and returns nil for one that is not here.
func (l *layer) findIndex(find func(*folder.Tree) (Entry, error)) *index {
	f, err := l.open(context.Background(), find)
	if err != nil {
		return nil
	}
	defer f.Close()
	if !f.Local {
		return nil
	}
	return readIndex(f.lease, f.Entry)
}

func (l *layer) indexAt(name string) *index {
	return l.findIndex(func(t *folder.Tree) (Entry, error) { return t.At(l.dir).Lookup(name) })
}

// lastTree returns the last tree that x or a predecessor is known to have had.
func (x *index) lastTree() string { return cmp.Or(x.Tree, x.entry.Version.Tag()) }

// step returns how much later than old x stands, or zero if it stands at its own time.
func (x *index) step(old *index) time.Duration {
	if x.Tree != "" && x.Tree != old.lastTree() {
		return 0
	} else if x.Staged != old.Staged {
		return stageStep
	}
	return refreshStep
}

// rankIndex is called once a plan has saved x at name, which had old when that was read.
func (l *layer) rankIndex(p *folder.Plan, name string, x, old *index) error {
	now, _ := p.Lookup(name)
	switch step := x.step(old); {
	case now.Content != old.entry.Content || now.Version == nil:
		if step == refreshStep {
			return errIndexChanged
		}
	case step == 0:
		p.StandAbove(&now)
	default:
		p.StandBy(&now, step, l.r.Self(), old.lastTree())
	}
	return nil
}

// RankIndex adds to the options of a rename, if that is git's save of its index. The rename then
// refuses a refresh that is already out of date, which git takes in its stride.
func (f *Folder) RankIndex(from, to string, opts *RenameOptions) {
	l := &f.shared
	if path.Base(to) != git.IndexName || from != to+".lock" || opts.To != nil && *opts.To != l.dir {
		return
	}
	x, old := l.indexAt(from), l.indexAt(to)
	if lock, err := l.stat(from); err == nil && old != nil && !f.WroteHere(&lock) { // Another git's has taken the name from this one's.
		opts.Rank = func(*folder.Plan) error { return errIndexChanged }
		return
	}
	if base := opts.Base; x != nil && base != nil && (old == nil || old.entry.Content.Sum != base.Content.Sum) {
		read := l.findIndex(func(t *folder.Tree) (Entry, error) {
			if v := t.Get(base.Dot); v != nil {
				return folder.NewEntry(v, v.Meta, to), nil
			}
			return Entry{}, syscall.ENOENT
		})
		if old != nil && read != nil && old.step(read) == refreshStep {
			opts.Base = &old.entry // What has come meanwhile says nothing new.
		} else {
			old = read
		}
	}
	if x != nil && old != nil {
		opts.Rank = func(p *folder.Plan) error { return l.rankIndex(p, to, x, old) }
	}
}

// readIndexes notes, of an imported index whose content is sealed, what it says and what it replaces.
func (p *pending) readIndexes(l *layer, lease *replica.Lease) {
	if p.role == order.Pointer && path.Base(p.path) == git.IndexName {
		if p.oldIndex = l.indexAt(p.path); p.oldIndex != nil {
			p.index = readIndex(lease, Entry{Meta: folder.Meta{Kind: folder.File, Content: p.write.Content}})
		}
	}
}
