// Package transfer moves trees of files between a local disk, tar streams and
// the folder.
//
// A tree is a sequence of Items, with each directory before its contents and
// in no other order. Small files travel inside their items, read ahead by a
// pool of workers. Large ones are opened on demand, so that a consumer can copy
// several at once in bounded memory.
package transfer

import (
	"bytes"
	"io"
	"io/fs"
	"iter"
	"sync"
	"time"
)

// smallFile is the size up to which a file is read ahead into memory.
const smallFile = 256 << 10

// An Item is a file, directory or symbolic link.
type Item struct {
	// Path has slashes and is relative to the tree's top, which is ".".
	Path   string
	Mode   fs.FileMode // type and permission bits
	MTime  time.Time
	Xattrs map[string][]byte
	Target string // a link's
	Size   int64  // a file's
	// Version is the id of a file that comes from the folder.
	Version string

	// A file's content is in Data, unless Open is set.
	Data []byte
	Open func() (io.ReadCloser, error)

	// Err says why this item cannot be had. The rest of the tree still can.
	Err error
}

// A Tree yields items. An error, unlike an Item.Err, ends it.
type Tree = iter.Seq2[*Item, error]

var copyBuffers = sync.Pool{New: func() any { return new([1 << 20]byte) }}

// copyTo writes a file's content, in pieces large enough to keep a socket busy.
func (it *Item) copyTo(w io.Writer) (int64, error) {
	if it.Open == nil {
		return bytes.NewReader(it.Data).WriteTo(w)
	}
	content, err := it.Open()
	if err != nil {
		return 0, err
	}
	defer content.Close()
	var r io.Reader = content
	if _, ok := r.(fs.File); ok {
		r = struct{ io.Reader }{r} // Its own WriteTo would use small pieces.
	}
	buf := copyBuffers.Get().(*[1 << 20]byte)
	defer copyBuffers.Put(buf)
	return io.CopyBuffer(w, r, buf[:])
}
