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

// A recovery key is the key that a home's first secret gave, written out for a person to keep. It is
// taken wherever a passphrase is. It opens no more than that secret does, so it cannot weaken the hub policy.
const recoveryPrefix = "LOCKBOX-KEY"

// recoveryFile is in a home that is Lent. It has the present sealing key, under the recovery key.
const recoveryFile = "identity/recovery"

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
	lent, err := Lent(home)
	if err != nil {
		return "", err
	}
	first := with
	if lent {
		if first, err = formerSecret(home, with); err != nil {
			return "", err
		}
		if err := linkRecovery(home, first, with); err != nil { // Format 3 lent a home without it.
			return "", err
		}
	}
	return formatRecovery(sealingKey(first)), nil
}

func sealingKey(of Secret) [keySize]byte { return [keySize]byte(Export(of)[headerSize:]) }

// linkRecovery lets the recovery key of one secret open what others seal. A home that is
// moving between two names both, so that a crash leaves it open to the key.
func linkRecovery(home disk.FS, first Secret, others ...Secret) error {
	var exported []byte
	for _, other := range others {
		exported = append(exported, Export(other)...)
	}
	defer clear(exported)
	sealed, err := Seal(RawKey(sealingKey(first)), exported)
	if err != nil {
		return err
	}
	return disk.WriteFile(home, recoveryFile, sealed)
}

// followRecovery returns the sealing key that a recovery key leads to in a home, which may be nil.
func followRecovery(home disk.FS, key [keySize]byte, header []byte) []byte {
	if home == nil {
		return key[:]
	}
	sealed, _ := disk.ReadFile(home, recoveryFile) // Without it only the key itself can be tried.
	exported, _ := Open(RawKey(key), sealed)
	for other := range slices.Chunk(exported, headerSize+keySize) {
		if linked, ok := bytes.CutPrefix(other, header); ok && len(linked) == keySize {
			return linked
		}
	}
	return key[:]
}

func formatRecovery(key [keySize]byte) string {
	text := recoveryEncoding.AppendEncode(nil, binary.BigEndian.AppendUint32(key[:], crc32.ChecksumIEEE(key[:])))
	return recoveryPrefix + "-" + string(bytes.Join(slices.Collect(slices.Chunk(text, 6)), []byte("-")))
}

// parseRecovery takes a key as a person retypes it. If the text does not claim to be one, found is false.
func parseRecovery(typed []byte) (key [keySize]byte, found bool, err error) {
	plain := strings.NewReplacer("-", "", "0", "O", "1", "I", "8", "B").Replace
	text := strings.Join(strings.Fields(strings.ToUpper(string(canonical(typed)))), "")
	text, found = strings.CutPrefix(plain(text), plain(recoveryPrefix))
	if !found {
		return key, false, nil
	}
	b, err := recoveryEncoding.DecodeString(text)
	if err != nil || len(b) != keySize+4 || binary.BigEndian.Uint32(b[keySize:]) != crc32.ChecksumIEEE(b[:keySize]) {
		return key, true, errMistyped
	}
	return [keySize]byte(b), true, nil
}
