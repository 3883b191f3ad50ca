package drafts

import (
	"bufio"
	"errors"
	"io"
	"sync"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pool"
)

// A program waits while its write is drafted. So a long one is cut into pieces, of which
// the later ones are sealed while the earlier ones are written.
const (
	pieces    = 8
	pieceSize = maxWrite / pieces
	pieceRoom = maxRecord / pieces
)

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
	d := a.draft
	return a.write(appendSealed(a.sealed[:0], d.sealer, append(r.appendTo(a.plain[:0]), tail...), d.name, d.records))
}

func (a *appender) write(sealed []byte) error {
	n, err := a.file.Write(sealed)
	a.draft.size += int64(n)
	a.draft.records++
	return err
}

// addWrite adds what a file has in a range of at most maxWrite.
func (a *appender) addWrite(file io.ReaderAt, s Span) error {
	first, count := a.draft.records, (s.To-s.From+pieceSize-1)/pieceSize
	later := make([]struct {
		done   sync.WaitGroup
		sealed []byte
		err    error
	}, count-1)
	for i := range later {
		p := &later[i]
		p.done.Go(func() { p.sealed, p.err = a.sealPiece(file, s, first, i+1) })
		defer p.done.Wait()
	}
	sealed, err := a.sealPiece(file, s, first, 0)
	for i := 0; err == nil; i++ {
		if err := a.write(sealed); err != nil || i == len(later) {
			return err
		}
		later[i].done.Wait()
		sealed, err = later[i].sealed, later[i].err
	}
	return err
}

// sealPiece returns the record of a range's nth piece. first is the index of the range's first record.
func (a *appender) sealPiece(file io.ReaderAt, s Span, first uint64, nth int) ([]byte, error) {
	from, room := s.From+int64(nth)*pieceSize, nth*pieceRoom
	r := record{kindWrite, from, min(from+pieceSize, s.To)}
	head := r.appendTo(a.plain[room:room])
	plain := head[:len(head)+int(r.To-r.From)]
	if _, err := file.ReadAt(plain[len(head):], from); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return appendSealed(a.sealed[room:room], a.draft.sealer, plain, a.draft.name, first+uint64(nth)), nil
}
