package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/shell/files"
)

// A Mount holds writes that the folder has not been given yet.
type Mount interface {
	// Flush saves the files that programs still have open.
	Flush(context.Context) error
	// FlushToStop is Flush, but gives no unfinished file its name, and makes its draft durable.
	FlushToStop(context.Context) error
	// Unclosed is as in device.Writers.
	Unclosed() []string
	// RefuseWrites has programs' writes fail until resume is called.
	RefuseWrites() (resume func())
	// AfterRead is told that a caller has been given all of a version.
	AfterRead(*files.Entry)
	// ReadOnlyEarlier reports whether programs have read an earlier version of a file, and not this one.
	ReadOnlyEarlier(*files.Entry) bool
	// BeforeRemove is told of a deletion, so that a stale copy cannot take the place of what it deletes unread.
	BeforeRemove(ctx context.Context, path string)
	// AfterFailedRemove is told that such a deletion has failed.
	AfterFailedRemove(ctx context.Context, path string)
	// Settle returns once programs can see every change that has arrived.
	Settle(context.Context) error
	// Unsaved returns the paths of the files that Flush would save: those that
	// programs hold open, and those whose last save failed, with one such failure.
	Unsaved() (open, failed []string, why error)
	// Err says what keeps the mount from working, if anything does.
	Err() error
}

type noMount struct{}

func (noMount) Flush(context.Context) error                 { return nil }
func (noMount) FlushToStop(context.Context) error           { return nil }
func (noMount) Unclosed() []string                          { return nil }
func (noMount) RefuseWrites() func()                        { return func() {} }
func (noMount) AfterRead(*files.Entry)                      {}
func (noMount) ReadOnlyEarlier(*files.Entry) bool           { return false }
func (noMount) BeforeRemove(context.Context, string)        {}
func (noMount) AfterFailedRemove(context.Context, string)   {}
func (noMount) Settle(context.Context) error                { return nil }
func (noMount) Unsaved() (open, failed []string, why error) { return nil, nil, nil }
func (noMount) Err() error                                  { return nil }

// withDrafts is a mount whose Flush also saves what earlier runs have left unsaved.
type withDrafts struct {
	Mount
	left *drafts.Left
}

func (m withDrafts) Flush(ctx context.Context) error {
	return errors.Join(m.Mount.Flush(ctx), m.left.Save(ctx))
}

func (m withDrafts) FlushToStop(ctx context.Context) error {
	return errors.Join(m.Mount.FlushToStop(ctx), m.left.Save(ctx))
}

