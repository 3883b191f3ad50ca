package web

import (
	"net/http"
	"net/url"
	"time"

	"lockbox/internal/front/api"
)

// rewindTo restores the directory in the address to the time on the screen, or lists what that would do.
func (u ui) rewindTo(r *http.Request, dryRun bool) (api.Change, error) {
	dir, err := u.at(r)
	if err != nil {
		return api.Change{}, err
	}
	at, err := parseLocalTime(r.FormValue("time"))
	if err != nil {
		return api.Change{}, err
	}
	return u.client.Change(saved).RestoreWith(r.Context(), dir, api.Restoring{At: at, DryRun: dryRun})
}

// rewinding asks for a time, and then shows what would change.
func (u ui) rewinding(r *http.Request) (page, error) {
	dir, err := u.at(r)
	data := struct {
		Path, Time, Zone string
		Trail            []string
		plan
	}{Path: dir, Time: r.FormValue("time"), Zone: time.Now().Format("MST"), Trail: trail(dir)}
	if err != nil || data.Time == "" {
		return show("rewind", data), err
	}
	change, problem := u.rewindTo(r, true)
	data.plan = planOf(r, url.Values{"at": {u.hide(dir)}, "time": {data.Time}}, change, problem)
	return page{Template: "rewind", Data: data, Problem: problem}, nil
}

// rewind acts only if the time on the screen gives the list on the page.
func (u ui) rewind(r *http.Request) (string, error) {
	change, err := u.rewindTo(r, true)
	if err = stillPlanned(r, change, err); err == nil {
		_, err = u.rewindTo(r, false)
	}
	at := r.URL.Query().Get("at")
	if dir, _ := u.reveal(at); !u.isDir(r.Context(), dir) { // It was made after that time.
		at = ""
	}
	return address("files", "at", at, "done", "rewound"), err
}
