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

// lacks is partial, or else the loss of records for which no circle was found.
func (l lookup) lacks() *Partial {
	doubt, _ := errors.AsType[*Partial](l.err)
	return cmp.Or(doubt, l.partial)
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

// lookUpOne asks every hub for one user's circles or, with no user, for all that have evictions.
func (lib *library) lookUpOne(ctx context.Context, user string, n need) lookup {
	replies, err := each(ctx, lib.pool, n, func(ctx context.Context, hub *wire.Caller) (*wire.Index, error) {
		return readIndex(ctx, hub, user)
	})
	if err != nil {
		return lookup{err: err}
	}
	views, replies, err := lib.views(ctx, user, replies)
	return lookup{views, absent(lib.lists.Hubs(), replies), err}
}

// A sharedLookup has the circles of several users.
type sharedLookup struct {
	lookup
	several bool
	// unsure says that a hub refused, since it lacks part of its share. It answers only for the users whom it knows.
	unsure bool
}

// lookUpMany is lookUpOne for several users, with one call to each hub.
func (lib *library) lookUpMany(ctx context.Context, users []string, n need) sharedLookup {
	var unsure atomic.Bool
	replies, err := each(ctx, lib.pool, n, func(ctx context.Context, hub *wire.Caller) (*wire.Index, error) {
		index, err := readPages(ctx, hub, func(uint16) wire.Message { return &wire.FindUsers{Users: users} })
		unsure.CompareAndSwap(false, wire.Refused(err, wire.Denied))
		return index, err
	})
	var views []*view
	if err == nil {
		views, replies, err = lib.views(ctx, anyNamed, replies)
	}
	return sharedLookup{lookup{views, absent(lib.lists.Hubs(), replies), err}, true, unsure.Load()}
}

// of returns one user's part, in views that the caller may add to.
func (all sharedLookup) of(user string) lookup {
	own := lookup{partial: all.partial, err: all.err}
	for _, v := range all.views {
		if dossier.Fold(v.User()) == dossier.Fold(user) {
			own.views = append(own.views, new(*v))
		}
	}
	return own
}

// lookUpShared is lookUpOne in a round that it shares with any other callers. If that
// has not waited for this user's keepers, or they have refused it for another's sake, it asks again.
func (lib *library) lookUpShared(ctx context.Context, user string, n need) lookup {
	all, err := lib.finds.ask(ctx, fmt.Sprint(n), user, func(ctx context.Context, users []string) sharedLookup {
		if len(users) == 1 {
			return sharedLookup{lookup: lib.lookUpOne(ctx, users[0], n)}
		}
		return lib.lookUpMany(ctx, users, n)
	})
	if err != nil {
		return lookup{err: err}
	}
	own := all.of(user)
	scant := len(own.views) == 0 || slices.ContainsFunc(own.views, func(v *view) bool { return v.listed < quorum(lib.lists.Hubs()) })
	switch {
	case !all.several || !scant || own.partial == nil:
		return own
	case all.unsure:
		return lib.lookUpOne(ctx, user, n)
	case n == quickHubs && own.err == nil:
		return lib.lookUpShared(ctx, user, everyHub)
	}
	return own
}

// lookUp is gather for many users.
func (lib *library) lookUp(ctx context.Context, users []string) []lookup {
	all, found := lib.lookUpMany(ctx, users, everyHub), make([]lookup, len(users))
	if all.unsure && all.partial != nil && len(all.partial.Absent) >= quorum(lib.lists.Hubs()) {
		var singly errgroup.Group
		singly.SetLimit(rowsAtOnce)
		for i, user := range users {
			singly.Go(func() error {
				found[i] = lib.lookUpOne(ctx, user, everyHub)
				lib.shareMemory(ctx, found[i].partial, found[i].views)
				return nil
			})
		}
		_ = singly.Wait()
	} else {
		byUser := map[string][]*view{}
		lib.shareMemory(ctx, all.partial, all.views)
		for _, v := range all.views {
			byUser[dossier.Fold(v.User())] = append(byUser[dossier.Fold(v.User())], v)
		}
		for i, user := range users {
			found[i] = lookup{byUser[dossier.Fold(user)], all.partial, all.err}
		}
	}
	doubt := lib.doubtAbsence(ctx)
	for i, user := range users {
		found[i] = lib.conclude(user, found[i])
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
