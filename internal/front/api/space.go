package api

import (
	"context"
	"net/http"
	"net/url"
)

// Purged is what forgetting some history has freed.
type Purged struct {
	Versions int   `json:"versions"`
	Bytes    int64 `json:"bytes"`
	// Spared counts the versions that have to stay for now.
	Spared int `json:"spared,omitempty"`
	// ForOthers counts those of them that stay since another device may have renamed their files.
	ForOthers int `json:"for_others,omitempty"`
}

// Purge forgets this device's history of a path and of all under it.
func (c *Client) Purge(ctx context.Context, path string) (Purged, error) {
	return post[Purged](ctx, c, at("purge", path), nil)
}

// ForcePurge is Purge, even of what a device that is away may have renamed.
func (c *Client) ForcePurge(ctx context.Context, path string) (Purged, error) {
	return call[Purged](c, request(ctx, http.MethodPost, at("purge", path), url.Values{"force": {"true"}}, nil))
}

func (s *writer) purge(r *http.Request) (Purged, error) {
	purge := s.files.History().Purge
	if flag(r, "force") {
		purge = s.files.History().ForcePurge
	}
	purged, err := purge(r.Context(), r.PathValue("path"))
	return Purged(purged), err
}

// Pinned is what a pin keeps on the device.
type Pinned struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
}

// Pin keeps a file or tree on the device, and returns once it is there.
func (c *Client) Pin(ctx context.Context, path string) (Pinned, error) {
	return post[Pinned](ctx, c, at("pin", path), nil)
}

// StartPin is Pin that returns once the pin is stored.
func (c *Client) StartPin(ctx context.Context, path string) error {
	_, err := c.Change(Wait{Level: Saved}).write(ctx, http.MethodPost, at("pin", path), nil, nil)
	return err
}

// Unpin undoes Pin.
func (c *Client) Unpin(ctx context.Context, path string) error {
	_, err := post[struct{}](ctx, c, at("unpin", path), nil)
	return err
}

func (s *writer) pin(r *http.Request) (Pinned, error) {
	switch r.URL.Query().Get("wait") {
	case Saved:
		return Pinned{}, s.files.StartPin(r.Context(), r.PathValue("path"))
	case "":
	default:
		return Pinned{}, badRequest("a pin waits for its content, or with wait=saved for nothing")
	}
	s.company.gather(r.Context())
	res, err := s.files.Pin(r.Context(), r.PathValue("path"))
	return Pinned{res.Files, res.Bytes}, err
}

func (s *writer) unpin(r *http.Request) (struct{}, error) {
	return struct{}{}, s.files.Unpin(r.Context(), r.PathValue("path"))
}

// PlanLeave says what only this device holds. It changes nothing.
func (c *Client) PlanLeave(ctx context.Context) (LeavePlan, error) {
	return get[LeavePlan](ctx, c, "leave", nil)
}
