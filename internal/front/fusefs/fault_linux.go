package fusefs

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const faultName = "fault"

// beforeDetach keeps a program that stays inside from being told that its writes have reached a failed disk.
func (c *conn) beforeDetach() {
	if c.fs.core.HasFailed() {
		c.failSyncfs()
	}
}

// failSyncfs makes a syncfs(2) that is waiting, or else the next one, fail with EIO.
//
// The kernel drops an error in the answer to the bell. But it records against the whole mount that a
// page could not be written back, and syncfs reports that. So a helper has a hidden file's page refused.
func (c *conn) failSyncfs() {
	select {
	case <-c.done:
		return
	default:
	}
	if c.fs.helper != nil && !c.refusePage() && !c.fs.core.Closing() { // The file's path may then be gone.
		c.log.Warn("some writes are not on the disk, and syncfs cannot be made to say so: use fsync, or `lockbox sync`")
	}
}

// refusePage does not wait for its helper's end, which may need a request that the caller holds up.
func (c *conn) refusePage() bool {
	h, err := startHelper(c.fs.helper)
	if err != nil {
		return false
	}
	result := make(chan bool, 1)
	go func() {
		defer h.Kill()
		refused, _ := h.ask(step{Fault: filepath.Join(filepath.Dir(c.bell.path()), faultName)})
		result <- refused
	}()
	select {
	case refused := <-result:
		return refused
	case <-time.After(bellTimeout):
		_ = h.cmd.Process.Kill() // It may have just ended.
		return false
	}
}

// writePage is the helper's part.
func writePage(path string) error {
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	page, err := unix.Mmap(fd, 0, os.Getpagesize(), unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	page[0] = 1
	return errors.Join(unix.Msync(page, unix.MS_SYNC), unix.Munmap(page))
}
