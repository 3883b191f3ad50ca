package cli

import (
	"context"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

type pinCmd struct {
	Path string `arg:"" folder:"" help:"A file or directory in the folder, or / for all of it."`
}

func (c *pinCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	stop := e.showProgress(ctx, timeGauge("fetching "+c.Path))
	pinned, err := client.Pin(ctx, c.Path)
	stop()
	if err != nil {
		return err
	}
	return e.result(pinned, func() {
		e.printf("Pinned %s: %s, %s, kept on this device.", c.Path, text.Count(pinned.Files, "file"), text.Bytes(pinned.Bytes))
	})
}

type unpinCmd struct {
	Path string `arg:"" folder:"" help:"A file or directory that was pinned."`
}

func (c *unpinCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if err := client.Unpin(ctx, c.Path); err != nil {
		return err
	}
	return e.result(struct{}{}, func() { e.printf("%s is not pinned.", c.Path) })
}
