package fusefs

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockbox/internal/front/mount"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// spinTime is how long the reader polls for the next request before it
	// sleeps. Programs send requests in quick runs, one at a time, and waking a
	// thread for each costs more than answering it.
	spinTime = 250 * time.Microsecond
	// stallTime is how long one request may hold up the others.
	stallTime = 2 * time.Millisecond
)

// From the kernel's fuse.h.
const (
	inHeaderSize  = 40
	outHeaderSize = 16
	threadOffset  = 32
	opFsync       = 20
	opFsyncDir    = 30
	opInterrupt   = 36
)

// A conn carries messages between /dev/fuse and go-fuse's protocol server.
//
// One goroutine at a time is the reader. It answers each request itself, and
// starts the next reader only for an fsync, or for a request that turns out slow.
type conn struct {
	fs       *adapter
	log      *slog.Logger
	protocol *fuse.ProtocolServer
	device   *os.File
	raw      syscall.RawConn // keeps the descriptor from being reused mid-call
	spin     time.Duration
	pauser   pauser
	courier  courier // the notifier's
	bell     *bell
	// greeted says that go-fuse's own file has served its purpose: see disablePolling.
	greeted atomic.Bool
	// hangUp is the write end of a pipe, which is closed to wake the reader.
	hungUp, hangUp *os.File
	done           chan struct{} // closed when no more requests will be read
}

type messageBuffers struct{ in, out [maxTransfer + 4096]byte }

var buffers = sync.Pool{New: func() any { return new(messageBuffers) }}

// newConn serves fs on the descriptor of a new mount, which it takes over.
func newConn(fd int, fs *adapter, host mount.Host) (*conn, error) {
	c := &conn{
		fs: fs, log: fs.log, protocol: fuse.NewProtocolServer(fs, fs.options()),
		// While it still blocks, which keeps it out of the runtime's poller.
		device: os.NewFile(uintptr(fd), "/dev/fuse"), done: make(chan struct{}),
	}
	c.pauser = pauser{log: fs.log, command: fs.helper, interrupt: c.interrupt, active: map[uint64]uint32{}}
	if runtime.NumCPU() > 1 {
		c.spin = spinTime
	}
	var err error
	if c.raw, err = c.device.SyscallConn(); err == nil {
		err = unix.SetNonblock(fd, true)
	}
	if err == nil {
		c.hungUp, c.hangUp, err = os.Pipe()
	}
	if err != nil {
		return nil, errors.Join(err, c.device.Close())
	}
	c.courier = courier{log: fs.log, command: fs.helper, device: c.raw}
	c.bell = newBell(c, host.MountPoint)
	go c.bell.run()
	b := buffers.Get().(*messageBuffers)
	defer buffers.Put(b)
	hello, err := c.receive(b.in[:])
	if err != nil {
		close(c.done)
		c.close()
		return nil, err
	}
	// Since 7.39, a direct write drops the cached pages that it covers.
	host.CoherentDirectIO = binary.NativeEndian.Uint32(hello[inHeaderSize+4:]) >= 39
	host.AnswerEarly = func(request uint64) {
		if c.bell.set.Load() {
			_ = c.send(make([]byte, outHeaderSize), 0, request) // as in answer
		}
	}
	host.Resumable, host.ChecksModes, host.FallsAsleep = true, fs.allowsOthers, c.pauser.isOn
	if fs.helper != nil {
		host.SyncImages = func() error { return syncImages(fs.helper, host.MountPoint()) }
		host.StartHelper = func() (mount.Helper, error) {
			h, err := startHelper(fs.helper)
			if err != nil {
				return nil, err
			}
			return h, nil
		}
	}
	fs.core.Attach(host)
	c.answer(hello, b.out[:], func() {})
	go c.read()
	return c, nil
}

func (c *conn) unmounted() <-chan struct{} { return c.done }

// close cuts off any program that is still inside the mount.
func (c *conn) close() {
	c.courier.dismiss()
	c.hangUp.Close()
	<-c.done
	c.hungUp.Close()
	c.device.Close()
	<-c.bell.ended
}

