package web

import (
	"errors"
	"io"
	"net/http"
	"path"
	"slices"

	"lockbox/internal/api"
)

// at gives h the path that a link stands for.
func (u ui) at(h func(http.ResponseWriter, *http.Request, string) (page, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) (page, error) {
		file, err := u.reveal(r.URL.Query().Get("at"))
		if err != nil {
			return page{}, err
		}
		return h(w, r, file)
	}
}

func (u ui) find(_ http.ResponseWriter, r *http.Request) (page, error) {
	return goTo("history", "at", u.hide(path.Clean("/" + r.PostFormValue("path"))[1:])), nil
}

// trail returns the paths that lead down to p, p included.
func trail(p string) (paths []string) {
	for ; p != "" && p != "."; p = path.Dir(p) {
		paths = append(paths, p)
	}
	slices.Reverse(paths)
	return paths
}

func (u ui) files(_ http.ResponseWriter, r *http.Request, dir string) (page, error) {
	entries, err := u.client.List(r.Context(), dir, false)
	slices.SortStableFunc(entries, func(a, b api.Entry) int { return trueFirst(a.Type == "dir", b.Type == "dir") })
	return show("files", struct {
		Path    string
		Trail   []string
		Entries window[api.Entry]
	}{dir, trail(dir), windowOf(r, "from", entries)}), err
}

func (u ui) download(w http.ResponseWriter, r *http.Request, file string) (page, error) {
	body, err := u.client.Open(r.Context(), file, r.URL.Query().Get("version"))
	if err != nil {
		return page{}, err
	}
	defer body.Close()
	attach(w, path.Base(file), func(w io.Writer) error {
		_, err := io.Copy(w, body)
		return err
	})
	return page{}, nil
}

func (u ui) history(_ http.ResponseWriter, r *http.Request, file string) (page, error) {
	revisions, err := u.client.History(r.Context(), file)
	deleted := len(revisions) > 0 && revisions[0].Type == "deleted"
	return show("history", struct {
		Path      string
		Trail     []string
		Deleted   bool
		Revisions window[api.Revision]
	}{file, trail(path.Dir(file)), deleted, windowOf(r, "from", revisions)}), err
}

func (u ui) restore(_ http.ResponseWriter, r *http.Request, file string) (page, error) {
	_, err := u.client.Restore(r.Context(), file, r.URL.Query().Get("version"), saved)
	return goTo("history", "at", u.hide(file), "done", "restored"), err
}

func (u ui) conflicts(_ http.ResponseWriter, r *http.Request) (page, error) {
	copies, err := u.client.Conflicts(r.Context())
	return show("conflicts", windowOf(r, "from", copies)), err
}

// resolve drops a conflict copy, or puts it in its file's place. It acts only on
// the version that the page showed.
func (u ui) resolve(_ http.ResponseWriter, r *http.Request) (page, error) {
	ctx, query := r.Context(), r.URL.Query()
	copies, err := u.client.Conflicts(ctx)
	if err != nil {
		return page{}, err
	}
	i := slices.IndexFunc(copies, func(e api.Entry) bool { return e.Version == query.Get("version") })
	if i < 0 {
		return page{}, errors.New("that copy has changed or gone since the page was drawn; look at the conflicts again")
	}
	from, to := copies[i].ExactPath(), copies[i].ExactConflictOf()
	if query.Get("keep") != "copy" {
		_, err = u.client.Remove(ctx, from, false, saved)
		return goTo("conflicts", "done", "resolved"), err
	}
	if there, err := u.client.List(ctx, to, false); err == nil && (len(there) != 1 || there[0].ExactPath() != to) {
		return page{}, errors.New("a directory has that name; rename the directory first")
	}
	_, err = u.client.Move(ctx, from, to, saved)
	return goTo("conflicts", "done", "resolved"), err
}
