package shard

import (
	"errors"
	"io"
	"os"
	"sync"
)

// tape is a shard's record. Adding to it never waits for the disk, which the
// devices keep busy, so recording does not slow what it records.
type tape struct {
	file     *os.File
	flushing sync.Mutex
	// copied is closed when the first shard has the whole tape.
	copied chan struct{}
	once   sync.Once

	mu      sync.Mutex
	pending []byte
	size    int64
	sealed  bool
}

func newTape(path string) (*tape, error) {
	f, err := os.Create(path)
	return &tape{file: f, copied: make(chan struct{})}, err
}

// Add appends a whole line.
func (t *tape) Add(line []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.sealed {
		t.pending = append(t.pending, line...)
		t.size += int64(len(line))
	}
}

func (t *tape) Flush() error {
	t.flushing.Lock()
	defer t.flushing.Unlock()
	t.mu.Lock()
	pending := t.pending
	t.pending = nil
	t.mu.Unlock()
	_, err := t.file.Write(pending)
	return err
}

// Seal ends the tape.
func (t *tape) Seal() error {
	t.mu.Lock()
	t.sealed = true
	t.mu.Unlock()
	return t.Flush()
}

func (t *tape) Close() error { return errors.Join(t.Seal(), t.file.Close()) }

// Piece is a part of a record.
type Piece struct {
	Data []byte
	// Last is set on the empty piece that follows a whole record.
	Last bool
}

const pieceSize = 1 << 20

func (t *tape) piece(offset int64) (Piece, error) {
	t.mu.Lock()
	size, sealed := t.size, t.sealed
	t.mu.Unlock()
	if sealed && offset == size {
		t.once.Do(func() { close(t.copied) })
		return Piece{Last: true}, nil
	}
	data := make([]byte, max(0, min(pieceSize, size-offset)))
	n, err := t.file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return Piece{Data: data[:n]}, err
}
