package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/front/api"
)

// A rescue outlasts its form's request, since it waits for the helpdesk. It is two errands: the first ends with the
// devices to ask about, and the second has the answers.
type rescue struct {
	errand Errand
	stop   context.CancelFunc
	ended  chan struct{} // is closed once outcome is set

	mu      sync.Mutex
	waiting Waiting
	outcome Outcome
}

func (x *rescue) state() (w Waiting, o Outcome, ended bool) {
	select {
	case <-x.ended:
		ended = true
	default:
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.waiting, x.outcome, ended
}

func (s *setup) mayRescue(ctx context.Context) error {
	status, _ := s.home.Client().Status(ctx)
	if isLocked(status) || !status.MayBeRescued() {
		return ErrSetUp
	}
	return nil
}

// rescuing draws whichever step the rescue is at.
func (s *setup) rescuing(r *http.Request) (page, error) {
	x := s.rescue.Load()
	if x == nil {
		return s.form("rescue", r, ""), s.mayRescue(r.Context())
	}
	switch waiting, outcome, ended := x.state(); {
	case !ended:
		return page{Template: "rescue-wait", Live: true, Keyless: true, Data: waiting}, nil
	case outcome.Devices != nil && !outcome.Entered:
		return page{Template: "rescue-lost", Keyless: true, Data: struct {
			Devices []api.Device
			Zone    string
		}{outcome.Devices, zone()}}, nil
	default:
		return page{Template: "rescue-end", Keyless: true, Problem: outcome.err(), Data: outcome}, nil
	}
}

// ask starts a rescue, and returns once it has a code to show, or has ended.
func (s *setup) ask(r *http.Request) (string, error) {
	e := errandOf(Rescue, r)
	if err := cmp.Or(s.mayRescue(r.Context()), checkPassphrase(r, e)); err != nil {
		return "", err
	}
	s.abandon()
	ctx, stop := context.WithCancel(context.WithoutCancel(r.Context()))
	x, asked := &rescue{errand: e, stop: stop, ended: make(chan struct{})}, make(chan struct{}, 1)
	e.Waiting = func(w Waiting) {
		x.mu.Lock()
		defer x.mu.Unlock()
		if x.waiting = w; w.Code != "" {
			pace.Poke(asked)
		}
	}
	go func() {
		defer close(x.ended)
		outcome := s.do(ctx, e)
		x.mu.Lock()
		defer x.mu.Unlock()
		x.outcome = outcome
	}()
	select {
	case <-asked:
	case <-x.ended:
		if _, outcome, _ := x.state(); outcome.Failure != "" {
			stop()
			return "", outcome
		}
	case <-r.Context().Done():
		stop()
		return "", r.Context().Err()
	}
	s.rescue.Store(x)
	return "./rescue", nil
}

// abandon ends any rescue, and forgets its secrets.
func (s *setup) abandon() {
	if x := s.rescue.Swap(nil); x != nil {
		x.stop()
		<-x.ended
	}
}

func (s *setup) cancelRescue(*http.Request) (string, error) {
	s.abandon()
	return "./", nil
}

// finish runs an approved rescue again, with the devices that are lost.
func (s *setup) finish(r *http.Request) (string, error) {
	x := s.rescue.Load()
	if x == nil {
		return "", errStale
	}
	_, asked, ended := x.state()
	if !ended {
		return "", errStale
	}
	e := x.errand
	e.Lost, e.Accepted = map[string]time.Time{}, r.PostForm["accept"]
	for _, d := range asked.Devices {
		ticked, given := r.PostForm.Get("lost-"+d.ID) != "", r.PostForm.Get("when-"+d.ID)
		all := r.PostForm.Get("all-"+d.ID) != ""
		if !ticked && given == "" && !all {
			continue
		}
		when, err := parseLocalTime(given)
		if all && given == "" {
			when, err = time.Time{}, nil
		} else if all {
			err = errors.New("either give a time, or take all of its work")
		}
		if !ticked {
			err = errors.New("you have given a time, so tick that it is lost, or else clear the time")
		}
		if err != nil {
			return "", fmt.Errorf("for %s: %w", d.Label, err)
		}
		e.Lost[d.ID] = when
	}
	outcome := s.do(r.Context(), e)
	if outcome.Entered {
		s.abandon()
	}
	return "./ready", outcome.err()
}

func (u ui) acceptEmpty(r *http.Request) (string, error) {
	return "./", u.client.AcceptEmpty(r.Context())
}

func (u ui) standby(*http.Request) (page, error) { return show("standby", nil), nil }

func (u ui) makeStandby(r *http.Request) (string, error) {
	_, err := u.client.SetStandby(r.Context(), true, r.PostFormValue("phrase"))
	return address("", "done", "standby"), err
}
