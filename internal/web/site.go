package web

import (
	"bytes"
	"embed"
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

	"lockbox/internal/text"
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
}

// A page is what a handler wants shown.
type page struct {
	Template string
	Data     any
	// Problem is why a form was refused.
	Problem error
	// Done names the change that led here.
	Done string

	redirect string
}

// A handler returns the zero page if it has written the response itself.
type handler func(http.ResponseWriter, *http.Request) (page, error)

func newSite(name string, funcs template.FuncMap) *site {
	s := &site{http.NewServeMux(), map[string]*template.Template{}}
	frame := template.Must(template.New("layout.html").Funcs(template.FuncMap{
		"name":   text.Safe,
		"bytes":  text.Bytes,
		"count":  text.Count,
		"number": func(n int) string { return humanize.Comma(int64(n)) },
		"base":   path.Base,
		"short":  text.ShortID,
		"ago":    func(t time.Time) string { return text.Ago(t, time.Now()) },
		"when":   func(t time.Time) string { return t.Local().Format("2 Jan 2006, 15:04:05") },
	}).Funcs(funcs).ParseFS(assets, "pages/layout.html", "pages/"+name+".html"))
	files, _ := fs.Glob(assets, "pages/"+name+"/*.html") // the pattern is well formed
	for _, file := range append(files, "pages/error.html") {
		s.pages[strings.TrimSuffix(path.Base(file), ".html")] = template.Must(template.Must(frame.Clone()).ParseFS(assets, file))
	}
	for file, kind := range map[string]string{"page.css": "text/css", "page.js": "text/javascript", "icon.svg": "image/svg+xml"} {
		s.HandleFunc("GET /"+file, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", kind)
			http.ServeFileFS(w, r, assets, "static/"+file)
		})
	}
	return s
}

func (s *site) route(pattern string, h handler) {
	s.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		p, err := h(w, r)
		if err != nil {
			p = page{Template: "error", Problem: err}
		}
		switch {
		case p.redirect != "":
			w.Header().Set("Location", p.redirect) // http.Redirect would lose the token
			w.WriteHeader(http.StatusSeeOther)
		case p.Template != "":
			p.Done = r.URL.Query().Get("done")
			s.render(w, p)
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
	if p.Problem != nil {
		w.WriteHeader(http.StatusUnprocessableEntity)
	}
	_, _ = body.WriteTo(w) // the browser has gone
}

func show(template string, data any) page { return page{Template: template, Data: data} }

// goTo redirects to a page, with a query made of pairs of name and value.
func goTo(name string, pairs ...string) page {
	query := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		query.Set(pairs[i], pairs[i+1])
	}
	return page{redirect: "./" + name + "?" + query.Encode()}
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
