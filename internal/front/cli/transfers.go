package cli

import (
	"context"

	"lockbox/internal/front/api"
)

type pauseCmd struct{}

func (pauseCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	return e.changeTransfers(ctx, client, api.TransferChange{Paused: new(true)}, func(api.Transfers) string {
		return "Paused: no files leave or arrive until `lockbox resume`. The folder stays open, and new saves have one copy."
	})
}

type resumeCmd struct{}

func (resumeCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	return e.changeTransfers(ctx, client, api.TransferChange{Paused: new(false)}, func(now api.Transfers) string {
		if now.Metered {
			return "Resumed. " + meteredInWords(now)
		}
		return "Resumed."
	})
}

type meteredCmd struct {
	Setting string `arg:"" enum:"yes,no,auto" help:"yes, no, or auto to go by what the system says. It is remembered."`
}

func (c *meteredCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	return e.changeTransfers(ctx, client, api.TransferChange{MeteredSetting: c.Setting}, meteredInWords)
}

func meteredInWords(now api.Transfers) string {
	if now.Metered {
		return "The link counts as metered: this device sends its saves, and fetches only what is read."
	}
	return "The link does not count as metered."
}

type limitCmd struct {
	Upload   *byteSize `placeholder:"RATE" help:"Send at most this many bytes a second, such as 2MB. 0 is no limit. It is remembered."`
	Download *byteSize `placeholder:"RATE" help:"The same for what is received."`
}

func (c *limitCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	change := api.TransferChange{UploadLimit: (*int64)(c.Upload), DownloadLimit: (*int64)(c.Download)}
	return e.changeTransfers(ctx, client, change, func(now api.Transfers) string { return "Limits: " + now.Limits() + "." })
}

func (e *env) changeTransfers(ctx context.Context, client *api.Client, change api.TransferChange, words func(api.Transfers) string) error {
	now, err := client.ChangeTransfers(ctx, change)
	if err != nil {
		return err
	}
	return e.result(now, func() { e.printf("%s", words(now)) })
}
