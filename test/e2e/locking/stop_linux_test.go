package locking

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A lease on the program holds the device in its execve.
func TestADeviceThatIsLockingStillStops(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	o.laptop.Stop()
	usual, own := o.laptop.Program, o.laptop.Program+rand.Text()
	must(t, os.Link(usual, own))
	o.laptop.Program = own
	o.laptop.Up()
	o.laptop.Program = usual
	must(t, os.Remove(own))
	must(t, os.WriteFile(own, []byte("#!/bin/sh\nexec "+usual+` "$@"`), 0o700))
	next, err := os.Open(own)
	must(t, err)
	defer next.Close()
	o.Eventually("the program is leased", func() error {
		_, err := unix.FcntlInt(next.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err
	})

	o.evict()
	o.Eventually("the device replaces its image", func() error {
		if lease, err := unix.FcntlInt(next.Fd(), unix.F_GETLEASE, 0); err != nil || lease == unix.F_WRLCK {
			return fmt.Errorf("the lease is %d (%w)", lease, err)
		}
		return nil
	})
	must(t, o.laptop.Signal(unix.SIGTERM))
	o.laptop.Exited()
}
