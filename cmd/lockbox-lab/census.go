package main

import (
	"context"
	"os"

	"lockbox/test/lab/census"
)

type censusCommand struct {
	Fleet census.Run `embed:""`
}

func (c *censusCommand) Run(ctx context.Context) error { return c.Fleet.Play(ctx, os.Stdout) }
