package disk

import (
	"errors"
	"io"
	"syscall"
)

// BlockSize is the unit in which a medium fails.
const BlockSize = 4096

// Salvage is ReadFile for a file whose bytes carry checks of their own. See SalvageAt.
func Salvage(fsys FS, name string) ([]byte, error) {
	data, _, err := SalvageCounting(fsys, name)
	return data, err
}

// SalvageCounting is Salvage, and also counts the bytes that could not be read.
func SalvageCounting(fsys FS, name string) (data []byte, unread int, err error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, 0, err
	}
	data = make([]byte, size)
	n, unread, err := SalvageAt(f, data, 0)
	return data[:n], unread, err
}

// SalvageAt reads until b is full or the file ends. A block that the medium cannot give, such as
// a bad sector or one that fails the file system's checksum, reads as zeros. So it costs what
// the same block would if it had changed in silence, and no more.
func SalvageAt(f io.ReaderAt, b []byte, off int64) (n, unread int, err error) {
	if n, err = f.ReadAt(b, off); unreadable(err) {
		for err = nil; n < len(b) && err == nil; {
			at := off + int64(n)
			block := b[n:min(len(b), n+BlockSize-int(at%BlockSize))]
			var got int
			if got, err = f.ReadAt(block, at); unreadable(err) {
				clear(block[got:])
				got, unread, err = len(block), unread+len(block)-got, nil
			}
			n += got
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return n, unread, err
}

func unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}
