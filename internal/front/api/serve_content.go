package api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"strconv"
	"sync"
	"time"

	"lockbox/internal/front/transfer"
)

// A lazyResponse holds its header back until the body's first byte, so that a
// failure to read that byte can still be answered as an error.
type lazyResponse struct {
	to      http.ResponseWriter
	header  http.Header
	status  int
	started bool
}

func newLazyResponse(w http.ResponseWriter, contentType string) *lazyResponse {
	return &lazyResponse{to: w, status: http.StatusOK, header: http.Header{"Content-Type": {contentType}}}
}

func (l *lazyResponse) Header() http.Header    { return l.header }
func (l *lazyResponse) WriteHeader(status int) { l.status = status }

func (l *lazyResponse) Write(p []byte) (int, error) {
	if plainRefusals[l.status] != nil {
		return len(p), nil // finish says it in JSON.
	}
	l.start()
	return l.to.Write(p)
}

func (l *lazyResponse) start() {
	if !l.started {
		l.started = true
		maps.Copy(l.to.Header(), l.header)
		l.to.WriteHeader(l.status)
	}
}

// finish ends the response. If err comes too late to be told, it cuts the
// connection, so that no client takes part of a body for the whole.
func (l *lazyResponse) finish(err error) error {
	switch refusal := plainRefusals[l.status]; {
	case refusal != nil:
		maps.Copy(l.to.Header(), l.header)
		return refusal
	case err == nil:
		l.start()
	case l.started:
		_ = http.NewResponseController(l.to).Flush() // The client may have gone.
		panic(http.ErrAbortHandler)
	}
	return err
}

// watchedReader remembers an error that http.ServeContent would swallow. Several
// ranges are read on a goroutine that can outlive that call, hence the lock.
type watchedReader struct {
	io.ReadSeeker
	mu  sync.Mutex
	err error
}

func (w *watchedReader) Read(p []byte) (n int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return 0, w.err
	}
	if n, err = w.ReadSeeker.Read(p); !errors.Is(err, io.EOF) {
		w.err = err
	}
	return n, err
}

// finish ends all reading, and returns the error that any read met.
func (w *watchedReader) finish() (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	err, w.err = w.err, fs.ErrClosed
	return err
}

func (s *reader) getFile(w http.ResponseWriter, r *http.Request) error {
	p, err := parsePrecondition(r)
	if err != nil {
		return err
	}
	file, unfolded, err := s.files.OpenEither(r.Context(), r.PathValue("path"), r.URL.Query().Get("version"))
	if err != nil {
		return err
	}
	if unfolded != nil { // No version has these bytes, so they have no tag.
		defer unfolded.Close()
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, unfolded)
		return nil
	}
	defer file.Close()
	w.Header().Set("ETag", etag(file.Entry))
	if err := p.check(&file.Entry); errors.Is(err, errTaken) {
		w.WriteHeader(http.StatusNotModified)
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", file.Path, err)
	}
	r.Header.Del("If-Match")
	r.Header.Del("If-None-Match")
	if file.Size() > smallDownload {
		var done func()
		if file.Frugal, done, err = s.downloads.start(); err != nil {
			return err
		}
		defer done()
	}
	out := newLazyResponse(w, "application/octet-stream")
	out.header.Set("ETag", etag(file.Entry))
	out.header.Set(stateHeader, s.checkouts.Token(&file.Entry))
	out.header.Set("Accept-Ranges", "bytes")
	if r.Method == http.MethodGet && r.Header.Get("Range") == "" {
		// WriteTo decrypts on several cores, which ServeContent's reads cannot.
		out.header.Set("Content-Length", strconv.FormatInt(file.Size(), 10))
		if _, err = file.WriteTo(out); err == nil {
			s.mount.AfterRead(&file.Entry)
		}
	} else {
		content := &watchedReader{ReadSeeker: io.NewSectionReader(file, 0, file.Size())}
		http.ServeContent(out, r, "", time.Time{}, content)
		err = content.finish()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", file.Path, err)
	}
	return out.finish(err)
}

// getTree sends a tar stream. With stubs, it leaves out the content of large and
// unreadable files, for the client to fetch side by side.
func (s *reader) getTree(w http.ResponseWriter, r *http.Request) error {
	frugal, done, err := s.downloads.start()
	if err != nil {
		return err
	}
	defer done()
	out, stubs, top := newLazyResponse(w, "application/x-tar"), flag(r, "stubs"), r.PathValue("path")
	source, buffered := transfer.Source{Folder: s.files, Frugal: frugal}, bufio.NewWriter(out)
	if !frugal {
		buffered = bufio.NewWriterSize(out, streamBuffer)
	}
	if stubs {
		source.State = s.checkouts.Token
	}
	archive := transfer.NewTarWriter(buffered)
	var progress transfer.Progress
	writeWhole := func(it *transfer.Item) error {
		it, release, err := source.Hold(r.Context(), top, it)
		if err != nil {
			return err
		}
		defer release()
		if !stubs && it.Path == "." && !it.Mode.IsDir() {
			it.Path = path.Base(top)
		}
		return archive.WriteItem(it, &progress)
	}
	for it, err := range source.Tree(r.Context(), top) {
		switch {
		case err != nil:
		case it.Err != nil:
			err = fmt.Errorf("%s: %w", it.Path, it.Err)
		case stubs && it.WriteData != nil:
			err = archive.WriteStub(it)
		default:
			err = writeWhole(it)
		}
		if err != nil {
			return out.finish(err)
		}
	}
	return out.finish(errors.Join(archive.Close(), buffered.Flush()))
}
