package web

import (
	"io"
	"net/http"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

// at returns the path that a link stands for.
func (u ui) at(r *http.Request) (string, error) { return u.reveal(r.URL.Query().Get("at")) }

// trail returns the paths that lead down to p, p included.
func trail(p string) (paths []string) {
	for ; p != "" && p != "."; p = path.Dir(p) {
		paths = append(paths, p)
	}
	slices.Reverse(paths)
	return paths
}

// search is posted, so that what was typed is in no address in the clear.
func (u ui) search(r *http.Request) (string, error) {
	return address("files", "q", u.hide(strings.TrimSpace(r.PostFormValue("q")))), nil
}

// files shows a directory, or what a search found.
func (u ui) files(r *http.Request) (page, error) {
	typed, err := u.reveal(r.URL.Query().Get("q"))
	if err != nil {
		return page{}, err
	}
	if typed != "" {
		found, err := u.client.Search(r.Context(), typed, start(r, "from"))
		return show("found", struct {
			Typed string
			Found window[api.Revision]
		}{typed, windowOfFound(r, found)}), err
	}
	dir, err := u.at(r)
	if err != nil {
		return page{}, err
	}
	status, err := u.client.Status(r.Context())
	if err != nil {
		return page{}, err
	}
	entries, err := u.client.List(r.Context(), dir, false)
	text.SortNaturally(entries, (*api.Entry).ExactPath)
	slices.SortStableFunc(entries, func(a, b api.Entry) int { return trueFirst(a.Type == "dir", b.Type == "dir") })
	listed := windowOf(r, "from", entries)
	rows := make([]row, len(listed.Rows))
	for i, e := range listed.Rows {
		rows[i].Entry = e
	}
	u.survey(r.Context(), status, rows)
	return show("files", struct {
		Path    string
		Trail   []string
		Entries window[row]
		Awaited string
		// SomeDeposited says that a file which no other member has may be in the depot. No listing says which are.
		SomeDeposited bool
	}{dir, trail(dir), windowAt(r, "from", rows, listed.From, listed.Total), status.AwaitedPins(), status.Deposited > 0}), err
}

// pin does not wait for the content. The pages say what has yet to arrive.
func (u ui) pin(r *http.Request) (string, error) {
	query := r.URL.Query()
	file, err := u.reveal(query.Get("file"))
	if err == nil && query.Has("off") {
		err = u.client.Unpin(r.Context(), file)
	} else if err == nil {
		err = u.client.StartPin(r.Context(), file)
	}
	return address("files", "at", query.Get("at"), "from", query.Get("from")), err
}

// unignore syncs what no rule covers at and under a path.
func (u ui) unignore(r *http.Request) (string, error) {
	query := r.URL.Query()
	file, err := u.reveal(query.Get("file"))
	if err != nil {
		return "", err
	}
	change, err := u.client.Change(saved).Unignore(r.Context(), file)
	done := "unignored"
	if change.Covered > 0 {
		done = "still-covered"
	}
	return address("files", "at", query.Get("at"), "from", query.Get("from"), "done", done), err
}

func (u ui) deleted(r *http.Request) (page, error) {
	dir, err := u.at(r)
	if err != nil {
		return page{}, err
	}
	found, marked, err := u.goneFrom(r.Context(), dir)
	if from := start(r, "from"); err == nil && from > 0 {
		found, err = u.client.Deleted(r.Context(), dir, from)
	}
	return show("deleted", struct {
		Path, For string
		Found     window[api.Revision]
	}{dir, marked, windowOfFound(r, found)}), err
}

func windowOfFound(r *http.Request, found api.Found) window[api.Revision] {
	return windowAt(r, "from", found.Entries, start(r, "from"), found.Total)
}

func (u ui) download(w http.ResponseWriter, r *http.Request) error {
	file, err := u.at(r)
	if err != nil {
		return err
	}
	body, err := u.client.Open(r.Context(), file, r.URL.Query().Get("version"))
	if err != nil {
		return err
	}
	defer body.Close()
	attach(w, path.Base(file), func(w io.Writer) error {
		_, err := io.Copy(w, body)
		return err
	})
	return nil
}
