package wan

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func (h *Host) open() error {
	h.up.Sleep, h.down.Sleep = nanosleep, nanosleep
	return onOwnThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		if h.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
			return err
		}
		h.Wrapper = []string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), h.namespace.Fd())}
		if h.tunnel, err = openDevice("wan", unix.IFF_TUN); err != nil {
			return err
		}
		ip := exec.Command("ip", "-batch", "-")
		ip.Stdin = strings.NewReader(fmt.Sprintf(`link set lo up
address add %s/32 dev wan
link set wan up mtu %d txqueuelen 4096
route add %s dev wan congctl cubic
`, h.IP, mtu, subnet))
		if complaint, err := ip.CombinedOutput(); err != nil {
			return fmt.Errorf("ip: %w: %s", err, complaint)
		}
		return nil
	})
}

// Do runs f on the host. The sockets that f itself opens stay there.
func (h *Host) Do(f func() error) error {
	return onOwnThread(func() error {
		if err := unix.Setns(int(h.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return f()
	})
}

// SetCongestionControl chooses a connection's congestion control, in place of its host's.
func SetCongestionControl(c *net.TCPConn, name string) error {
	socket, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var refusal error
	err = socket.Control(func(fd uintptr) {
		refusal = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	return errors.Join(err, refusal)
}

func onOwnThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with its changed namespace
		done <- f()
	}()
	return <-done
}

// openDevice makes a TUN or a TAP device.
func openDevice(name string, kind uint16) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(kind | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

func nanosleep(d time.Duration) {
	pause := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&pause, nil) // the caller looks at the clock again
}
