// Package scim serves SCIM 2.0 (RFC 7643 and RFC 7644) for users, as Okta and Entra speak it.
package scim

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"lockbox/internal/fleet/directory"
)

// Prefix starts every path.
const Prefix = "/scim/v2"

const (
	coreSchema    = "urn:ietf:params:scim:schemas:core:2.0:"
	userSchema    = coreSchema + "User"
	messageSchema = "urn:ietf:params:scim:api:messages:2.0:"
)

type object = map[string]any

// An action returns the body of its answer, which is nil for none.
type action func(*directory.Directory, *http.Request) (any, error)

// Handler serves the paths under Prefix to callers whose tokens have been checked. While open fails, it gives that as its answer.
func Handler(open func() (*directory.Directory, error)) http.Handler {
	mux := http.NewServeMux()
	route := func(path string, methods map[string]action) {
		mux.HandleFunc(Prefix+path, func(w http.ResponseWriter, r *http.Request) {
			if act := methods[r.Method]; act == nil {
				allowed := strings.Join(slices.Sorted(maps.Keys(methods)), ", ")
				w.Header().Set("Allow", allowed)
				Refuse(w, http.StatusMethodNotAllowed, "this path takes only "+allowed)
			} else if d, err := open(); err != nil {
				Refuse(w, http.StatusServiceUnavailable, err.Error())
			} else {
				body, err := act(d, r)
				answer(w, r, body, err)
			}
		})
	}
	for _, path := range []string{"/Users", "/Users/{$}"} {
		route(path, map[string]action{http.MethodGet: search, http.MethodPost: create})
	}
	route("/Users/{id}", map[string]action{http.MethodGet: get, http.MethodPut: update(replace), http.MethodPatch: update(patch), http.MethodDelete: remove})
	for path, body := range descriptions() {
		route(path, map[string]action{http.MethodGet: func(*directory.Directory, *http.Request) (any, error) { return body, nil }})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		Refuse(w, http.StatusNotFound, "there is nothing at that path: Lockbox keeps only "+Prefix+"/Users")
	})
	return mux
}

func get(d *directory.Directory, r *http.Request) (any, error) {
	p, err := d.Get(r.Context(), r.PathValue("id"))
	return userOf(r, p), err
}

func create(d *directory.Directory, r *http.Request) (any, error) {
	body, err := readBody(r)
	if err != nil {
		return nil, err
	}
	p, err := d.Create(r.Context(), func(p *directory.Person) error { return replace(p, body) })
	return userOf(r, p), err
}

func update(edit func(*directory.Person, object) error) action {
	return func(d *directory.Directory, r *http.Request) (any, error) {
		body, err := readBody(r)
		if err != nil {
			return nil, err
		}
		p, err := d.Update(r.Context(), r.PathValue("id"), func(p *directory.Person) error { return edit(p, body) })
		return userOf(r, p), err
	}
}

func remove(d *directory.Directory, r *http.Request) (any, error) {
	return nil, d.Delete(r.Context(), r.PathValue("id"))
}

func readBody(r *http.Request) (body object, err error) {
	data, err := io.ReadAll(r.Body)
	if tooLong, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, &refusal{http.StatusRequestEntityTooLarge, "", fmt.Sprintf("a request has %d bytes at most", tooLong.Limit)}
	} else if err != nil || !utf8.Valid(data) || json.Unmarshal(data, &body) != nil || body == nil {
		return nil, invalid("invalidSyntax", "the body must be one JSON object")
	}
	return body, nil
}

type user struct {
	Schemas []string `json:"schemas"`
	directory.Person
	Meta struct {
		ResourceType string    `json:"resourceType"`
		Created      time.Time `json:"created"`
		LastModified time.Time `json:"lastModified"`
		Location     string    `json:"location"`
	} `json:"meta"`
}

func userOf(r *http.Request, p directory.Person) user {
	u := user{Schemas: []string{userSchema}, Person: p}
	u.Meta.ResourceType, u.Meta.Location = "User", "https://"+r.Host+Prefix+"/Users/"+p.ID
	u.Meta.Created, u.Meta.LastModified, u.Created, u.Modified = p.Created, p.Modified, time.Time{}, time.Time{}
	return u
}

type refusal struct {
	status       int
	kind, detail string
}

func (r *refusal) Error() string { return r.detail }

func invalid(kind, format string, args ...any) error {
	return &refusal{http.StatusBadRequest, kind, fmt.Sprintf(format, args...)}
}

func refusalOf(err error) *refusal {
	switch r, ok := errors.AsType[*refusal](err); {
	case ok:
		return r
	case errors.Is(err, directory.ErrUnknown):
		return &refusal{http.StatusNotFound, "", err.Error()}
	case errors.Is(err, directory.ErrTaken):
		return &refusal{http.StatusConflict, "uniqueness", err.Error()}
	case errors.Is(err, directory.ErrLost):
		return &refusal{http.StatusConflict, "", err.Error()}
	case errors.Is(err, directory.ErrInvalid):
		return &refusal{http.StatusBadRequest, "invalidValue", err.Error()}
	case errors.Is(err, directory.ErrUnheard), errors.Is(err, directory.ErrUnsure):
		return &refusal{http.StatusServiceUnavailable, "", err.Error()}
	}
	return &refusal{http.StatusInternalServerError, "", err.Error()}
}

// Refuse answers with an error, in the form in which a directory shows it to its admin.
func Refuse(w http.ResponseWriter, status int, detail string) {
	(&refusal{status, "", detail}).write(w)
}

func (r *refusal) write(w http.ResponseWriter) {
	body := object{"schemas": []string{messageSchema + "Error"}, "status": fmt.Sprint(r.status), "detail": r.detail}
	if r.kind != "" {
		body["scimType"] = r.kind
	}
	switch r.status {
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "30")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	write(w, r.status, body)
}

func answer(w http.ResponseWriter, r *http.Request, body any, err error) {
	switch u, isUser := body.(user); {
	case err != nil:
		refusalOf(err).write(w)
	case body == nil:
		w.WriteHeader(http.StatusNoContent)
	case isUser && r.Method == http.MethodPost:
		w.Header().Set("Location", u.Meta.Location)
		write(w, http.StatusCreated, body)
	default:
		write(w, http.StatusOK, body)
	}
}

func write(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/scim+json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // The caller has gone.
}
