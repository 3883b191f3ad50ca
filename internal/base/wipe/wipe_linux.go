//go:build amd64 || arm64

package wipe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// orders are all that the holder reads. The assembly knows their layout.
type orders struct {
	flags      uintptr
	parent     *unix.PollFd
	path       *byte
	argv, envp **byte
}

// cloneAndWatch starts a process that shares this one's memory, and returns its id or a negated errno. The child uses
// no stack. It waits for its parent to end. Then it leaves the memory with a stopped child of its own, and calls execve.
//
//go:noescape
func cloneAndWatch(o *orders) int

// given keeps the orders from being collected.
var given *orders //nolint:unused // The holder reads them.

// Hold keeps the process's memory from being freed by its next execve, and returns the id of the child that holds it.
// The child also has a copy of each open descriptor. It waits for Erase however long that takes. If this process ends
// first, the child starts the program again, whose FinishExit erases the memory.
func Hold() (pid int, err error) {
	self, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(self) // The child has its own.
	text := func(s string) *byte { return &append([]byte(s), 0)[0] }
	list := func(s string) **byte { return &[]*byte{text(s), nil}[0] }
	o := &orders{
		flags: unix.CLONE_VM | uintptr(unix.SIGCHLD), parent: &unix.PollFd{Fd: int32(self), Events: unix.POLLIN},
		path: text(program), argv: list(os.Args[0]), envp: list(exitNote(orphan, 0)),
	}
	given = o
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The child inherits the runtime's signal handlers, and must never run one.
	var all, before unix.Sigset_t
	for i := range all.Val {
		all.Val[i] = ^uint64(0)
	}
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before); err != nil {
		return 0, err
	}
	pid = cloneAndWatch(o)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) // It has just worked.
	if pid < 0 {
		return 0, unix.Errno(-pid)
	}
	return pid, nil
}

// Erase zeroes the memory that Hold kept before the last execve, and ends its holder.
func Erase(pid int) error {
	if ended, err := unix.Wait4(pid, nil, unix.WNOHANG, nil); err != nil || ended != 0 {
		return errors.Join(errors.New("its holder has gone"), err)
	}
	err := zero(pid)
	if unix.Kill(pid, unix.SIGKILL) == nil {
		_, _ = unix.Wait4(pid, nil, 0, nil) // At worst it stays a zombie.
	}
	return err
}

// zero overwrites each page of a process's private, writable memory that is in use.
func zero(pid int) error {
	proc := fmt.Sprintf("/proc/%d/", pid)
	maps, err := os.ReadFile(proc + "maps")
	if err != nil {
		return err
	}
	pages, err := os.Open(proc + "pagemap")
	if err != nil {
		return err
	}
	defer pages.Close()
	memory, err := os.OpenFile(proc+"mem", os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	for line := range strings.Lines(string(maps)) {
		var from, to int64
		var mode string
		if _, bad := fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); bad == nil && mode == "rw-p" {
			err = errors.Join(err, zeroRange(pages, memory, from, to))
		}
	}
	return err
}

func zeroRange(pages, memory *os.File, from, to int64) error {
	const entrySize, batch, presentOrSwapped = 8, 256, 3 << 62
	size := int64(os.Getpagesize())
	entries, zeros := make([]byte, batch*entrySize), make([]byte, batch*size)
	inUse := func(page int64) bool {
		return binary.NativeEndian.Uint64(entries[page*entrySize:])&presentOrSwapped != 0
	}
	for ; from < to; from += batch * size {
		count := min(batch, (to-from)/size)
		if _, err := pages.ReadAt(entries[:count*entrySize], from/size*entrySize); err != nil {
			return err
		}
		for page := int64(0); page < count; page++ {
			first := page
			for page < count && inUse(page) {
				page++
			}
			if _, err := memory.WriteAt(zeros[:(page-first)*size], from+first*size); err != nil {
				return err
			}
		}
	}
	return nil
}
