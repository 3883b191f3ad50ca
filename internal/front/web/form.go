package web

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	maxForm = 16 << 10
	// actWait bounds a change, which goes on if its browser leaves. It counts from the form's last byte.
	actWait = 5 * time.Minute
	// repeatWithin is how long the same form, sent again, is taken for a double click.
	repeatWithin = 10 * time.Second
)

var errStale = errors.New("this has changed since the page was drawn, so nothing was done: look at it again below")

// An action makes a form's change, and returns the address to go to.
type action func(*http.Request) (next string, err error)

// form serves a page whose forms post to its own path. If act fails, the page is
// drawn afresh under the reason.
//
// A form's address holds "once", a random word, and "for", the mark of what the
// page showed. act must refuse if that is not the mark of what is there now.
func (s *site) form(path string, draw drawer, act action) { s.formOf(maxForm, path, draw, act) }

// formOf is form for one that may have up to size bytes.
func (s *site) formOf(size int64, path string, draw drawer, act action) {
	s.page(path, draw)
	s.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, size)
		next, err := s.forms.submit(r, act)
		if err != nil {
			p := s.draw(draw, r)
			if p.Refusal = err; p.Problem != nil && p.Problem.Error() == err.Error() {
				p.Problem = nil
			}
			s.render(w, p)
			return
		}
		seeOther(w, next)
	})
}

// answer serves a page whose form changes nothing, and is answered by the page itself.
func (s *site) answer(path string, draw drawer) {
	s.page(path, draw)
	s.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxForm)
		s.render(w, s.draw(draw, r))
	})
}

func seeOther(w http.ResponseWriter, relative string) {
	w.Header().Set("Location", relative) // http.Redirect would lose the token
	w.WriteHeader(http.StatusSeeOther)
}

// forms runs the actions of one page one at a time, so that no other tab comes between an
// action's check and its change. A slow restore thus holds up no removal of a device.
type forms struct {
	pages sync.Map // of *pageForms, by path
}

type pageForms struct {
	mu   sync.Mutex
	done map[string]outcome // by the form's address
}

type outcome struct {
	next string
	at   time.Time
}

// submit gives a repeated form the first one's outcome. A browser abandons the
// first request of a double click, and shows only the answer to the second.
func (all *forms) submit(r *http.Request, act action) (string, error) {
	if err := r.ParseForm(); err != nil {
		return "", err
	}
	entry, _ := all.pages.LoadOrStore(r.URL.Path, &pageForms{done: map[string]outcome{}})
	f := entry.(*pageForms)
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.done, func(_ string, o outcome) bool { return time.Since(o.at) > repeatWithin })
	if o, ok := f.done[r.RequestURI]; ok {
		return o.next, nil
	}
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(r.Context()))
	defer cancel(nil)
	limit := time.AfterFunc(actWait, func() { cancel(context.DeadlineExceeded) })
	defer limit.Stop()
	r.Body = arriving{r.Body, limit}
	next, err := act(r.WithContext(ctx))
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if err == nil && r.URL.Query().Has("once") {
		f.done[r.RequestURI] = outcome{next, time.Now()}
	}
	return next, err
}

// arriving is a form that puts off its time limit for as long as more of it comes.
type arriving struct {
	io.ReadCloser
	limit *time.Timer
}

func (a arriving) Read(p []byte) (int, error) {
	defer a.limit.Reset(actWait)
	return a.ReadCloser.Read(p)
}

// mark sums up the facts that a form is drawn for.
func mark(facts ...string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s%q", markSalt, facts))
	return base64.RawURLEncoding.EncodeToString(sum[:16])
}

// markSalt keeps a mark in a browser's history from confirming a guessed name.
var markSalt = rand.Text()

// warned adds to a mark the warnings that its page shows.
func warned(marked string, warnings []string) string {
	for _, warning := range warnings {
		marked += "." + mark(warning)
	}
	return marked
}

// drawnFor fails unless the form was drawn for what has this mark, and with each of its warnings.
// One that has gone since is no reason to ask again.
func drawnFor(r *http.Request, marked string) error {
	shown := strings.Split(r.URL.Query().Get("for"), ".")
	if slices.ContainsFunc(strings.Split(marked, "."), func(part string) bool { return !slices.Contains(shown, part) }) {
		return errStale
	}
	return nil
}
