package api

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"

	"lockbox/internal/front/checkout"
	"lockbox/internal/front/transfer"
	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
)

// A Checkout says where on this machine a tree comes from, so that saving it does
// not undo what has changed in the folder since it was got or last put.
type Checkout struct {
	Local string // an absolute path, with slashes
	// Replace saves over those changes too.
	Replace bool
}

// Got tells the device that items of GetTree are now at a local path. states has
// each one's State, by its Path.
func (c *Client) Got(ctx context.Context, top, local string, states map[string]string) error {
	var body strings.Builder
	for name, state := range states {
		body.WriteString(state + " " + name + "\x00")
	}
	_, err := call[struct{}](c, request(ctx, http.MethodPost, at("got", top), url.Values{"local": {local}}, strings.NewReader(body.String())))
	return err
}

func (s *writer) got(r *http.Request) (struct{}, error) {
	const batch, longest = 1 << 16, 64 << 10
	lines, tokens := bufio.NewReaderSize(r.Body, longest), map[string]string{}
	for {
		line, err := lines.ReadSlice(0)
		ended := err == io.EOF && len(line) == 0
		if ended || len(tokens) == batch {
			if err := s.checkouts.Got(r.URL.Query().Get("local"), r.PathValue("path"), tokens); err != nil || ended {
				return struct{}{}, err
			}
			clear(tokens)
		}
		if err != nil {
			return struct{}{}, badRequest("the list of files cannot be read: %v", err)
		}
		token, name, _ := strings.Cut(string(line[:len(line)-1]), " ")
		tokens[name] = token
	}
}

func (s *writer) putTree(r *http.Request) (written, error) {
	ctx, top, body := r.Context(), r.PathValue("path"), bufio.NewReaderSize(r.Body, streamBuffer)
	put := checkout.Put{Ledger: s.checkouts, Folder: s.files, Self: s.device.ID(), Local: r.URL.Query().Get("local"), Replace: flag(r, "replace")}
	sink := transfer.Sink{Folder: s.files, RulesFirst: flag(r, "rules_first")}
	if put.Local == "" {
		result, err := sink.Save(ctx, top, body)
		return written{Result: result}, err
	}
	s.checkouts.NoteSynced()
	sink.Admit = func(name string, item *files.Item) bool { return put.Admit(ctx, name, item) }
	result, err := sink.Save(ctx, top, body)
	if err == nil || strings.HasSuffix(err.Error(), files.RestIsSaved) {
		err = cmp.Or(put.Finish(ctx, &result), err)
	}
	// What was saved before a failure is noted too, or the next put would take it for another's edit.
	_, unsaved := s.files.Wait(context.WithoutCancel(ctx), result, replica.Saved, 0)
	note := func(synced bool) {
		if unsaved == nil {
			s.noted(put.Saved(result, synced))
		}
	}
	if err = cmp.Or(err, put.Err(), unsaved); err != nil {
		note(false)
	}
	return written{Result: result, skipped: put.Skipped, conflicts: put.Conflicts, waited: note}, err
}

// noted logs the ledger's failure, which is no reason to fail a save or a read.
func (s *writer) noted(err error) {
	if err != nil {
		s.logger.Warn("what get and put have seen is not on disk yet", "err", err)
	}
}
