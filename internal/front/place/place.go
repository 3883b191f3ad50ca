// Package place finds where in a folder a local path leads. A mount answers that
// for each of its directories with an extended attribute, so the answer holds through
// links and bind mounts, and costs no call to the device.
package place

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"strings"
)

// Attr names the attribute. It is in no namespace, so that a disk cannot store it.
const Attr = "lockbox.place"

// File holds the same on Windows, where only attributes that are listed can be read. It is in no listing.
const File = Attr + "\uf03f"

// A Place is a path in the folder of one home.
type Place struct {
	Home string
	// Path starts with a slash.
	Path string
}

// Marshal returns the attribute's value.
func (p Place) Marshal() []byte { return []byte(p.Home + "\x00" + p.Path) }

// ErrStale reports a directory of a mount that has stopped, or one that has been removed.
var ErrStale = errors.New("it has been removed, or its mount has stopped")

// Of returns the place of a local directory, or nil if it is in no mount.
func Of(dir string) (*Place, error) {
	value, err := readAttr(dir)
	if home, path, ok := strings.Cut(string(value), "\x00"); ok {
		return &Place{home, path}, nil
	}
	return nil, err
}

// Find returns the place that a program would take a local path for, or nil if that is
// in no mount. The path need not exist, and a link at its end is not followed.
func Find(local string) (*Place, error) {
	dir, rest := filepath.ToSlash(local), ""
	for {
		p, err := Of(dir)
		if p != nil && strings.Contains("/"+rest+"/", "/../") {
			return nil, fmt.Errorf("%s: %w", local, fs.ErrNotExist)
		} else if p != nil {
			p.Path = path.Join(p.Path, rest)
			return p, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		above, name := path.Split(strings.TrimRight(dir, "/"))
		if name == "" || dir == "." {
			return nil, nil
		}
		if dir, rest = above, name+"/"+rest; dir == "" {
			dir = "."
		}
	}
}
