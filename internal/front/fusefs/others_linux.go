package fusefs

import (
	"encoding/binary"
	"os"
	"regexp"
	"slices"
)

// The kernel keeps out every process whose user or group differs from the mount's, and so the user's
// own set-gid programs. With allow_other it keeps out nobody, and tells names from its caches and by inotify.
// So it is made to ask before another user enters or watches any directory, and that request is refused:
//
//   - With no bits for the group or for others, it refuses by itself.
//   - With bits for the group, it asks for the ACL. The mount has no answer to that which it could cache.
//   - With bits for others alone, it asks for the attributes, since they are not cached.
const forOtherGroups = ",allow_other,default_permissions"

var allowsOthers = regexp.MustCompile(`(?m)^\s*user_allow_other\s*$`)

func mayAllowOthers() bool {
	conf, _ := os.ReadFile("/etc/fuse.conf") // Without it, only root may.
	return os.Getuid() == 0 || allowsOthers.Match(conf)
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
