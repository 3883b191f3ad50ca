package wan

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// open brings its thread back to its own namespace, and does not end it as Host.Do would.
// That would kill any child that the thread had started and that dies with its parent.
func (c *Cable) open(namespace string, names [2]string) error {
	c.lines[0].Sleep, c.lines[1].Sleep = nanosleep, nanosleep
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer home.Close()
	away, err := os.Open(namespace)
	if err != nil {
		return err
	}
	defer away.Close()
	err = unix.Setns(int(away.Fd()), unix.CLONE_NEWNET)
	for i := 0; i < len(names) && err == nil; i++ {
		c.ends[i], err = openDevice(names[i], unix.IFF_TAP)
	}
	return errors.Join(err, unix.Setns(int(home.Fd()), unix.CLONE_NEWNET))
}
