package cli

import (
	"fmt"
	"os"

	"lockbox/internal/identity"
)

const phraseFileVar = "LOCKBOX_PHRASE_FILE"

// secret returns what seals and unlocks the home's keys.
func (e *env) secret() identity.Secret { return identity.Unlock(e.askHidden) }

// ownerPhrase returns the phrase that authorises a change of membership.
func (e *env) ownerPhrase() (string, error) {
	if name := os.Getenv(phraseFileVar); name != "" {
		phrase, err := os.ReadFile(name)
		if err != nil {
			return "", fmt.Errorf("read %s: %w", phraseFileVar, err)
		}
		return string(phrase), nil
	}
	phrase, err := e.askHidden("Owner phrase: ")
	if err != nil {
		return "", fmt.Errorf("this needs the owner phrase: set %s to a file that holds it (%w)", phraseFileVar, err)
	}
	return string(phrase), nil
}
