package fusefs

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"
)

// The kernel keeps out every process whose user or group differs from the mount's, and so the user's
// own set-gid programs. With allow_other it keeps out nobody, and answers from its caches without
// asking. So that option is used only where a directory above shuts out other users anyway.

var allowsOthers = regexp.MustCompile(`(?m)^\s*user_allow_other\s*$`)

func mayAllowOthers(dir string) bool {
	if os.Geteuid() != 0 {
		if conf, _ := os.ReadFile("/etc/fuse.conf"); !allowsOthers.Match(conf) {
			return false
		}
	}
	for dir != "/" {
		dir = filepath.Dir(dir)
		var st unix.Stat_t
		if unix.Stat(dir, &st) == nil && int(st.Uid) == os.Geteuid() && st.Mode&0o011 == 0 {
			return true
		}
	}
	return false
}

// onOpenFiles has the requests that need an earlier open or lookup, and that the kernel may make in
// nobody's name: forget, read, write, release, fsync, flush, init, releasedir, interrupt, destroy,
// batch forget and fallocate.
var onOpenFiles = []uint32{2, 15, 16, 18, opFsync, 25, 26, 29, opInterrupt, 38, 42, 43}

// isFromAnotherUser reports whether a request must be refused, since the kernel has not done so.
func isFromAnotherUser(request []byte, owner uint32) bool {
	const userOffset = 24
	user, op := binary.NativeEndian.Uint32(request[userOffset:]), binary.NativeEndian.Uint32(request[4:])
	return user != owner && !slices.Contains(onOpenFiles, op)
}
