package fusefs

import (
	"bytes"
	"encoding/binary"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// reservedName is that of a file for which go-fuse answers by itself, in the root.
	reservedName = ".go-fuse-epoll-hack"
	nodeIDOffset = 16
)

// unreserve has a request that may be about reservedName reach the folder.
func unreserve(request []byte) {
	id := request[nodeIDOffset:]
	if binary.NativeEndian.Uint64(id) == fuse.FUSE_ROOT_ID && bytes.Contains(request[inHeaderSize:], []byte(reservedName+"\x00")) {
		binary.NativeEndian.PutUint64(id, rootAlias)
	}
}
