package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/front/checkout"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
)

// writer answers the calls that change the folder, or what the device keeps of it.
type writer struct {
	device    *device.Device
	files     *files.Folder
	checkouts *checkout.Ledger
	mount     Mount
	company   company
	logger    *slog.Logger
	uploads   *uploads
	listings  *listings
}

// write makes a handler that changes the folder, and answers once the change
// has reached the level that the request asks for. takes is as for taking.
func (s *writer) write(change func(*http.Request) (files.Result, error), takes ...string) handler {
	return s.writeTree(func(r *http.Request) (written, error) {
		result, err := change(r)
		return written{Result: result}, err
	}, takes...)
}

// written adds to a result the counts of a checkout.Put, or of an Unignore.
type written struct {
	files.Result
	skipped, conflicts, covered int
	listing                     string
	// waited, if set, is told before the answer whether the change has reached a second device.
	waited func(synced bool)
}

func (s *writer) writeTree(change func(*http.Request) (written, error), takes ...string) handler {
	return handler(func(w http.ResponseWriter, r *http.Request) error {
		wait, err := parseWait(r)
		if err != nil {
			return err
		} else if wait.Timeout != nil {
			r = r.WithContext(files.WithPatience(r.Context(), *wait.Timeout))
		}
		result, err := change(r)
		if err != nil {
			return err
		}
		done := Change{Files: result.Files, Bytes: result.Bytes, Ignored: result.Ignored, Skipped: result.skipped, Conflicts: result.conflicts, Covered: result.covered}
		if result.Entry.Version != nil {
			done.Version = result.Entry.ID.String()
			w.Header().Set("ETag", etag(result.Entry))
		}
		done.Listing = result.listing
		done.report(result.Undone)
		done, err = s.company.await(r.Context(), done, wait, func(ctx context.Context, level replica.Level, idle time.Duration) error {
			_, err := s.files.Wait(ctx, result.Result, level, idle)
			return err
		})
		s.showOnMount(r.Context())
		if result.waited != nil {
			result.waited(err == nil && levels[wait.Level] >= replica.Synced)
		}
		if err == nil && staysHere(result.Result) {
			if done.Level = Saved; wait.Level != Saved && r.URL.Query().Has("wait") && done.Ignored > 0 {
				err = &Error{Code: CodeIgnored, Message: "saved on this device, where it stays: it is ignored, for having the name of a program's litter, or by a " + ignore.FileName + " file or an earlier one", Saved: &done}
			}
		}
		if err == nil || HasCode(err, CodeWaiting) {
			err = cmp.Or(leftOver(done), err)
		}
		if err == nil {
			writeJSON(w, http.StatusOK, done)
		}
		return err
	}).taking(append(takes, "wait", "timeout")...)
}

// showOnMount waits until programs see what a request has changed. The kernel can be held up by
// a program that waits for another device, and the request must not wait for that.
func (s *writer) showOnMount(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_ = s.mount.Settle(ctx) // The change is made either way.
}

// staysHere reports whether a change concerns only what is ignored.
func staysHere(result files.Result) bool {
	if result.Ignored > 0 {
		return result.Ignored == result.Files
	}
	return result.Entry.Ignored || len(result.Receipts) > 0 && !slices.ContainsFunc(result.Receipts, func(r files.Receipt) bool { return !r.Ignored() })
}

// putFile replaces only a version that If-Match names. Any other survives as a
// conflict copy, where refusing would leave the client holding an unsaved edit.
func (s *writer) putFile(r *http.Request) (files.Result, error) {
	defer s.uploads.begin(r)()
	p, err := parsePrecondition(r)
	if err != nil {
		return files.Result{}, err
	}
	name, options := r.PathValue("path"), files.PutOptions{}
	if strings.HasSuffix(name, "/") {
		return files.Result{}, fmt.Errorf("%s: %w: give the file's name too", name, syscall.EISDIR)
	} else if p.match.given && !p.match.any {
		base, err := s.base(r, p.match.strong)
		if err != nil {
			return files.Result{}, err
		}
		options.Base, p.match = &base, tags{}
	}
	return p.applyTo(s.files, name).Put(r.Context(), name, r.Body, options)
}

