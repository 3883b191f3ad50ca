package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/circle"
	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/wire"
)

const (
	fetchBatch    = 64
	fetchesAtOnce = 16
)

// ErrNoUser means that no hub has a circle of that user.
var ErrNoUser = errors.New("no device of that user has reached a hub")

// A view is one circle as all the hubs that answered know it.
type view struct {
	*dossier.Dossier
	online  []circle.DeviceID
	holders map[circle.RecordID]int // hubs on which each eviction is durable
	silent  int                     // hubs that did not answer
}

// gather returns a user's circles or, with no user, all that have evictions.
func (a *Admin) gather(ctx context.Context, user string, n need) ([]*view, *Partial, error) {
	replies, err := each(ctx, a, n, func(ctx context.Context, hub *wire.Caller) (*wire.Index, error) {
		return readIndex(ctx, hub, user)
	})
	if err != nil {
		return nil, nil, err
	}
	partial := absent(a.Hubs(), replies)
	views, err := a.views(ctx, user, replies)
	switch {
	case err != nil || len(views) > 0 || user == "":
	case partial != nil:
		err = fmt.Errorf("user %q was not found, but %w", user, partial)
	default:
		err = fmt.Errorf("user %q: %w; check the name", user, ErrNoUser)
	}
	return views, partial, err
}

// views fetches and verifies what some hubs' indexes list.
func (a *Admin) views(ctx context.Context, user string, replies []reply[wire.Index]) ([]*view, error) {
	views := map[circle.ID]*view{}
	sources := map[dossier.Digest]bool{}
	wants := map[*wire.Caller][]wire.Have{}
	for _, r := range replies {
		for _, entry := range r.value.Entries {
			v := views[entry.Circle]
			if v == nil {
				v = &view{holders: map[circle.RecordID]int{}, silent: len(a.Hubs().Hubs) - len(replies)}
				views[entry.Circle] = v
			}
			v.online = append(v.online, entry.Online...)
			for _, id := range entry.Evictions {
				if a.accepts(entry.Circle, r.addr) {
					v.holders[id]++
				}
			}
			have := wire.HaveOf(a.dossier(entry.Circle))
			if user != "" { // The digest covers last contacts only roughly.
				have.Digest = dossier.Digest{}
			}
			if !sources[entry.Digest] && have.Digest != entry.Digest {
				wants[r.caller], sources[entry.Digest] = append(wants[r.caller], have), true
			}
		}
	}
	if err := a.fetchAll(ctx, wants); err != nil {
		return nil, err
	}
	for id, v := range views {
		if v.Dossier = a.dossier(id); v.User() == "" || user != "" && dossier.Fold(v.User()) != dossier.Fold(user) {
			delete(views, id)
		}
	}
	return slices.SortedFunc(maps.Values(views), func(x, y *view) int { return circle.Compare(x.Log.ID(), y.Log.ID()) }), nil
}

// readIndex returns all the pages of an index, in order of circle.
func readIndex(ctx context.Context, hub *wire.Caller, user string) (*wire.Index, error) {
	index := &wire.Index{}
	for from := uint16(0); ; {
		page, err := wire.Call[wire.Index](ctx, hub, &wire.Find{User: user, From: from})
		if err != nil {
			return nil, err
		}
		if index.Entries = append(index.Entries, page.Entries...); page.Next <= from {
			break
		}
		from = page.Next
	}
	// One hub counts once, however often it lists a circle or an eviction.
	slices.SortFunc(index.Entries, func(a, b wire.Entry) int { return circle.Compare(a.Circle, b.Circle) })
	index.Entries = slices.CompactFunc(index.Entries, func(a, b wire.Entry) bool { return a.Circle == b.Circle })
	for i, e := range index.Entries {
		slices.SortFunc(e.Evictions, circle.Compare)
		index.Entries[i].Evictions = slices.Compact(e.Evictions)
	}
	return index, nil
}

// fetchAll asks each hub for the rest of some dossiers, and merges the answers.
func (a *Admin) fetchAll(ctx context.Context, wants map[*wire.Caller][]wire.Have) error {
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(fetchesAtOnce)
	for hub, wanted := range wants {
		slices.SortFunc(wanted, func(x, y wire.Have) int { return circle.Compare(x.Circle, y.Circle) })
		for batch := range slices.Chunk(wanted, fetchBatch) {
			fetches.Go(func() error {
				return wire.FetchAll(ctx, hub, batch, func(updates []dossier.Update) {
					for _, u := range updates {
						a.merge(u)
					}
				})
			})
		}
	}
	if err := fetches.Wait(); err != nil {
		return fmt.Errorf("a hub failed while answering; try again: %w", err)
	}
	return nil
}

func (a *Admin) dossier(id circle.ID) *dossier.Dossier {
	a.mu.Lock()
	defer a.mu.Unlock()
	if d := a.dossiers[id]; d != nil {
		return d
	}
	return dossier.New(id)
}

// merge verifies an update outside the lock. What fails is left out, so one
// bad hub cannot keep an admin from using the others.
func (a *Admin) merge(u dossier.Update) *dossier.Dossier {
	for {
		old := a.dossier(u.Circle)
		next, _, _ := old.Merge(a.cert.Root, u)
		a.mu.Lock()
		current := a.dossiers[u.Circle]
		if current == nil || current == old {
			a.dossiers[u.Circle] = next
		}
		a.mu.Unlock()
		if current == nil || current == old {
			return next
		}
	}
}
