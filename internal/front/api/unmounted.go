package api

import (
	"context"

	"lockbox/internal/shell/files"
)

// A Follower is the part of a Mount that follows what callers read and delete.
type Follower interface {
	AfterRead(*files.Entry)
	ReadOnlyEarlier(*files.Entry) bool
	BeforeRemove(ctx context.Context, path string)
	AfterFailedRemove(ctx context.Context, path string)
}

// Unmounted stands in for the Mount of a device that has none in this run.
func Unmounted(f Follower) Mount { return unmounted{follower: f} }

type unmounted struct {
	noMount
	follower Follower
}

func (u unmounted) AfterRead(e *files.Entry) { u.follower.AfterRead(e) }

func (u unmounted) ReadOnlyEarlier(e *files.Entry) bool { return u.follower.ReadOnlyEarlier(e) }

func (u unmounted) BeforeRemove(ctx context.Context, path string) { u.follower.BeforeRemove(ctx, path) }

func (u unmounted) AfterFailedRemove(ctx context.Context, path string) {
	u.follower.AfterFailedRemove(ctx, path)
}
