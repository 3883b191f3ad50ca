package mount

import (
	"strings"

	"golang.org/x/sys/unix"
)

// argumentsOf returns the environment too, in which no entry looks like an option.
func argumentsOf(id uint32) []string {
	line, _ := unix.SysctlRaw("kern.procargs2", int(id)) // One that has gone has none.
	return strings.Split(string(line), "\x00")
}

func findLife(id uint32) life {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", int(id))
	if err != nil {
		return life(id)
	}
	return lifeOf(id, uint64(info.Proc.P_starttime.Nano()/1e6))
}

// pathsOpenIn finds none, since macOS tells only a C library.
func pathsOpenIn(uint32) []string { return nil }

// cachedInode finds none. It is only asked about what pathsOpenIn finds.
func cachedInode(string) (device, ino uint64) { return 0, 0 }

// mapsForWriting cannot tell, as pathsOpenIn cannot.
func mapsForWriting(uint32, uint64) bool { return false }

// isLockedForWriting cannot tell either, and so assumes it.
func isLockedForWriting(uint32, uint64, int64) bool { return true }

// findReader takes whoever looks for a journal to be SQLite, which has the lock then.
func (*lockHolder) findReader(uint32, uint64, int64) bool { return true }

func anyProcessIn(string) bool { return false }
