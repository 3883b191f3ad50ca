package drafts

import (
	"crypto/cipher"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
)

// list returns the names of a home's drafts, and removes those that were never finished, or have been outdated.
func list(home disk.FS) ([]string, error) {
	names, err := home.List(dirName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // There is no directory until the first.
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		synced, isUnsynced := strings.CutSuffix(name, unsyncedSuffix)
		unfinished := strings.HasSuffix(name, disk.TempSuffix) || isUnsynced && slices.Contains(names, synced)
		if unfinished {
			_ = home.Remove(path.Join(dirName, name)) // or else the next start does
		}
		return unfinished
	}), err
}

var errOpens = errors.New("the key opens it")

// opens reports whether a draft is sealed under a key.
func opens(home disk.FS, name string, sealer cipher.AEAD) (bool, error) {
	err := read(home, name, sealer, true, func([]byte) error { return errOpens })
	if errors.Is(err, errOpens) {
		return true, nil
	}
	return false, err
}

// read is reader.each on a draft.
func read(home disk.FS, name string, sealer cipher.AEAD, pastDamage bool, visit func(plain []byte) error) error {
	return withReader(home, name, sealer, func(r *reader) error {
		r.salvage = pastDamage
		return r.each(pastDamage, func(o opened) error { return visit(o.plain) })
	})
}

// Rekey moves a home's drafts from one key to another. Those that the first does not
// open stay as they are, so it may be run again.
func Rekey(home disk.FS, from, to []byte) error { return rekey(home, from, to, func([]byte) {}) }

// RekeyBeside is Rekey, and keeps those drafts from replacing any synced file.
func RekeyBeside(home disk.FS, from, to []byte) error { return rekey(home, from, to, markRewrite) }

// rekey has edit change each record, but not its length.
func rekey(home disk.FS, from, to []byte, edit func(plain []byte)) error {
	before, after := NewSealer(from), NewSealer(to)
	names, failed := list(home)
	for _, name := range names {
		old, err := opens(home, name, before)
		if old {
			err = replace(home, name, func(temp string) error { return reseal(home, name, temp, before, after, edit) })
		}
		failed = errors.Join(failed, err)
	}
	return failed
}

func reseal(home disk.FS, name, temp string, before, after cipher.AEAD, edit func([]byte)) error {
	file, err := home.Create(temp)
	if err != nil {
		return err
	}
	defer file.Close()
	var sealed []byte
	put := func(o opened) error { // Each keeps its offset, so that damage stays as it is.
		edit(o.plain)
		sealed = appendSealed(sealed[:0], after, o.plain, name, o.index)
		_, err := file.WriteAt(sealed, o.at)
		return err
	}
	err = withReader(home, name, before, func(r *reader) error {
		if err := r.each(true, put); err != nil {
			return err
		}
		trailer, ok, err := r.trailer()
		if ok {
			err = put(trailer)
		}
		return err
	})
	if err != nil {
		return err
	}
	return home.Sync(file)
}
