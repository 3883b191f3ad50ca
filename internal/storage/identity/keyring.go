package identity

import (
	"encoding/hex"
	"errors"
	"time"

	"github.com/zalando/go-keyring"
)

// keyringService names our entries in the system keyring. The account is the
// sealed file's salt, so a home can be moved or renamed.
const keyringService = "lockbox"

// keyringPoll is how often a waiting service looks at a locked keyring.
const keyringPoll = 2 * time.Second

var errInterrupted = errors.New("interrupted while waiting for the system keyring")

// putInKeyring reads the key back, since the library reports success when a prompt to store it is dismissed.
func (u User) putInKeyring(salt []byte, key string) error {
	account := hex.EncodeToString(salt)
	return u.interruptibly(func() error {
		if err := keyring.Set(keyringService, account, key); err != nil {
			return err
		} else if kept, err := readKeyring(account); err != nil || kept != key {
			return errors.New("it did not keep the secret, as when its prompt is dismissed")
		}
		return nil
	})
}

func (u User) getFromKeyring(salt []byte) (string, error) {
	var key string
	account := hex.EncodeToString(salt)
	err := u.interruptibly(func() (err error) {
		for {
			key, err = readKeyring(account)
			if err == nil || u.AwaitKeyring == nil || !wasDismissed(account, err) {
				return err
			}
			for u.AwaitKeyring(); !keyringIsOpen(account); {
				time.Sleep(keyringPoll)
			}
		}
	})
	if err != nil {
		return "", err
	}
	return key, nil
}

// interruptibly abandons call on an interrupt, since the keyring's library has
// no way to cancel one. Its goroutine then ends with the process.
func (u User) interruptibly(call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-u.Interrupted:
		return errInterrupted
	}
}
