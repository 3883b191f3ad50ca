//go:build !linux

package identity

import (
	"errors"
	"os/exec"

	"github.com/zalando/go-keyring"
)

func readKeyring(account string) (string, error) { return keyring.Get(keyringService, account) }

// wasDismissed knows the statuses of macOS's security(1), which are the low
// bytes of errSecUserCanceled and errSecAuthFailed. Windows never prompts.
func wasDismissed(_ string, err error) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && (exit.ExitCode() == 128 || exit.ExitCode() == 51)
}

// keyringIsOpen cannot find out without another prompt.
func keyringIsOpen(string) bool { return false }
