package bench

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// cpu returns the processor time that the process has used, to the nanosecond.
func (p *process) cpu() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^p.Pid<<3|2), &t) // the clock of clock_getcpuclockid(3); a dead process fails its row
	return time.Duration(t.Nano())
}

func (p *process) freeze() error { return p.Signal(unix.SIGSTOP) }
func (p *process) thaw() error   { return p.Signal(unix.SIGCONT) }

// firstCores lists n of the cores that this process may use.
func firstCores(n int) string {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // taskset refuses an empty list
	var cores []string
	for i := 0; len(cores) < min(n, allowed.Count()); i++ {
		if allowed.IsSet(i) {
			cores = append(cores, strconv.Itoa(i))
		}
	}
	return strings.Join(cores, ",")
}

func fdatasync(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }

// newSite makes a network namespace whose only way out is the returned tunnel.
// The wrapper runs a program inside it.
func (s *session) newSite(ip string) (tunnel *os.File, wrapper []string, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // never unlocked, so the thread ends with its changed namespace
		var namespace *os.File
		err = inOrder(
			func() error { return unix.Unshare(unix.CLONE_NEWNET) },
			func() (err error) { namespace, err = os.Open("/proc/thread-self/ns/net"); return err },
			func() (err error) { tunnel, err = openTunnel("wan"); return err },
			func() error { return exec.Command("ip", "link", "set", "lo", "up").Run() },
			func() error { return exec.Command("ip", "address", "add", ip+"/24", "dev", "wan").Run() },
			func() error { return exec.Command("ip", "link", "set", "wan", "up").Run() },
		)
		s.atEnd(func() { _ = errors.Join(tunnel.Close(), namespace.Close()) })
		wrapper = []string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), namespace.Fd())}
	}()
	<-done
	if err != nil {
		err = fmt.Errorf("make a network namespace (this row needs root, or `unshare -r`): %w", err)
	}
	return tunnel, wrapper, err
}

func openTunnel(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}
