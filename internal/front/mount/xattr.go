package mount

import (
	"maps"
	"slices"
	"strings"
	"syscall"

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

func (a *attributes) GetXAttr(in Call, name string) ([]byte, error) {
	if !strings.HasPrefix(name, userXattr) && name != place.Attr {
		return nil, syscall.ENOTSUP // ls then stops asking about each file
	}
	n, err := a.enter(in.Node)
	if err != nil {
		return nil, err
	}
	defer a.mu.Unlock()
	if name == place.Attr {
		return a.answerPlace(n)
	}
	value, ok := n.xattrs()[name]
	if !ok {
		return nil, ErrNoAttr
	}
	return value, nil
}

// answerPlace tells a command where in the folder a directory is.
func (a *attributes) answerPlace(n *node) ([]byte, error) {
	for up, depth := n, 0; up.parent != nil; up, depth = up.parent, depth+1 {
		if !up.attached() || depth > folder.MaxDepth { // Its path may lead to another by now.
			return nil, syscall.ESTALE
		}
	}
	return place.Place{Home: a.home, Path: "/" + n.path()}.Marshal(), nil
}

func (a *attributes) ListXAttr(in Call) ([]byte, error) {
	n, err := a.enter(in.Node)
	if err != nil {
		return nil, err
	}
	defer a.mu.Unlock()
	var names []byte
	for _, name := range slices.Sorted(maps.Keys(n.xattrs())) {
		if strings.HasPrefix(name, userXattr) {
			names = append(append(names, name...), 0)
		}
	}
	return names, nil
}

func (a *attributes) SetXAttr(in XattrCall, name string, value []byte) error {
	return a.editXattrs(in.Call, name, func(xattrs map[string][]byte, exists bool) error {
		switch {
		case exists && in.MustBeNew:
			return syscall.EEXIST
		case !exists && in.MustExist:
			return ErrNoAttr
		}
		xattrs[name] = slices.Clone(value)
		return nil
	})
}

func (a *attributes) RemoveXAttr(in Call, name string) error {
	return a.editXattrs(in, name, func(xattrs map[string][]byte, exists bool) error {
		if delete(xattrs, name); !exists {
			return ErrNoAttr
		}
		return nil
	})
}

func (a *attributes) editXattrs(in Call, name string, edit func(xattrs map[string][]byte, exists bool) error) error {
	n, err := a.enter(in.Node)
	if err != nil {
		return err
	}
	defer a.mu.Unlock()
	if !strings.HasPrefix(name, userXattr) || n.parent == nil {
		return syscall.ENOTSUP
	}
	if err := a.refreshNames(n); err != nil {
		return err
	}
	xattrs := map[string][]byte{}
	maps.Copy(xattrs, n.xattrs())
	_, exists := xattrs[name]
	if err := edit(xattrs, exists); err != nil {
		return err
	}
	// Checked now, or a file that is being written could never be saved.
	probe := folder.Meta{Kind: folder.File, Name: n.name, Extra: &folder.Extra{Xattrs: xattrs}}
	if err := probe.Validate(); err != nil {
		return err
	}
	return a.setAttrs(in, n, folder.Attrs{Xattrs: xattrs})
}
