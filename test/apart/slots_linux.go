package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

// takeSlot waits until the machine has room for another test. Closing the result gives the room back.
//
// Some tests fill several cores, and others mostly wait. So there is a slot for each core, and
// two more that are given out only while a core is idle. Slots are locks on files in dir, which
// all packages share.
func takeSlot(ctx context.Context, dir string, urgent bool) (*os.File, error) {
	// One caller looks for a slot at a time. All that are urgent wait for that turn, but only one of the others.
	queues := []string{"others", "next"}
	if urgent {
		queues = queues[1:]
	}
	for _, name := range queues {
		queue, err := lock(filepath.Join(dir, name), 0)
		if err != nil {
			return nil, err
		}
		defer queue.Close()
	}
	for slots := runtime.NumCPU(); ctx.Err() == nil; {
		for i := range slots {
			slot, err := lock(filepath.Join(dir, fmt.Sprint("slot", i)), syscall.LOCK_NB)
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				return slot, err
			}
		}
		time.Sleep(25 * time.Millisecond) // The test that started last shows in the load by then.
		threads, err := runnable()
		if err != nil {
			return nil, err
		}
		slots = runtime.NumCPU()
		if threads <= slots { // One of them is this.
			slots *= 3
		}
	}
	return nil, ctx.Err()
}

func lock(path string, flags int) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|flags); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// runnable returns how many of the machine's threads have a core, or wait for one.
func runnable() (threads int, err error) {
	load, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return 0, err
	}
	var average float64
	_, err = fmt.Sscanf(string(load), "%f %f %f %d/", &average, &average, &average, &threads)
	return threads, err
}
