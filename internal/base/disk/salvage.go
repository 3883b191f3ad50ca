package disk

import (
	"errors"
	"io"
	"slices"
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

// A Medium is the part of a File that SalvageAt needs.
type Medium interface {
	io.ReaderAt
	DropCache()
}

// SalvageAt reads until b is full or the file ends. A block that the medium cannot give, such as
// a bad sector or one that fails the file system's checksum, reads as zeros. So it costs what
// the same block would if it had changed in silence, and no more. If the medium no longer gives
// the other blocks either, it is away and not damaged, and the read fails.
func SalvageAt(f Medium, b []byte, off int64) (n, unread int, err error) {
	if n, err = f.ReadAt(b, off); !unreadable(err) {
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return n, 0, err
	}
	outage := err
	var left, given []span
	if n > 0 {
		given = append(given, span{0, n})
	}
	for n < len(b) {
		next := min(len(b), n+BlockSize-int((off+int64(n))%BlockSize))
		left, n = append(left, span{n, next}), next
	}
	for vain := 0; vain < vainPasses && left != nil; vain++ {
		if vain == vainPasses-1 && given != nil && !givesAny(f, given, off) {
			return 0, 0, outage
		}
		var failed []span
		for _, s := range left {
			if s.from >= n {
				break
			}
			switch got, err := f.ReadAt(b[s.from:s.to], off+int64(s.from)); {
			case unreadable(err):
				failed = append(failed, s)
			case got == s.to-s.from:
				vain, given = -1, append(given, s)
			case errors.Is(err, io.EOF):
				n = s.from + got
			default:
				return s.from, 0, err
			}
		}
		left = failed
	}
	for _, s := range left {
		clear(b[s.from:s.to])
		unread += s.to - s.from
	}
	return n, unread, nil
}

// givesAny reports whether the medium itself, and not the kernel's memory, gives one of some blocks.
func givesAny(f Medium, blocks []span, off int64) bool {
	f.DropCache()
	return slices.ContainsFunc(blocks, func(s span) bool {
		_, err := f.ReadAt(make([]byte, 1), off+int64(s.from))
		return !unreadable(err)
	})
}

// vainPasses is how often the blocks that are left must all fail again. What is taken for damaged
// is soon written over, so an error that passes, as with a loose cable, must not count.
const vainPasses = 3

// A span is a block's place in a buffer.
type span struct{ from, to int }

func unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || isAny(err, badBlock)
}
