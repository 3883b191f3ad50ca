package identity

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
)

// UnlockFileVar is the environment variable that names a file with the secret.
const UnlockFileVar = "LOCKBOX_UNLOCK_FILE"

// ErrKeyring reports that the keyring did not give a home's secret, and that no recovery key stood in.
var ErrKeyring = errors.New("this home's secret is in the system keyring")

// A NoSecretError says why neither the keyring nor the user could give a home a new secret.
type NoSecretError struct{ Keyring, Prompt error }

func (e *NoSecretError) Error() string {
	return fmt.Sprintf("nothing to lock this home with: set %s to a file that holds a secret (keyring: %v; prompt: %v)", UnlockFileVar, e.Keyring, e.Prompt)
}

func (e *NoSecretError) Unwrap() []error { return []error{e.Keyring, e.Prompt} }

// A User is the person, or the lack of one, behind a command.
type User struct {
	// Ask gets a hidden answer.
	Ask func(question string) ([]byte, error)
	// File stands in for UnlockFileVar, if that is not set.
	File string
	// Interrupted ends any wait for the system keyring. It may be nil.
	Interrupted <-chan struct{}
	// AwaitKeyring, if set, is called when the keyring's own prompt has been
	// dismissed. The secret then waits, with no more prompts, until the keyring is
	// unlocked. A service that failed instead would be restarted, and prompt again.
	AwaitKeyring func()
}

// Unlock returns the user's secret: the file that UnlockFileVar names, else a
// key in the system keyring, else a passphrase that the user types.
// Nothing is read or asked until the first Seal or Open.
func Unlock(u User) Secret {
	return &secret{source: user{u, cmp.Or(os.Getenv(UnlockFileVar), u.File)}}
}

type user struct {
	User
	file string
}

func (u user) choose(salt []byte) (method, []byte, error) {
	if u.file != "" {
		p, err := u.readFile()
		if err != nil {
			return 0, nil, err
		}
		p = canonical(p)
		if err := checkStrength(p); err != nil {
			return 0, nil, fmt.Errorf("%s, which %s names: %w", u.file, UnlockFileVar, err)
		}
		return byPassphrase, p, nil
	}
	key := rand.Text() + rand.Text()
	keyringErr := u.putInKeyring(salt, key)
	if keyringErr == nil || errors.Is(keyringErr, errInterrupted) {
		return byKeyring, []byte(key), keyringErr
	}
	p, err := u.Ask("Choose a passphrase to lock this home: ")
	if err != nil {
		return 0, nil, &NoSecretError{keyringErr, err}
	}
	p = canonical(p)
	if err := checkStrength(p); err != nil {
		return 0, nil, err
	}
	again, err := u.Ask("Type it again: ")
	if err == nil && !bytes.Equal(p, canonical(again)) {
		err = errors.New("the two passphrases differ: run the command again")
	}
	return byPassphrase, p, err
}

func (u user) recall(m method, salt []byte) ([]byte, error) {
	switch {
	case m == byRawKey:
		return u.askRecovery(ErrLocked)
	case m == byKeyring:
		if key := u.recoveryInFile(); key != nil {
			return key, nil
		}
		key, err := u.getFromKeyring(salt)
		if errors.Is(err, errInterrupted) {
			return nil, err
		} else if err != nil {
			return u.askRecovery(fmt.Errorf("%w: log in to the desktop that made it and unlock the keyring, "+
				"or set %s to a file with the home's recovery key (%s)", ErrKeyring, UnlockFileVar, err.Error()))
		}
		return []byte(key), nil
	case u.file != "":
		return u.readFile()
	}
	p, err := u.Ask("Passphrase of this home: ")
	if err != nil {
		return nil, fmt.Errorf("this home needs its passphrase: set %s to a file that holds it (%w)", UnlockFileVar, err)
	}
	return p, nil
}

// recoveryInFile returns the content of the unlock file, if that is a recovery key.
func (u user) recoveryInFile() []byte {
	if u.file == "" {
		return nil
	}
	text, _ := u.readFile() // It may be meant for another home.
	if _, found, _ := parseRecovery(text); !found {
		return nil
	}
	return text
}

// askRecovery asks for the recovery key of a home whose own secret is missing, for the given reason.
func (u user) askRecovery(missing error) ([]byte, error) {
	key, err := u.Ask("This machine cannot give the home's secret. Its recovery key: ")
	if err != nil {
		return nil, fmt.Errorf("%w; %w", missing, err)
	} else if _, found, _ := parseRecovery(key); !found {
		return nil, missing
	}
	return key, nil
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
