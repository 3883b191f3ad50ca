package notify

import (
	"context"
	"os/exec"
)

// show passes the text as arguments, so none of it is read as a script.
func show(ctx context.Context, title, body string) error {
	return exec.CommandContext(ctx, "/usr/bin/osascript", "-e", "on run argv",
		"-e", "display notification (item 3 of argv) with title (item 1 of argv) subtitle (item 2 of argv)",
		"-e", "end run", "Lockbox", title, body).Run()
}
