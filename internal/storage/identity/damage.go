package identity

import (
	"bytes"
	"errors"
	"io/fs"

	"lockbox/internal/base/disk"
)

// Damaged reads from the medium a file that a secret has opened or sealed, and reports whether it
// would no longer open. One that has since been moved to another secret is not damaged.
func Damaged(home disk.FS, name string, with Secret) (bool, error) {
	if f, err := home.Open(name); err == nil {
		f.DropCache()
		_ = f.Close() // Nothing was written.
	}
	sealed, err := disk.Salvage(home, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	} else if _, _, malformed := parseHeader(sealed); malformed != nil {
		return true, nil //nolint:nilerr // That is the damage.
	}
	s := with.state()
	s.mu.Lock()
	defer s.mu.Unlock()
	plain, err := newAEAD(s.key).Open(nil, nil, sealed[headerSize:], s.header)
	clear(plain)
	// Another secret changes both the header and the rest. Damage leaves one of them as it was.
	return bytes.HasPrefix(sealed, s.header) != (err == nil), nil
}
