package api

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"lockbox/internal/shell/files"
)

var (
	errStale = errors.New("it is not the version that If-Match names: read it again")
	errTaken = errors.New("it exists, and If-None-Match excludes it")
)

func etag(e files.Entry) string { return `"` + e.ID.String() + `"` }

// tags is the value of If-Match or If-None-Match.
type tags struct {
	given, any   bool
	strong, weak []string
}

// nextTag also takes a version's id with no quotes, as a shell leaves it.
var nextTag = regexp.MustCompile(`^(?:(W/)?"([^"\x00-\x20]*)"|([0-9a-f]+))[ \t]*(?:,[ \t,]*|$)`)

func parseTags(r *http.Request, header string) (tags, error) {
	rest := strings.Trim(strings.Join(r.Header[header], ","), " \t,")
	t := tags{given: r.Header[header] != nil, any: rest == "*"}
	for rest != "" && !t.any {
		m := nextTag.FindStringSubmatch(rest)
		switch {
		case m == nil:
			return t, badRequest("%s must be * or a list of quoted tags", header)
		case m[1] != "":
			t.weak = append(t.weak, m[2])
		default:
			t.strong = append(t.strong, m[2]+m[3])
		}
		rest = rest[len(m[0]):]
	}
	return t, nil
}

// A precondition is what a request asks of its target, by RFC 9110, section 13.
type precondition struct{ match, noneMatch tags }

func parsePrecondition(r *http.Request) (p precondition, err error) {
	if p.match, err = parseTags(r, "If-Match"); err == nil {
		p.noneMatch, err = parseTags(r, "If-None-Match")
	}
	return p, err
}

// check is given what is at the path, or nil.
func (p precondition) check(now *files.Entry) error {
	in := func(ids []string) bool { return slices.Contains(ids, now.ID.String()) }
	switch {
	case p.match.given && (now == nil || !p.match.any && !in(p.match.strong)):
		return errStale
	case now != nil && (p.noneMatch.any || in(p.noneMatch.strong) || in(p.noneMatch.weak)):
		return errTaken
	}
	return nil
}

// applyTo returns a folder whose changes need the precondition to hold at path.
func (p precondition) applyTo(f *files.Folder, path string) *files.Folder {
	if !p.match.given && !p.noneMatch.given {
		return f
	}
	return f.If(path, p.check)
}

// conditional is a change that honours the request's precondition.
func (s *writer) conditional(change func(*files.Folder, *http.Request) (files.Result, error)) func(*http.Request) (files.Result, error) {
	return func(r *http.Request) (files.Result, error) {
		p, err := parsePrecondition(r)
		if err != nil {
			return files.Result{}, err
		}
		return change(p.applyTo(s.files, r.PathValue("path")), r)
	}
}

// maxBases bounds the searches of history for one request.
const maxBases = 16

// base returns the version that a PUT with these tags replaces: the current one if
// it is among them, or else the first that is known. The zero Entry means none.
func (s *writer) base(r *http.Request, ids []string) (files.Entry, error) {
	ctx, name := r.Context(), r.PathValue("path")
	if now, err := s.files.Stat(ctx, name); err == nil && slices.Contains(ids, now.ID.String()) {
		return now, nil
	}
	for _, id := range ids[:min(len(ids), maxBases)] {
		if e, err := s.files.History().Version(ctx, name, id); err == nil {
			return e, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return e, fmt.Errorf("If-Match: %w", err)
		}
	}
	return files.Entry{}, nil
}
