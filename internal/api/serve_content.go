package api

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"lockbox/internal/files"
	"lockbox/internal/transfer"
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
	switch {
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

func (s *server) getFile(w http.ResponseWriter, r *http.Request) error {
	var file *files.File
	var err error
	if version := r.URL.Query().Get("version"); version != "" {
		file, err = s.files.OpenVersion(r.Context(), r.PathValue("path"), version)
	} else {
		file, err = s.files.Open(r.Context(), r.PathValue("path"))
	}
	if err != nil {
		return err
	}
	defer file.Close()
	out := newLazyResponse(w, "application/octet-stream")
	out.header.Set("ETag", etag(file.Entry))
	out.header.Set("Accept-Ranges", "bytes")
	if r.Method == http.MethodGet && r.Header.Get("Range")+r.Header.Get("If-Match")+r.Header.Get("If-None-Match") == "" {
		// WriteTo decrypts on several cores, which ServeContent's reads cannot.
		out.header.Set("Content-Length", strconv.FormatInt(file.Size(), 10))
		_, err = file.WriteTo(out)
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
func (s *server) getTree(w http.ResponseWriter, r *http.Request) error {
	out, stubs := newLazyResponse(w, "application/x-tar"), flag(r, "stubs")
	buffered := bufio.NewWriterSize(out, streamBuffer)
	archive := tar.NewWriter(buffered)
	var progress transfer.Progress
	for it, err := range transfer.FromFolder(r.Context(), s.files, r.PathValue("path")) {
		switch {
		case err != nil:
		case stubs && it.Open != nil:
			err = transfer.WriteStub(archive, it)
		default:
			err = transfer.WriteItem(archive, it, &progress)
		}
		if err != nil {
			return out.finish(err)
		}
	}
	return out.finish(errors.Join(archive.Close(), buffered.Flush()))
}
