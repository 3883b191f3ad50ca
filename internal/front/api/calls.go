package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// Status returns the device's status.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return get[Status](ctx, c, "status", nil)
}

// Devices lists the members, and the devices that are out or held.
func (c *Client) Devices(ctx context.Context) ([]Device, error) {
	return get[[]Device](ctx, c, "devices", nil)
}

// Log returns the membership log, each record after its parents.
func (c *Client) Log(ctx context.Context) ([]Record, error) {
	return get[[]Record](ctx, c, "log", nil)
}

// Invite makes a one-time code.
func (c *Client) Invite(ctx context.Context, phrase string) (Invitation, error) {
	phrase, _, err := c.sealPhrase(ctx, phrase)
	if err != nil {
		return Invitation{}, err
	}
	return post[Invitation](ctx, c, "invite", ownerRequest{Phrase: phrase})
}

// PlanEviction changes nothing. A device is a name, an id or the start of one.
func (c *Client) PlanEviction(ctx context.Context, device string) (EvictionPlan, error) {
	return c.PlanLoss(ctx, device, time.Time{})
}

// PlanLoss is PlanEviction for EvictLost.
func (c *Client) PlanLoss(ctx context.Context, device string, since time.Time) (EvictionPlan, error) {
	query := url.Values{"device": {device}}
	if !since.IsZero() {
		query.Set("since", since.UTC().Format(time.RFC3339Nano))
	}
	return get[EvictionPlan](ctx, c, "evict", query)
}

// Evict removes a device from the circle.
func (c *Client) Evict(ctx context.Context, device, phrase string) (MembershipChange, error) {
	return c.EvictLost(ctx, device, time.Time{}, phrase)
}

// EvictLost is Evict, and with a time also evicts each key that the device has admitted since.
func (c *Client) EvictLost(ctx context.Context, device string, since time.Time, phrase string) (MembershipChange, error) {
	phrase, _, err := c.sealPhrase(ctx, phrase)
	if err != nil {
		return MembershipChange{}, err
	}
	return post[MembershipChange](ctx, c, "evict", ownerRequest{Phrase: phrase, Device: device, Since: since})
}

// WaitRewrapped returns when every online member has rewrapped.
func (c *Client) WaitRewrapped(ctx context.Context) error {
	_, err := get[struct{}](ctx, c, "rewrapped", nil)
	return err
}

// Leave takes this device out of its circle, once others hold all that it does.
func (c *Client) Leave(ctx context.Context) (MembershipChange, error) {
	return post[MembershipChange](ctx, c, "leave", nil)
}

// ProposePhrase makes a new owner phrase, and changes nothing yet.
func (c *Client) ProposePhrase(ctx context.Context, old string) (MembershipChange, error) {
	return c.newPhrase(ctx, old, func(sealed string) phraseRequest { return phraseRequest{Phrase: sealed, Propose: true} })
}

// ConfirmPhrase replaces the owner phrase with a proposed one.
func (c *Client) ConfirmPhrase(ctx context.Context, proposal string) (MembershipChange, error) {
	return post[MembershipChange](ctx, c, "phrase", phraseRequest{Confirm: proposal})
}

// ForgotPhrase makes a new owner phrase, which works once an admin approves it.
func (c *Client) ForgotPhrase(ctx context.Context) (MembershipChange, error) {
	return c.newPhrase(ctx, "", func(sealed string) phraseRequest { return phraseRequest{Forgotten: true, AnswerTo: sealed} })
}

// at returns the route for a path in the folder.
func at(route, path string) string { return route + "/" + strings.TrimLeft(path, "/") }

// List returns what is in a directory, or a file itself.
func (c *Client) List(ctx context.Context, path string, recursive bool) ([]Entry, error) {
	listing, err := c.ListJSON(ctx, path, recursive)
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	return ReadEntries(listing)
}

// ReadEntries decodes a listing.
func ReadEntries(listing io.Reader) (_ []Entry, err error) {
	entries, array := []Entry{}, json.NewDecoder(listing)
	for _, err = array.Token(); err == nil && array.More(); err = array.Decode(&entries[len(entries)-1]) {
		entries = append(entries, Entry{})
	}
	if err == nil {
		_, err = array.Token()
	}
	if err != nil {
		return nil, fmt.Errorf("the listing was cut short, so try again: %w", err)
	}
	return entries, nil
}

// ListJSON is List, as the device sends it.
func (c *Client) ListJSON(ctx context.Context, path string, recursive bool) (io.ReadCloser, error) {
	return c.list(ctx, path, url.Values{"recursive": {strconv.FormatBool(recursive)}})
}

// ListOutdated is ListJSON, also of the directories that a full disk keeps out of date.
func (c *Client) ListOutdated(ctx context.Context, path string, recursive bool) (io.ReadCloser, error) {
	return c.list(ctx, path, url.Values{"recursive": {strconv.FormatBool(recursive)}, "outdated": {"true"}})
}

func (c *Client) list(ctx context.Context, path string, query url.Values) (io.ReadCloser, error) {
	resp, err := c.send(request(ctx, http.MethodGet, at("list", path), query, nil))
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// History returns a path's versions, newest first.
func (c *Client) History(ctx context.Context, path string) ([]Revision, error) {
	return get[[]Revision](ctx, c, at("history", path), nil)
}

// Conflicts lists the conflict copies.
func (c *Client) Conflicts(ctx context.Context) ([]Entry, error) {
	return get[[]Entry](ctx, c, "conflicts", nil)
}

// Inspect reads a file's stored envelope.
func (c *Client) Inspect(ctx context.Context, path string) (Inspection, error) {
	return get[Inspection](ctx, c, at("inspect", path), nil)
}

// Verify checks the whole store, and repairs it from peers.
func (c *Client) Verify(ctx context.Context) (Verification, error) {
	return post[Verification](ctx, c, "verify", nil)
}

// Open reads a file: the given version, or the current one if that is empty.
func (c *Client) Open(ctx context.Context, path, version string) (*Download, error) {
	return c.openRange(ctx, path, version, 0, "")
}

// openRange reads from an offset to the byte that last names, or else to the end.
func (c *Client) openRange(ctx context.Context, path, version string, offset int64, last string) (*Download, error) {
	d := &Download{version: version, offset: offset}
	d.resume = func() error {
		req := request(ctx, http.MethodGet, at("files", path), url.Values{"version": {d.version}}, nil)
		if d.offset > 0 || last != "" {
			req.Header.Set("Range", fmt.Sprintf("bytes=%d-%s", d.offset, last))
		}
		resp, err := c.send(req) //nolint:bodyclose // The download closes it.
		if err == nil {
			d.ReadCloser, d.start, d.version = resp.Body, d.offset, strings.Trim(resp.Header.Get("ETag"), `"`)
			d.State = resp.Header.Get(stateHeader)
		}
		return err
	}
	return d, d.resume()
}

// stateHeader carries Download.State.
const stateHeader = "Lockbox-State"

// A Download asks again for the rest of a body that is cut short. The device
// can only cut a body that it has begun, and the second answer says why.
type Download struct {
	io.ReadCloser
	// State is what Got takes for this file.
	State string

	resume        func() error
	version       string
	start, offset int64
}

func (d *Download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	d.offset += int64(n)
	if errors.Is(err, io.ErrUnexpectedEOF) && d.offset > d.start {
		_ = d.Close() // It has failed already.
		err = d.resume()
	}
	return n, err
}
