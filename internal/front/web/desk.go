package web

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lockbox/internal/front/api"
)

// A Machine has a user's homes, one for each folder.
type Machine interface {
	// Homes returns those that are known to have a device.
	Homes() []Home
	// Named returns the home for a further folder, and makes nothing.
	Named(name string) (Home, error)
}

// A desk serves the site of each home under its number, so that a tab stays with its own.
type desk struct {
	machine Machine
	mux     *http.ServeMux

	mu    sync.Mutex
	homes []Home
}

// Desk returns the sites for all of a machine's homes. Its own address leads to that of first.
func Desk(machine Machine, first Home) http.Handler {
	d := &desk{machine: machine, mux: http.NewServeMux()}
	start := d.place(first)
	d.mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { seeOther(w, "./"+start+"/") })
	return d.mux
}

// place returns the number under which a home is served.
func (d *desk) place(home Home) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	dir := home.Facts().Dir
	if i := slices.IndexFunc(d.homes, func(h Home) bool { return h.Facts().Dir == dir }); i >= 0 {
		return strconv.Itoa(i)
	}
	number, s := strconv.Itoa(len(d.homes)), userSite(home, true)
	s.form("/folders", d.folders, d.add)
	d.mux.Handle("/"+number+"/", http.StripPrefix("/"+number, s))
	d.homes = append(d.homes, home)
	return number
}

func (d *desk) folders(r *http.Request) (page, error) {
	for _, home := range d.machine.Homes() {
		d.place(home)
	}
	d.mu.Lock()
	homes := slices.Clone(d.homes)
	d.mu.Unlock()
	type folder struct {
		HomeFacts
		State string
	}
	folders := make([]folder, len(homes))
	for i, home := range homes {
		f := folder{home.Facts(), "running"}
		switch status, err := home.Client().Status(r.Context()); {
		case !f.HasDevice:
			f.State = "not set up"
		case errors.Is(err, api.ErrNotRunning):
			f.State = "stopped"
		case isLocked(status):
			f.State = "locked"
		case !status.Serving():
			f.State = "not syncing"
		}
		folders[i] = f
	}
	return page{Template: "folders", Data: folders, Keyless: true}, nil
}

func (d *desk) add(r *http.Request) (string, error) {
	home, err := d.machine.Named(strings.TrimSpace(r.PostFormValue("label")))
	if err != nil {
		return "", err
	} else if home.Facts().HasDevice {
		return "", errors.New("there is a folder of that name already: open it below, or choose another name")
	}
	return "../" + d.place(home) + "/", nil
}
