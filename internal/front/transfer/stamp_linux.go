package transfer

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

// stampingDisks keep a change time that every write moves. FAT and network disks have none to speak of, and
// on tmpfs and overlays a write through a mapping can go unnoticed.
var stampingDisks = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfsMagic}

// GivesStamps reports whether the files on a local path's disk have stamps.
func GivesStamps(local string) bool {
	var disk unix.Statfs_t
	return unix.Statfs(local, &disk) == nil && slices.Contains(stampingDisks, uint32(disk.Type))
}

func stampOf(info fs.FileInfo) string {
	st := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%x.%x.%x.%x", st.Ino, st.Size, st.Mtim.Nano(), st.Ctim.Nano())
}

// lastingStamp returns the stamp of a file that is about to be read, or nothing if a later change might leave that as it is.
func lastingStamp(f *os.File, info fs.FileInfo) string {
	changed, grain := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()), 2*timeGrain
	if changed.Nanosecond() == 0 { // The disk counts whole seconds.
		grain += time.Second
	}
	var disk unix.Statfs_t
	fd := f.Fd()
	if time.Since(changed) < grain || unix.Fstatfs(int(fd), &disk) != nil || !slices.Contains(stampingDisks, uint32(disk.Type)) {
		return ""
	}
	// A write to a mapped page that is already dirty moves no time. A lease is refused while any program could make one.
	if _, err := unix.FcntlInt(fd, unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return ""
	}
	_, _ = unix.FcntlInt(fd, unix.F_SETLEASE, unix.F_UNLCK) // Closing the file ends it too.
	return stampOf(info)
}
