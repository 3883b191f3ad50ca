package files

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"syscall"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/git"
	"lockbox/internal/rules/order"
)

// git takes its index for the last commit plus what is staged. So an index that lacks another
// device's commit makes the next commit undo that one. Yet even `git status` rewrites it, since it
// caches inode numbers. A save of the index therefore stands only a step later than its predecessor,
// and it comes to stand at the present when HEAD moves: see githead.go.

// The steps of an index that is only refreshed, has something newly staged, or has another tree.
const refreshStep, stageStep, treeStep = time.Nanosecond, 10 * time.Microsecond, time.Millisecond

var errIndexChanged = fmt.Errorf("another device has just changed git's index: %w", syscall.EBUSY)

// An index is a version of git's index.
type index struct {
	git.Index
	entry Entry
}

// A digest is short enough for a tag. The zero digest stands for what is unknown.
type digest [12]byte

func digestOf(text string) (m digest) {
	if sum := sha256.Sum256([]byte(text)); text != "" {
		m = digest(sum[:])
	}
	return m
}

// An indexTag says what an index goes with: a state of HEAD, and the last tree that it is known to have had.
type indexTag struct{ head, tree digest }

func (t indexTag) String() string { return string(t.head[:]) + string(t.tree[:]) }

func tagOf(e *Entry) (t indexTag) {
	if e.Version != nil {
		if tag := []byte(e.Version.Tag()); len(tag) == 2*len(t.head) {
			t = indexTag{digest(tag), digest(tag[len(t.head):])}
		}
	}
	return t
}

// readSmall returns nil unless all of a content is here, and it is no larger than most.
func readSmall(lease *replica.Lease, ref content.Ref, most int64) []byte {
	if ref.Size > most {
		return nil
	}
	r, data := content.NewReader(lease, ref), make([]byte, ref.Size)
	defer r.Close()
	if _, err := r.ReadAt(data, 0); err != nil {
		return nil
	}
	return data
}

// readLocal is readSmall for a version in the folder.
func (l *layer) readLocal(most int64, find func(*folder.Tree) (Entry, error)) ([]byte, Entry) {
	f, err := l.open(context.Background(), find)
	if err != nil {
		return nil, Entry{}
	}
	defer f.Close()
	if !f.Local {
		return nil, f.Entry
	}
	return readSmall(f.lease, f.Content, most), f.Entry
}

func (l *layer) named(name string) func(*folder.Tree) (Entry, error) {
	return func(t *folder.Tree) (Entry, error) { return t.At(l.dir).Lookup(name) }
}

func dotted(d causal.Dot) func(*folder.Tree) (Entry, error) {
	return func(t *folder.Tree) (Entry, error) {
		if v := t.Get(d); v != nil {
			return folder.NewEntry(v, v.Meta, v.Name), nil
		}
		return Entry{}, syscall.ENOENT
	}
}

// asIndex returns nil for any other content.
func asIndex(data []byte, e Entry) *index {
	if x, ok := git.ReadIndex(data); ok {
		return &index{x, e}
	}
	return nil
}

func sealedIndex(lease *replica.Lease, ref content.Ref) *index {
	return asIndex(readSmall(lease, ref, git.MaxIndex), Entry{})
}

func (l *layer) indexAt(name string) *index { return asIndex(l.readLocal(git.MaxIndex, l.named(name))) }

func (x *index) lastTree() digest { return cmp.Or(digestOf(x.Tree), tagOf(&x.entry).tree) }

// step returns how much later than old x stands.
func (x *index) step(old *index) time.Duration {
	if x.Tree != "" && digestOf(x.Tree) != old.lastTree() {
		return treeStep
	} else if x.Staged != old.Staged {
		return stageStep
	}
	return refreshStep
}

// rankIndex is called once a plan has saved x at name, which had old when that was read. If
// the state of HEAD is unknown, as it is to an import, another tree passes for a commit.
func (l *layer) rankIndex(p *folder.Plan, name string, x, old *index, head digest) error {
	now, _ := p.Lookup(name)
	step, replaced := x.step(old), now.Content == old.entry.Content && now.Version != nil
	if !replaced {
		now = old.entry
	}
	tag := indexTag{cmp.Or(tagOf(&now).head, head), old.lastTree()}
	if step == treeStep {
		tag = indexTag{head, digestOf(x.Tree)}
	}
	switch {
	case !replaced && step == refreshStep:
		return errIndexChanged
	case !replaced, step == treeStep && head == digest{}:
		p.StandNow(&now, l.r.Self(), tag.String())
	default:
		p.StandBy(&now, step, l.r.Self(), tag.String())
	}
	return nil
}

// RankIndex adds to the options of a rename, if that is git's save of its index. The rename then
// refuses a refresh that is already out of date, which git takes in its stride.
func (f *Folder) RankIndex(from, to string, opts *RenameOptions) {
	if to != git.IndexName || from != git.IndexLock || opts.To != nil && *opts.To != f.shared.dir {
		return
	}
	l, done := f.holder(from)
	x := l.indexAt(from)
	lock, err := l.stat(from)
	if done(); err == nil && !f.WroteHere(&lock) && f.shared.indexAt(to) != nil { // It is another git's.
		opts.Rank = func(*folder.Plan) error { return errIndexChanged }
	} else {
		opts.Base, opts.Rank = f.shared.ranking(x, opts.Base)
	}
}

// CommitIndex is Commit for git's index, and refuses what RankIndex does.
func (f *Folder) CommitIndex(ctx context.Context, ref content.Ref, key content.Key, opts PutOptions) (Result, error) {
	from := cmp.Or(opts.From, f.shared.lease())
	base, rank := f.shared.ranking(sealedIndex(from, ref), opts.Base)
	opts.Base = base
	return f.writing(ctx, "save", git.IndexName, func() (Result, error) {
		return f.commit(ctx, git.IndexName, base, from, opts.write(ref, key), func(l *layer, p *folder.Plan, w folder.Write) error {
			if err := p.Put(git.IndexName, w); err != nil || rank == nil || l.ignoredBy != nil {
				return err
			}
			return rank(p)
		})
	})
}

// ranking returns what x is to replace if git has read base, and what ranks it then, if anything.
func (l *layer) ranking(x *index, base *Entry) (*Entry, func(*folder.Plan) error) {
	if x == nil {
		return base, nil
	}
	old := l.indexAt(git.IndexName)
	if base != nil && (old == nil || old.entry.Content.Sum != base.Content.Sum) {
		read := asIndex(l.readLocal(git.MaxIndex, dotted(base.Dot)))
		if old != nil && read != nil && old.step(read) == refreshStep {
			base = &old.entry // What has come meanwhile says nothing new.
		} else {
			old = read
		}
	}
	if old == nil {
		return base, nil
	}
	head := l.head()
	return base, func(p *folder.Plan) error { return l.rankIndex(p, git.IndexName, x, old, head) }
}

// readIndexes notes, of an imported index whose content is sealed, what it says and what it replaces.
func (p *pending) readIndexes(l *layer, lease *replica.Lease) {
	if p.role == order.Pointer && path.Base(p.path) == git.IndexName {
		if p.oldIndex = l.indexAt(p.path); p.oldIndex != nil {
			p.index = sealedIndex(lease, p.write.Content)
		}
	}
}
