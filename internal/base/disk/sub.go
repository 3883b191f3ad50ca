package disk

import "path"

// Sub returns the tree under one of a file system's directories.
func Sub(fsys FS, dir string) FS { return sub{fsys, dir} }

type sub struct {
	FS
	dir string
}

func (s sub) at(name string) string { return path.Join(s.dir, name) }

func (s sub) Create(name string) (File, error)  { return s.FS.Create(s.at(name)) }
func (s sub) Open(name string) (File, error)    { return s.FS.Open(s.at(name)) }
func (s sub) List(dir string) ([]string, error) { return s.FS.List(s.at(dir)) }
func (s sub) Mkdir(dir string) error            { return s.FS.Mkdir(s.at(dir)) }
func (s sub) Rename(from, to string) error      { return s.FS.Rename(s.at(from), s.at(to)) }
func (s sub) Remove(name string) error          { return s.FS.Remove(s.at(name)) }

func (s sub) SyncDir(dirs ...string) error {
	inside := make([]string, len(dirs))
	for i, dir := range dirs {
		inside[i] = s.at(dir)
	}
	return s.FS.SyncDir(inside...)
}
