//go:build windows || libfuse

package winfs

import (
	"errors"
	"strings"
	"syscall"

	"lockbox/internal/front/mount"
	"lockbox/internal/rules/localname"
)

// maxTries bounds the repeats of a call whose file keeps being replaced. Two would do for
// one thread, but WinFsp names only the process, so its threads may take each other's turns.
const maxTries = 16

// A walk is one try at a request. It holds a reference to each node that it has found.
type walk struct {
	*adapter
	by    mount.Call
	found []mount.Entry
}

// A spot is a name in the directory of a Call.
type spot struct {
	mount.Call
	name, local string
}

// try runs a request, again if one of its nodes turns out to have been replaced.
func (a *adapter) try(request func(*walk) error) int {
	err := error(syscall.ESTALE)
	for i := 0; i < maxTries && errors.Is(err, syscall.ESTALE); i++ {
		w := &walk{adapter: a, by: a.call(mount.RootID, 0)}
		err = request(w)
		for _, e := range w.found {
			a.nodes.keep(e)
		}
	}
	return a.status(err)
}

// at tries a request about the last name of a path, which need not exist.
func (a *adapter) at(path string, request func(*walk, spot) error) int {
	return a.try(func(w *walk) error {
		at, err := w.to(path)
		if err != nil {
			return err
		}
		return request(w, at)
	})
}

// on tries a request about the node at a path.
func (a *adapter) on(path string, request func(mount.Call, mount.Attr) error) int {
	return a.at(path, func(w *walk, at spot) error {
		e, err := w.lookup(at)
		if err != nil {
			return err
		}
		return request(w.about(e.Node), e.Attr)
	})
}

// about returns the walk's call, for a node that it has found.
func (w *walk) about(node uint64) mount.Call {
	call := w.by
	if call.Node = node; call.Pid == 0 {
		call.Pid = w.lastOpener(node)
	}
	return call
}

func (w *walk) to(path string) (spot, error) {
	steps, err := w.steps(path)
	return steps[len(steps)-1], err
}

// steps returns the spots along a path. The first is the root's, which has no name.
func (w *walk) steps(path string) ([]spot, error) {
	steps := []spot{{Call: w.by}}
	for local := range strings.SplitSeq(strings.Map(asTyped, path), "/") {
		if local == "" {
			continue
		} else if local == "." { // If this were found, WinFsp would expect links to be followed here.
			return steps, syscall.ENOENT
		}
		dir, err := w.lookup(steps[len(steps)-1])
		if err != nil {
			return steps, err
		}
		at := spot{Call: w.by, local: local}
		at.Node = dir.Node
		if at.name, err = w.core.FolderName(at.Call, local); err != nil {
			return steps, err
		}
		steps = append(steps, at)
	}
	return steps, nil
}

// asTyped undoes WinFsp's turning of some private-use characters into those that Windows forbids.
func asTyped(r rune) rune {
	if localname.Forbidden(r) {
		return 0xf000 | r
	}
	return r
}

func (w *walk) lookup(at spot) (e mount.Entry, err error) {
	if at.name == "" {
		e.Node = mount.RootID // It is a directory, so this is never given to Forget.
		err = w.core.GetAttr(at.Call, &e.Attr)
	} else {
		err = w.core.Lookup(at.Call, at.name, &e)
	}
	return e, w.hold(&e, err)
}

// hold takes the reference that a call has made, unless it failed.
func (w *walk) hold(e *mount.Entry, err error) error {
	if err == nil {
		w.found = append(w.found, *e)
	}
	return err
}

// takeLast hands over the walk's latest reference.
func (w *walk) takeLast() mount.Entry {
	last := w.found[len(w.found)-1]
	w.found = w.found[:len(w.found)-1]
	return last
}
