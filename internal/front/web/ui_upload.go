package web

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/sqlite"
)

// nameOf returns a part's file name. Part.FileName takes a backslash for an escape, and a browser escapes none.
func nameOf(part *multipart.Part) string {
	_, quoted, _ := strings.Cut(part.Header.Get("Content-Disposition"), `; filename="`)
	name, _, _ := strings.Cut(quoted, `"`)
	if exact, err := url.PathUnescape(name); err == nil && part.FormName() == "escaped-file" { // See page.js.
		return exact
	}
	return name
}

// eachUpload streams a form's files, since no plaintext may wait on the disk. It reads
// to the end even after a failure, because a browser hears no answer until it has sent all.
func eachUpload(r *http.Request, save func(name string, content io.Reader) error) error {
	defer func() { _, _ = io.Copy(io.Discard, r.Body) }() // It fails only if the browser has gone.
	parts, err := r.MultipartReader()
	if err != nil {
		return err
	}
	for none := errors.New("choose a file first"); ; none = nil {
		part, err := parts.NextPart()
		if err == io.EOF { // A wrapped one is a form that was cut short.
			return none
		} else if err != nil {
			return err
		}
		name := nameOf(part)
		if name == "" {
			return cmp.Or(none, errors.New("the next file has no name"))
		} else if name == "." || name == ".." || strings.Contains(name, "/") {
			return fmt.Errorf("a file cannot be called %s", name)
		} else if err := save(name, part); err != nil {
			return err
		}
	}
}

// put saves over one version, or over nothing if that is empty. Unlike the client, it has finished with content when it returns.
func (u ui) put(ctx context.Context, file, over string, content io.Reader) (ignored bool, err error) {
	body, feed := io.Pipe()
	fed := make(chan struct{})
	go func() {
		defer close(fed)
		_, err := io.Copy(feed, content)
		feed.CloseWithError(err)
	}()
	change, err := u.client.Change(saved).If(over).Put(ctx, file, body)
	body.CloseWithError(err)
	<-fed
	return change.Ignored > 0, err
}

// uploadedAs names the notice for an upload.
func uploadedAs(ignored bool) string {
	if ignored {
		return "uploaded-ignored"
	}
	return "uploaded"
}

// addUploads saves those of a form's files that would change none in a directory.
func (u ui) addUploads(r *http.Request, dir string) (added, taken []string, anyIgnored bool, err error) {
	var missing error
	if _, err := u.client.List(r.Context(), dir, false); api.HasCode(err, api.CodeNotFound) { // A put would make it again.
		missing = errors.New("nothing was uploaded, since that directory has been moved or deleted: look for it under “Files”")
	}
	err = eachUpload(r, func(name string, content io.Reader) error {
		if missing != nil {
			return missing
		}
		body := bufio.NewReader(content)
		foreign, err := u.isForeignLog(r.Context(), dir, name, body, added)
		if err == nil && !foreign {
			var ignored bool
			ignored, err = u.put(r.Context(), path.Join(dir, name), "", body)
			anyIgnored = anyIgnored || ignored
		}
		switch {
		case foreign || api.IsStale(err) || api.HasCode(err, api.CodeIsDirectory):
			taken = append(taken, name)
		case err != nil:
			return fmt.Errorf("the upload stopped at %s: %w", name, err)
		default:
			added = append(added, name)
		}
		return nil
	})
	return added, taken, anyIgnored, err
}

// isForeignLog reports whether a file would be folded into a database that has not been added along with it.
func (u ui) isForeignLog(ctx context.Context, dir, name string, content *bufio.Reader, added []string) (bool, error) {
	db, suffix := sqlite.SplitName(name)
	if db == "" || slices.Contains(added, db) {
		return false, nil
	}
	start, err := content.Peek(sqlite.LookSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	} else if look, err := sqlite.LookAt(suffix, bytes.NewReader(start)); look != sqlite.Begun {
		return false, err
	}
	if _, err = u.client.List(ctx, path.Join(dir, db), false); api.HasCode(err, api.CodeNotFound) {
		return false, nil
	}
	return err == nil, err
}

// upload adds files to a directory, and replaces nothing.
func (u ui) upload(r *http.Request) (string, error) {
	dir, err := u.at(r)
	if err != nil {
		return "", err
	}
	added, taken, ignored, err := u.addUploads(r, dir)
	if err == nil && taken != nil {
		const named = 5
		err = fmt.Errorf("the name is taken for %s, and nothing was replaced. To replace a file, open its “History” and choose “Upload a new version”",
			text.Files(len(taken), taken[:min(len(taken), named)]))
	}
	if err != nil && added != nil {
		err = fmt.Errorf("uploaded %s, but %w", text.Count(len(added), "file"), err)
	}
	return address("files", "at", u.hide(dir), "done", uploadedAs(ignored)), err
}

// replace saves a file over the version that its history showed.
func (u ui) replace(r *http.Request) (string, error) {
	p, stale := u.pastAt(r)
	stale = cmp.Or(stale, drawnFor(r, p.For))
	ignored := false
	err := eachUpload(r, func(_ string, content io.Reader) (err error) {
		if stale != nil {
			return stale
		}
		stale = errors.New("only the first of those files was uploaded")
		ignored, err = u.put(r.Context(), p.Path, p.Now.Version, content)
		return err
	})
	done := uploadedAs(ignored)
	if now, _ := u.pastAt(r); slices.ContainsFunc(now.Revisions, func(v api.Revision) bool { return v.Current && v.ConflictOf != "" }) {
		done = "uploaded-beside"
	}
	return address("history", "at", u.hide(p.Path), "done", done), asStale(err)
}
