//go:build amd64 || arm64

package wipe

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	program = "/proc/self/exe"
	// exitVar passes the holder's id and the exit status to the next image.
	exitVar = "LOCKBOX_WIPE"
	// orphan stands for the id of the stopped child that a holder leaves the memory with.
	orphan = -1
)

func exitNote(holder, status int) string { return fmt.Sprintf("%s=%d %d", exitVar, holder, status) }

// Exit ends the process with its memory zeroed, if the program starts by calling FinishExit.
// It returns if that cannot be done.
func Exit(status int) {
	holder, err := Hold()
	if err != nil {
		return
	}
	_ = unix.Exec(program, os.Args, []string{exitNote(holder, status)}) // The holder then tries in its turn.
}

// FinishExit returns unless Exit or a holder has started this image.
func FinishExit() {
	var holder, status int
	if _, err := fmt.Sscan(os.Getenv(exitVar), &holder, &status); err != nil {
		return
	}
	if holder == orphan {
		holder, _ = unix.Wait4(-1, nil, unix.WUNTRACED, nil) // The runtime's handlers restart the call.
	}
	if holder > 0 {
		_ = Erase(holder) // The command's own outcome matters more.
	}
	os.Exit(status)
}
