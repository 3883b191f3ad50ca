package web

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"lockbox/internal/front/api"
	"lockbox/internal/rules/circle"
)

// maxEnrolment bounds the form that has an enrolment file.
const maxEnrolment = 1 << 20

// ErrSetUp refuses to found or join over a device.
var ErrSetUp = errors.New("this folder is set up already")

// setup serves the pages of a home whose device is missing, stopped or locked.
type setup struct {
	home Home
	// offered has the public key of each phrase that was shown. A circle is founded only once
	// its phrase has been typed back, so a closed tab cannot leave one whose phrase nobody has.
	offered sync.Map
	shown   atomic.Bool // some phrase has been
	// endSignOn stops the wait for a provider's tab, which may have been closed, when the form is opened again.
	endSignOn atomic.Pointer[context.CancelFunc]

	rescue atomic.Pointer[rescue]

	mu   sync.Mutex
	last Outcome // of an errand that changes the home
}

// A setupForm is a home, and what its form was last sent with. It has no secret.
type setupForm struct {
	HomeFacts
	Name, Org, User, Verdict string
	Choosing                 bool // a passphrase
}

func (s *setup) form(template string, r *http.Request, verdict string) page {
	f := setupForm{HomeFacts: s.home.Facts(), Verdict: verdict, Choosing: r.PostForm.Has("again")}
	if f.Name, _ = os.Hostname(); r.PostForm.Has("folder") { // Without one, the user types a name.
		e := errandOf("", r)
		f.Name, f.Org, f.User, f.Folder = e.Name, e.Org, e.User, e.Folder
	}
	return page{Template: template, Data: f, Keyless: true}
}

// closed returns the page that stands for all others while the device does not serve them.
func (s *setup) closed(r *http.Request) (p page, ok bool) {
	switch status, err := s.home.Client().Status(r.Context()); {
	case errors.Is(err, api.ErrNotRunning) && s.home.Facts().HasDevice:
		p = s.form("stopped", r, "")
	case errors.Is(err, api.ErrNotRunning):
		p = s.form("welcome", r, "")
	case err == nil && isLocked(status):
		p = s.form("locked", r, status.Verdict)
	default:
		return p, false
	}
	// A form that was refused may have asked for more than a fresh one would.
	p.Live = !r.PostForm.Has("setup")
	return p, true
}

func isLocked(s api.Status) bool { return s.State == api.StateLocked || s.State == api.StateLocking }

// first draws a form for a home that has no device.
func (s *setup) first(template string) drawer {
	return func(r *http.Request) (page, error) {
		if s.home.Facts().HasDevice {
			return page{}, ErrSetUp
		} else if end := s.endSignOn.Load(); end != nil && r.Method == http.MethodGet {
			(*end)()
		}
		return s.form(template, r, ""), nil
	}
}

// joining is also for a device that is out of its circle.
func (s *setup) joining(r *http.Request) (page, error) {
	if status, _ := s.home.Client().Status(r.Context()); status.Serving() || isLocked(status) {
		return page{}, ErrSetUp
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last.Entered && s.last.Failure != "" { // It has only to be started.
		return page{}, ErrSetUp
	}
	return s.form("join", r, ""), nil
}

func ownerOf(phrase string) (string, error) {
	key, err := circle.OwnerKey(phrase)
	if err != nil {
		return "", err
	}
	defer clear(key)
	return string(key.Public().(ed25519.PublicKey)), nil
}

func (s *setup) phrase(r *http.Request) (page, error) {
	p, err := s.first("phrase")(r)
	if err != nil {
		return p, err
	}
	phrase, err := circle.NewPhrase(rand.Reader)
	if err != nil {
		return p, err
	}
	owner, err := ownerOf(phrase)
	s.offered.Store(owner, true)
	p.Data = struct {
		Words []string
		Again bool
	}{strings.Fields(phrase), s.shown.Swap(true)}
	return p, err
}

func errandOf(task Task, r *http.Request) Errand {
	field := r.PostForm.Get
	return Errand{
		Task: task, Name: strings.TrimSpace(field("name")), Code: field("code"), Folder: strings.TrimSpace(field("folder")),
		Org: strings.TrimSpace(field("org")), User: strings.TrimSpace(field("user")),
		AtLogin: field("login") != "", Passphrase: field("passphrase"), Phrase: field("words"), Accepted: r.PostForm["accept"],
	}
}

func (s *setup) found(r *http.Request) (string, error) {
	if err := r.ParseMultipartForm(maxEnrolment); errors.As(err, new(*http.MaxBytesError)) {
		return "", errors.New("that file is too large to be an enrolment: choose the one that your organisation gave you")
	} else if err != nil {
		return "", err
	}
	e := errandOf(Found, r)
	if owner, err := ownerOf(e.Phrase); err != nil {
		return "", err
	} else if _, shown := s.offered.Load(owner); !shown {
		return "", errors.New("this page has not shown that phrase: choose “Show another phrase”, and write that one down")
	}
	if file, _, err := r.FormFile("enrolment"); err == nil {
		defer file.Close()
		if e.Enrolment, err = io.ReadAll(file); err != nil {
			return "", err
		}
	}
	if e.Org != "" {
		if e.Enrolment != nil {
			return "", errors.New("give either a sign-on address or an enrolment file, and not both")
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		s.endSignOn.Store(&cancel)
		r = r.WithContext(ctx)
	}
	return "./ready", s.run(r, e)
}

// does returns the action of a form that only runs an errand.
func (s *setup) does(task Task, next string) action {
	return func(r *http.Request) (string, error) { return next, s.run(r, errandOf(task, r)) }
}

func checkPassphrase(r *http.Request, e Errand) error {
	if r.PostForm.Has("again") && r.PostForm.Get("again") != e.Passphrase {
		return Outcome{Failure: "the two passphrases differ: type both again", AskedPassphrase: true}
	} else if _, err := ownerOf(e.Passphrase); err == nil && r.PostForm.Has("again") {
		return Outcome{Failure: "that is an owner phrase, which must stay on paper: choose other words for the passphrase", AskedPassphrase: true}
	}
	return nil
}

func (s *setup) run(r *http.Request, e Errand) error {
	if err := checkPassphrase(r, e); err != nil {
		return err
	}
	return s.do(r.Context(), e).err()
}

func (s *setup) do(ctx context.Context, e Errand) Outcome {
	outcome := s.home.Do(ctx, e)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = outcome
	return outcome
}

// notes returns what the last errand has left for the user to do.
func (s *setup) notes() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last.Notes
}

// whyNotAtLogin is empty unless the last start was to be at each login too, and is not.
func (s *setup) whyNotAtLogin() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last.NotAtLogin
}

// startedHere reports whether this page has seen the device set up, and so knows what the service manager said.
func (s *setup) startedHere() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last.Entered
}

// keeping says what a backup needs. A recovery key is the answer to a form, and has no address.
func (s *setup) keeping(template string) drawer {
	return func(r *http.Request) (page, error) {
		status, err := s.home.Client().Status(r.Context())
		if err == nil && isLocked(status) {
			err = errLocked
		}
		if err = errors.Join(err, r.ParseForm()); err != nil {
			return page{}, err
		}
		var outcome Outcome
		if r.Method == http.MethodPost {
			outcome = s.home.Do(r.Context(), errandOf(RecoveryKey, r))
		}
		return page{Template: template, Refusal: outcome.err(), Data: struct {
			HomeFacts
			Status      api.Status
			RecoveryKey string
		}{s.home.Facts(), status, outcome.RecoveryKey}}, nil
	}
}
