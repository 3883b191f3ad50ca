package drafts

import (
	"crypto/cipher"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
)

// list returns the names of a home's drafts, and removes those that were never finished.
func list(home disk.FS) ([]string, error) {
	names, err := home.List(dirName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // There is no directory until the first.
	}
	return slices.DeleteFunc(names, func(name string) bool {
		unfinished := strings.HasSuffix(name, disk.TempSuffix)
		if unfinished {
			_ = home.Remove(path.Join(dirName, name)) // or else the next start does
		}
		return unfinished
	}), err
}

var errOpens = errors.New("the key opens it")

// opens reports whether a draft is sealed under a key.
func opens(home disk.FS, name string, sealer cipher.AEAD) (bool, error) {
	err := read(home, name, sealer, func(_, _ []byte) error { return errOpens })
	if errors.Is(err, errOpens) {
		return true, nil
	}
	return false, err
}

var errShut = errors.New("a record does not open")

// read is scan up to the first record that does not open. A power cut leaves such an end.
func read(home disk.FS, name string, sealer cipher.AEAD, visit func(plain, place []byte) error) error {
	err := scan(home, name, sealer, func(plain, place []byte) error {
		if plain == nil {
			return errShut
		}
		return visit(plain, place)
	})
	if errors.Is(err, errShut) {
		return nil
	}
	return err
}

func scan(home disk.FS, name string, sealer cipher.AEAD, visit func(plain, place []byte) error) error {
	file, err := home.Open(path.Join(dirName, name))
	if err != nil {
		return err
	}
	defer file.Close()
	return unseal(file, name, sealer, visit)
}

// Rekey moves a home's drafts from one key to another. Those that the first does not
// open stay as they are, so it may be run again.
func Rekey(home disk.FS, from, to []byte) error {
	before, after := NewSealer(from), NewSealer(to)
	names, failed := list(home)
	for _, name := range names {
		old, err := opens(home, name, before)
		if old {
			err = replace(home, name, func(temp string) error { return reseal(home, name, temp, before, after) })
		}
		failed = errors.Join(failed, err)
	}
	return failed
}

func reseal(home disk.FS, name, temp string, before, after cipher.AEAD) error {
	file, err := home.Create(temp)
	if err != nil {
		return err
	}
	defer file.Close()
	out := io.NewOffsetWriter(file, 0)
	var sealed []byte
	err = scan(home, name, before, func(plain, place []byte) error {
		if plain == nil {
			place = nil // It stays a record that does not open.
		}
		sealed = appendSealed(sealed[:0], after, plain, place)
		_, err := out.Write(sealed)
		return err
	})
	if err != nil {
		return err
	}
	return home.Sync(file)
}
