package cli

import (
	"context"
	"path"
	"sync"

	"lockbox/internal/front/api"
	"lockbox/internal/replica"
	"lockbox/internal/rules/unit"
)

// An origin asks the device about the path in the folder that a checkout is got from or put to.
type origin struct {
	ctx        context.Context
	client     *api.Client
	top, local string
	status     func() (api.Status, error)
}

func originOf(ctx context.Context, client *api.Client, top, local string) origin {
	return origin{ctx, client, top, local, sync.OnceValues(func() (api.Status, error) { return client.Status(ctx) })}
}

func (o origin) Names(dir string) (names []string, err error) {
	if status, err := o.status(); err != nil || status.State == replica.CatchingUp { // A put does not wait for that, and goes by Had alone.
		return nil, err
	}
	entries, err := o.client.List(o.ctx, path.Join(o.top, dir), false)
	if api.HasCode(err, api.CodeNotFound) || api.HasCode(err, api.CodeNotDirectory) {
		return nil, nil
	}
	for _, e := range entries {
		names = append(names, path.Base(e.ExactPath()))
	}
	return names, err
}

// Kind leaves other directories to be merged into a bundle, as a few new photos are.
func (o origin) Kind() (unit.Kind, error) {
	kind := unit.Named(path.Base(o.top))
	if kind == unit.None {
		return kind, nil
	}
	got, err := o.client.WasGot(o.ctx, o.top, checkoutName(o.local))
	if !got {
		kind = unit.None
	}
	return kind, err
}

func (o origin) Had(name string) (bool, error) {
	return o.client.Had(o.ctx, o.top, checkoutName(o.local), name)
}
