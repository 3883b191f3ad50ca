package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"lockbox/internal/rules/content"
)

// maxJSON bounds a body that is not content.
const maxJSON = 64 << 10

// What a route takes besides query parameters.
const (
	jsonBody   = "<json>"
	bytesBody  = "<bytes>"
	conditions = "<conditions>"
)

// flags are the parameters that are true or false.
var flags = []string{"attrs", "dry_run", "follow", "force", "got", "outdated", "over", "parents", "recursive", "replace", "rules_first", "stubs"}

// taking refuses a request that has anything but what is named: a part that was
// ignored might be the one that made it harmless.
func (h handler) taking(names ...string) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		r = r.WithContext(r.Context()) // The server needs its own to keep the body that it gave.
		r.Body = requestBody{r.Body}
		if err := checkQuery(r.URL.RawQuery, names); err != nil {
			return err
		}
		if err := checkBody(r, names); err != nil {
			return err
		}
		reading := r.Method == http.MethodGet || r.Method == http.MethodHead
		if !reading && !slices.Contains(names, conditions) && (r.Header["If-Match"] != nil || r.Header["If-None-Match"] != nil) {
			return badRequest("this call cannot honour If-Match or If-None-Match")
		}
		return h(w, r)
	}
}

func checkQuery(raw string, names []string) error {
	query, err := url.ParseQuery(raw)
	if err != nil {
		return badRequest("the query cannot be read: %v", err)
	}
	for name, values := range query {
		_, notBool := strconv.ParseBool(values[0])
		switch {
		case !slices.Contains(names, name) || strings.HasPrefix(name, "<"):
			return badRequest("this call has no parameter %q", name)
		case len(values) > 1:
			return badRequest("%s is given more than once", name)
		case slices.Contains(flags, name) && notBool != nil:
			return badRequest("%s must be true or false", name)
		case values[0] == "" && name != "q":
			return badRequest("%s is empty", name)
		}
	}
	return nil
}

func checkBody(r *http.Request, names []string) error {
	switch encoding := r.Header.Get("Content-Encoding"); {
	case encoding != "" && !strings.EqualFold(encoding, "identity"):
		return badRequest("a body cannot have a Content-Encoding")
	case r.Header["Content-Range"] != nil:
		return badRequest("a body must be whole, with no Content-Range")
	case r.ContentLength > content.MaxSize:
		return syscall.EFBIG
	case r.ContentLength == 0 || slices.Contains(names, bytesBody) || slices.Contains(names, jsonBody):
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxJSON))
	if err == nil && !slices.Contains([]string{"", "{}", "null"}, string(bytes.TrimSpace(body))) {
		return badRequest("this call takes no body: its parameters go in the URL")
	}
	return err
}

// A requestBody blames the client for its errors.
type requestBody struct{ io.ReadCloser }

func (b requestBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = badRequest("the request was cut short: %v", err)
	}
	return n, err
}

// flag reports whether a query parameter is true.
func flag(r *http.Request, name string) bool {
	set, _ := strconv.ParseBool(r.URL.Query().Get(name)) // checkQuery has seen it.
	return set
}

// readJSON decodes a body that is one object, with only T's fields, each once.
func readJSON[T any](r *http.Request) (value T, err error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxJSON))
	if err == nil {
		err = checkObject(body)
	}
	if err == nil {
		strict := json.NewDecoder(bytes.NewReader(body))
		strict.DisallowUnknownFields()
		err = strict.Decode(&value)
	}
	if err != nil {
		return value, badRequest("the body must be one JSON object of under 64 KiB: %v", err)
	}
	return value, nil
}

func checkObject(body []byte) error {
	var value json.RawMessage
	if err := json.Unmarshal(body, &value); err != nil {
		return err
	}
	object, seen := json.NewDecoder(bytes.NewReader(body)), map[string]bool{}
	if first, _ := object.Token(); first != json.Delim('{') {
		return errors.New("it is another kind of value")
	}
	for object.More() { // It is valid, so nothing here fails.
		token, _ := object.Token()
		name := strings.ToLower(fmt.Sprint(token))
		if seen[name] {
			return fmt.Errorf("%q is given more than once", name)
		}
		seen[name], _ = true, object.Decode(&value)
	}
	return nil
}
