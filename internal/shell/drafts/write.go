package drafts

import (
	"bufio"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/pool"
)

// A draft is begun again once it has spare more than twice what it needs.
const spare = 16 << 20

// A Span is a range of a file's bytes.
type Span struct{ From, To int64 }

// Changes are ranges that were zeroed or cut off, and ranges that were written.
type Changes struct{ Clears, Written []Span }

// A Draft is one that is being written. It is not safe for concurrent use.
type Draft struct {
	home    disk.FS
	sealer  cipher.AEAD
	name    string
	size    int64
	records uint64
	damaged bool // a write failed part of the way
}

// New returns a draft that has no file yet.
func New(home disk.FS, sealer cipher.AEAD) *Draft {
	return &Draft{home: home, sealer: sealer, name: rand.Text()}
}

// Whole reports whether the last Write succeeded.
func (d *Draft) Whole() bool { return d.size > 0 && !d.damaged }

// Write makes a state of the file durable. Of all its changes, fresh are those since the last Write.
func (d *Draft) Write(s *State, file io.ReaderAt, all, fresh Changes) (err error) {
	var needed int64
	for _, w := range all.Written {
		needed += w.To - w.From
	}
	next := *d
	if d.Whole() && d.size < 2*needed+spare {
		err = next.append(d.home.Open, path.Join(dirName, d.name), s, file, fresh)
	} else {
		next.size, next.records, next.damaged = 0, 0, false
		err = replace(d.home, d.name, func(temp string) error { return next.append(d.home.Create, temp, s, file, all) })
	}
	if d.damaged = err != nil; err == nil {
		*d = next
	}
	return err
}

// replace puts the file that fill makes and syncs in the place of a draft.
func replace(home disk.FS, name string, fill func(temp string) error) error {
	final := path.Join(dirName, name)
	temp := final + disk.TempSuffix
	err := home.Mkdir(dirName)
	if err == nil {
		err = fill(temp)
	}
	if err == nil {
		err = home.Rename(temp, final)
	}
	if err != nil {
		_ = home.Remove(temp) // or else the next start does
		return err
	}
	return errors.Join(home.SyncDir(dirName), home.SyncDir("."))
}

// buffers has room for the largest record. Thousands of drafts may be written in a second.
var buffers pool.Pool[struct {
	read          [maxWrite]byte
	plain, sealed [maxRecord]byte
}]

// append writes the clears, and then the bytes that the written ranges have now.
func (d *Draft) append(open func(string) (disk.File, error), name string, s *State, from io.ReaderAt, c Changes) error {
	file, err := open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	b := buffers.Get()
	defer buffers.Put(b)
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, d.size), 32<<10)
	add := func(r record, tail []byte) error {
		plain := append(must.Get(binary.Append(b.plain[:0], binary.BigEndian, r)), tail...)
		n, err := out.Write(appendSealed(b.sealed[:0], d.sealer, plain, d.name, d.records))
		d.size, d.records = d.size+int64(n), d.records+1
		return err
	}
	for _, cleared := range c.Clears {
		if err := add(record{kindClear, cleared.From, cleared.To}, nil); err != nil {
			return err
		}
	}
	for _, w := range c.Written {
		for at, end := w.From, min(w.To, s.Size); at < end; at += maxWrite {
			part := b.read[:min(maxWrite, end-at)]
			if _, err := from.ReadAt(part, at); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			if err := add(record{kindWrite, at, at + int64(len(part))}, part); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(s.records(add), out.Flush()); err != nil {
		return err
	}
	if err := d.home.Sync(file); err != nil {
		return err
	}
	_, _ = file.WriteAt(appendSealed(b.sealed[:0], d.sealer, nil, d.name, trailerIndex), d.size) // The state is durable without it.
	return nil
}

// Remove is for a draft whose changes are in a version on the disk, or whose file is deleted.
func (d *Draft) Remove() {
	_ = disk.Remove(d.home, path.Join(dirName, d.name)) // A disk that refuses this stops the device anyway.
}
