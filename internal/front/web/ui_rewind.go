package web

import (
	"errors"
	"net/http"
	"net/url"

	"lockbox/internal/front/api"
)

var errNotThereThen = errors.New("history does not have this directory at that time. If it was made later, choose a later time")

// rewindTo restores the directory in the address to the time on the screen, as how qualifies that.
func (u ui) rewindTo(r *http.Request, how api.Restoring) (api.Change, error) {
	dir, err := u.at(r)
	if err != nil {
		return api.Change{}, err
	}
	how.At, err = parseLocalTime(r.FormValue("time"))
	if err != nil {
		return api.Change{}, err
	}
	change, err := u.client.Change(saved).RestoreWith(r.Context(), dir, how)
	if api.HasCode(err, api.CodeNotFound) {
		err = errNotThereThen
	}
	return change, err
}

// planRewind also returns the versions that would be replaced, by path. The list does not change if a listed file does.
func (u ui) planRewind(r *http.Request) (api.Change, map[string]string, error) {
	change, problem := u.rewindTo(r, api.Restoring{DryRun: true})
	if len(change.Undone) == 0 {
		return change, nil, problem
	}
	dir, _ := u.at(r) // The dry run has used it.
	entries, err := u.client.List(r.Context(), dir, true)
	if err != nil && !api.HasCode(err, api.CodeNotFound) {
		return api.Change{}, nil, err
	}
	versions := make(map[string]string, len(entries))
	for i := range entries {
		if e := &entries[i]; e.Type != "dir" {
			versions[e.Path] += e.Version // Names that are not UTF-8 may share a Path.
		}
	}
	return change, versions, problem
}

// rewinding asks for a time, and then shows what would change.
func (u ui) rewinding(r *http.Request) (page, error) {
	dir, err := u.at(r)
	data := struct {
		Path, Time, Zone string
		Trail            []string
		plan
	}{Path: dir, Time: r.FormValue("time"), Zone: zone(), Trail: trail(dir)}
	if err != nil || data.Time == "" {
		return show("rewind", data), err
	}
	change, versions, problem := u.planRewind(r)
	data.plan = planOf(r, url.Values{"at": {u.hide(dir)}, "time": {data.Time}}, change, versions, problem)
	return page{Template: "rewind", Data: data, Problem: problem}, nil
}

// rewind acts only if the time on the screen gives the list on the page, and leaves what is saved meanwhile.
func (u ui) rewind(r *http.Request) (string, error) {
	change, versions, err := u.planRewind(r)
	if err = stillPlanned(r, change, versions, err); err == nil {
		_, err = u.rewindTo(r, api.Restoring{Listing: change.Listing})
	}
	at := r.URL.Query().Get("at")
	if dir, _ := u.reveal(at); !u.isDir(r.Context(), dir) { // It was made after that time.
		at = ""
	}
	return address("files", "at", at, "done", "rewound"), err
}