func (s *writer) remove(f *files.Folder, r *http.Request) (files.Result, error) {
	ctx, name, recursive := r.Context(), r.PathValue("path"), flag(r, "recursive")
	if dirOnly := strings.HasSuffix(name, "/"); !recursive || dirOnly {
		// A failure here is left to Remove, which waits less for a catch-up.
		if e, err := f.Stat(ctx, name); err == nil && e.IsDir() && !recursive {
			return files.Result{}, fmt.Errorf("%s: %w: delete it recursively, with `lockbox rm -r`", name, syscall.EISDIR)
		} else if err == nil && !e.IsDir() && dirOnly {
			return files.Result{}, fmt.Errorf("%s: %w", name, folder.ErrNotDir)
		}
	}
	s.mount.BeforeRemove(ctx, name)
	res, err := f.Remove(ctx, name, recursive)
	if err != nil {
		s.mount.AfterFailedRemove(ctx, name)
	}
	if errors.Is(err, syscall.ENOENT) && flag(r, "force") {
		return f.Absence(), nil
	}
	return res, err
}

func mkdir(f *files.Folder, r *http.Request) (files.Result, error) {
	return f.Mkdir(r.Context(), r.PathValue("path"), files.Attrs{}, flag(r, "parents"))
}

// throughLinks returns the directory of the folder that e leads to, if there is one, and otherwise e.
func throughLinks(ctx context.Context, f *files.Folder, e files.Entry) (files.Entry, error) {
	if e.Kind != folder.Symlink {
		return e, nil
	}
	// Names are followed one by one, since ".." after a link leads back from its target.
	dir, names := path.Dir(e.Path), []string{path.Base(e.Path)}
	for hops := 0; len(names) > 0; {
		at, err := f.Stat(ctx, path.Join(dir, names[0]))
		switch names = names[1:]; {
		case errors.Is(err, replica.ErrCatchingUp):
			return e, err
		case err == nil && at.Kind == folder.Symlink && !path.IsAbs(at.Target()) && hops < ignore.MaxLinks:
			hops, names = hops+1, append(strings.Split(at.Target(), "/"), names...)
		case err != nil || !at.IsDir():
			return e, nil //nolint:nilerr // The link leads nowhere.
		case len(names) == 0:
			return at, nil
		default:
			dir = at.Path
		}
	}
	return e, nil
}

// move follows mv(1).
func move(f *files.Folder, r *http.Request) (files.Result, error) {
	ctx, from, to := r.Context(), r.PathValue("path"), r.URL.Query().Get("to")
	if to == "" {
		return files.Result{}, badRequest("the path to move to is missing")
	}
	source, err := f.Stat(ctx, from)
	if err != nil {
		return files.Result{}, err
	}
	target, err := f.Stat(ctx, to)
	if err == nil && !r.URL.Query().Has("replaces") {
		target, err = throughLinks(ctx, f, target)
	}
	switch {
	case err == nil && target.IsDir():
		to = path.Join(target.Path, source.Name)
	case errors.Is(err, replica.ErrCatchingUp):
		return files.Result{}, err // It may be a directory.
	case strings.HasSuffix(to, "/."), strings.HasSuffix(to, "/") && (err == nil || source.Kind != folder.Dir):
		return files.Result{}, fmt.Errorf("%s: %w", to, folder.ErrNotDir)
	}
	var options files.RenameOptions
	if id := r.URL.Query().Get("replaces"); id != "" {
		base, err := f.History().Version(ctx, to, id)
		if err != nil {
			return files.Result{}, err
		}
		options.Base = &base
	}
	return f.Rename(ctx, from, to, options)
}
