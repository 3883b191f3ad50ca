//go:build windows || libfuse

package winfs

import (
	"errors"
	"strings"
	"syscall"

	"github.com/winfsp/cgofuse/fuse"

	"lockbox/internal/front/mount"
)

// Getpath spells a path as it is listed.
func (a *adapter) Getpath(path string, _ uint64) (int, string) {
	var listed []string
	status := a.try(func(w *walk) error {
		steps, err := w.steps(path)
		for listed = nil; err == nil && len(steps) > 1; steps = steps[1:] {
			var local []string
			if _, err = w.lookup(steps[1]); err == nil {
				local, err = a.core.LocalNames(steps[1].Call, steps[1].name)
			}
			listed = append(listed, local...)
		}
		return err
	})
	return status, "/" + strings.Join(listed, "/")
}

func (a *adapter) Readlink(path string) (int, string) {
	var target []byte
	status := a.on(path, func(call mount.Call, attr mount.Attr) (err error) {
		if attr.Mode&fuse.S_IFMT != fuse.S_IFLNK {
			return syscall.EINVAL
		}
		target, err = a.core.Readlink(call)
		return err
	})
	return status, string(target)
}

// add tries a request that makes an entry.
func (a *adapter) add(path string, request func(spot, *mount.Entry) error) int {
	return a.at(path, func(w *walk, at spot) error {
		var e mount.Entry
		return w.hold(&e, request(at, &e))
	})
}

func (a *adapter) Mkdir(path string, mode uint32) int {
	return a.add(path, func(at spot, e *mount.Entry) error {
		return a.core.Mkdir(mount.MakeCall{Call: at.Call, Mode: mode}, at.name, e)
	})
}

func (a *adapter) Symlink(target, path string) int {
	return a.add(path, func(at spot, e *mount.Entry) error { return a.core.Symlink(at.Call, target, at.name, e) })
}

// Mknod is asked only for kinds of file that the folder lacks.
func (a *adapter) Mknod(string, uint32, uint64) int { return -fuse.EPERM }

func (a *adapter) Unlink(path string) int { return a.remove(path, a.core.Unlink) }
func (a *adapter) Rmdir(path string) int  { return a.remove(path, a.core.Rmdir) }

func (a *adapter) remove(path string, inCore func(mount.Call, string) error) int {
	return a.at(path, func(w *walk, at spot) error {
		e, err := w.lookup(at)
		if err != nil {
			return err
		}
		at.Pid = w.about(e.Node).Pid
		if err = inCore(at.Call, at.name); err == nil && isDir(e.Attr) {
			a.nodes.keepRemoved(w.takeLast())
		}
		return err
	})
}

func (a *adapter) Rename(fromPath, toPath string) int {
	return a.at(fromPath, func(w *walk, from spot) error {
		source, err := w.lookup(from)
		if err != nil {
			return err
		}
		to, err := w.to(toPath)
		if err == nil && to.Node == from.Node {
			to.name, err = a.core.RenamedTo(to.Call, from.name, to.local)
		}
		if err != nil {
			return err
		}
		if target, err := w.lookup(to); err != nil && !errors.Is(err, syscall.ENOENT) || target.Node == source.Node {
			return err
		}
		return a.core.Rename(mount.RenameCall{Call: from.Call, NewDir: to.Node}, from.name, to.name)
	})
}