// Serve answers calls on l until ctx ends, or one tells the device to stop. When it returns, no call
// is using the device any more. The mount may be nil.
func Serve(ctx context.Context, l net.Listener, d *device.Device, mount Mount, log *slog.Logger) error {
	if mount == nil {
		mount = noMount{}
	}
	d.Owner().SetWriters(mount)
	ctx, stop := context.WithCancel(ctx)
	door := newDoor(ctx, l)
	httpServer := &http.Server{
		ConnState:   door.track,
		Handler:     asRelease(d.Version(), routes(d, withDrafts{mount, d.Drafts()}, down(mount, stop), log)),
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

func routes(d *device.Device, mount Mount, down handler, log *slog.Logger) http.Handler {
	checkouts := OpenCheckouts(d)
	arriving := &uploads{paths: map[*http.Request]string{}}
	circle := &circleServer{d, mount, company{d}, arriving}
	writes := &writer{d, d.Files(), checkouts, mount, company{d}, log, arriving, new(listings)}
	reads := &reader{device: d, files: d.Files(), mount: mount, checkouts: checkouts}
	mux := http.NewServeMux()
	for pattern, handle := range map[string]handler{
		"GET /v1/status":    answer(circle.status).taking(),
		"GET /v1/devices":   answer(circle.devices).taking(),
		"GET /v1/log":       answer(circle.log).taking(),
		"POST /v1/invite":   answer(circle.invite).taking(jsonBody),
		"GET /v1/evict":     answer(circle.planEviction).taking("device", "since"),
		"POST /v1/evict":    answer(circle.evict).taking(jsonBody),
		"GET /v1/rewrapped": answer(circle.rewrapped).taking(),
		"POST /v1/lock":     handler(circle.lock).taking(),
		"GET /v1/events":    serveEvents(d),
		"POST /v1/down":     down,
		"POST /v1/sleep":    answer(circle.sleep).taking("within"),
		"POST /v1/wake":     answer(circle.wake).taking(),
		"POST /v1/unlock":   answer(circle.unlock).taking(jsonBody),
		"GET /v1/leave":     answer(circle.planLeave).taking(),
		"POST /v1/leave":    answer(circle.leave).taking(),
		"POST /v1/adopt":    answer(circle.adopt).taking(jsonBody),
		"POST /v1/phrase":   answer(circle.phrase).taking(jsonBody),

		"POST /v1/standby":      answer(circle.standby).taking(jsonBody),
		"POST /v1/accept-empty": answer(circle.acceptEmpty).taking(),

		"POST /v1/transfers": answer(circle.changeTransfers).taking(jsonBody),

		"GET /v1/files/{path...}":   handler(reads.getFile).taking("version"),
		"GET /v1/tree/{path...}":    handler(reads.getTree).taking("stubs"),
		"GET /v1/list/{path...}":    handler(reads.list).taking("recursive", "outdated"),
		"GET /v1/history/{path...}": answer(reads.history).taking(),
		"GET /v1/inspect/{path...}": answer(reads.inspect).taking(),
		"GET /v1/search":            answer(reads.search).taking("q", "from"),
		"GET /v1/deleted/{path...}": answer(reads.deleted).taking("from"),
		"POST /v1/signer":           answer(circle.startSigner).taking(jsonBody),
		"POST /v1/invitation":       answer(circle.inviteOutcome).taking(jsonBody),
		"GET /v1/conflicts":         answer(reads.conflicts).taking(),
		"POST /v1/purge/{path...}":  answer(writes.purge).taking("force"),
		"POST /v1/pin/{path...}":    answer(writes.pin).taking("wait"),
		"POST /v1/unpin/{path...}":  answer(writes.unpin).taking(),
		"POST /v1/verify":           answer(reads.verify).taking(),

		"GET /v1/recover":    answer(writes.legacy).taking("device", "before"),
		"POST /v1/recover":   answer(writes.legacy).taking("device", "before", "listing"),
		"DELETE /v1/recover": answer(writes.legacy).taking("device", "listing"),

		"POST /v1/untouched/{path...}": answer(writes.untouched).taking(bytesBody, "local", "had", "got", "attrs", "file"),
		"POST /v1/unchanged/{path...}": answer(writes.unchanged).taking(bytesBody, "local", "wait"),

		"PUT /v1/files/{path...}":    writes.write(writes.putFile, bytesBody, conditions),
		"DELETE /v1/files/{path...}": writes.write(writes.conditional(writes.remove), conditions, "recursive", "force"),
		"PUT /v1/tree/{path...}":     writes.writeTree(writes.putTree, bytesBody, "local", "replace", "rules_first"),
		"POST /v1/got/{path...}":     answer(writes.got).taking(bytesBody, "local", "over"),
		"POST /v1/mkdir/{path...}":   writes.write(writes.conditional(mkdir), conditions, "parents"),
		"POST /v1/move/{path...}":    writes.write(writes.conditional(move), conditions, "to", "replaces"),
		"POST /v1/restore/{path...}": writes.writeTree(writes.restore, conditions, "version", "at", "dry_run", "listing"),

		"POST /v1/unignore/{path...}": writes.writeTree(writes.unignore),
		"POST /v1/undo":               writes.write(writes.undo, "device", "since", "dry_run"),
		"POST /v1/sync":               answer(writes.sync).taking("wait", "timeout"),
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
		writeRefusal(w, r, status, failure)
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
