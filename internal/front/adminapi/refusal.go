package adminapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/wire"
)

// A refusal is the body of an answer that is no success.
type refusal struct {
	Code       string         `json:"code"`
	Message    string         `json:"error"`
	Candidates []admin.Device `json:"candidates,omitempty" doc:"With the code ambiguous, and at times no_hub: the devices that could be meant."`
	status     int
}

func refuse(status int, code, format string, args ...any) *refusal {
	return &refusal{Code: code, Message: fmt.Sprintf(format, args...), status: status}
}

func badRequest(format string, args ...any) *refusal {
	return refuse(http.StatusBadRequest, "bad_request", format, args...)
}

func badToken(why error) *refusal { return refuse(http.StatusUnauthorized, "bad_token", "%v", why) }

// refusalOf sorts an error by what the caller can do about it.
func refusalOf(err error) *refusal {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r
	}
	r := &refusal{Message: text.OfError(err)}
	ambiguous, isAmbiguous := errors.AsType[*admin.Ambiguous](err)
	_, ofDisk := errors.AsType[*fs.PathError](err)
	switch {
	case isAmbiguous:
		r.status, r.Code, r.Candidates = http.StatusConflict, "ambiguous", ambiguous.Candidates
	case errors.Is(err, admin.ErrNoHub), admin.IsPartial(err), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		r.status, r.Code = http.StatusServiceUnavailable, "no_hub"
	case admin.IsNotFound(err):
		r.status, r.Code = http.StatusNotFound, "not_found"
	case wire.Refused(err, wire.Denied):
		r.status, r.Code = http.StatusServiceUnavailable, "hub_refused"
	case ofDisk:
		r.status, r.Code = http.StatusInternalServerError, "failed"
	default:
		r.status, r.Code = http.StatusConflict, "refused"
	}
	return r
}

// notTheCallers is refusalOf for a request that cannot have been wrong.
func notTheCallers(err error) *refusal {
	r := refusalOf(err)
	if r.status < http.StatusInternalServerError {
		r.status, r.Code = http.StatusInternalServerError, "failed"
	}
	return r
}

func (r *refusal) Error() string { return r.Message }

func (r *refusal) write(w http.ResponseWriter) {
	if r.status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, r.status, r)
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // The caller has gone.
}

// unrouted puts a refusal in the place of the text with which a ServeMux answers a wrong path or method.
type unrouted struct{ http.ResponseWriter }

func (u unrouted) WriteHeader(status int) {
	refuse(status, "no_route", "no route has that method and path: %s lists them", descriptionPath).write(u.ResponseWriter)
}

func (unrouted) Write(p []byte) (int, error) { return len(p), nil }
