package identity

import (
	"errors"
	"fmt"
	"io/fs"

	"lockbox/internal/base/disk"
)

// formerFile has the key that a home's passphrase gave, sealed as the keys are now. A copy of
// the old key file would keep keys that the device later erases.
const formerFile = "identity/former"

// Lend is Reseal of a home's keys that TakeBack can undo.
func Lend(home disk.FS, from, to Secret) error {
	sealed, err := disk.ReadFile(home, KeysFile)
	if err != nil {
		return err
	}
	plain, err := openIn(home, from, sealed)
	if clear(plain); err != nil {
		return err
	}
	first := from
	if lent, err := Lent(home); err != nil {
		return err
	} else if lent { // It is a backup, which its recovery key has opened.
		if first, err = formerSecret(home, from); err != nil {
			return err
		}
	}
	former := Export(first)
	defer clear(former)
	if sealed, err = Seal(to, former); err != nil {
		return err
	} else if err := disk.WriteFile(home, formerFile, sealed); err != nil {
		return err
	} else if err := linkRecovery(home, first, from, to); err != nil {
		return err
	}
	return Reseal(home, KeysFile, from, to)
}

// Lent reports whether a home's keys are still sealed as Lend left them.
func Lent(home disk.FS) (bool, error) {
	var headers [2]string
	for i, name := range []string{formerFile, KeysFile} {
		sealed, err := disk.ReadFile(home, name)
		if errors.Is(err, fs.ErrNotExist) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		headers[i] = string(sealed[:min(len(sealed), headerSize)])
	}
	return headers[0] == headers[1], nil
}

// TakeBack undoes Lend, in a home that is Lent and whose device is not running. It changes nothing unless
// to is the first secret, since a user who has forgotten that would be locked out.
func TakeBack(home disk.FS, with, to Secret) error {
	var sealed []byte
	former, err := formerSecret(home, with)
	if err == nil {
		sealed, err = Seal(former, nil)
	}
	if err == nil {
		_, err = Open(to, sealed)
	}
	if err == nil {
		err = Reseal(home, KeysFile, with, to)
	}
	if err != nil {
		return err
	}
	return errors.Join(disk.Remove(home, formerFile), disk.Discard(home, recoveryFile))
}

// formerSecret returns the one that a Lent home had first.
func formerSecret(home disk.FS, with Secret) (Secret, error) {
	sealed, err := disk.ReadFile(home, formerFile)
	if err != nil {
		return nil, err
	}
	plain, err := openIn(home, with, sealed)
	if errors.Is(err, ErrLocked) {
		return nil, fmt.Errorf("%s is damaged: restore it from a backup", formerFile)
	} else if err != nil {
		return nil, err
	}
	defer clear(plain)
	return Import(plain)
}
