package fusefs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A bellStep is one stage of a ringer's work.
type bellStep struct {
	Stage int
	Path  string
}

const (
	bellWrite = iota + 1
	bellRead
	bellShrink
	bellSettle
	bellClose
)

// A ringer is the helper's part in a bell.
//
// Without a write-back cache, the kernel marks a FUSE inode dirty only when a direct write finds that it has
// ended beyond the file's size. Just before it looks, the write drops the cached pages, and so waits for any
// that is being read. During that wait the mount says that the file has shrunk.
//
// The file stays open while it is dirty, since the kernel expects that. Closing it rings the bell.
type ringer struct {
	writer, reader int
	thread         atomic.Int64 // the write's
	written        chan error   // nil while the file is closed
}

// take may leave the write waiting if it fails. The helper is then ended.
func (r *ringer) take(s bellStep) error {
	switch s.Stage {
	case bellWrite:
		return r.write(s.Path)
	case bellRead:
		return unix.Fadvise(r.reader, 0, 1, unix.FADV_WILLNEED)
	case bellShrink:
		return r.shrink()
	case bellSettle:
		return <-r.written
	default:
		r.written = nil
		return errors.Join(unix.Close(r.writer), unix.Close(r.reader))
	}
}

func (r *ringer) open(path string) (err error) {
	if r.writer, err = unix.Open(path, unix.O_WRONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0); err == nil {
		r.reader, err = unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	return err
}

// write begins to write both of the file's pages.
func (r *ringer) write(path string) error {
	if r.written == nil {
		if err := r.open(path); err != nil {
			return err
		}
	}
	r.written = make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		r.thread.Store(int64(unix.Gettid()))
		_, err := unix.Pwrite(r.writer, make([]byte, bellPages*os.Getpagesize()), 0)
		r.written <- err
	}()
	return nil
}

// shrink is called once the write has its answer. It asks for the size when that waits for the page.
func (r *ringer) shrink() error {
	for start := time.Now(); len(r.written) == 0 && time.Since(start) < bellTimeout; time.Sleep(time.Since(start).Truncate(time.Millisecond)) {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/stat", r.thread.Load()))
		if err != nil {
			return err
		} else if bytes.Contains(stat, []byte(") D ")) {
			return unix.Statx(r.writer, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, new(unix.Statx_t))
		}
	}
	return errBellNotSet
}
