package fusefs

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// keptFiles has a helper's descriptors of the files that may be mapped, by name.
type keptFiles map[string]int

func (k keptFiles) add(dir int, name string) error {
	fd, err := openIn(dir, name, unix.O_RDONLY)
	if err == nil {
		k[name] = fd
	}
	return err
}

// writeBack has the kernel send the changed pages of some, and closes the others.
func (k keptFiles) writeBack(names []string, wait bool) (err error) {
	slices.Sort(names)
	for name, fd := range k {
		switch _, stays := slices.BinarySearch(names, name); {
		case !stays:
			delete(k, name)
			_ = unix.Close(fd) // It was only for reading.
		case !wait:
			err = errors.Join(err, unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		case !isClean(fd):
			err = errors.Join(err, unix.Fsync(fd))
		}
	}
	return err
}

// isClean saves an fsync, which is a request. Before Linux 6.5 it reports false.
func isClean(fd int) bool {
	var pages unix.Cachestat_t
	return unix.Cachestat(uint(fd), new(unix.CachestatRange), &pages, 0) == nil && pages.Dirty+pages.Writeback == 0
}
