//go:build linux || darwin

package transfer

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// neverBlock keeps open from waiting on a file that has just become a pipe. It
// also spares the runtime four calls to fcntl for each file.
const neverBlock = unix.O_NONBLOCK

// linkRefusals has what Linux says on FAT and exFAT.
var linkRefusals = []error{unix.EPERM}

// getXattrs returns a file's attributes in the user namespace.
func getXattrs(f *os.File) (map[string][]byte, error) {
	fd := int(f.Fd())
	names, err := sized(func(buf []byte) (int, error) { return unix.Flistxattr(fd, buf) })
	if errors.Is(err, unix.ENOTSUP) || err == nil && len(names) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("list attributes: %w", err)
	}
	attrs := map[string][]byte{}
	for name := range strings.SplitSeq(string(names), "\x00") {
		if strings.HasPrefix(name, userXattr) {
			attrs[name], err = sized(func(buf []byte) (int, error) { return unix.Fgetxattr(fd, name, buf) })
			if err != nil {
				return nil, fmt.Errorf("read attribute %s: %w", name, err)
			}
		}
	}
	return attrs, nil
}

// sized runs a call that gives its result's size when passed no buffer.
func sized(call func([]byte) (int, error)) ([]byte, error) {
	n, err := call(nil)
	if err != nil || n == 0 {
		return []byte{}, err
	}
	buf := make([]byte, n)
	if n, err = call(buf); err != nil {
		return nil, err
	}
	return buf[:n], nil
}

func setXattr(f *os.File, name string, value []byte) error {
	return unix.Fsetxattr(int(f.Fd()), name, value, 0)
}

// fileExtents asks the file system where a file's data is. What it will not say is
// taken for data.
func fileExtents(f *os.File, size int64) []Extent {
	var found extentMap
	for at := int64(0); at < size; {
		start, err := f.Seek(at, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || start >= size {
			break
		}
		if err == nil {
			at, err = f.Seek(start, unix.SEEK_HOLE)
		}
		if err != nil || at <= start {
			return nil
		}
		found.add(Extent{start, min(at, size) - start})
	}
	return found.finish(size)
}

// setLinkTime sets the modification time of a link itself.
func setLinkTime(dir *os.Root, name string, mtime time.Time) error {
	f, err := dir.Open(".")
	if err != nil {
		return err
	}
	defer f.Close()
	at := unix.NsecToTimespec(mtime.UnixNano())
	return unix.UtimesNanoAt(int(f.Fd()), name, []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW)
}

// syncDir makes an open directory's names durable, on a disk that can.
func syncDir(f *os.File) error {
	if err := f.Sync(); !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// isLocked reports whether another process has locked any of a file.
func isLocked(f *os.File) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
