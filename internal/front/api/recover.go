package api

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"lockbox/internal/base/must"
	"lockbox/internal/base/text"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
)

var errRelisted = errors.New("the depot now holds other changes than those that were listed, so nothing was done: list them again")

// A Legacy is what a removed device left in the depot.
type Legacy struct {
	Device  Device       `json:"device"`
	Changes []LeftChange `json:"changes"` // by time
	// Later counts those that are left out for being dated too late.
	Later int `json:"later"`
	// Listing stands for this list, in a call that takes or discards it.
	Listing string `json:"listing"`
	// Taken and Discarded count what such a call did.
	Taken     int `json:"taken"`
	Discarded int `json:"discarded"`
	// HubNotAsked says that some of the circle's hubs could not be asked, and may hold more.
	HubNotAsked bool `json:"hub_not_asked,omitempty"`
	// Damaged says that the depot misses the bytes of some changes, and may get them back.
	Damaged bool `json:"damaged,omitempty"`

	before time.Time
}

// Caveat says in sentences what the list may lack, or is empty.
func (l Legacy) Caveat() string {
	var caveats []string
	if l.HubNotAsked {
		caveats = append(caveats, "Some of the circle's hubs could not be asked, so whether they hold more is unknown. If they do, `lockbox status` will say so once they are back.")
	}
	if l.Damaged {
		caveats = append(caveats, "The hub's disk or bucket misses some of these changes, and may get them back. Ask its admin before you discard them.")
	}
	return strings.Join(caveats, " ")
}

// A LeftChange is one change of a Legacy.
type LeftChange struct {
	Time    time.Time `json:"time"` // by its author's clock
	Path    string    `json:"path"`
	RawPath []byte    `json:"raw_path,omitempty"`
	// Type is "file", "dir" or "deleted".
	Type string `json:"type"`
	Size int64  `json:"size"`
	// Takes has the other paths from which it moves or deletes something.
	Takes []string `json:"takes,omitempty"`
}

// ExactPath returns the path byte for byte.
func (c LeftChange) ExactPath() string { return (&Entry{Path: c.Path, RawPath: c.RawPath}).ExactPath() }

func legacyQuery(device string, before time.Time, listing string) url.Values {
	query := url.Values{"device": {device}, "listing": {listing}}
	if !before.IsZero() {
		query.Set("before", before.Format(time.RFC3339Nano))
	}
	return query
}

// Legacy lists what a removed device left: all of it, or what is dated before a time.
func (c *Client) Legacy(ctx context.Context, device string, before time.Time) (Legacy, error) {
	l, err := get[Legacy](ctx, c, "recover", legacyQuery(device, before, ""))
	l.before = before
	return l, err
}

// Recover takes the changes that Legacy has listed, and returns once they are durable on this device.
func (c *Client) Recover(ctx context.Context, l Legacy) (Legacy, error) {
	return call[Legacy](c, request(ctx, http.MethodPost, "recover", legacyQuery(l.Device.ID, l.before, l.Listing), nil))
}

// Discard has the depots drop the changes that Legacy has listed, which must be all.
func (c *Client) Discard(ctx context.Context, l Legacy) (Legacy, error) {
	return call[Legacy](c, request(ctx, http.MethodDelete, "recover", legacyQuery(l.Device.ID, l.before, l.Listing), nil))
}

func describeLeft(c replica.LeftChange) LeftChange {
	described := LeftChange{Time: c.Time, Path: c.Path, Type: "file", Size: c.Size, Takes: c.Takes}
	if !utf8.ValidString(c.Path) {
		described.RawPath = []byte(c.Path)
	}
	if c.Deleted {
		described.Type = "deleted"
	} else if c.Dir {
		described.Type = "dir"
	}
	return described
}

// legacy answers all three calls, each of which starts from the list.
func (s *writer) legacy(r *http.Request) (l Legacy, err error) {
	ctx, query, core := r.Context(), r.URL.Query(), s.device.Replica()
	author, err := findDevice(s.device, query.Get("device"))
	if err != nil {
		return l, err
	} else if author.State == circle.Member && !slices.ContainsFunc(core.Status().Left, func(w replica.LeftWork) bool { return w.Device == author.ID }) {
		return l, badRequest("%s is a member, so its changes arrive by themselves: `lockbox sync` waits for them", text.Safe(author.Name))
	}
	if query.Has("before") {
		if l.before, err = time.Parse(time.RFC3339, query.Get("before")); err != nil || l.before.IsZero() {
			return l, badRequest("before must be an RFC 3339 time")
		}
	}
	s.device.SeekDepot()
	if err := core.AwaitDepot(ctx); err != nil {
		return l, err
	}
	_, short, err := core.CollectAll(ctx)
	if err != nil {
		return l, err
	}
	all, err := core.LeftBy(ctx, author.ID)
	if err != nil {
		return l, err
	}
	l.Device, l.Changes = describeDevice(author), []LeftChange{}
	l.Device.Label, l.HubNotAsked = core.Log().Label(author.ID), short || core.Depot().Short
	l.Damaged = core.LeftIsDamaged(author.ID)
	for _, c := range all {
		if l.before.IsZero() || c.Time.Before(l.before) {
			l.Changes = append(l.Changes, describeLeft(c))
		}
	}
	sum := sha256.Sum256(must.Get(json.Marshal(l.Changes)))
	l.Later, l.Listing = len(all)-len(l.Changes), hex.EncodeToString(sum[:16])
	switch {
	case query.Has("listing") && query.Get("listing") != l.Listing:
		err = errRelisted
	case r.Method == http.MethodPost:
		l.Taken, err = core.TakeLeft(ctx, author.ID, l.before)
		s.showOnMount(ctx)
	case r.Method == http.MethodDelete:
		l.Discarded, err = core.DiscardLeft(ctx, author.ID)
	}
	return l, err
}
