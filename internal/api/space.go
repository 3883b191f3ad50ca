package api

import (
	"context"
	"net/http"
)

// Purged is what forgetting some history has freed.
type Purged struct {
	Versions int   `json:"versions"`
	Bytes    int64 `json:"bytes"`
}

// Purge forgets this device's history of a path and of all under it.
func (c *Client) Purge(ctx context.Context, path string) (Purged, error) {
	return post[Purged](ctx, c, at("purge", path), nil)
}

func (s *server) purge(r *http.Request) (Purged, error) {
	purged, err := s.files.Purge(r.Context(), r.PathValue("path"))
	return Purged(purged), err
}
