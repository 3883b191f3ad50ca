package identity

import (
	"errors"
	"io/fs"
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/storage/store"
)

// A home moves to another secret in the one step that replaces its keys. Until then the old secret leads
// to all that is sealed in it, and from then on the new one does. The recovery key does throughout.

// Lend moves a home to another secret, in a way that TakeBack can undo. The caller has locked the home.
func Lend(home disk.FS, from, to Secret) error {
	l, err := openLineage(home, from)
	if err != nil {
		return err
	} else if err := FinishMove(home); err != nil {
		return err
	} else if err := writeSealed(home, nextFormerFile, to, l.first); err != nil {
		return err
	}
	l.add(Export(to))
	return l.move(home, to)
}

// Lent reports whether a home's keys are still sealed as Lend left them.
func Lent(home disk.FS) (bool, error) {
	name, err := formerOfKeys(home)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return name != "", err
}

// HasFormer reports whether a home has its first secret under another, as it does while it is Lent, and until FinishMove.
func HasFormer(home disk.FS) bool {
	name, _, err := findFormer(home, []byte(sealMagic))
	return name != "" || err != nil
}

func formerOfKeys(home disk.FS) (name string, _ error) {
	keys, err := disk.ReadFile(home, KeysFile)
	if err != nil {
		return "", err
	} else if _, _, err := parseHeader(keys); err != nil {
		return "", err
	}
	name, _, err = findFormer(home, keys[:headerSize])
	return name, err
}

// BeganInKeyring reports whether a home's first secret was a keyring's, so that it has no passphrase to go back to.
func BeganInKeyring(home disk.FS, with Secret) (bool, error) {
	l, err := openLineage(home, with)
	return err == nil && InKeyring(must.Get(Import(l.first))), err
}

// TakeBack undoes Lend, in a home that the caller has locked. It changes nothing unless
// to is the first secret, since a user who has forgotten that would be locked out.
func TakeBack(home disk.FS, with, to Secret) error {
	l, err := openLineage(home, with)
	if err != nil {
		return err
	} else if _, err := Open(to, must.Get(Seal(must.Get(Import(l.first)), nil))); err != nil {
		return err
	}
	return l.move(home, to)
}

// move leaves alone a file that no secret of the home opens.
func (l *lineage) move(home disk.FS, to Secret) error {
	names, err := store.IndexDirs(home)
	if err != nil {
		return err
	} else if err := l.save(home); err != nil {
		return err
	}
	for i, dir := range names {
		names[i] = spareName(dir)
	}
	for _, name := range append(names, JoiningFile, NextFile, KeysFile) {
		sealed, err := disk.ReadFile(home, name)
		if from := l.secretOf(sealed); from != nil {
			err = Reseal(home, name, from, to)
		}
		if err != nil && (name == KeysFile || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrLocked)) {
			return err
		}
	}
	return FinishMove(home)
}

// FinishMove tidies up after a move, even one that was cut short, so that no secret
// but the present one leads to the first. The caller has locked the home.
func FinishMove(home disk.FS) error {
	switch name, err := formerOfKeys(home); {
	case err != nil:
		return err
	case name == formerFile:
		return disk.Remove(home, nextFormerFile)
	case name == nextFormerFile:
		return errors.Join(home.Rename(nextFormerFile, formerFile), home.SyncDir(path.Dir(formerFile)))
	}
	return errors.Join(disk.Discard(home, nextFormerFile+disk.TempSuffix), disk.Remove(home, nextFormerFile), disk.Remove(home, formerFile))
}

// Reseal moves a file from one secret to another, guarded or not.
func Reseal(home disk.FS, name string, from, to Secret) error {
	if sealed, err := disk.ReadFile(home, name); err != nil || sealedLast(to, sealed) {
		return err
	}
	plain, err := openFile(home, name, from)
	if err != nil {
		return err
	}
	defer clear(plain)
	return writeSealed(home, name, to, plain)
}
