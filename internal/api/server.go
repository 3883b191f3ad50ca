package api

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lockbox/internal/device"
	"lockbox/internal/files"
	"lockbox/internal/text"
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
		"GET /v1/search":            answer(s.search),
		"GET /v1/deleted/{path...}": answer(s.deleted),
		"POST /v1/invitation":       answer(s.inviteOutcome),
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

// flag reports whether a query parameter is true.
func flag(r *http.Request, name string) bool {
	set, _ := strconv.ParseBool(r.URL.Query().Get(name))
	return set
}
