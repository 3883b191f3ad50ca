package web

import (
	"bytes"
	"context"
	"crypto/rand"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

//go:embed pages static
var assets embed.FS

// A site is a set of pages with one frame. Its pages all sit side by side, so
// relative links keep the token without knowing it.
//
// Paths and names travel in a form's URL, never in hidden fields, because browsers
// rewrite the newlines and invalid UTF-8 in a field.
type site struct {
	*http.ServeMux
	pages map[string]*template.Template
	forms forms
	// instead, if set, may have a better page than an error for one that cannot be drawn.
	instead func(*http.Request) (page, bool)
}

// A page is what a handler wants shown.
type page struct {
	Template string
	Data     any
	// Problem is why the page is missing or incomplete.
	Problem error
	// Live pages are fetched again for as long as they are open. One with a form
	// that names what it was drawn for must not be.
	Live bool
	// Keyless pages show nothing that a lock must hide.
	Keyless bool

	// Refusal is why the form that led here did not do what was asked.
	Refusal error
	// Done names the change that led here.
	Done string
}

// WrongPhrase reports whether the refusal belongs beside the phrase's field.
func (p page) WrongPhrase() bool {
	return p.Template != "error" && api.HasCode(p.Refusal, api.CodeWrongPhrase)
}

// Asked says which secrets the refused form must now ask for.
func (p page) Asked() Outcome {
	outcome, _ := errors.AsType[Outcome](p.Refusal)
	return outcome
}

// A drawer makes a page, and changes nothing.
type drawer func(*http.Request) (page, error)

// drawWait bounds the drawing of a page. It is below patience in page.js.
const drawWait = 30 * time.Second

func newSite(name string, funcs template.FuncMap) *site {
	s := &site{ServeMux: http.NewServeMux(), pages: map[string]*template.Template{}}
	frame := template.Must(template.New("layout.html").Funcs(template.FuncMap{
		"name":   text.Safe,
		"bytes":  text.Bytes,
		"count":  text.Count,
		"number": func(n int) string { return humanize.Comma(int64(n)) },
		"base":   path.Base,
		"short":  text.ShortID,
		"ago":    func(t time.Time) string { return text.Ago(t, time.Now()) },
		"when":   func(t time.Time) string { return t.Local().Format("2 Jan 2006, 15:04:05 MST") },
		"day":    func(t time.Time) string { return t.Local().Format("2 Jan 2006") },
		"now":    time.Now,
		"once":   rand.Text,
	}).Funcs(funcs).ParseFS(assets, "pages/layout.html", "pages/"+name+".html"))
	files, _ := fs.Glob(assets, "pages/"+name+"/*.html") // the pattern is well formed
	for _, file := range append(files, "pages/error.html") {
		s.pages[strings.TrimSuffix(path.Base(file), ".html")] = template.Must(template.Must(frame.Clone()).ParseFS(assets, file))
	}
	for file, kind := range map[string]string{"page.css": "text/css", "page.js": "text/javascript", "morph.js": "text/javascript", "seal.js": "text/javascript", "send.js": "text/javascript", "icon.svg": "image/svg+xml"} {
		s.HandleFunc("GET /"+file, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", kind)
			http.ServeFileFS(w, r, assets, "static/"+file)
		})
	}
	return s
}

// page serves what draw makes at a path.
func (s *site) page(path string, draw drawer) {
	s.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
		p := s.draw(draw, r)
		p.Done = r.URL.Query().Get("done")
		s.render(w, p)
	})
}

// draw stands an error in for a page, until the page can be drawn again.
func (s *site) draw(draw drawer, r *http.Request) page {
	ctx, cancel := context.WithTimeout(r.Context(), drawWait)
	defer cancel()
	p, err := draw(r.WithContext(ctx))
	if err == nil {
		return p
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("no answer came in %v", drawWait)
	} else if s.instead != nil {
		if p, ok := s.instead(r.WithContext(ctx)); ok {
			return p
		}
	}
	return page{Template: "error", Problem: err, Live: true}
}

// download serves a file at a path. send fails only before it has written anything.
func (s *site) download(path string, send func(http.ResponseWriter, *http.Request) error) {
	s.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
		if err := send(w, r); err != nil {
			s.render(w, page{Template: "error", Problem: err})
		}
	})
}

func (s *site) render(w http.ResponseWriter, p page) {
	var body bytes.Buffer
	if err := s.pages[p.Template].Execute(&body, p); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	if p.Refusal != nil || p.Template == "error" {
		w.WriteHeader(http.StatusUnprocessableEntity)
	}
	_, _ = body.WriteTo(w) // the browser has gone
}

func show(template string, data any) page { return page{Template: template, Data: data} }

// address returns a page's relative address, with a query made of pairs of name and value.
func address(name string, pairs ...string) string {
	query := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		query.Set(pairs[i], pairs[i+1])
	}
	return "./" + name + "?" + query.Encode()
}

// attach sends a download, which no browser will run as a page.
func attach(w http.ResponseWriter, name string, write func(io.Writer) error) {
	h := w.Header()
	h.Set("Content-Type", "application/octet-stream")
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": text.Safe(name)}))
	h.Set("Content-Security-Policy", "sandbox; default-src 'none'")
	if write(w) != nil {
		panic(http.ErrAbortHandler) // so that half a file does not pass for the whole
	}
}

// trueFirst is a comparison, for sorting.
func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return +1
}
