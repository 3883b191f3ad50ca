package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"lockbox/internal/rules/localname"
	"lockbox/internal/rules/unit"
)

// An Origin is the place in the folder that a local tree is got from or put to. Paths are as in Item.
// Names and Had are asked only about names that a disk may have respelt, and aliases that were cut short.
type Origin interface {
	// Names lists a directory, which need not exist.
	Names(dir string) ([]string, error)
	// Had reports whether an entry has been got to this local tree, or put from it.
	Had(name string) (bool, error)
	// Kind returns that of the unit which the tree is a copy of, if only its name in the folder says so.
	Kind() (unit.Kind, error)
}

// A naming says what the entries of a local directory are called in the folder.
type naming struct {
	origin     Origin
	local, dir string
	listed     map[string]bool
	// folder is nil if the local names tell all.
	folder *localname.Dir
}

// newNaming is given a directory's paths on the disk and in its tree, and its names. origin may be nil.
func newNaming(origin Origin, local, dir string, names []string) (*naming, error) {
	n := &naming{origin: origin, local: local, dir: dir, listed: make(map[string]bool, len(names))}
	for _, name := range names {
		n.listed[name] = true
	}
	cases := func(name string) []string { return []string{strings.ToUpper(name), strings.ToLower(name)} }
	if origin == nil || !n.folds(names, cases) && !n.folds(names, localname.Forms) && !slices.ContainsFunc(names, localname.MayBeAlias) {
		return n, nil
	}
	theirs, err := origin.Names(dir)
	n.folder = localname.Strictest.Dir(theirs)
	return n, err
}

// folds reports whether the disk knows the first name that has other spellings by one of those too.
func (n *naming) folds(names []string, spellings func(string) []string) bool {
	for _, name := range names {
		for _, other := range spellings(name) {
			if other != name {
				return n.isSpelling(other, name)
			}
		}
	}
	return false
}

// isSpelling reports whether the disk takes other for a name that it lists.
func (n *naming) isSpelling(other, name string) bool {
	if n.listed[other] {
		return other == name
	}
	_, err := os.Lstat(filepath.Join(n.local, other)) // Some drivers give each spelling an inode, so those are not compared.
	return err == nil
}

// own returns an entry's name in the folder, which after an error is only a guess.
func (n *naming) own(local string) (string, error) {
	name, err := localname.Original(local)
	if n.folder != nil {
		if twins, aliased := n.folder.Like(local); aliased != "" {
			name, err = aliased, nil
		} else if name == local {
			return n.spelling(local, twins)
		}
	}
	if name != local && n.listed[name] && n.standsForItself(name) {
		err = fmt.Errorf("it stands for %s, which is there too", name)
	}
	return cmp.Or(name, local), err
}

func (n *naming) standsForItself(local string) bool {
	name, _ := n.own(local) // That entry reports its own failure.
	return name == local
}

// spelling returns the name under which an entry was written, which the disk may have changed. That is the one
// which this tree has had. Failing that it is the folder's, if only the Unicode form differs.
func (n *naming) spelling(local string, twins []string) (string, error) {
	forms, all := localname.Forms(local), []string(nil)
	for _, name := range slices.Concat([]string{local}, forms, twins) {
		hasAlias := func() bool { return slices.ContainsFunc(localname.Forms(localname.Alias(name)), n.lists) }
		if !slices.Contains(all, name) && n.isSpelling(name, local) && !hasAlias() {
			all = append(all, name)
		}
	}
	if slices.Equal(all, []string{local}) {
		return local, nil
	}
	for _, name := range all {
		if had, err := n.origin.Had(path.Join(n.dir, name)); had || err != nil {
			return name, err
		}
	}
	for _, name := range all {
		if slices.Contains(twins, name) && slices.Equal(localname.Forms(name), forms) {
			return name, nil
		}
	}
	return local, nil
}

func (n *naming) lists(local string) bool { return n.listed[local] }

func namesOf(entries []os.DirEntry) []string {
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names
}

// OwnName returns a local file's name in the folder. origin is that of its directory.
func OwnName(origin Origin, local string) (string, error) {
	listed := listedName(local)
	n, err := newNaming(origin, filepath.Dir(local), ".", []string{listed})
	if err != nil {
		return "", err
	}
	name, err := n.own(listed)
	if errors.Is(err, localname.ErrCut) { // The folder no longer has the name, so the alias takes its place.
		err = nil
	}
	return name, err
}

// listedName returns a file's name in the case in which its directory lists it. Ignore rules go by that, and not by what was typed.
func listedName(local string) string {
	typed := filepath.Base(local)
	if _, err := os.Lstat(local); err != nil {
		return typed
	}
	entries, _ := os.ReadDir(filepath.Dir(local)) // A file may be readable where its directory is not.
	names := slices.DeleteFunc(namesOf(entries), func(name string) bool { return !strings.EqualFold(name, typed) })
	if len(names) != 1 {
		return typed
	}
	return names[0]
}
