package identity

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"

	"github.com/zalando/go-keyring"
)

// UnlockFileVar is the environment variable that names a file with the secret.
const UnlockFileVar = "LOCKBOX_UNLOCK_FILE"

// keyringService names our entries in the system keyring. The account is the
// sealed file's salt, so a home can be moved or renamed.
const keyringService = "lockbox"

// Unlock returns the user's secret: the file that UnlockFileVar names, else a
// key in the system keyring, else a passphrase that ask gets from the user.
// Nothing is read or asked until the first Seal or Open.
func Unlock(ask func(question string) ([]byte, error)) Secret {
	return &secret{source: user{file: os.Getenv(UnlockFileVar), ask: ask}}
}

type user struct {
	file string
	ask  func(question string) ([]byte, error)
}

func (u user) choose(salt []byte) (method, []byte, error) {
	if u.file != "" {
		p, err := u.readFile()
		return byPassphrase, p, err
	}
	key := rand.Text() + rand.Text()
	keyringErr := keyring.Set(keyringService, hex.EncodeToString(salt), key)
	if keyringErr == nil {
		return byKeyring, []byte(key), nil
	}
	p, err := u.ask("Choose a passphrase to lock this home: ")
	if err != nil {
		return 0, nil, fmt.Errorf("nothing to lock this home with: set %s to a file that holds a secret (keyring: %w; prompt: %w)",
			UnlockFileVar, keyringErr, err)
	}
	if len(p) == 0 {
		return 0, nil, errors.New("the passphrase is empty: run the command again and type one")
	}
	again, err := u.ask("Type it again: ")
	if err == nil && !bytes.Equal(p, again) {
		err = errors.New("the two passphrases differ: run the command again")
	}
	return byPassphrase, p, err
}

func (u user) recall(m method, salt []byte) ([]byte, error) {
	switch {
	case m == byRawKey:
		return nil, ErrLocked
	case m == byKeyring:
		key, err := keyring.Get(keyringService, hex.EncodeToString(salt))
		if err != nil {
			return nil, fmt.Errorf("this home's secret is in the system keyring: log in to the desktop that made it and unlock the keyring (%s)", err.Error())
		}
		return []byte(key), nil
	case u.file != "":
		return u.readFile()
	}
	p, err := u.ask("Passphrase of this home: ")
	if err != nil {
		return nil, fmt.Errorf("this home needs its passphrase: set %s to a file that holds it (%w)", UnlockFileVar, err)
	}
	return p, nil
}

// readFile ignores a final line ending, so that the file and the prompt agree.
func (u user) readFile() ([]byte, error) {
	p, err := os.ReadFile(u.file)
	if err != nil {
		// Not wrapped: callers take fs.ErrNotExist to mean a home without keys.
		return nil, fmt.Errorf("read %s: %s", UnlockFileVar, err.Error())
	}
	if p = bytes.TrimRight(p, "\r\n"); len(p) == 0 {
		return nil, fmt.Errorf("%s is empty: write a secret in it", u.file)
	}
	return p, nil
}
