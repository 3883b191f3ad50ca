package fusefs

import (
	"encoding/binary"
	"math"
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"lockbox/internal/base/must"
)

// This file answers for the bell's file, the one for failSyncfs and their directory, of which the folder knows nothing.

const (
	bellDirID, bellID, faultID = rootAlias + 1, rootAlias + 2, rootAlias + 3
	bellPages                  = 2
)

// From the kernel's fuse.h.
const (
	opLookup  = 1
	opForget  = 2
	opGetAttr = 3
	opSetAttr = 4
	opOpen    = 14
	opRead    = 15
	opWrite   = 16
	opRelease = 18
	opXattr   = 22
	opFlush   = 25
)

// changing has the requests by which a program can change the folder: also symlink, mknod, mkdir, unlink,
// rmdir, rename, link, setxattr, removexattr, create, fallocate and rename2.
var changing = []uint32{opWrite, opFlush, opSetAttr, opOpen, 6, 8, 9, 10, 11, 12, 13, 21, 24, 35, 43, 45}

// A heldRequest comes with its answer.
type heldRequest struct {
	op     uint32
	id     uint64
	status fuse.Status
	body   any
}

func (b *bell) reply(r heldRequest) {
	message := make([]byte, outHeaderSize)
	if r.body != nil {
		message = must.Get(binary.Append(message, binary.NativeEndian, r.body))
	}
	_ = b.conn.send(message, -int32(r.status), r.id) // fails if the helper or the mount has gone
}

// serve reports whether a request was the bell's.
func (b *bell) serve(request []byte) bool {
	r := heldRequest{op: binary.NativeEndian.Uint32(request[4:]), id: binary.NativeEndian.Uint64(request[8:])}
	node, in := binary.NativeEndian.Uint64(request[nodeIDOffset:]), request[inHeaderSize:]
	switch {
	case r.op == opLookup && node == fuse.FUSE_ROOT_ID && string(in) == b.dir+"\x00":
		r.body = b.entry(bellDirID)
	case node != bellDirID && node != bellID && node != faultID:
		return false
	case r.op == opForget:
		return true
	case r.op == opLookup && string(in) == faultName+"\x00":
		r.body = b.entry(faultID)
	case r.op == opLookup:
		r.body = b.entry(bellID)
	case r.op == opGetAttr, r.op == opSetAttr:
		r.body = fuse.AttrOut{AttrValid: math.MaxInt32, Attr: b.entry(node).Attr}
	case r.op == opOpen:
		r.body = fuse.OpenOut{OpenFlags: fuse.FOPEN_KEEP_CACHE}
	case r.op == opRead:
		r.body = make([]byte, os.Getpagesize())
	case r.op == opWrite && node == faultID:
		r.status = fuse.EIO
	case r.op == opWrite:
		r.body = fuse.WriteOut{Size: uint32(bellPages * os.Getpagesize())}
	case r.op == opXattr:
		r.status = fuse.ENOATTR
	case r.op != opFlush && r.op != opRelease:
		r.status = fuse.EPERM // ENOSYS would speak for the whole mount.
	}
	if node != faultID && slices.Contains([]uint32{opWrite, opRead, opSetAttr}, r.op) {
		select {
		case b.held <- r:
			return true
		default:
		}
	}
	b.reply(r)
	return true
}

func (b *bell) entry(node uint64) fuse.EntryOut {
	attr := fuse.Attr{Ino: node, Mode: unix.S_IFREG | 0o600, Size: uint64(bellPages * os.Getpagesize()), Nlink: 1, Owner: b.conn.fs.owner}
	if node == bellDirID {
		attr.Mode = unix.S_IFDIR | 0o700
	} else if node == bellID && b.shrunk.Load() {
		attr.Size /= bellPages
	}
	return fuse.EntryOut{NodeId: node, EntryValid: math.MaxInt32, AttrValid: math.MaxInt32, Attr: attr}
}
