package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// ErrFrameTooLarge means that the peer announced a frame over the reader's limit.
var ErrFrameTooLarge = errors.New("frame too large")

const (
	headerLen = 4
	recordLen = 16 << 10 // the most that one TLS record holds
	growStep  = 64 << 10
)

// WriteFrame writes frame after its length, as four big-endian bytes. A small
// frame takes one Write. Concurrent calls on one writer need a lock.
func WriteFrame(w io.Writer, frame []byte) error {
	n := min(len(frame), recordLen-headerLen)
	first := binary.BigEndian.AppendUint32(make([]byte, 0, headerLen+n), uint32(len(frame)))
	if _, err := w.Write(append(first, frame[:n]...)); err != nil || n == len(frame) {
		return err
	}
	_, err := w.Write(frame[n:])
	return err
}

// ReadFrame reads a frame of at most limit bytes into buf[:0], which may be nil.
// It returns io.EOF only if the stream ends between frames. Memory grows with
// the bytes that arrive, so a bare claim of a large frame costs little.
func ReadFrame(r io.Reader, buf []byte, limit int) ([]byte, error) {
	var header [headerLen]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if int64(size) > int64(limit) {
		return nil, fmt.Errorf("%w: %d bytes, where the limit is %d", ErrFrameTooLarge, size, limit)
	}
	return readBody(r, buf[:0], int(size))
}

// readBody reads into buf until it is size bytes long.
func readBody(r io.Reader, buf []byte, size int) ([]byte, error) {
	for len(buf) < size {
		have := len(buf)
		buf = slices.Grow(buf, min(size-have, max(have, growStep)))
		buf = buf[:min(size, cap(buf))]
		if _, err := io.ReadFull(r, buf[have:]); err != nil {
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			return nil, err
		}
	}
	return buf, nil
}
