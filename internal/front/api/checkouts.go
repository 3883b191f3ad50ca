package api

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"lockbox/internal/front/checkout"
	"lockbox/internal/front/transfer"
	"lockbox/internal/replica"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
)

// A Checkout says where on this machine a tree comes from, so that saving it does
// not undo what has changed in the folder since it was got or last put.
type Checkout struct {
	Local string // an absolute path, with slashes
	// Replace saves over those changes too.
	Replace bool
}

// longestLine bounds an entry in a list of files.
const longestLine = 64 << 10

// Got tells the device that items of GetTree are now at a local path. states has
// each one's State, by its Path.
func (c *Client) Got(ctx context.Context, top, local string, states map[string]string) error {
	return c.got(ctx, top, url.Values{"local": {local}}, states)
}

// GotOver follows Got, for those of the items that have replaced other bytes.
func (c *Client) GotOver(ctx context.Context, top, local string, states map[string]string) error {
	return c.got(ctx, top, url.Values{"local": {local}, "over": {"true"}}, states)
}

func (c *Client) got(ctx context.Context, top string, query url.Values, states map[string]string) error {
	var body strings.Builder
	for name, state := range states {
		body.WriteString(state + " " + name + "\x00")
	}
	_, err := call[struct{}](c, request(ctx, http.MethodPost, at("got", top), query, strings.NewReader(body.String())))
	return err
}

func (s *writer) got(r *http.Request) (struct{}, error) {
	const batch = 1 << 16
	lines, tokens := bufio.NewReaderSize(r.Body, longestLine), map[string]string{}
	note := s.checkouts.Got
	if flag(r, "over") {
		note = s.checkouts.GotOver
	}
	for {
		line, err := lines.ReadSlice(0)
		ended := err == io.EOF && len(line) == 0
		if ended || len(tokens) == batch {
			if err := note(r.URL.Query().Get("local"), r.PathValue("path"), tokens); err != nil || ended {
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

// Untouched is checkout.Put.Untouched, for a part of the tree at a local path.
func (c *Client) Untouched(ctx context.Context, top, local string, part transfer.Tree, withAttrs bool) (bool, error) {
	body := transfer.Stream(part)
	defer body.Close()
	return c.untouched(ctx, top, url.Values{"local": {local}, "attrs": {strconv.FormatBool(withAttrs)}}, body)
}

// Edited is checkout.Put.Edited.
func (c *Client) Edited(ctx context.Context, top, local, name string, file transfer.Tree) (edited, ignored bool, err error) {
	body := transfer.Stream(file)
	defer body.Close()
	reply, err := call[untouched](c, request(ctx, http.MethodPost, at("untouched", top), url.Values{"local": {local}, "file": {name}}, body))
	return !reply.Untouched, reply.Ignored, err
}

// Had reports whether an entry has been got to a local path, or put from there.
func (c *Client) Had(ctx context.Context, top, local, name string) (bool, error) {
	return c.untouched(ctx, top, url.Values{"local": {local}, "had": {name}}, nil)
}

// WasGot reports whether a local path has been got from top.
func (c *Client) WasGot(ctx context.Context, top, local string) (bool, error) {
	return c.untouched(ctx, top, url.Values{"local": {local}, "got": {"true"}}, nil)
}

func (c *Client) untouched(ctx context.Context, top string, query url.Values, body io.Reader) (bool, error) {
	reply, err := call[untouched](c, request(ctx, http.MethodPost, at("untouched", top), query, body))
	return reply.Untouched, err
}

type untouched struct {
	Untouched bool `json:"untouched"`
	Ignored   bool `json:"ignored,omitempty"`
}

func (s *writer) untouched(r *http.Request) (reply untouched, err error) {
	switch query, top := r.URL.Query(), r.PathValue("path"); {
	case query.Has("had"):
		reply.Untouched, err = s.checkouts.Had(query.Get("local"), top, query.Get("had"))
	case flag(r, "got"):
		reply.Untouched, err = s.checkouts.WasGot(query.Get("local"), top)
	case query.Has("file"):
		var edited bool
		put := checkout.Put{Ledger: s.checkouts, Folder: s.files, Local: query.Get("local")}
		edited, reply.Ignored, err = put.Edited(r.Context(), top, query.Get("file"), bufio.NewReaderSize(r.Body, streamBuffer))
		_, _ = io.Copy(io.Discard, r.Body) // The client may fail unless it can send it all.
		reply.Untouched = !edited
	default:
		put := checkout.Put{Ledger: s.checkouts, Folder: s.files, Local: query.Get("local")}
		reply.Untouched, err = put.Untouched(r.Context(), top, bufio.NewReaderSize(r.Body, streamBuffer), flag(r, "attrs"))
	}
	return reply, err
}

// Recall returns what asks the device which files of the tree at a local path need not be put again. If it cannot say, all are.
func (c Changer) Recall(ctx context.Context, top, local string) transfer.Recall {
	return func(files []transfer.Stamped) []int {
		var body strings.Builder
		for _, file := range files {
			body.WriteString(file.Stamp + " " + file.Path + "\x00")
		}
		query := url.Values{"local": {local}, "wait": {cmp.Or(c.wait.Level, Synced)}}
		indexes, _ := call[[]int](c.client, request(ctx, http.MethodPost, at("unchanged", top), query, strings.NewReader(body.String())))
		return indexes
	}
}

func (s *writer) unchanged(r *http.Request) ([]int, error) {
	wait, err := parseWait(r)
	if err != nil {
		return nil, err
	}
	var local []transfer.Stamped
	for lines := bufio.NewReaderSize(r.Body, longestLine); ; {
		line, err := lines.ReadSlice(0)
		if err == io.EOF && len(line) == 0 {
			break
		} else if err != nil {
			return nil, badRequest("the list of files cannot be read: %v", err)
		} else if len(local) == transfer.MaxRecalled {
			return nil, badRequest("ask about at most %d files at once", transfer.MaxRecalled)
		}
		stamp, name, _ := strings.Cut(string(line[:len(line)-1]), " ")
		local = append(local, transfer.Stamped{Path: name, Stamp: stamp})
	}
	put := checkout.Put{Ledger: s.checkouts, Folder: s.files, Local: r.URL.Query().Get("local")}
	return put.Unchanged(r.PathValue("path"), local, levels[wait.Level]), nil
}

// OpenCheckouts returns a device's notes on local copies.
func OpenCheckouts(d *device.Device) *checkout.Ledger {
	chunkSecrets, era := d.ChunkSecrets()
	checkouts := checkout.Open(d.Disk(), d.LastingKey("checkouts"), chunkSecrets, era)
	checkouts.AlsoUnder(d.TenureKey("checkouts"))
	return checkouts
}

func (s *writer) putTree(r *http.Request) (written, error) {
	defer s.uploads.begin(r)()
	ctx, top, body := r.Context(), r.PathValue("path"), bufio.NewReaderSize(r.Body, streamBuffer)
	put := checkout.Put{Ledger: s.checkouts, Folder: s.files, Self: s.device.ID(), Local: r.URL.Query().Get("local"), Replace: flag(r, "replace")}
	put.ReadOnlyEarlier = s.mount.ReadOnlyEarlier
	sink := transfer.Sink{Folder: s.files, RulesFirst: flag(r, "rules_first")}
	if put.Local == "" {
		result, err := sink.Save(ctx, top, body)
		return written{Result: result}, err
	}
	s.checkouts.NoteSynced()
	sink.Admit = func(name string, item *files.Item) bool { return put.Admit(ctx, name, item) }
	result, err := sink.Save(ctx, top, body)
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
