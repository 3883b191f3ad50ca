package drafts

import (
	"bufio"
	"errors"
	"io"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pool"
)

// A long write is cut into pieces that stay in the processor's cache while they are read, sealed and written.
const pieceSize = 256 << 10

// An appender adds records at the end of a draft's file.
type appender struct {
	draft         *Draft
	file          *bufio.Writer
	plain, sealed [maxRecord]byte
}

// appenders are reused, since thousands of drafts may be written in a second.
var appenders pool.Pool[appender]

func newAppender(d *Draft, file disk.File) *appender {
	a := appenders.Get()
	if a.file == nil {
		a.file = bufio.NewWriterSize(nil, 32<<10)
	}
	a.draft = d
	a.file.Reset(io.NewOffsetWriter(file, d.size))
	return a
}

func (a *appender) free() { appenders.Put(a) }

func (a *appender) add(r record, tail []byte) error {
	return a.write(append(r.appendTo(a.plain[:0]), tail...))
}

// addWrite adds what a file has in a range.
func (a *appender) addWrite(file io.ReaderAt, s Span) error {
	for at := s.From; at < s.To; at += pieceSize {
		r := record{kindWrite, at, min(at+pieceSize, s.To)}
		head := r.appendTo(a.plain[:0])
		plain := head[:len(head)+int(r.To-r.From)]
		if _, err := file.ReadAt(plain[len(head):], at); err != nil && !errors.Is(err, io.EOF) {
			return err
		} else if err := a.write(plain); err != nil {
			return err
		}
	}
	return nil
}

func (a *appender) write(plain []byte) error {
	d := a.draft
	n, err := a.file.Write(appendSealed(a.sealed[:0], d.sealer, plain, d.name, d.records))
	d.size, d.records = d.size+int64(n), d.records+1
	return err
}
