package api

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"time"

	"lockbox/internal/base/must"
)

const (
	// keptBody is how much of an unread body net/http reads by itself, on a connection that stays open.
	keptBody = 256 << 10
	// stalledAfter is how long a refused client may take over that much.
	stalledAfter = 10 * time.Second
)

// writeRefusal answers a request whose body may still be on its way. Closing the connection
// would break the pipe of a client that reads only once it has sent all, so the rest is
// read and dropped. The answer goes first, and whole, for those that read as they send.
func writeRefusal(w http.ResponseWriter, r *http.Request, status int, failure any) {
	if r.ContentLength == 0 || !r.Close && r.ContentLength > 0 && r.ContentLength < keptBody {
		writeJSON(w, status, failure)
		return
	}
	answer, control := append(must.Get(json.Marshal(failure)), '\n'), http.NewResponseController(w)
	w.Header().Set("Connection", "close")
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
	// These fail only if the client has gone.
	_ = control.EnableFullDuplex()
	w.WriteHeader(status)
	_, _ = w.Write(answer)
	_ = control.Flush()
	for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, r.Body, keptBody) {
		_ = control.SetReadDeadline(time.Now().Add(stalledAfter))
	}
}
