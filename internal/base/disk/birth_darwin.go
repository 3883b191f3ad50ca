package disk

import "golang.org/x/sys/unix"

func (f osFile) made() int64 {
	var stat unix.Stat_t
	if unix.Fstat(int(f.Fd()), &stat) != nil {
		return 0
	}
	return max(0, stat.Btim.Nano())
}

// birth also has the file's number on APFS, which keeps it for good, since Finder and Time Machine restore the time.
func (f osFile) birth() int64 {
	var stat unix.Stat_t
	var system unix.Statfs_t
	if unix.Fstat(int(f.Fd()), &stat) != nil || unix.Fstatfs(int(f.Fd()), &system) != nil || unix.ByteSliceToString(system.Fstypename[:]) != "apfs" {
		return f.made()
	}
	return f.made() ^ int64(stat.Ino)
}
