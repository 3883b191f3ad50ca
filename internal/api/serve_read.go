package api

import (
	"archive/tar"
	"bufio"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"lockbox/internal/circle"
	"lockbox/internal/files"
	"lockbox/internal/folder"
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

var kindNames = map[folder.Kind]string{
	folder.File: "file", folder.Dir: "dir", folder.Symlink: "symlink", folder.Deleted: "deleted", folder.DeletedDir: "deleted",
}

func describe(e files.Entry, copies int, log *circle.Log) Entry {
	entry := Entry{
		Path: e.Path, Type: kindNames[e.Kind], Size: e.Size(), Copies: copies, ConflictOf: e.ConflictOf,
		Mode: e.Mode, MTime: time.Unix(0, e.MTime).UTC(), Target: e.Target(), Version: e.ID.String(),
		Device: nameOf(e.Author, log),
	}
	if !utf8.ValidString(e.Path) {
		entry.RawPath = []byte(e.Path)
	}
	if !utf8.ValidString(e.ConflictOf) {
		entry.RawConflictOf = []byte(e.ConflictOf)
	}
	return entry
}

func nameOf(id circle.DeviceID, log *circle.Log) string {
	d, _ := log.Device(id)
	return d.Name
}

func (s *server) list(r *http.Request) ([]Entry, error) {
	entries, log := []Entry{}, s.device.Log()
	err := s.files.Walk(r.Context(), r.PathValue("path"), flag(r, "recursive"), func(e files.Entry, copies int) error {
		entries = append(entries, describe(e, copies, log))
		return nil
	})
	return entries, err
}

func (s *server) conflicts(r *http.Request) ([]Entry, error) {
	copies, err := s.files.Conflicts(r.Context())
	entries, log := make([]Entry, len(copies)), s.device.Log()
	for i, e := range copies {
		entries[i] = describe(e, s.copies(e), log)
	}
	return entries, err
}

// copies counts the members that hold a version.
func (s *server) copies(e files.Entry) (n int) {
	r := s.device.Replica()
	_ = r.View(func(*folder.Tree) { n = len(r.Holders(e.Version)) }) // A removed device knows of none.
	return n
}

func (s *server) history(r *http.Request) ([]Revision, error) {
	past, err := s.files.History(r.Context(), r.PathValue("path"))
	revisions, log := make([]Revision, len(past)), s.device.Log()
	for i, p := range past {
		revisions[i] = Revision{describe(p.Entry, s.copies(p.Entry), log), time.Unix(0, p.Time).UTC(), p.Current}
	}
	return revisions, err
}

func (s *server) inspect(r *http.Request) (Inspection, error) {
	e, stored, err := s.files.Inspect(r.Context(), r.PathValue("path"))
	if err != nil {
		return Inspection{}, err
	}
	found := Inspection{
		Path: e.Path, Version: e.ID.String(), Epoch: stored.Epoch.String(),
		Recipients: ids(stored.Recipients), Holders: ids(stored.Holders), Wraps: map[string]string{},
	}
	if log := s.device.Log(); log.Epoch() == stored.Epoch {
		found.Epoch = log.EpochString()
	}
	for id, wrap := range stored.Wraps {
		found.Wraps[id.String()] = hex.EncodeToString(wrap)
	}
	return found, nil
}

// ids spells out devices' ids, in order.
func ids(devices []circle.DeviceID) []string {
	spelt := spell(devices)
	slices.Sort(spelt)
	return spelt
}

func spell[T fmt.Stringer](values []T) []string {
	spelt := make([]string, len(values))
	for i, value := range values {
		spelt[i] = value.String()
	}
	return spelt
}

func (s *server) verify(r *http.Request) (Verification, error) {
	report, err := s.device.Replica().Verify(r.Context())
	return Verification{
		Checked: report.Checked, Damaged: report.Damaged, Repaired: report.Repaired, StaleEnvelopes: report.StaleEnvelopes,
		Unreadable: append([]string{}, report.Lost...),
	}, err
}
