package mount

import (
	"cmp"
	"path"
	"strings"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/git"
	"lockbox/internal/shell/files"
)

// `git gc` copies every branch into one file, and then deletes the branches' own. Another device's
// commit to a branch would then hide this one's with no conflict, and its deletion of any branch would
// set all the others back. So the mount lets a branch keep its file, which says the same to git.
// So does any other ref but tags and remotes' branches, of which there may be thousands.

// isPackedBranch reports whether a program that deletes a name is git, and has just packed it. To delete
// a branch, git takes it out of the packed ones first. Anything else holds no lock on it.
func (t *table) isPackedBranch(at spot) bool {
	if at.parent.dir.children[at.name+".lock"] == nil {
		return false
	}
	ref := at.name
	for dir := at.parent; dir.parent != nil; dir = dir.parent {
		ref = path.Join(dir.name, ref)
		if dir.name != "refs" || !git.KeepsFile(ref) {
			continue
		}
		for name, id := range git.Packed(t.readLocal(dir.parent.dir.view, git.PackedRefs, git.MaxPackedRefs)) {
			if name == ref {
				return t.readLocal(at.parent.dir.view, at.name, int64(len(id))+1) == id
			}
		}
	}
	return false
}

// mendGitFile has a file that a program is about to open agree with the rest of its repository.
func (t *table) mendGitFile(at spot) {
	var res files.Result
	var err error
	switch at.name {
	case git.IndexName:
		res, err = at.parent.dir.view.MatchIndex()
	case git.PackedRefs:
		res, err = at.parent.dir.view.MergePackedRefs()
	case git.Stash:
		res, err = at.parent.dir.view.MergeStashes()
	}
	if _, err = t.made(res, err); err != nil {
		t.log.Warn("a conflict in a git repository could not be settled", "error", withoutName(err))
	}
}

// Every `git status` makes index.lock, and renames or deletes it. If two devices shared that file, each
// git would at times do so to the other's, halfway through a commit. So it is withheld, and its
// bytes are saved straight to the index. So are those of a ref's lock to the ref: there a git that renamed
// the other's lock would lose its own commit.

// isGitLock reports whether a new file is one of those, and would be synced.
func (t *table) isGitLock(at spot) bool {
	if !strings.HasSuffix(at.name, ".lock") {
		return false
	}
	found := at.name == git.IndexLock && t.isRepository(at.parent)
	for dir, depth := at.parent, 0; !found && dir.parent != nil && depth < folder.MaxDepth; dir, depth = dir.parent, depth+1 {
		found = dir.name == "refs" && (t.isRepository(dir.parent) || dir.parent.name == "logs" && t.isRepository(dir.parent.parent))
	}
	if !found {
		return false
	}
	lease := at.parent.dir.view.LeaseFor(at.name, nil)
	defer lease.Release()
	return !t.folder.Ignores(lease)
}

// isRepository reports whether git would take a directory for a repository's own, or for a linked worktree's.
func (t *table) isRepository(dir *node) bool {
	if dir == nil {
		return false
	}
	kind := func(name string) folder.Kind {
		e, _ := dir.dir.view.Stat(t.ctx, name) // What is missing has no kind.
		return e.Kind
	}
	head := kind(git.Head)
	return (head == folder.File || head == folder.Symlink) && (kind("objects") != folder.Stub || kind("commondir") == folder.File)
}

func (n *node) unsavedLock() bool { return n.dirty() && n.file.gitLock && !n.stored.exists() }

// locksRef reports whether n may be the lock of a ref, which is saved long after it is written.
func (n *node) locksRef(ref *node) bool { return n.name == ref.name+".lock" && n.name != git.IndexLock }

// A mover makes a rename in the folder.
type mover func(dir *files.Folder, from, to string, opts folder.RenameOptions) (files.Result, error)

// move is the mover of a file that the folder has.
func (t *table) move(dir *files.Folder, from, to string, opts folder.RenameOptions) (files.Result, error) {
	dir.RankIndex(from, to, &opts)
	return t.watchingHead(dir, from, to, func() (files.Result, error) { return dir.Rename(t.ctx, from, to, opts) })
}

// watchingHead makes a rename, and has git's index follow if that moves a HEAD.
func (t *table) watchingHead(dir *files.Folder, from, to string, rename func() (files.Result, error)) (files.Result, error) {
	followHead := dir.WatchHead(from, to)
	res, err := rename()
	if err != nil {
		return res, err
	}
	followed, err := followHead()
	if res.Receipts = append(res.Receipts, followed.Receipts...); err != nil {
		t.log.Warn("git's index could not be tied to a new commit", "error", withoutName(err))
	}
	return res, nil
}

// lockToSave returns the unsaved lock that a rename is to make the index or a ref, or nil.
func (nm *namer) lockToSave(in RenameCall, from, to string) *openFile {
	if from != to+".lock" || in.NewDir != in.Node || in.NoReplace {
		return nil
	}
	parent, err := nm.enter(in.Node)
	if err != nil {
		return nil
	}
	defer nm.mu.Unlock()
	n, target := parent.dir.children[from], parent.dir.children[to]
	old, err := parent.dir.view.Stat(nm.ctx, to)
	// A save would reach the other names of a file that has several.
	if n == nil || !n.unsavedLock() || target != nil && target.held() || err == nil && (old.Kind != folder.File || linksOf(&old) > 1) {
		return nil
	}
	return n.file
}

// saveLock answers the rename of such a lock, unless that has just been saved or deleted.
func (nm *namer) saveLock(in RenameCall, from, to string, f *openFile) (err error, done bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, false
	}
	defer nm.saver.letGo(f)
	ref, key, err := f.seal()
	if err = cmp.Or(nm.saver.spoiled(f), err); err != nil {
		return err, true
	}
	n, done := f.node, true
	save := func(dir *files.Folder, _, _ string, opts folder.RenameOptions) (files.Result, error) {
		attrs := folder.Attrs{Mode: &n.mode, MTime: &n.mtime, Xattrs: n.xattrs()}
		put := files.PutOptions{Attrs: attrs, Base: opts.Base, From: f.lease}
		res, err := nm.watchingHead(dir, from, to, func() (files.Result, error) {
			if to == git.IndexName {
				return dir.CommitIndex(nm.ctx, ref, key, put)
			}
			return dir.Commit(nm.ctx, to, ref, key, put)
		})
		if err == nil {
			nm.ids.settle(n, &res.Entry)
			nm.setDirty(f, false)
			n.receipts, f.changes, f.base, f.saved = res.Receipts, changes{}, ref, f.editor != nil
		}
		return res, err
	}
	err = nm.changeIn(in.Call, from, func(parent *node) error {
		if done = parent.dir.children[from] == n && n.unsavedLock(); !done {
			return nil
		}
		defer nm.own(spot{parent, to})()
		return nm.rename(nm.seen.programs.of(in.Pid), parent, from, parent, to, false, save)
	})
	return err, done
}

// readLocal returns the start of a file, or nothing if that is not on this disk.
func (t *table) readLocal(dir *files.Folder, name string, most int64) string {
	file, err := dir.Open(t.noWait, name)
	if err != nil {
		return ""
	}
	defer closeSource(file)
	start := make([]byte, min(most, file.Size()))
	if _, err := file.ReadAt(start, 0); err != nil {
		return ""
	}
	return string(start)
}
