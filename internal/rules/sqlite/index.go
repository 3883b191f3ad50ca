package sqlite

import (
	"bytes"
	"encoding/binary"
)

// An index starts with two copies of its header, which differ while they are being written.
const indexHeader = 48

// Confirmed returns how much of a write-ahead log has commits that SQLite has confirmed, by the index
// that it keeps on this machine. It is not known if the index is not a whole one of that log.
func Confirmed(log, index File) (end int64, known bool, err error) {
	var ofLog [walHeader]byte
	var both [2 * indexHeader]byte
	if whole, err := readFull(log, ofLog[:], 0); !whole {
		return 0, false, err
	} else if whole, err := readFull(index, both[:], 0); !whole {
		return 0, false, err
	}
	h, page := both[:indexHeader], uint32At(ofLog[:], 8)
	frames, ready := binary.NativeEndian.Uint32(h[16:]), h[12] == 1
	sameUse := frames == 0 || bytes.Equal(h[32:40], ofLog[16:24])
	if !ready || !sameUse || !isPageSize(page) || !bytes.Equal(h, both[indexHeader:]) {
		return 0, false, nil
	}
	end = walHeader + int64(frames)*(frameHeader+int64(page))
	return end, end <= log.Size(), nil
}
