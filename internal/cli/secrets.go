package cli

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zalando/go-keyring"

	"lockbox/internal/disk"
)

const (
	unlockFileVar = "LOCKBOX_UNLOCK_FILE"
	phraseFileVar = "LOCKBOX_PHRASE_FILE"

	keyringService = "lockbox"
	// keyringFile, in a home, names its entry in the system keyring. Naming the
	// entry by the home's path would lock the user out of a home that is moved.
	keyringFile = "keyring-entry"

	maxSecret = 64 << 10
)

// unlock returns the secret that seals an existing home's keys.
func (e *env) unlock(home string) ([]byte, error) {
	if os.Getenv(unlockFileVar) != "" {
		return secretFile(unlockFileVar)
	}
	entry, err := os.ReadFile(filepath.Join(home, keyringFile))
	if errors.Is(err, fs.ErrNotExist) {
		secret, err := e.askHidden("Passphrase for " + home + ": ")
		if err != nil {
			return nil, fmt.Errorf("this home needs its passphrase, but %w: set %s to a file that holds it", err, unlockFileVar)
		}
		return []byte(secret), nil
	} else if err != nil {
		return nil, err
	}
	secret, err := keyring.Get(keyringService, string(entry))
	if err != nil {
		return nil, fmt.Errorf("this home's secret is in the system keyring (%w): log in and unlock the keyring, or set %s", err, unlockFileVar)
	}
	return []byte(secret), nil
}

// newUnlock returns the secret with which to seal a home that has no keys yet:
// the one in the user's file, or a random one kept in the system keyring, or a
// passphrase.
func (e *env) newUnlock(home string) ([]byte, error) {
	if _, err := os.Stat(filepath.Join(home, keyringFile)); err == nil || os.Getenv(unlockFileVar) != "" {
		return e.unlock(home)
	}
	secret := []byte(rand.Text())
	if keepInKeyring(home, secret) == nil {
		return secret, nil
	}
	first, err := e.askHidden("No system keyring answers. Choose a passphrase for this home: ")
	if err != nil {
		return nil, fmt.Errorf("no system keyring answers, and %w: set %s to a file that holds a secret of your choice", err, unlockFileVar)
	}
	second, err := e.askHidden("Type it again: ")
	switch {
	case err != nil:
		return nil, err
	case first == "":
		return nil, errors.New("the passphrase is empty: try again")
	case first != second:
		return nil, errors.New("the two passphrases differ: try again")
	}
	return []byte(first), nil
}

// keepInKeyring makes the system keyring unlock home from now on.
func keepInKeyring(home string, secret []byte) error {
	entry := rand.Text()
	if err := keyring.Set(keyringService, entry, string(secret)); err != nil {
		return err
	}
	if err := os.MkdirAll(home, 0o700); err != nil {
		return err
	}
	return disk.WriteFile(disk.Dir(home), keyringFile, []byte(entry))
}

// ownerPhrase returns the phrase that authorises a change of membership.
func (e *env) ownerPhrase() (string, error) {
	if os.Getenv(phraseFileVar) != "" {
		phrase, err := secretFile(phraseFileVar)
		return string(phrase), err
	}
	phrase, err := e.askHidden("Owner phrase: ")
	if err != nil {
		return "", fmt.Errorf("this needs the owner phrase, but %w: set %s to a file that holds it", err, phraseFileVar)
	}
	return phrase, nil
}

// secretFile reads the file that an environment variable names, without its
// last line ending.
func secretFile(variable string) ([]byte, error) {
	f, err := os.Open(os.Getenv(variable))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", variable, err)
	}
	defer f.Close()
	secret, err := io.ReadAll(io.LimitReader(f, maxSecret+1))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", variable, err)
	}
	if len(secret) > maxSecret {
		return nil, fmt.Errorf("%s: %s is too large to be a secret", variable, f.Name())
	}
	if secret = bytes.TrimRight(secret, "\r\n"); len(secret) == 0 {
		return nil, fmt.Errorf("%s: %s is empty", variable, f.Name())
	}
	return secret, nil
}
