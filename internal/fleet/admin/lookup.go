package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A list's users are looked up in batches, several at once, which hides the round trips.
const (
	usersInBatch  = 250
	batchesAtOnce = 12
)

// A lookup is what gather returns for one user.
type lookup struct {
	views   []*view
	partial *Partial
	err     error
}

// failure is err, unless that only says that no circle was found.
func (l lookup) failure() error {
	if errors.Is(l.err, ErrNoUser) || IsPartial(l.err) {
		return nil
	}
	return l.err
}

// conclude adds what follows from the absent hubs, and from having found nothing.
func (lib *library) conclude(user string, l lookup) lookup {
	if l.partial.couldHideACircle() && len(lib.spareEnrolments(user, l.views)) > 0 {
		for _, v := range l.views {
			v.siblings = true
		}
	}
	switch {
	case l.err != nil || len(l.views) > 0:
	case l.partial != nil:
		l.err = fmt.Errorf("user %q was not found, but %w", user, l.partial)
	default:
		l.err = fmt.Errorf("user %q: %w; check the name", user, ErrNoUser)
	}
	return l
}

// shareMemory has some views ask the hubs of their losses once between them, if at all.
func (lib *library) shareMemory(ctx context.Context, partial *Partial, views []*view) {
	recall := sync.OnceValue(func() memory { return lib.pool.recallWithout(ctx, partial) })
	for _, v := range views {
		v.memory = recall
	}
}

// lookUp is gather for many users, with one call to each hub.
func (lib *library) lookUp(ctx context.Context, users []string) []lookup {
	var unsure atomic.Bool
	replies, err := each(ctx, lib.pool, everyHub, func(ctx context.Context, hub *wire.Caller) (*wire.Index, error) {
		index, err := readPages(ctx, hub, func(uint16) wire.Message { return &wire.FindUsers{Users: users} })
		unsure.CompareAndSwap(false, wire.Refused(err, wire.Denied))
		return index, err
	})
	found := make([]lookup, len(users))
	// A hub that lacks part of its share answers only for the users whom it knows.
	if unsure.Load() && len(lib.lists.Hubs().Hubs)-len(replies) >= quorum(lib.lists.Hubs()) {
		var singly errgroup.Group
		singly.SetLimit(rowsAtOnce)
		for i, user := range users {
			singly.Go(func() error {
				found[i].views, found[i].partial, found[i].err = lib.gather(ctx, user, everyHub)
				return nil
			})
		}
		_ = singly.Wait()
		return found
	}
	var views []*view
	if err == nil {
		views, replies, err = lib.views(ctx, anyNamed, replies)
	}
	partial, byUser := absent(lib.lists.Hubs(), replies), map[string][]*view{}
	lib.shareMemory(ctx, partial, views)
	for _, v := range views {
		byUser[dossier.Fold(v.User())] = append(byUser[dossier.Fold(v.User())], v)
	}
	doubt := lib.doubtAbsence(ctx)
	for i, user := range users {
		found[i] = lib.conclude(user, lookup{byUser[dossier.Fold(user)], partial, err})
		found[i].err = doubt(user, found[i].err)
	}
	return found
}

// inBatches looks up the user of each item, and passes on each batch with what was found.
func inBatches[T any](ctx context.Context, lib *library, items []T, user func(T) string, f func(context.Context, []T, []lookup) error) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(batchesAtOnce)
	for batch := range slices.Chunk(items, usersInBatch) {
		work.Go(func() error {
			var users []string
			for _, item := range batch {
				users = append(users, user(item))
			}
			return f(ctx, batch, lib.lookUp(ctx, users))
		})
	}
	return work.Wait()
}

// addAllSeals is addSeals for a batch.
func (lib *library) addAllSeals(ctx context.Context, found []lookup) *Partial {
	all := pooled(found)
	return lib.addSeals(ctx, all.partial, all.views...)
}

// pooled returns the views of a batch together.
func pooled(found []lookup) (all lookup) {
	for _, l := range found {
		all.views, all.partial = append(all.views, l.views...), cmp.Or(all.partial, l.partial)
	}
	return all
}
