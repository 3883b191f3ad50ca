package fusefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	cloneRequest = 0x8004e500 // FUSE_DEV_IOC_CLONE
	courierFD    = 3          // where the helper has its clone of the device
)

// A courier has a helper process write the notices for which the kernel takes a directory's
// or a page's lock. A program may hold that while it waits for the mount. A thread of this
// process that was killed in such a wait would keep /dev/fuse open, so that neither ever ended.
//
// The helper has a clone of the device. When this process dies, the kernel fails the requests
// that it had read, and the helper fails the others.
type courier struct {
	log     *slog.Logger
	command []string // nil once it has failed to start
	device  syscall.RawConn
	mu      sync.Mutex // A mount that stops sends notices beside its notifier.
	helper  *helper    // from the first notice on
}

// deliver reports false if the caller must write the message itself.
func (c *courier) deliver(message []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.helper == nil && c.command != nil {
		if err := c.start(); err != nil {
			c.command = nil
			c.log.Warn("if this device is killed, its mount may need `umount -f`", "error", err)
		}
	}
	if c.helper == nil {
		return false
	}
	_, err := c.helper.ask(step{Notice: message})
	if err != nil {
		c.dismiss()
	}
	return err == nil
}

func (c *courier) start() error {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open /dev/fuse: %w", err)
	}
	clone := os.NewFile(uintptr(fd), "/dev/fuse")
	defer clone.Close()
	closed := c.device.Control(func(of uintptr) { err = unix.IoctlSetPointerInt(fd, cloneRequest, int(of)) })
	if err = errors.Join(closed, err); err != nil {
		return fmt.Errorf("clone /dev/fuse: %w", err)
	}
	c.helper, err = startHelper(c.command, clone)
	return err
}

func (c *courier) dismiss() {
	if c.helper != nil {
		c.helper.Kill()
		c.helper = nil
	}
}

// A delivery is the helper's part. It writes in the background, so that the helper sees its input end.
type delivery struct{ waiting atomic.Bool }

// begin writes a notice, and then calls done. A failure means that the kernel has nothing to drop.
func (d *delivery) begin(message []byte, done func()) {
	d.waiting.Store(true)
	go func() {
		_, _ = unix.Write(courierFD, message)
		d.waiting.Store(false)
		done()
	}()
}

// finish is called once the device has gone. It fails requests until the notice is written.
func (d *delivery) finish() {
	const pause = 10 // milliseconds
	if !d.waiting.Load() || unix.SetNonblock(courierFD, true) != nil {
		return
	}
	for b := new(messageBuffers); d.waiting.Load(); {
		if _, err := unix.Read(courierFD, b.in[:]); err == nil {
			answer := b.out[:outHeaderSize]
			setHeader(answer, -int32(unix.ENOTCONN), binary.NativeEndian.Uint64(b.in[8:]))
			_, _ = unix.Write(courierFD, answer) // Some requests take no answer.
		} else if errors.Is(err, unix.ENODEV) {
			return
		} else {
			_, _ = unix.Poll([]unix.PollFd{{Fd: courierFD, Events: unix.POLLIN}}, pause) // The next read reports any failure.
		}
	}
}
