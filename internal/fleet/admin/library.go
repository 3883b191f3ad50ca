package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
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
	online   []circle.DeviceID
	holders  map[circle.RecordID]int // hubs on which each eviction is durable
	silent   int                     // hubs that did not answer
	siblings bool                    // those may keep another circle of its user, who has an enrolment to spare
	seals    *seals                  // once addSeals has asked
	lostAt   int64                   // once addLoss has asked: when the hubs may have lost the end of the log, or 0
}

// A library holds the circles' logs that have been fetched and verified, and adds to them.
type library struct {
	self  *credentials
	lists *hubLists
	pool  *hubPool

	mu       sync.Mutex
	dossiers map[circle.ID]*dossier.Dossier
}

// gather returns a user's circles or, with no user, all that have evictions.
func (lib *library) gather(ctx context.Context, user string, n need) ([]*view, *Partial, error) {
	replies, err := each(ctx, lib.pool, n, func(ctx context.Context, hub *wire.Caller) (*wire.Index, error) {
		return readIndex(ctx, hub, user)
	})
	if err != nil {
		return nil, nil, err
	}
	partial := absent(lib.lists.Hubs(), replies)
	views, err := lib.views(ctx, user, replies)
	if user != "" && partial.couldHideACircle() && len(lib.spareEnrolments(user, views)) > 0 {
		for _, v := range views {
			v.siblings = true
		}
	}
	switch {
	case err != nil || len(views) > 0 || user == "":
	case partial != nil:
		err = fmt.Errorf("user %q was not found, but %w", user, partial)
	default:
		err = fmt.Errorf("user %q: %w; check the name", user, ErrNoUser)
	}
	return views, partial, err
}

// spareEnrolments returns those of a user that founded none of some circles.
func (lib *library) spareEnrolments(user string, views []*view) []register.Entry {
	return slices.DeleteFunc(lib.self.register.Entries(user), func(e register.Entry) bool {
		return slices.ContainsFunc(views, func(v *view) bool { return v.Log.Enrolment().Key == e.Key })
	})
}

// views fetches and verifies what some hubs' indexes list.
func (lib *library) views(ctx context.Context, user string, replies []reply[wire.Index]) ([]*view, error) {
	views := map[circle.ID]*view{}
	sources := map[dossier.Digest]bool{}
	wants := map[*wire.Caller][]wire.Have{}
	for _, r := range replies {
		for _, entry := range r.value.Entries {
			v := views[entry.Circle]
			if v == nil {
				v = &view{holders: map[circle.RecordID]int{}, silent: len(lib.lists.Hubs().Hubs) - len(replies)}
				views[entry.Circle] = v
			}
			v.online = append(v.online, entry.Online...)
			for _, id := range entry.Evictions {
				if lib.lists.accepts(entry.Circle, r.addr) {
					v.holders[id]++
				}
			}
			have := wire.HaveOf(lib.dossier(entry.Circle))
			if user != "" { // The digest covers last contacts only roughly.
				have.Digest = dossier.Digest{}
			}
			if !sources[entry.Digest] && have.Digest != entry.Digest {
				wants[r.caller], sources[entry.Digest] = append(wants[r.caller], have), true
			}
		}
	}
	if err := lib.fetchAll(ctx, wants); err != nil {
		return nil, err
	}
	for id, v := range views {
		if v.Dossier = lib.dossier(id); v.User() == "" || user != "" && dossier.Fold(v.User()) != dossier.Fold(user) {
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
func (lib *library) fetchAll(ctx context.Context, wants map[*wire.Caller][]wire.Have) error {
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(fetchesAtOnce)
	for hub, wanted := range wants {
		slices.SortFunc(wanted, func(x, y wire.Have) int { return circle.Compare(x.Circle, y.Circle) })
		for batch := range slices.Chunk(wanted, fetchBatch) {
			fetches.Go(func() error {
				return wire.FetchAll(ctx, hub, batch, func(updates []dossier.Update) {
					for _, u := range updates {
						_ = lib.self.ledger.keep(lib.merge(u).Log, lib.self.register.IsAdmin) // A full disk must not keep an admin from looking.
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

func (lib *library) dossier(id circle.ID) *dossier.Dossier {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	if d := lib.dossiers[id]; d != nil {
		return d
	}
	return dossier.New(id)
}

// merge verifies an update outside the lock. What fails is left out, so one
// bad hub cannot keep an admin from using the others.
func (lib *library) merge(u dossier.Update) *dossier.Dossier {
	for {
		old := lib.dossier(u.Circle)
		next, _, _ := old.Merge(lib.self.cert.Root, u)
		lib.mu.Lock()
		current := lib.dossiers[u.Circle]
		if current == nil || current == old {
			lib.dossiers[u.Circle] = next
		}
		lib.mu.Unlock()
		if current == nil || current == old {
			return next
		}
	}
}

// lacksAnEviction reports whether a hub lists a device as evicted, which the fetched log does not.
func (lib *library) lacksAnEviction(l dossier.Listing) bool {
	return slices.ContainsFunc(l.Devices, func(d dossier.Listed) bool {
		if d.State != circle.Evicted {
			return false
		}
		known, _ := lib.dossier(l.Circle).Log.Device(d.ID)
		return known.State != circle.Evicted
	})
}

// circlesOf is gather for a user who may have no circle.
func (lib *library) circlesOf(ctx context.Context, user string) ([]*view, *Partial, error) {
	views, partial, err := lib.gather(ctx, user, everyHub)
	if errors.Is(err, ErrNoUser) || IsPartial(err) {
		err = nil
	}
	return views, partial, err
}

// submit enters a record in the ledger, sends its log to its keepers, and returns
// how many have made it durable. Once it is in the ledger it will be delivered,
// so only a refusal is an error.
func (lib *library) submit(ctx context.Context, log *circle.Log, id circle.RecordID) (hubs int, err error) {
	if err := lib.self.ledger.add(log, id); err != nil {
		return 0, fmt.Errorf("write the ledger: %w", err)
	}
	u := dossier.Update{Circle: log.ID(), Records: log.Since(nil)}
	replies, err := insist(ctx, lib.pool, quorum(lib.lists.Hubs()), func() ([]reply[wire.Done], []error) {
		return lib.pool.deliver(ctx, log.ID(), &wire.Submit{Updates: []dossier.Update{u}})
	})
	if wire.Refused(err, wire.Denied) {
		return 0, err
	}
	lib.merge(u)
	if len(replies) >= quorum(lib.lists.Hubs()) {
		lib.self.ledger.markAccepted(wire.Ref{Circle: log.ID(), Record: id})
	}
	return len(replies), nil
}
