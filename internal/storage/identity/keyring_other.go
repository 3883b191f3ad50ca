//go:build !linux

package identity

import (
	"errors"
	"os/exec"
)

// wasDismissed knows the statuses of macOS's security(1), which are the low
// bytes of errSecUserCanceled and errSecAuthFailed. Windows never prompts.
func wasDismissed(err error) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && (exit.ExitCode() == 128 || exit.ExitCode() == 51)
}

// keyringIsOpen cannot find out without another prompt.
func keyringIsOpen() bool { return false }
