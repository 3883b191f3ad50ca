package api

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/files"
	"lockbox/internal/folder"
	"lockbox/internal/replica"
	"lockbox/internal/transfer"
)

// write makes a handler that changes the folder, and answers once the change
// has reached the level that the request asks for.
func (s *server) write(change func(*http.Request) (files.Result, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		wait, err := parseWait(r)
		if err != nil {
			return err
		}
		result, err := change(r)
		if err != nil {
			return err
		}
		done := Change{Files: result.Files, Bytes: result.Bytes}
		if result.Entry.Version != nil {
			done.Version = result.Entry.ID.String()
			w.Header().Set("ETag", etag(result.Entry))
		}
		done.report(result.Undone)
		done, err = s.await(r.Context(), done, wait, func(ctx context.Context, level replica.Level, idle time.Duration) error {
			_, err := s.files.Wait(ctx, result, level, idle)
			return err
		})
		if err == nil || HasCode(err, CodeWaiting) {
			err = cmp.Or(leftOver(done), err)
		}
		if err == nil {
			writeJSON(w, http.StatusOK, done)
		}
		return err
	}
}

func etag(e files.Entry) string { return `"` + e.ID.String() + `"` }

// putFile replaces only the version that If-Match names. Any other survives as a
// conflict copy, where refusing would leave the client holding an unsaved edit.
func (s *server) putFile(r *http.Request) (files.Result, error) {
	ctx, name := r.Context(), r.PathValue("path")
	if r.Header.Get("Content-Range") != "" {
		return files.Result{}, badRequest("a PUT must have the whole file, and no Content-Range")
	}
	options := files.PutOptions{Exclusive: r.Header.Get("If-None-Match") == "*"}
	if match := r.Header.Get("If-Match"); match != "" && match != "*" {
		base, err := s.files.Version(ctx, name, strings.Trim(strings.TrimPrefix(match, "W/"), `"`))
		if errors.Is(err, fs.ErrNotExist) {
			base = files.Entry{}
		} else if err != nil {
			return files.Result{}, err
		}
		options.Base = &base
	}
	return s.files.Put(ctx, name, r.Body, options)
}

func (s *server) putTree(r *http.Request) (files.Result, error) {
	return transfer.IntoFolder(r.Context(), s.files, r.PathValue("path"), bufio.NewReaderSize(r.Body, streamBuffer))
}

func (s *server) remove(r *http.Request) (files.Result, error) {
	ctx, name, recursive := r.Context(), r.PathValue("path"), flag(r, "recursive")
	if !recursive {
		// A failure here is left to Remove, which waits less for a catch-up.
		if e, err := s.files.Stat(ctx, name); err == nil && e.IsDir() {
			return files.Result{}, fmt.Errorf("%s: %w: delete it recursively, with `lockbox rm -r`", name, syscall.EISDIR)
		}
	}
	return s.files.Remove(ctx, name, recursive)
}

func (s *server) mkdir(r *http.Request) (files.Result, error) {
	return s.files.Mkdir(r.Context(), r.PathValue("path"), files.Attrs{}, flag(r, "parents"))
}

// move follows mv(1).
func (s *server) move(r *http.Request) (files.Result, error) {
	ctx, from, to := r.Context(), r.PathValue("path"), r.URL.Query().Get("to")
	if to == "" {
		return files.Result{}, badRequest("the path to move to is missing")
	}
	source, err := s.files.Stat(ctx, from)
	if err != nil {
		return files.Result{}, err
	}
	target, err := s.files.Stat(ctx, to)
	switch {
	case err == nil && target.IsDir():
		to = path.Join(target.Path, source.Name)
	case errors.Is(err, replica.ErrCatchingUp):
		return files.Result{}, err // It may be a directory.
	case strings.HasSuffix(to, "/."), strings.HasSuffix(to, "/") && (err == nil || source.Kind != folder.Dir):
		return files.Result{}, fmt.Errorf("%s: %w", to, syscall.ENOTDIR)
	}
	return s.files.Rename(ctx, from, to, files.RenameOptions{})
}

func (s *server) restore(r *http.Request) (files.Result, error) {
	return s.files.Restore(r.Context(), r.PathValue("path"), r.URL.Query().Get("version"))
}
