//go:build linux || darwin

package mount

import (
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"lockbox/internal/front/place"
	"lockbox/internal/rules/folder"
)

const userXattr = "user."

func (n *node) xattrs() map[string][]byte {
	if n.extra == nil {
		return nil
	}
	return n.extra.Xattrs
}

// answerBytes follows the convention of getxattr(2) and listxattr(2).
func answerBytes(value, dest []byte) (uint32, fuse.Status) {
	if copy(dest, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (a *attributes) GetXAttr(_ <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	if !strings.HasPrefix(name, userXattr) && name != place.Attr {
		return 0, fuse.ENOTSUP // ls then stops asking about each file
	}
	n, status := a.enter(in.NodeId)
	if !status.Ok() {
		return 0, status
	}
	defer a.mu.Unlock()
	if name == place.Attr {
		return a.answerPlace(n, dest)
	}
	value, ok := n.xattrs()[name]
	if !ok {
		return 0, fuse.ENOATTR
	}
	return answerBytes(value, dest)
}

// answerPlace tells a command where in the folder a directory is.
func (a *attributes) answerPlace(n *node, dest []byte) (uint32, fuse.Status) {
	for up, depth := n, 0; up.parent != nil; up, depth = up.parent, depth+1 {
		if !up.attached() || depth > folder.MaxDepth { // Its path may lead to another by now.
			return 0, fuse.Status(syscall.ESTALE)
		}
	}
	return answerBytes(place.Place{Home: a.home, Path: "/" + n.path()}.Marshal(), dest)
}

func (a *attributes) ListXAttr(_ <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	n, status := a.enter(in.NodeId)
	if !status.Ok() {
		return 0, status
	}
	defer a.mu.Unlock()
	var names []byte
	for _, name := range slices.Sorted(maps.Keys(n.xattrs())) {
		if strings.HasPrefix(name, userXattr) {
			names = append(append(names, name...), 0)
		}
	}
	return answerBytes(names, dest)
}

func (a *attributes) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return a.editXattrs(&in.InHeader, name, func(xattrs map[string][]byte, exists bool) fuse.Status {
		switch {
		case exists && in.Flags&unix.XATTR_CREATE != 0:
			return fuse.Status(syscall.EEXIST)
		case !exists && in.Flags&unix.XATTR_REPLACE != 0:
			return fuse.ENOATTR
		}
		xattrs[name] = slices.Clone(value)
		return fuse.OK
	})
}

func (a *attributes) RemoveXAttr(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return a.editXattrs(in, name, func(xattrs map[string][]byte, exists bool) fuse.Status {
		if delete(xattrs, name); !exists {
			return fuse.ENOATTR
		}
		return fuse.OK
	})
}

func (a *attributes) editXattrs(in *fuse.InHeader, name string, edit func(xattrs map[string][]byte, exists bool) fuse.Status) fuse.Status {
	n, status := a.enter(in.NodeId)
	if !status.Ok() {
		return status
	}
	defer a.mu.Unlock()
	if !strings.HasPrefix(name, userXattr) || n.parent == nil {
		return fuse.ENOTSUP
	}
	if err := a.refreshNames(n); err != nil {
		return a.status(err)
	}
	xattrs := map[string][]byte{}
	maps.Copy(xattrs, n.xattrs())
	_, exists := xattrs[name]
	if status := edit(xattrs, exists); !status.Ok() {
		return status
	}
	// Checked now, or a file that is being written could never be saved.
	probe := folder.Meta{Kind: folder.File, Name: n.name, Extra: &folder.Extra{Xattrs: xattrs}}
	if err := probe.Validate(); err != nil {
		return a.status(err)
	}
	return a.status(a.setAttrs(in, n, folder.Attrs{Xattrs: xattrs}))
}
