package cli

import (
	"context"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

type unignoreCmd struct {
	Path string `arg:"" folder:"" help:"A file or directory in the folder, or / for all of it."`
	waitFlags
}

func (c *unignoreCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	stop := e.showProgress(ctx, timeGauge("sending "+c.Path))
	change, err := client.Change(c.wait()).Unignore(ctx, c.Path)
	stop()
	return e.changed(change, err, func() {
		if change.Files > 0 {
			e.printf("%s, %s: no longer ignored, and %s.", text.Count(change.Files, "file"), text.Bytes(change.Bytes), levelInWords[change.Level])
		} else if change.Covered == 0 {
			e.printf("No file there is ignored.")
		}
		if change.Covered > 0 {
			e.printf("The rules still cover %s there. To sync what they cover, change them first, or rename it.", text.Count(change.Covered, "ignored path"))
		}
	})
}
