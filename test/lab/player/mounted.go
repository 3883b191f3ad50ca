package player

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/test/lab/plan"
)

// mounted is the client that makes system calls on the device's mount.
type mounted struct {
	l *life
	r *running
}

type mountedFile struct {
	mounted
	path string
	file *os.File // nil if there was none
	// before is the version that was at the path just before the file was opened.
	before folder.VersionID
}

func (m mounted) local(path string) string {
	return filepath.Join(m.l.mountPoint(), filepath.FromSlash(path))
}

func (m mounted) create(path string) openFile { return &mountedFile{mounted: m, path: path} }

// versionAt returns the zero id if there is no file.
func (m mounted) versionAt(path string) (id folder.VersionID) {
	_ = m.r.Replica().View(func(t *folder.Tree) { // A removed device has none.
		if e, err := t.Lookup(path); err == nil {
			id = e.ID
		}
	})
	return id
}

func (m mounted) open(_ context.Context, path string) (openFile, []byte, error) {
	before := m.versionAt(path)
	file, err := os.OpenFile(m.local(path), os.O_RDWR, 0)
	if err != nil {
		return nil, nil, m.explain(err)
	}
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return &mountedFile{m, path, file, before}, data, nil
}

// explain gives back the error that the mount can only turn into an errno. A
// removed device has unmounted, so its files merely seem to be missing.
func (m mounted) explain(err error) error {
	switch m.r.Status().State {
	case stateMember:
		return err
	case stateCatchingUp:
		return errors.Join(err, replica.ErrCatchingUp)
	}
	return replica.ErrRemoved
}

func (f *mountedFile) close() {
	if f.file != nil {
		_ = f.file.Close() // a save has closed it already, and checked
	}
}

func (f *mountedFile) save(_ context.Context, c change) (files.Result, error) {
	names := []string{path.Base(f.path)}
	if c.Verb == plan.Rename {
		names = append(names, path.Base(plan.Path(c.To)))
	}
	var made func() *folder.Version
	if err := f.r.Replica().View(func(t *folder.Tree) {
		if e, err := t.Lookup(f.path); err == nil && c.Verb == plan.Delete {
			names = append(names, e.Dot.String())
		}
		made = f.l.tap.capture(names...)
	}); err != nil {
		if made != nil {
			made()
		}
		return files.Result{}, err
	}
	err := f.change(c)
	// The mount may answer an unlink from inside the change. A view waits for its end.
	_ = f.r.Replica().View(func(*folder.Tree) {}) // a removed device has failed the change
	version := made()
	if err != nil {
		return files.Result{}, f.explain(err)
	} else if version == nil && c.Verb == plan.Delete && f.versionAt(f.path) != f.before {
		// Removing a file that is open for writing spares a version that has come since.
		return files.Result{}, errChanged
	} else if version == nil {
		return files.Result{}, errors.New("the mount made no version")
	}
	var result files.Result
	err = f.r.Replica().View(func(*folder.Tree) { result.Receipts = []files.Receipt{{Receipt: f.r.Replica().ReceiptFor(version)}} })
	return result, err
}

func (f *mountedFile) change(c change) (err error) {
	name := f.local(f.path)
	switch {
	case c.Verb == plan.Delete:
		return os.Remove(name)
	case c.Verb == plan.Rename:
		name = f.local(plan.Path(c.To))
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			return err
		}
		return os.Rename(f.local(f.path), name)
	case f.file == nil:
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			return err
		}
		if f.file, err = os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); errors.Is(err, fs.ErrExist) {
			return errChanged
		}
	case c.Verb == plan.Overwrite:
		err = f.file.Truncate(0)
	}
	if err == nil {
		_, err = f.file.WriteAt(c.data, int64(c.offset))
	}
	if err != nil {
		return err
	}
	return f.file.Close()
}
