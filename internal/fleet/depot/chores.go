package depot

import (
	"context"
	"errors"
	"maps"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/depot/books"
	rules "lockbox/internal/rules/depot"
)

const (
	choreEvery    = time.Minute
	failurePause  = 5 * time.Second
	uploadsAtOnce = 4
	// storeTimeout bounds a listing, and a round of deletions.
	storeTimeout = 5 * time.Minute
)

// repeat does a chore now, whenever it is due, and at each choreEvery. It returns an error only if the disk has failed.
func (d *Depot) repeat(ctx context.Context, what string, due <-chan struct{}, chore func(context.Context) error) error {
	for ctx.Err() == nil {
		err := chore(ctx)
		if broken := d.bulk.Err(); broken != nil {
			return broken
		} else if err != nil && ctx.Err() == nil {
			d.complain(what, err)
			pace.Sleep(ctx, failurePause)
		}
		select {
		case <-due:
		case <-time.After(choreEvery):
		case <-ctx.Done():
		}
	}
	return nil
}

// erase overwrites the slips of the devices that have been removed since it last succeeded.
func (d *Depot) erase(context.Context) error {
	d.mu.Lock()
	due := d.unerased
	d.unerased = map[*account]bool{}
	d.mu.Unlock()
	ended := books.Tenures{}
	for a := range due {
		if tenures := rules.Ended(d.hub.Log(a.id)); tenures != nil {
			a.mu.Lock() // Whoever has the book under an older log has now appended its slips.
			ended[a.id] = tenures
			a.mu.Unlock()
		}
	}
	if len(ended) == 0 {
		return nil
	}
	err := d.books.Erase(ended)
	if err != nil {
		d.mu.Lock()
		maps.Copy(d.unerased, due)
		d.mu.Unlock()
	}
	for id := range ended { // They must leave memory too.
		_, useErr := d.find(id).use(secondHand, func(*rules.Book) {})
		err = errors.Join(err, useErr)
	}
	return err
}

func (d *Depot) upload(ctx context.Context) error {
	for {
		if found, err := d.packs.Upload(ctx); err != nil || !found {
			return err
		}
	}
}

// keepRechecking finds out when a store that has failed is back, until ctx ends.
func (d *Depot) keepRechecking(ctx context.Context) {
	for d.options.Store != nil && pace.Sleep(ctx, failurePause) {
		d.packs.Recheck(ctx)
	}
}

// StoreFailure says why the directory or bucket fails, or returns nil.
func (d *Depot) StoreFailure() error { return d.packs.Failure() }