func (c *conn) read() {
	b := buffers.Get().(*messageBuffers)
	defer buffers.Put(b)
	var relief *time.Timer
	stall := func() {
		if relief != nil && relief.Stop() {
			go c.read()
		}
	}
	for {
		request, err := c.receive(b.in[:])
		if err != nil {
			if !errors.Is(err, unix.ENODEV) && !errors.Is(err, os.ErrClosed) {
				c.log.Error("the mount has failed; restart the device", "error", err)
			}
			close(c.done)
			return
		}
		if op := binary.NativeEndian.Uint32(request[4:]); op == opFsync || op == opFsyncDir {
			go c.read()
			c.answer(request, b.out[:], stall)
			return
		}
		if relief == nil {
			relief = time.AfterFunc(stallTime, c.read)
		} else {
			relief.Reset(stallTime)
		}
		if c.answer(request, b.out[:], stall); !relief.Stop() {
			return
		}
	}
}

func (c *conn) receive(buf []byte) (request []byte, err error) {
	closed := c.raw.Control(func(fd uintptr) {
		for start := time.Now(); ; {
			var n int
			switch n, err = unix.Read(int(fd), buf); {
			case err == nil:
				request = buf[:n]
				return
			case !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT):
				return
			case time.Since(start) < c.spin:
				continue
			}
			events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}, {Fd: int32(c.hungUp.Fd()), Events: unix.POLLIN}}
			if _, _ = unix.Poll(events, -1); events[1].Revents != 0 { // the next read reports any failure
				err = os.ErrClosed
				return
			}
		}
	})
	return request, errors.Join(closed, err)
}

// answer calls stall if it has to wait for later requests.
func (c *conn) answer(request, buf []byte, stall func()) {
	if c.bell.serve(request) { // The kernel rings it in root's name.
		return
	}
	id := binary.NativeEndian.Uint64(request[8:])
	if binary.NativeEndian.Uint32(request[4:]) == opInterrupt {
		c.signalled(id, binary.NativeEndian.Uint64(request[inHeaderSize:]))
		return
	}
	if c.fs.allowsOthers && isFromAnotherUser(request, c.fs.owner.Uid) {
		_ = c.send(buf[:outHeaderSize], -int32(fuse.EACCES), id) // fails if its program has gone
		return
	}
	c.fs.core.Admit()
	defer c.fs.core.Dismiss()
	c.pauser.admit(id, binary.NativeEndian.Uint32(request[threadOffset:]))
	defer c.pauser.answered(id)
	if c.greeted.Load() {
		unreserve(request)
	}
	op, before := binary.NativeEndian.Uint32(request[4:]), c.fs.core.Changes()
	n, status := c.protocol.HandleRequest([][]byte{request}, [][]byte{buf})
	if c.fs.core.Changes() != before && slices.Contains(changing, op) {
		c.bell.cover(stall)
	}
	if !status.Ok() {
		_ = c.send(buf[:outHeaderSize], -int32(status), id)
	} else if n > 0 {
		_ = c.write(buf[:n]) // fails if the request's program has gone
	}
}

func setHeader(message []byte, code int32, request uint64) {
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint32(message[4:], uint32(code))
	binary.NativeEndian.PutUint64(message[8:], request)
}

// send fills in the header of a message, and writes it.
func (c *conn) send(message []byte, code int32, request uint64) error {
	setHeader(message, code, request)
	return c.write(message)
}

func (c *conn) write(message []byte) (err error) {
	closed := c.raw.Control(func(fd uintptr) { _, err = unix.Write(int(fd), message) })
	return errors.Join(closed, err)
}

// notify cannot say how a notice that takes locks has fared.
func (c *conn) notify(code int32, body any, tail string, locks bool) fuse.Status {
	message, err := binary.Append(make([]byte, outHeaderSize), binary.NativeEndian, body)
	if err == nil {
		message = append(message, tail...)
		if setHeader(message, -code, 0); !locks || !c.courier.deliver(message) {
			err = c.write(message)
		}
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok || err == nil {
		return fuse.Status(errno)
	}
	return fuse.EIO
}

func (c *conn) InodeNotify(id uint64, off, length int64) fuse.Status {
	return c.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: id, Off: off, Length: length}, "", off >= 0)
}

func (c *conn) EntryNotify(parent uint64, name string) fuse.Status {
	return c.notify(fuse.NOTIFY_INVAL_ENTRY, fuse.NotifyInvalEntryOut{Parent: parent, NameLen: uint32(len(name))}, name+"\x00", true)
}
