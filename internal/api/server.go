package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"lockbox/internal/circle"
	"lockbox/internal/device"
	"lockbox/internal/files"
	"lockbox/internal/replica"
	"lockbox/internal/text"
	"lockbox/internal/transfer"
)

// A Mount holds writes that the folder has not been given yet.
type Mount interface {
	// Flush saves the files that programs still have open.
	Flush(context.Context) error
	// Settle returns once programs can see every change that has arrived.
	Settle(context.Context) error
	// Unsaved counts the files that Flush would save.
	Unsaved() int
}

type server struct {
	device *device.Device
	files  *files.Folder
	mount  Mount // nil if there is none
}

// Serve answers calls on l until ctx ends. When it returns, no call is using the
// device any more. The mount may be nil.
func Serve(ctx context.Context, l net.Listener, d *device.Device, mount Mount, log *slog.Logger) error {
	s := &server{device: d, files: d.Files(), mount: mount}
	ctx, stop := context.WithCancel(ctx)
	var conns sync.WaitGroup
	httpServer := &http.Server{
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				conns.Add(1)
			case http.StateClosed:
				conns.Done()
			}
		},
		Handler:     s.routes(),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	defer conns.Wait()
	defer stop()
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	if err := httpServer.Serve(l); ctx.Err() == nil {
		return fmt.Errorf("serve the API: %w", err)
	}
	return nil
}

func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]handler{
		"GET /v1/status":    answer(s.status),
		"GET /v1/devices":   answer(s.devices),
		"GET /v1/log":       answer(s.log),
		"POST /v1/invite":   answer(s.invite),
		"GET /v1/evict":     answer(s.planEviction),
		"POST /v1/evict":    answer(s.evict),
		"GET /v1/rewrapped": answer(s.rewrapped),
		"POST /v1/leave":    answer(s.leave),
		"POST /v1/phrase":   answer(s.phrase),

		"GET /v1/files/{path...}":   s.getFile,
		"GET /v1/tree/{path...}":    s.getTree,
		"GET /v1/list/{path...}":    s.list,
		"GET /v1/history/{path...}": answer(s.history),
		"GET /v1/inspect/{path...}": answer(s.inspect),
		"GET /v1/conflicts":         answer(s.conflicts),
		"POST /v1/verify":           answer(s.verify),

		"PUT /v1/files/{path...}":    s.write(s.putFile),
		"DELETE /v1/files/{path...}": s.write(s.remove),
		"PUT /v1/tree/{path...}":     s.write(s.putTree),
		"POST /v1/mkdir/{path...}":   s.write(s.mkdir),
		"POST /v1/move/{path...}":    s.write(s.move),
		"POST /v1/restore/{path...}": s.write(s.restore),
		"POST /v1/undo":              s.write(s.undo),
		"POST /v1/sync":              answer(s.sync),
	} {
		mux.Handle(pattern, handle)
	}
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return handler(func(w http.ResponseWriter, r *http.Request) error {
		// The mux would redirect these, and to another route if it could.
		parts := strings.Split(r.URL.Path, "/")
		if slices.Contains(parts, "..") {
			return badRequest(`a path in the folder cannot contain ".."`)
		}
		if slices.Contains(parts, ".") || strings.Contains(r.URL.Path, "//") {
			r.URL.Path, r.URL.RawPath = tidy(parts), ""
		}
		mux.ServeHTTP(w, r)
		return nil
	})
}

// tidy joins a URL's path without the parts that change nothing. It keeps a
// final slash, which an empty path needs.
func tidy(parts []string) string {
	idle := func(part string) bool { return part == "" || part == "." }
	end := ""
	if idle(parts[len(parts)-1]) {
		end = "/"
	}
	return "/" + strings.Join(slices.DeleteFunc(parts, idle), "/") + end
}

// A handler fails only before it has written anything.
type handler func(http.ResponseWriter, *http.Request) error

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := h(w, r); err != nil {
		status, failure := explain(err)
		failure.Message = text.Safe(failure.Message) // JSON would lose the bytes of a name that is not UTF-8.
		writeJSON(w, status, failure)
	}
}

// answer makes a handler of a function whose result is sent as JSON.
func answer[T any](f func(*http.Request) (T, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		value, err := f(r)
		if err == nil {
			writeJSON(w, http.StatusOK, value)
		}
		return err
	}
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // It fails only if the client has gone.
}

func badRequest(format string, args ...any) error {
	return &Error{Code: CodeBadRequest, Message: fmt.Sprintf(format, args...)}
}

// flag reports whether a query parameter is true.
func flag(r *http.Request, name string) bool {
	set, _ := strconv.ParseBool(r.URL.Query().Get(name))
	return set
}

// causes gives each known error its status, its code, and what to do next where
// the error does not say.
var causes = []struct {
	err    error
	status int
	code   string
	advice string
}{
	{replica.ErrCatchingUp, http.StatusServiceUnavailable, "catching-up", ""},
	{replica.ErrRemoved, http.StatusForbidden, "removed", ""},
	{replica.ErrDamaged, http.StatusInternalServerError, "damaged", ""},
	{circle.ErrWrongPhrase, http.StatusForbidden, "wrong-phrase", ""},
	{circle.ErrMistyped, http.StatusForbidden, "wrong-phrase", ""},
	{transfer.ErrBadStream, http.StatusBadRequest, CodeBadRequest, ""},
	{io.ErrUnexpectedEOF, http.StatusBadRequest, CodeBadRequest, "the request was cut short"},
	{syscall.ELOOP, http.StatusConflict, "is-link", "it is a link, and `lockbox ls -l` shows where to"},
	{syscall.EBUSY, http.StatusBadRequest, CodeBadRequest, "the top of the folder cannot be moved or deleted"},
	{context.Canceled, http.StatusServiceUnavailable, "stopped", "the device stopped"},
	{net.ErrClosed, http.StatusServiceUnavailable, "stopped", "the device stopped"},
	{syscall.ENOSPC, http.StatusInsufficientStorage, "no-space", ""},
	{syscall.ENOTEMPTY, http.StatusConflict, "not-empty", ""},
	{syscall.EISDIR, http.StatusConflict, "is-directory", ""},
	{syscall.ENOTDIR, http.StatusConflict, "not-directory", ""},
	{syscall.EINVAL, http.StatusBadRequest, CodeBadRequest, ""},
	{syscall.ENAMETOOLONG, http.StatusBadRequest, CodeBadRequest, "a name holds 255 bytes at most"},
	{fs.ErrExist, http.StatusConflict, "exists", ""},
	{fs.ErrNotExist, http.StatusNotFound, CodeNotFound, ""},
}

func explain(err error) (status int, failure *Error) {
	if failure, ok := errors.AsType[*Error](err); ok {
		if failure.Code == CodeWaiting {
			return http.StatusGatewayTimeout, failure
		}
		return http.StatusBadRequest, failure
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok && pathErr.Path == "" {
		pathErr.Path = "/"
	}
	for _, cause := range causes {
		if errors.Is(err, cause.err) {
			if cause.advice != "" {
				err = fmt.Errorf("%w: %s", err, cause.advice)
			}
			return cause.status, &Error{Code: cause.code, Message: err.Error()}
		}
	}
	return http.StatusInternalServerError, &Error{Code: "failed", Message: err.Error()}
}
