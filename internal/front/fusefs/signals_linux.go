package fusefs

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/base/proc"
)

// The kernel tells of any signal that comes while a request waits, even the end of a child. On a local disk none fails
// a call, so programs do not try again: a shell takes EINTR for "no such file". So a wait ends only for a signal that asks
// its program to end, or for a sleep.

// signalPoll is how often a thread's signals are looked at. The kernel tells only of the first.
const signalPoll = 50 * time.Millisecond

// signalled takes the kernel's notice that a request's thread has a signal.
func (c *conn) signalled(notice, request uint64) {
	thread, waits := c.pauser.threadOf(request)
	if !waits { // If it has yet to begin, this has the kernel repeat the notice.
		_ = c.send(make([]byte, outHeaderSize), -int32(unix.EAGAIN), notice) // fails if it has been answered
		return
	}
	go func() {
		for ; waits; _, waits = c.pauser.threadOf(request) {
			if c.pauser.isOn() || proc.IsAskedToEnd(thread) {
				c.interrupt(request)
			}
			time.Sleep(signalPoll)
		}
	}()
}

// interrupt ends a request's wait. The kernel sends no notice for one that reads ahead, though a program may be waiting for that too.
func (c *conn) interrupt(request uint64) {
	message := make([]byte, inHeaderSize+8)
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint32(message[4:], opInterrupt)
	binary.NativeEndian.PutUint64(message[inHeaderSize:], request)
	c.protocol.HandleRequest([][]byte{message}, [][]byte{make([]byte, outHeaderSize)}) // It may have been answered since.
}
