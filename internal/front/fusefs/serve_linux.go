package fusefs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"lockbox/internal/front/mount"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	installHint = "install fuse3, and check that this user may open /dev/fuse"

	// Desktops and updatedb tell what is remote, and so not to be indexed or
	// thumbnailed, by fixed lists of types. sshfs is the only FUSE type on all of them.
	mountOptions = "fsname=lockbox,subtype=sshfs"

	// With these, O_TRUNC arrives with the open that it belongs to, the kernel stops asking about
	// security attributes before every write, and a file that bypasses the cache can still be mapped.
	capabilities = fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP
)

// serve mounts fs on dir.
func serve(fs *adapter, dir string, host mount.Host) (*conn, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	attach := func(options string) error {
		cmd := exec.Command("fusermount3", "-o", options, "--", dir)
		cmd.Env, cmd.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
		return runHelper(cmd)
	}
	// Only fusermount3 knows whether this user may.
	if fs.allowsOthers = attach(mountOptions+forOtherGroups) == nil; !fs.allowsOthers {
		err = attach(mountOptions)
	}
	if err := errors.Join(err, theirs.Close()); err != nil {
		return nil, err
	}
	fd, err := receiveDescriptor(pair[0])
	if err != nil {
		return nil, errors.Join(err, detach(dir))
	}
	c, err := newConn(fd, fs, host)
	if err != nil {
		return nil, errors.Join(err, detach(dir))
	}
	// A thread of this process that was killed while it used the mount would wait for it for ever.
	if command := fs.helper; command == nil {
		greet(dir)
	} else if h, err := startHelper(command); err == nil { // The first event reports a failure.
		_, _ = h.ask(step{Step: mount.Step{Root: dir}, Greet: true, Bell: bellStep{Path: c.bell.path()}})
		h.Kill()
	}
	c.greeted.Store(true)
	return c, nil
}

// greet makes the calls that must come before any program's.
func greet(dir string) {
	disablePolling(dir)
	// Until it has asked, the kernel takes the root to be user 0's, and in a
	// user namespace without one it refuses all writes.
	_ = unix.Stat(dir, new(unix.Stat_t))
}

func receiveDescriptor(socket int) (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil {
		return 0, fmt.Errorf("hear from fusermount3: %w", err)
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:n]); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
			return fds[0], nil
		}
	}
	return 0, errors.New("fusermount3 did not hand over the mount")
}

// disablePolling gets the kernel's one question about poll(2) over with, on a
// file that go-fuse provides for the purpose. Go polls each file that it opens
// in a way that blocks the collector, which could deadlock a process that uses
// its own mount.
func disablePolling(dir string) {
	if fd, err := unix.Open(dir+"/"+reservedName, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		_ = unix.Close(fd)
	}
}

// detach unmounts dir even if it is in use.
func detach(dir string) error { return runHelper(exec.Command("fusermount3", "-u", "-z", "--", dir)) }

func runHelper(cmd *exec.Cmd) error {
	out, err := cmd.CombinedOutput()
	if err != nil && len(out) > 0 {
		return errors.New(string(bytes.TrimSpace(out)))
	}
	return err
}
