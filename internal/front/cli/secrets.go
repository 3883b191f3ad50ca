package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/term"

	"lockbox/internal/storage/identity"
)

const (
	phraseFileVar  = "LOCKBOX_PHRASE_FILE"
	phraseQuestion = "Owner phrase: "
)

// secret returns what seals and unlocks the home's keys.
func (e *env) secret() identity.Secret {
	user := identity.User{Ask: e.askHidden, Interrupted: e.interrupted}
	if e.daemon && !term.IsTerminal(int(e.stdin.Fd())) {
		user.AwaitKeyring = func() {
			e.notef("The system keyring is locked, and its prompt was dismissed. Lockbox does not ask again: unlock the keyring, or restart Lockbox.")
		}
	}
	return identity.Unlock(user)
}

// inviteCode asks for a code, or reads it if standard input is not a terminal.
func (e *env) inviteCode() (string, error) {
	read := func() (string, error) { return bufio.NewReader(io.LimitReader(e.stdin, 8<<10)).ReadString('\n') }
	code, err := e.ask("Invite code: ", read)
	if errors.Is(err, errNoTerminal) {
		code, err = read()
	}
	if errors.Is(err, io.EOF) {
		if err = nil; code == "" {
			err = usageError(errors.New("this needs a code: run `lockbox invite` on a member"))
		}
	}
	return code, err
}

// ownerPhrase returns the phrase that authorises a change of membership.
func (e *env) ownerPhrase() (string, error) {
	e.hadPhrase = true
	if name := os.Getenv(phraseFileVar); name != "" {
		phrase, err := os.ReadFile(name)
		if err != nil {
			return "", fmt.Errorf("read %s: %w", phraseFileVar, err)
		}
		return string(phrase), nil
	}
	phrase, err := e.askHidden(phraseQuestion)
	if err != nil {
		return "", fmt.Errorf("this needs the owner phrase: set %s to a file that holds it (%w)", phraseFileVar, err)
	}
	return string(phrase), nil
}
