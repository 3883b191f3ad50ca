//go:build !linux

package mesh

import (
	"context"
	"time"
)

// watchAddresses calls changed once, and then whenever the machine's addresses
// may have changed, until ctx ends. Here that is at every tick.
func watchAddresses(ctx context.Context, changed func()) error {
	for {
		changed()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(tick):
		}
	}
}
