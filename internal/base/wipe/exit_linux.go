//go:build amd64 || arm64

package wipe

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// exitVar passes the holder's id and the exit status to the next image.
const exitVar = "LOCKBOX_WIPE"

// Exit ends the process with its memory zeroed, if the program starts by calling FinishExit.
// It returns if that cannot be done.
func Exit(status int) {
	holder, err := Hold()
	if err != nil {
		return
	}
	_ = unix.Exec("/proc/self/exe", os.Args, []string{fmt.Sprintf("%s=%d %d", exitVar, holder, status)})
	_ = unix.Kill(holder, unix.SIGKILL) // Otherwise it ends by itself.
}

// FinishExit returns unless Exit has started this image.
func FinishExit() {
	var holder, status int
	if _, err := fmt.Sscan(os.Getenv(exitVar), &holder, &status); err == nil {
		_ = Erase(holder) // The command's own outcome matters more.
		os.Exit(status)
	}
}
