//go:build unix

package cli

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// restart replaces the process's memory with a fresh image of the same command.
// Its id stays, so a shell or a service manager sees no change.
func restart(note lockNote, socket *os.File) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if socket != nil {
		if _, err := unix.FcntlInt(socket.Fd(), unix.F_SETFD, 0); err != nil {
			return err
		}
		defer socket.Close()
		note.Socket = socket.Fd()
	}
	return syscall.Exec(program, os.Args, note.environ())
}

// hostImages has nothing to do, since one process has them all.
func hostImages(*env, string) (hosted bool, _ error) { return false, nil }

// betweenImages is never seen, since calls wait on the socket meanwhile.
func betweenImages(string) bool { return false }
