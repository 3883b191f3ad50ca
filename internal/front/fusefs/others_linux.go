package fusefs

import (
	"encoding/binary"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel keeps out every process whose user or group differs from the mount's, and so the user's
// own set-gid programs. With allow_other it keeps out nobody, and tells names from its caches and by inotify.
// So it is made to ask before another user enters or watches any directory, and that request is refused:
//
//   - With no bits for the group or for others, it refuses by itself.
//   - With bits for the group, it asks for the ACL. The mount has no answer to that which it could cache.
//   - With bits for others alone, it asks for the attributes, since they are not cached.
const forOtherGroups = ",allow_other,default_permissions"

// onOpenFiles has the requests that need an earlier open or lookup. The kernel may make them in nobody's
// name, or in that of a user who was handed the file, as by sudo: forget, read, write, release, fsync, flush,
// init, releasedir, interrupt, destroy, batch forget, fallocate, lseek and copy_file_range.
var onOpenFiles = []uint32{2, 15, 16, 18, opFsync, 25, 26, 29, opInterrupt, 38, 42, 43, 46, 47}

// isFromAnotherUser reports whether a request must be refused, since the kernel has not done so.
func isFromAnotherUser(request []byte, owner uint32) bool {
	const userOffset = 24
	user, op := binary.NativeEndian.Uint32(request[userOffset:]), binary.NativeEndian.Uint32(request[4:])
	if op == opGetAttr && binary.NativeEndian.Uint32(request[inHeaderSize:])&fuse.FUSE_GETATTR_FH != 0 {
		return false // A read that reaches the end of an open file asks for its size.
	}
	return user != owner && !slices.Contains(onOpenFiles, op)
}
