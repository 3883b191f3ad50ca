package transfer

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
)

// A part is what could be had of a unit that could not be written whole. It may be all that is
// left of a damaged home, so it goes only once a later copy has each of its files.

const partPrefix = ".lockbox-"

var errPart = errors.New("it is part of a unit that could not be written whole: rename it to save it, or delete it")

func isPart(name string) bool {
	return strings.HasPrefix(name, partPrefix) && len(name) == len(partPrefix)+26 && tempName.MatchString(name)
}

// partFor returns where a unit's latest part is, below the root.
func partFor(u *stagedUnit) string {
	sum := sha256.Sum256([]byte(u.at.name))
	return filepath.Join(u.at.dir.path, partPrefix+base32.StdEncoding.EncodeToString(sum[:])[:26])
}

// hasAllOf reports whether dir has every file and link of a part, which need not exist.
func (x *Extraction) hasAllOf(dir, part string) bool {
	if _, err := x.root.Lstat(part); errors.Is(err, fs.ErrNotExist) {
		return true
	}
	return nil == fs.WalkDir(x.root.FS(), filepath.ToSlash(part), func(at string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		twin := filepath.Join(dir, at[len(part):])
		if e.Type().IsRegular() && sameBytes(x.root, at, twin) {
			return nil
		}
		target, err := x.root.Readlink(at)
		if other, _ := x.root.Readlink(twin); err == nil && other != target {
			return fs.ErrNotExist
		}
		return err
	})
}

// keepPart makes a part of what has been written of u. An earlier one gets another name, unless it is needless.
func (x *Extraction) keepPart(u *stagedUnit, part string, needless bool) (err error) {
	aside := filepath.Join(u.at.dir.path, partPrefix+rand.Text()[:26])
	if needless {
		err = x.removeAll(part)
	} else if err = x.root.Rename(part, aside); err == nil {
		x.warnOfPart(u, aside)
	}
	if err != nil {
		return err
	}
	return x.root.Rename(u.temp, part)
}

func (x *Extraction) warnOfPart(u *stagedUnit, part string) {
	x.Warn(fmt.Sprintf("%s has files from an earlier copy of %s that this one lacks: delete it if you do not need them",
		filepath.Join(x.root.Name(), part), filepath.Join(x.root.Name(), u.place())))
}
