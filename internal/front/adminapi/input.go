package adminapi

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
	"time"
	"unicode/utf8"
)

const maxValue = 1024

// A param is part of a GET's query, or a field of a POST's body. It is text, unless it has a range or is a time.
type param struct {
	name, about string
	required    bool
	oneOf       []string
	min, max    int
	isTime      bool
	usual       string // stands in if it is left out
}

func (p param) needed() param { p.required = true; return p }

func (p param) check(value string) error {
	n, notNumber := strconv.Atoi(value)
	_, notTime := time.Parse(time.RFC3339, value)
	switch {
	case value == "": // A template that lacks a value must not widen the request.
		return errors.New("is empty: give a value, or leave it out")
	case len(value) > maxValue || !utf8.ValidString(value):
		return fmt.Errorf("must be UTF-8 text of up to %d bytes", maxValue)
	case p.oneOf != nil && !slices.Contains(p.oneOf, value):
		return fmt.Errorf("must be %s", strings.Join(p.oneOf, " or "))
	case p.max > 0 && (notNumber != nil || n < p.min || n > p.max):
		return fmt.Errorf("must be a number from %d to %d", p.min, p.max)
	case p.isTime && notTime != nil:
		return errors.New("must be a time such as 2027-01-05T09:30:00Z")
	}
	return nil
}

// An input has a request's checked values, by name.
type input map[string]string

func (in input) number(name string) int {
	n, _ := strconv.Atoi(in[name]) // One that is left out is zero.
	return n
}

func (in input) time(name string) time.Time {
	t, _ := time.Parse(time.RFC3339, in[name]) // Likewise.
	return t
}

// readInput refuses whatever it would otherwise have to pass over or choose between.
func readInput(r *http.Request, params []param) (input, error) {
	values, err := valuesOf(r)
	if err != nil {
		return nil, err
	}
	in, names := input{}, []string{}
	for _, p := range params {
		names = append(names, p.name)
	}
	for name := range values {
		if !slices.Contains(names, name) {
			return nil, badRequest("%.80q is not one of this request's fields, which are %q", name, names)
		}
	}
	for _, p := range params {
		switch given := values[p.name]; {
		case len(given) > 1:
			return nil, badRequest("%q is given twice", p.name)
		case len(given) == 1:
			if err := p.check(given[0]); err != nil {
				return nil, badRequest("%q %v", p.name, err)
			}
			in[p.name] = given[0]
		case p.required:
			return nil, badRequest("%q is missing", p.name)
		case p.usual != "":
			in[p.name] = p.usual
		}
	}
	return in, nil
}

func valuesOf(r *http.Request) (url.Values, error) {
	values, err := url.ParseQuery(r.URL.RawQuery)
	switch {
	case err != nil:
		return nil, badRequest("the query cannot be read: %v", err)
	case r.Method != http.MethodPost:
		return values, nil
	case len(values) > 0:
		return nil, badRequest("a POST takes no query: put its fields in a JSON object")
	}
	body, err := io.ReadAll(r.Body)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, refuse(http.StatusRequestEntityTooLarge, "bad_request", "a body has at most %d bytes", maxBody)
	} else if err != nil {
		return nil, badRequest("the body cannot be read: %v", err)
	}
	return fieldsOf(body)
}

// fieldsOf goes by tokens, since json.Unmarshal takes the last of two fields with one name.
func fieldsOf(body []byte) (url.Values, error) {
	values, tokens := url.Values{}, json.NewDecoder(bytes.NewReader(body))
	if first, _ := tokens.Token(); len(body) > 0 && (first != json.Delim('{') || !json.Valid(body) || !utf8.Valid(body)) {
		return nil, badRequest("the body must be one JSON object, in UTF-8")
	}
	for tokens.More() {
		name, _ := tokens.Token() // The body is valid.
		value, _ := tokens.Token()
		text, ok := value.(string)
		if !ok {
			return nil, badRequest("%.80q is not a string, as every field must be", name)
		}
		values.Add(fmt.Sprint(name), text)
	}
	return values, nil
}
