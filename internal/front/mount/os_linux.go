package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	installHint = "install fuse3, and check that this user may open /dev/fuse"

	// Desktops and updatedb tell what is remote, and so not to be indexed or
	// thumbnailed, by fixed lists of types. sshfs is the only FUSE type on all of them.
	mountOptions = "fsname=lockbox,subtype=sshfs"

	// With these, O_TRUNC arrives with the open that it belongs to, and the
	// kernel stops asking about security attributes before every write.
	capabilities = fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2
)

// serve mounts fs on dir.
func serve(fs *fileSystem, dir string) (*conn, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	cmd := exec.Command("fusermount3", "-o", mountOptions, "--", dir)
	cmd.Env, cmd.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	if err := errors.Join(runHelper(cmd), theirs.Close()); err != nil {
		return nil, err
	}
	fd, err := receiveDescriptor(pair[0])
	if err != nil {
		return nil, errors.Join(err, detach(dir))
	}
	c, err := newConn(fd, fs)
	if err != nil {
		return nil, errors.Join(err, detach(dir))
	}
	// A thread of this process that was killed while it used the mount would wait for it for ever.
	if command := fs.inotify.command; command == nil {
		greet(dir)
	} else if h, err := startHelper(command); err == nil { // The first event reports a failure.
		_, _ = h.ask(step{Root: dir, Op: eventGreet})
		h.kill()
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

// describeProcess returns zero for a thread that has gone. It reads status, since
// stat waits for an exec, which may itself be waiting for the mount.
func describeProcess(thread uint32) (p process) {
	status, _ := os.ReadFile("/proc/" + strconv.FormatUint(uint64(thread), 10) + "/status")
	number := func(field string) uint32 {
		_, rest, _ := bytes.Cut(status, []byte("\n"+field+":\t"))
		n, _ := strconv.ParseUint(string(rest[:max(0, bytes.IndexAny(rest, "\t\n"))]), 10, 32)
		return uint32(n)
	}
	in := func(state string) bool { return bytes.Contains(status, []byte("\nState:\t"+state)) }
	name, _, _ := bytes.Cut(bytes.TrimPrefix(status, []byte("Name:\t")), []byte("\n"))
	return process{number("Tgid"), number("PPid"), number("NSpgid"), number("NSsid"), in("T"), in("R") || in("D"), string(name)}
}

func argumentsOf(id uint32) []string {
	line, _ := os.ReadFile("/proc/" + strconv.FormatUint(uint64(id), 10) + "/cmdline") // One that has gone has none.
	return strings.Split(string(line), "\x00")
}

// pathsOpenIn returns those of a process's files, up to a number that a copying program seldom has.
func pathsOpenIn(id uint32) (paths []string) {
	const most = 128
	dir, err := os.Open("/proc/" + strconv.FormatUint(uint64(id), 10) + "/fd")
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(most) // One that has gone has none.
	for _, name := range names {
		if target, err := os.Readlink(dir.Name() + "/" + name); err == nil && strings.HasPrefix(target, "/") {
			paths = append(paths, target)
		}
	}
	return paths
}

// cachedInode returns the device and the number of a name's inode, or zeros. At the root of a mount, it asks its server nothing.
func cachedInode(name string) (device, ino uint64) {
	var st unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, name, unix.AT_STATX_DONT_SYNC|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_INO, &st) != nil {
		return 0, 0
	}
	return unix.Mkdev(st.Dev_major, st.Dev_minor), st.Ino
}

// mapsForWriting reports whether a process has a shared, writable mapping of an inode.
func mapsForWriting(id uint32, ino uint64) bool {
	for line := range strings.Lines(string(readUnlessInExec(id, "maps"))) {
		if f := strings.Fields(line); len(f) > 4 && f[4] == strconv.FormatUint(ino, 10) && strings.Contains(f[1], "w") && strings.HasSuffix(f[1], "s") {
			return true
		}
	}
	return false
}

func findLife(id uint32) life {
	const startField = 19 // after the name
	stat := readUnlessInExec(id, "stat")
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= startField {
		return life(id)
	}
	started, _ := strconv.ParseUint(string(fields[startField]), 10, 64)
	return lifeOf(id, started)
}

// readUnlessInExec reads one of a process's files that wait for an exec. It gives nothing for
// a process that is in the middle of one, which may itself be waiting for the mount.
func readUnlessInExec(id uint32, name string) []byte {
	read := make(chan []byte, 1)
	go func() {
		data, _ := os.ReadFile("/proc/" + strconv.FormatUint(uint64(id), 10) + "/" + name) // One that has gone has none.
		read <- data
	}()
	select {
	case data := <-read:
		return data
	case <-time.After(time.Second / 2):
		return nil
	}
}
