package identity

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"lockbox/internal/base/disk"
)

const (
	// formerFile has the key that a home's first secret gave, sealed as the keys are now. A copy of
	// the old key file would keep keys that the device later erases.
	formerFile = "identity/former"
	// nextFormerFile is that for the secret to which the keys are moving.
	nextFormerFile = "identity/former-next"
	// recoveryFile has every sealing key of the home, under the first.
	recoveryFile = "identity/recovery"
)

// A lineage is the secrets that have sealed a home, each as Export gives it. The present one leads
// to the first, and the first to all of them.
type lineage struct {
	first []byte
	// Those that come before the first were in use before recoveryFile had them. So a copy of the
	// home may have no way from the first to them.
	all [][]byte
	// stored says that recoveryFile has the present one.
	stored bool
}

// lineageOf needs a secret that has opened the home's keys.
func lineageOf(home disk.FS, with Secret) (lineage, error) {
	present := Export(with)
	l := lineage{first: present}
	name, sealed, err := findFormer(home, present[:headerSize])
	if err != nil {
		return l, err
	} else if name != "" {
		if l.first, err = Open(with, sealed); err == nil {
			_, err = Import(l.first)
		}
		if err != nil {
			return l, fmt.Errorf("%s is damaged: restore it from a backup", name)
		}
	}
	if l.all, err = linkedTo(home, keyIn(l.first)); err != nil {
		return l, err
	}
	l.add(l.first)
	if l.stored = l.has(present); !l.stored {
		l.all = slices.Insert(l.all, 0, present)
	}
	return l, nil
}

// findFormer returns the file that has the first secret under a header. Its name is "" if there is none.
func findFormer(home disk.FS, header []byte) (name string, sealed []byte, _ error) {
	for _, name := range []string{formerFile, nextFormerFile} {
		if sealed, err := disk.ReadFile(home, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", nil, err
		} else if bytes.HasPrefix(sealed, header) {
			return name, sealed, nil
		}
	}
	return "", nil, nil
}

// linkedTo returns what a key opens of recoveryFile.
func linkedTo(home disk.FS, key [keySize]byte) ([][]byte, error) {
	sealed, err := disk.Salvage(home, recoveryFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	const size = headerSize + keySize
	plain, _ := Open(RawKey(key), sealed) // The key may not be the first.
	return slices.Collect(slices.Chunk(plain[:len(plain)/size*size], size)), nil
}

func keyIn(exported []byte) [keySize]byte { return [keySize]byte(exported[headerSize:]) }

func (l *lineage) index(exported []byte) int {
	return slices.IndexFunc(l.all, func(each []byte) bool { return bytes.Equal(each, exported) })
}

func (l *lineage) has(exported []byte) bool { return l.index(exported) >= 0 }

func (l *lineage) add(exported []byte) {
	if !l.has(exported) {
		l.all = append(l.all, exported)
	}
}

func (l *lineage) save(home disk.FS) error {
	plain := slices.Concat(l.all...)
	defer clear(plain)
	return writeSealed(home, recoveryFile, RawKey(keyIn(l.first)), plain)
}

func writeSealed(home disk.FS, name string, with Secret, plain []byte) error {
	sealed, err := Seal(with, plain)
	if err != nil {
		return err
	}
	return disk.WriteFile(home, name, sealed)
}

// secretOf returns the one that has sealed a file, or nil.
func (l *lineage) secretOf(sealed []byte) Secret {
	for _, exported := range l.all {
		if s, err := Import(exported); err == nil && sealedLast(s, sealed) {
			return s
		}
	}
	return nil
}

// openBeside opens a sealed file of a home other than its keys. It does not change how
// the secret seals, which must stay as the keys were found.
func openBeside(home disk.FS, with Secret, sealed []byte) ([]byte, error) {
	if len(Export(with)) == 0 || sealedLast(with, sealed) { // A new home has no keys yet.
		return openIn(home, with, sealed)
	}
	l, _ := lineageOf(home, with) // Without it the user may still have that secret.
	if earlier := l.secretOf(sealed); earlier != nil {
		return Open(earlier, sealed)
	}
	return openIn(home, &secret{source: with.state().source}, sealed)
}

// openFile opens any sealed file of a home.
func openFile(home disk.FS, name string, with Secret) ([]byte, error) {
	sealed, err := disk.ReadFile(home, name)
	if err != nil {
		return nil, err
	} else if name != KeysFile {
		return openBeside(home, with, sealed)
	}
	return openIn(home, with, sealed)
}

// openLineage opens a home's keys, guarded or not, for their lineage.
func openLineage(home disk.FS, with Secret) (lineage, error) {
	plain, err := openFile(home, KeysFile, with)
	if clear(plain); err != nil {
		return lineage{}, err
	}
	return lineageOf(home, with)
}
