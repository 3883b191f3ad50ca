package api

import (
	"context"
	"fmt"
	"net/http"
)

// down answers before the device stops, and only if nothing would be lost.
func down(mount Mount, stop func()) handler {
	return handler(func(w http.ResponseWriter, r *http.Request) error {
		if err := mount.FlushToStop(r.Context()); err != nil {
			return fmt.Errorf("the device has not stopped, because an open file cannot be saved: %w", err)
		}
		defer stop()
		return accepted(w)
	}).taking()
}

// Down tells the device to stop. It has done so once its home is free.
func (c *Client) Down(ctx context.Context) error {
	defer c.Close()
	_, err := call[struct{}](c, request(ctx, http.MethodPost, "down", nil, nil))
	return err
}
