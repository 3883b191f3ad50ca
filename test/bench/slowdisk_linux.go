package bench

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// slowDisk returns a way to start programs so that each of their fsyncs takes
// longer by the run's delay, and nothing else does. They are started from a
// thread with a seccomp filter, which they inherit, and which makes those calls
// wait for this process's answer.
func (s *session) slowDisk() (start func(*exec.Cmd) error, err error) {
	commands, started := make(chan *exec.Cmd), make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with its filter
		listener, err := interceptFsyncs()
		if started <- err; err != nil {
			return
		}
		go delayFsyncs(listener, s.FsyncDelay)
		for cmd := range commands {
			started <- cmd.Start()
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("slow the disk (this needs Linux 5.19): %w", err)
	}
	s.atEnd(func() { close(commands) })
	return func(cmd *exec.Cmd) error {
		commands <- cmd
		return <-started
	}, nil
}

func interceptFsyncs() (listener int, err error) {
	const ifEqual, answer = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: ifEqual, K: unix.SYS_FSYNC, Jt: 3},
		{Code: ifEqual, K: unix.SYS_FDATASYNC, Jt: 2},
		{Code: ifEqual, K: unix.SYS_SYNCFS, Jt: 1},
		{Code: answer, K: unix.SECCOMP_RET_ALLOW},
		{Code: answer, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if os.Geteuid() != 0 {
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			return 0, err
		}
	}
	// Without the second flag, each of Go's preemption signals would restart the delay.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

// delayFsyncs lets each intercepted call go ahead after the delay. It ends with
// the last program that has the filter.
func delayFsyncs(listener int, delay time.Duration) {
	defer unix.Close(listener)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	// A request fails only if its program has been killed meanwhile.
	request := func(op uintptr, arg unsafe.Pointer) bool {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), op, uintptr(arg))
		return errno == 0
	}
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if ready[0].Revents&unix.POLLIN == 0 {
			return
		}
		var notice [10]uint64 // struct seccomp_notif, which starts with its id
		if !request(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&notice)) {
			continue
		}
		waiting.Go(func() {
			time.Sleep(delay)
			reply := struct {
				id, value    uint64
				errno, flags uint32
			}{id: notice[0], flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			request(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply))
		})
	}
}
