package cli

import (
	"os"
	"os/exec"
)

// restart starts the same command again. The caller must then exit.
func restart(note lockNote, _ *os.File) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	next := exec.Command(program, os.Args[1:]...)
	next.Stdin, next.Stdout, next.Stderr, next.Env = os.Stdin, os.Stdout, os.Stderr, note.environ()
	return next.Start()
}
