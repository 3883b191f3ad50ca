package proctest

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// InNetwork calls f on a thread that is in the network of an isolated world's node.
// The sockets that it makes stay there. It needs root.
func (n *Node) InNetwork(f func() error) error {
	namespace, err := os.Open("/proc/" + n.holder + "/ns/net")
	if err != nil {
		return err
	}
	defer namespace.Close()
	result := make(chan error)
	go func() {
		// The thread must live on: a daemon dies with the one that started it.
		runtime.LockOSThread()
		home, err := os.Open("/proc/thread-self/ns/net")
		if err == nil {
			defer home.Close()
			err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
		}
		if err == nil {
			err = f()
			if stuck := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); stuck != nil {
				result <- stuck
				return
			}
		}
		runtime.UnlockOSThread()
		result <- err
	}()
	return <-result
}
