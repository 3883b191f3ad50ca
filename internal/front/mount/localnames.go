package mount

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/localname"
)

// A Driver for Windows shows each directory through a localname.Dir. It turns every name of a
// request into the folder's with these methods, so the rest of the mount knows only those.

// FolderName returns the name in a directory that a local one leads to, or that a new entry is to have.
func (b *browser) FolderName(in Call, local string) (name string, err error) {
	if err := b.await(in.Interrupted, b.readyFor(in.Node, local, false)); err != nil {
		return "", err
	}
	err = b.withLocalNames(in, func(dir *node, names *localname.Dir) {
		var found bool
		if name, found = names.Find(local); found && name != local && b.lacks(dir, name) { // One that was never saved goes unreported.
			names.Remove(name)
			name, _ = names.Find(local)
		}
	})
	return name, err
}

// RenamedTo is FolderName for the new name of from, in a rename within a directory.
func (b *browser) RenamedTo(in Call, from, local string) (name string, err error) {
	err = b.withLocalNames(in, func(_ *node, names *localname.Dir) { name = names.Target(from, local) })
	return name, err
}

// LocalNames returns what some names that a directory has are listed as.
func (b *browser) LocalNames(in Call, has ...string) (locals []string, err error) {
	err = b.withLocalNames(in, func(_ *node, names *localname.Dir) {
		for _, name := range has {
			names.Add(name)
			locals = append(locals, names.Local(name))
		}
	})
	return locals, err
}

func (b *browser) withLocalNames(in Call, use func(*node, *localname.Dir)) error {
	n, err := b.enter(in.Node)
	if err != nil {
		return err
	}
	defer b.mu.Unlock()
	if n.dir == nil {
		return folder.ErrNotDir
	}
	if n.dir.local == nil {
		b.notices.followed.begin(n.dir.id)
		l := &listing{dir: n}
		if err := b.snapshot(l, 0); err != nil {
			return err
		} else if n.dir.local == nil { // unless another request has made them meanwhile
			n.dir.local = localname.Windows.Dir(l.names[2:])
		}
	}
	var present []string
	for _, name := range b.notices.followed.take(n.dir.id) { // Removals come first, so that a name that was only respelt gets no alias.
		if b.lacks(n, name) {
			n.dir.local.Remove(name)
		} else {
			present = append(present, name)
		}
	}
	for _, name := range present {
		n.dir.local.Add(name)
	}
	use(n, n.dir.local)
	return nil
}

func (b *browser) lacks(dir *node, name string) bool {
	if n := dir.dir.children[name]; n != nil && n.held() {
		return false
	}
	_, err := dir.dir.view.Stat(b.ctx, name)
	return errors.Is(err, syscall.ENOENT)
}

// localPath returns that of a name in the last of some directories, which lead down from the root.
func localPath(dirs []*node, name string) (path string) {
	for _, dir := range slices.Backward(dirs) {
		local := localname.Windows.Name(name)
		if names := dir.dir.local; names != nil {
			if twins, _ := names.Like(name); len(twins) > 0 {
				local = names.Local(name)
			}
		}
		path, name = "/"+local+path, dir.name
	}
	return path
}

// followed has the names that may have come or gone, in the directories that have local names.
type followed struct {
	mu   sync.Mutex
	dirs map[folder.DirID]map[string]bool
}

func (f *followed) note(at slot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if names := f.dirs[at.dir]; names != nil {
		names[at.name] = true
	}
}

// begin follows a directory, unless that is followed already.
func (f *followed) begin(dir folder.DirID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.dirs == nil {
		f.dirs = map[folder.DirID]map[string]bool{}
	}
	if f.dirs[dir] == nil {
		f.dirs[dir] = map[string]bool{}
	}
}

// take returns the names noted since the last call. It must follow a begin.
func (f *followed) take(dir folder.DirID) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	names := slices.Sorted(maps.Keys(f.dirs[dir]))
	f.dirs[dir] = map[string]bool{}
	return names
}

func (f *followed) drop(dir folder.DirID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.dirs, dir)
}
