package drafts

import (
	"bufio"
	"cmp"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"path"
	"strings"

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
func New(home disk.FS, sealer cipher.AEAD) *Draft { return &Draft{home: home, sealer: sealer} }

// Durable reports whether any of its states has been synced.
func (d *Draft) Durable() bool { return d.name != "" && !strings.HasSuffix(d.name, unsyncedSuffix) }

// Append is Write without the wait for the disk. The state outlasts this process, and is durable
// once the system writes it out.
func (d *Draft) Append(s *State, file io.ReaderAt, fresh Changes) error {
	next, open := *d, d.home.Open
	if d.damaged {
		return errors.New("the draft must be written anew")
	} else if d.size == 0 {
		if err := d.home.Mkdir(dirName); err != nil {
			return err
		}
		d.name = rand.Text() + unsyncedSuffix
		next.name, open = d.name, d.home.Create
	}
	err := next.append(open, path.Join(dirName, d.name), s, file, fresh, endUnsynced)
	if d.damaged = err != nil; err == nil {
		*d = next
	}
	return err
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
	if d.Whole() && d.Durable() && d.size < 2*needed+spare {
		err = next.append(d.home.Open, path.Join(dirName, d.name), s, file, fresh, 0)
	} else {
		next.size, next.records, next.damaged = 0, 0, false
		if !d.Durable() {
			next.name = cmp.Or(strings.TrimSuffix(d.name, unsyncedSuffix), rand.Text())
		}
		err = replace(d.home, next.name, func(temp string) error {
			return next.append(d.home.Create, temp, s, file, all, 0)
		})
		if err == nil && !d.Durable() {
			d.Remove()
		}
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
func (d *Draft) append(open func(string) (disk.File, error), name string, s *State, from io.ReaderAt, c Changes, flags int64) error {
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
	if err := errors.Join(s.records(flags, add), out.Flush()); err != nil || flags&endUnsynced != 0 {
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
	if !d.Durable() {
		if d.name != "" {
			_ = d.home.Remove(path.Join(dirName, d.name)) // as below
		}
		return
	}
	_ = disk.Remove(d.home, path.Join(dirName, d.name)) // A disk that refuses this stops the device anyway.
}
