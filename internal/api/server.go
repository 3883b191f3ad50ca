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
	"strings"

	"lockbox/internal/checkout"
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
	// Unsaved returns the paths of the files that Flush would save: those that
	// programs hold open, and those whose last save failed, with one such failure.
	Unsaved() (open, failed []string, why error)
	// Err says what keeps the mount from working, if anything does.
	Err() error
}

type server struct {
	device *device.Device
	files  *files.Folder
	mount  Mount // nil if there is none
	logger *slog.Logger

	checkouts *checkout.Ledger
	downloads downloads
}

// Serve answers calls on l until ctx ends. When it returns, no call is using the
// device any more. The mount may be nil.
func Serve(ctx context.Context, l net.Listener, d *device.Device, mount Mount, log *slog.Logger) error {
	s := &server{device: d, files: d.Files(), mount: mount, logger: log, checkouts: checkout.Open(d.Disk(), d.LocalKey("checkouts"))}
	ctx, stop := context.WithCancel(ctx)
	door := newDoor(ctx, l)
	httpServer := &http.Server{
		ConnState:   door.track,
		Handler:     s.routes(),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	defer door.open.Wait()
	defer stop()
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	if err := httpServer.Serve(door); ctx.Err() == nil {
		return fmt.Errorf("serve the API: %w", err)
	}
	return nil
}

func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]handler{
		"GET /v1/status":    answer(s.status).taking(),
		"GET /v1/devices":   answer(s.devices).taking(),
		"GET /v1/log":       answer(s.log).taking(),
		"POST /v1/invite":   answer(s.invite).taking(jsonBody),
		"GET /v1/evict":     answer(s.planEviction).taking("device"),
		"POST /v1/evict":    answer(s.evict).taking(jsonBody),
		"GET /v1/rewrapped": answer(s.rewrapped).taking(),
		"POST /v1/lock":     handler(s.lock).taking(),
		"POST /v1/unlock":   answer(s.unlock).taking(jsonBody),
		"GET /v1/leave":     answer(s.planLeave).taking(),
		"POST /v1/leave":    answer(s.leave).taking(),
		"POST /v1/phrase":   answer(s.phrase).taking(jsonBody),

		"GET /v1/files/{path...}":   handler(s.getFile).taking("version"),
		"GET /v1/tree/{path...}":    handler(s.getTree).taking("stubs"),
		"GET /v1/list/{path...}":    handler(s.list).taking("recursive"),
		"GET /v1/history/{path...}": answer(s.history).taking(),
		"GET /v1/inspect/{path...}": answer(s.inspect).taking(),
		"GET /v1/search":            answer(s.search).taking("q", "from"),
		"GET /v1/deleted/{path...}": answer(s.deleted).taking("from"),
		"POST /v1/invitation":       answer(s.inviteOutcome).taking(jsonBody),
		"GET /v1/conflicts":         answer(s.conflicts).taking(),
		"POST /v1/purge/{path...}":  answer(s.purge).taking(),
		"POST /v1/pin/{path...}":    answer(s.pin).taking(),
		"POST /v1/unpin/{path...}":  answer(s.unpin).taking(),
		"POST /v1/verify":           answer(s.verify).taking(),

		"PUT /v1/files/{path...}":    s.write(s.putFile, bytesBody, conditions),
		"DELETE /v1/files/{path...}": s.write(s.guarded(remove), conditions, "recursive"),
		"PUT /v1/tree/{path...}":     s.writeTree(s.putTree, bytesBody, "local", "replace", "rules_first"),
		"POST /v1/got/{path...}":     answer(s.got).taking(bytesBody, "local"),
		"POST /v1/mkdir/{path...}":   s.write(s.guarded(mkdir), conditions, "parents"),
		"POST /v1/move/{path...}":    s.write(s.guarded(move), conditions, "to", "replaces"),
		"POST /v1/restore/{path...}": s.write(s.guarded(restore), conditions, "version"),
		"POST /v1/undo":              s.write(s.undo, "device", "since", "dry_run"),
		"POST /v1/sync":              answer(s.sync).taking("wait", "timeout"),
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
		if refuse, pattern := mux.Handler(r); pattern == "" {
			out := newLazyResponse(w, "")
			refuse.ServeHTTP(out, r)
			return out.finish(nil)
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
		failure.Message = text.Safe(shorten(failure.Message)) // JSON would lose the bytes of a name that is not UTF-8.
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
