package mount

import "cmp"

// A device starts again, in the same process, to rebuild its index or to take new keys. Unmounting
// meanwhile would show the bare directory, which programs take for an empty folder. So the kernel's
// connection stays, its requests fail, and the next Start takes it over.

// Admit is called before each request by a Driver whose Host is Resumable, and Dismiss after it.
func (fs *FS) Admit() { fs.gate.RLock() }

// Dismiss ends what Admit began.
func (fs *FS) Dismiss() { fs.gate.RUnlock() }

// resume has next answer in place of the file system that has stopped.
func (fs *FS) resume(next *fileSystem) {
	fs.gate.Lock()
	defer fs.gate.Unlock()
	old := fs.fileSystem
	old.mu.Lock()
	next.lastID.Store(old.lastID.Load())
	next.inheritDirs(old)
	next.inheritHandles(old)
	old.mu.Unlock()
	fs.inotifyFS = newInotifyFS(next)
	fs.Attach(fs.host)
}

// inheritDirs keeps the nodes of directories, since programs may be in them. A request about
// any other earlier node gets ESTALE, on which the kernel looks its name up again.
func (fs *fileSystem) inheritDirs(old *fileSystem) {
	for id, was := range old.nodes {
		if was.dir == nil || id == RootID {
			continue
		}
		n := new(*was)
		n.dir = &directory{id: was.dir.id, view: fs.folder.In(was.dir.id), children: map[string]*node{}, shown: was.dir.shown}
		if fs.nodes[id] = n; old.dirs[was.dir.id] == was {
			fs.dirs[was.dir.id] = n
		}
	}
	for id, was := range old.nodes {
		if was.parent == nil {
			continue
		}
		if n := fs.nodes[id]; n != nil {
			n.parent = cmp.Or(fs.nodes[was.parent.id], fs.nodes[RootID])
			if was.attached() {
				n.parent.dir.children[n.name] = n
			}
		} else if was.attached() {
			fs.notices.add(notice{inode: id})
		}
	}
}

// inheritHandles keeps open directories open. Open files have been closed, and give errors until they are released.
func (fs *fileSystem) inheritHandles(old *fileSystem) {
	for id, l := range old.listings {
		fs.listings[id] = &listing{dir: fs.nodes[l.dir.id]}
	}
	for id := range old.handles {
		n := fs.phantom(fs.nodes[RootID], "", false)
		fs.forget(n, 0)
		fs.handles[id] = &handle{file: &openFile{node: n, handles: 1, closed: true}}
	}
}
