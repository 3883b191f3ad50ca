package identity

import (
	"bytes"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
)

// A recovery key is the key that a home's first secret gave, written out for a person to keep, and after
// it any other to which a copy of the home may not lead. It is taken wherever a passphrase is.
// It opens no more than those secrets do, so it cannot weaken the hub policy.
const recoveryPrefix = "LOCKBOX-KEY"

var recoveryEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// ErrGuardedRecovery refuses a recovery key that would be of no use by itself.
var ErrGuardedRecovery = errors.New("this home is under its organisation's hub policy, so no key can open a copy of it alone")

var errMistyped = fmt.Errorf("the recovery key is mistyped or cut short, so %w", ErrLocked)

// RecoveryKey returns a secret that opens any copy of a home, made before or after.
func RecoveryKey(home disk.FS, with Secret) (string, error) {
	if _, err := Load(home, KeysFile, with); errors.As(err, new(*Guarded)) {
		return "", ErrGuardedRecovery
	} else if err != nil {
		return "", err
	}
	l, err := lineageOf(home, with)
	if err != nil {
		return "", err
	} else if !l.stored {
		_ = l.save(home) // Only a key that was printed before needs it, and the home may be full or read-only.
	}
	keys := [][keySize]byte{keyIn(l.first)}
	for _, unlinked := range l.all[:l.index(l.first)] {
		keys = append(keys, keyIn(unlinked))
	}
	return formatRecovery(keys...), nil
}

// followRecovery returns the sealing keys that a recovery key has, or leads to in a home, which may be nil.
func followRecovery(home disk.FS, keys [][keySize]byte) [][keySize]byte {
	if home == nil || keys == nil {
		return keys
	}
	linked, _ := linkedTo(home, keys[0]) // Without it only the keys themselves can be tried.
	for _, exported := range linked {
		keys = append(keys, keyIn(exported))
	}
	return keys
}

func formatRecovery(keys ...[keySize]byte) string {
	var b []byte
	for _, key := range keys {
		b = append(b, key[:]...)
	}
	text := recoveryEncoding.AppendEncode(nil, binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
	return recoveryPrefix + "-" + string(bytes.Join(slices.Collect(slices.Chunk(text, 6)), []byte("-")))
}

// parseRecovery takes a key as a person retypes it. If the text does not claim to be one, found is false.
func parseRecovery(typed []byte) (keys [][keySize]byte, found bool, err error) {
	plain := strings.NewReplacer("-", "", "0", "O", "1", "I", "8", "B").Replace
	text := strings.Join(strings.Fields(strings.ToUpper(string(canonical(typed)))), "")
	text, found = strings.CutPrefix(plain(text), plain(recoveryPrefix))
	if !found {
		return nil, false, nil
	}
	b, err := recoveryEncoding.DecodeString(text)
	n := len(b) - crc32.Size
	if err != nil || n <= 0 || n%keySize != 0 || binary.BigEndian.Uint32(b[n:]) != crc32.ChecksumIEEE(b[:n]) {
		return nil, true, errMistyped
	}
	for key := range slices.Chunk(b[:n], keySize) {
		keys = append(keys, [keySize]byte(key))
	}
	return keys, true, nil
}
