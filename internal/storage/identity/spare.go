package identity

import (
	"bytes"
	"crypto/hpke"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
)

// A backup that is copied over a home takes its keys back, and leaves the index of a later tenure,
// since it has no files of those names. So that index has a spare of the key that opens it, which
// stays for the same reason, and goes with it. A spare is sealed as the keys are, and cannot sign.
func spareName(dir string) string { return path.Join(dir, "key") }

// KeepSpare makes sure of a sound spare in the keys' index directory. If they are guarded, it is too, by the same share.
func (k *Keys) KeepSpare(home disk.FS, dir string, with Secret) error {
	spare := &Keys{ID: k.ID, KEM: k.KEMs()[0], Circle: k.Circle, Tenure: k.Tenure}
	if sealed, err := disk.ReadFile(home, spareName(dir)); err == nil && sealedLast(with, sealed) {
		kept, err := openSpare(home, with, sealed)
		if g, guarded := errors.AsType[*Guarded](err); guarded {
			kept, err = g.Open(k.Share())
		}
		if err == nil && spare.has(kept.KEM) && bytes.Equal(kept.Ticket, k.Ticket) {
			return nil
		}
	}
	return spare.saveAs(k, home, spareName(dir), with)
}

// GuardedSpare returns an index directory's spare if that needs a share, or nil.
func GuardedSpare(home disk.FS, dir string, with Secret) *Guarded {
	_, err := Load(home, spareName(dir), with)
	g, _ := errors.AsType[*Guarded](err)
	return g
}

// HasSpare reports whether an index directory may have one.
func HasSpare(home disk.FS, dir string) bool {
	_, err := disk.ReadFile(home, spareName(dir))
	return !errors.Is(err, fs.ErrNotExist)
}

// RemoveSpare durably deletes an index directory's, if it has one.
func RemoveSpare(home disk.FS, dir string) error {
	return errors.Join(disk.Discard(home, spareName(dir)+disk.TempSuffix), disk.Remove(home, spareName(dir)))
}

// AdoptSpare has the keys open an index directory as one of an earlier tenure, and returns its spare.
// That is nil if it has none. The error is ErrLocked if another secret has sealed it. A guarded one is given to unguard.
func (k *Keys) AdoptSpare(home disk.FS, dir string, with Secret, unguard func(*Guarded) (*Keys, error)) (*Keys, error) {
	sealed, err := disk.ReadFile(home, spareName(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var spare *Keys
	if err == nil {
		spare, err = openSpare(home, with, sealed)
	}
	if g, guarded := errors.AsType[*Guarded](err); guarded {
		spare, err = unguard(g)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", spareName(dir), err)
	}
	if k.listsFormer() && !slices.Contains(k.FormerIDs(), spare.ID) {
		k.Former = slices.Concat(k.FormerIDs(), []circle.DeviceID{spare.ID})
	}
	if !k.has(spare.KEM) {
		k.OldKEM = slices.Concat(k.OldKEM, []hpke.PrivateKey{spare.KEM})
	}
	return spare, nil
}

func (k *Keys) has(kem hpke.PrivateKey) bool {
	return slices.ContainsFunc(k.KEMs(), func(own hpke.PrivateKey) bool { return bytes.Equal(must.Get(own.Bytes()), must.Get(kem.Bytes())) })
}

func openSpare(home disk.FS, with Secret, sealed []byte) (*Keys, error) {
	plain, err := openBeside(home, with, sealed)
	if err != nil {
		return nil, err
	}
	defer clear(plain)
	return parseFile(plain)
}

// sealedLast reports whether a file is sealed as the last one that a secret has opened or sealed.
func sealedLast(with Secret, sealed []byte) bool {
	s := with.state()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.header != nil && bytes.HasPrefix(sealed, s.header)
}
