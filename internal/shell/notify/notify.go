// Package notify shows a notice on the user's desktop. A notification centre may keep it on
// disk, and show it on a locked screen, so it must hold nothing secret.
package notify

import (
	"context"
	"time"

	"lockbox/internal/base/text"
)

const patience = 30 * time.Second

// Show returns once the desktop has taken a notice. Both parts are plain text.
func Show(ctx context.Context, title, body string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return show(ctx, text.Safe(title), text.Safe(body))
}
