package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	fetchBatch    = 64
	fetchesAtOnce = 16
	// submitsForEachHub times three is less than the calls that a hub serves at once, so others do not queue behind them.
	submitsForEachHub = 48
	// evictionsAtOnce lets 250 begin each second with hubs 300 ms away. The rest wait their turn, and cost nothing meanwhile.
	evictionsAtOnce = 512
	// anyNamed stands for the user when several have been asked for by name. Nobody can have it as theirs.
	anyNamed = "\x00"
)

// ErrNoUser means that no hub has a circle of that user.
var ErrNoUser = errors.New("no device of that user has reached a hub")

// A view is one circle as all the hubs that answered know it.
type view struct {
	*dossier.Dossier
	online      []circle.DeviceID
	holders     map[circle.RecordID]int      // hubs on which each eviction is durable
	silent      int                          // hubs that did not answer
	siblings    bool                         // those may keep another circle of its user, who has an enrolment to spare
	seals       *seals                       // once addSeals has asked
	lostAt      int64                        // once addLoss has asked: when the hubs may have lost the end of the log, or 0
	left        map[circle.DeviceID]LeftWork // once addLeft has asked
	leftUnknown bool                         // a hub failed to tell it
	leftLacks   *Partial                     // which names that hub
	standbys    *standbys                    // once addStandbys has asked
	arrivals    circle.Arrivals              // once addArrivals has asked
	rescuable   []circle.Device              // and then: the standbys by which a rescue would work
	memory      func() memory                // for one user's circles
	listed      int                          // hubs that have it
	alike       []string                     // the hubs that listed just this dossier
}

// A library holds the circles' logs that have been fetched and verified, and adds to them.
type library struct {
	self    *credentials
	lists   *hubLists
	pool    *hubPool
	submits chan struct{}
	copyDue chan struct{}
	copying atomic.Bool // keepCopying runs
	lobby   lobby

	// evictions is full while as many are under way as are admitted at once.
	evictions chan struct{}
	finds     sharing[string, sharedLookup]
	seals     sharing[[]share.Home, *seals]
	standbys  sharing[[]circle.ID, *standbys]

	mu       sync.Mutex
	dossiers map[circle.ID]*dossier.Dossier
}

func newLibrary(pool *hubPool) *library {
	return &library{
		self: pool.self, lists: pool.lists, pool: pool, dossiers: map[circle.ID]*dossier.Dossier{},
		copyDue: make(chan struct{}, 1), lobby: lobby{waiting: map[*unsettled]chan struct{}{}},
		evictions: make(chan struct{}, evictionsAtOnce),
		submits:   make(chan struct{}, submitsForEachHub*len(pool.lists.Hubs().Hubs)),
	}
}

// gather returns a user's circles or, with no user, all that have evictions.
func (lib *library) gather(ctx context.Context, user string, n need) ([]*view, *Partial, error) {
	views, partial, err := lib.collect(ctx, user, n)
	return views, partial, lib.doubtAbsence(ctx)(user, err)
}

// collect is gather, but does not ask why a user has no circle.
func (lib *library) collect(ctx context.Context, user string, n need) ([]*view, *Partial, error) {
	var found lookup
	if user == "" {
		found = lib.lookUpOne(ctx, user, n)
	} else {
		found = lib.lookUpShared(ctx, user, n)
	}
	lib.shareMemory(ctx, found.partial, found.views)
	if user != "" {
		found = lib.conclude(user, found)
	}
	return found.views, found.partial, found.err
}

// spareEnrolments returns those of a user that founded none of some circles.
func (lib *library) spareEnrolments(user string, views []*view) []register.Entry {
	return slices.DeleteFunc(lib.self.register.Entries(user), func(e register.Entry) bool {
		return slices.ContainsFunc(views, func(v *view) bool { return v.Log.Enrolment().Key == e.Key })
	})
}

// views fetches and verifies what some hubs' indexes list. A hub that fails meanwhile counts
// as one that never answered, so it also returns the replies of the rest.
func (lib *library) views(ctx context.Context, user string, replies []indexReply) ([]*view, []indexReply, error) {
	for {
		failed := lib.fetchAll(ctx, lib.wants(user, replies))
		if len(failed) == 0 {
			return lib.viewsOf(user, replies), replies, nil
		}
		first := replies[0].caller
		replies = slices.DeleteFunc(replies, func(r indexReply) bool { return failed[r.caller] != nil })
		if len(replies) == 0 || ctx.Err() != nil {
			return nil, nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", ErrNoHub, failed[first]))
		}
	}
}

type indexReply = reply[wire.Index]

// wants chooses one hub to ask for each dossier that differs from the library's.
func (lib *library) wants(user string, replies []indexReply) map[*wire.Caller][]wire.Have {
	sources := map[dossier.Digest]bool{}
	wants := map[*wire.Caller][]wire.Have{}
	for _, r := range replies {
		for _, entry := range r.value.Entries {
			have := wire.HaveOf(lib.dossier(entry.Circle))
			if user != "" { // The digest covers last contacts only roughly.
				have.Digest = dossier.Digest{}
			}
			if !sources[entry.Digest] && have.Digest != entry.Digest {
				wants[r.caller], sources[entry.Digest] = append(wants[r.caller], have), true
			}
		}
	}
	return wants
}

// viewsOf adds what the indexes say to the dossiers that have been fetched.
func (lib *library) viewsOf(user string, replies []indexReply) []*view {
	views := map[circle.ID]*view{}
	for _, r := range replies {
		for _, entry := range r.value.Entries {
			v := views[entry.Circle]
			if v == nil {
				v = &view{Dossier: lib.dossier(entry.Circle), holders: map[circle.RecordID]int{}, silent: len(lib.lists.Hubs().Hubs) - len(replies)}
				views[entry.Circle] = v
			}
			v.online, v.listed = append(v.online, entry.Online...), v.listed+1
			if entry.Digest == v.Digest {
				v.alike = append(v.alike, r.addr)
			}
			for _, id := range entry.Evictions {
				if lib.lists.accepts(entry.Circle, r.addr) {
					v.holders[id]++
				}
			}
		}
	}
	for id, v := range views {
		if v.User() == "" || user != "" && user != anyNamed && dossier.Fold(v.User()) != dossier.Fold(user) {
			delete(views, id)
		}
	}
	return slices.SortedFunc(maps.Values(views), func(x, y *view) int { return circle.Compare(x.Log.ID(), y.Log.ID()) })
}

// readIndex returns all the pages of an index, in order of circle.
func readIndex(ctx context.Context, hub *wire.Caller, user string) (*wire.Index, error) {
	return readPages(ctx, hub, func(from uint16) wire.Message { return &wire.Find{User: user, From: from} })
}

// readPages is readIndex for any call that Index answers.
func readPages(ctx context.Context, hub *wire.Caller, request func(from uint16) wire.Message) (*wire.Index, error) {
	index := &wire.Index{}
	err := eachPage(func(from uint16) (uint16, error) {
		page, err := wire.Call[wire.Index](ctx, hub, request(from))
		if err != nil {
			return 0, err
		}
		index.Entries = append(index.Entries, page.Entries...)
		return page.Next, nil
	})
	if err != nil {
		return nil, err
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

// fetchAll asks each hub for the rest of some dossiers, and merges the answers. It returns the hubs that failed.
func (lib *library) fetchAll(ctx context.Context, wants map[*wire.Caller][]wire.Have) map[*wire.Caller]error {
	var mu sync.Mutex
	failed := map[*wire.Caller]error{}
	var fetches errgroup.Group
	fetches.SetLimit(fetchesAtOnce)
	for hub, wanted := range wants {
		slices.SortFunc(wanted, func(x, y wire.Have) int { return circle.Compare(x.Circle, y.Circle) })
		for batch := range slices.Chunk(wanted, fetchBatch) {
			fetches.Go(func() error {
				if err := wire.FetchAll(ctx, hub, batch, lib.take); err != nil {
					mu.Lock()
					defer mu.Unlock()
					failed[hub] = err
				}
				return nil
			})
		}
	}
	_ = fetches.Wait()
	return failed
}

// take merges some updates, and enters their evictions in the ledger.
func (lib *library) take(updates []dossier.Update) {
	for _, u := range updates {
		lib.restore(u)
		// A full disk must not keep an admin from looking.
		_ = lib.self.ledger.keep(lib.merge(u).Log, lib.self.register.IsAdmin)
	}
}

// restore starts a circle's dossier with those of an update's records that the ledger has byte for byte.
// They were verified before they were stored, and that is most of the cost of looking at a circle.
func (lib *library) restore(u dossier.Update) {
	for _, data := range slices.Backward(u.Records) {
		last, err := circle.ParseDraft(data)
		if err != nil || last.Kind != circle.Evict {
			continue
		}
		stored, err := lib.self.ledger.read(wire.Ref{Circle: u.Circle, Record: last.ID()})
		if err != nil {
			continue
		}
		stored.Records = slices.DeleteFunc(stored.Records, func(record []byte) bool {
			return !slices.ContainsFunc(u.Records, func(offered []byte) bool { return bytes.Equal(offered, record) })
		})
		d, _, _ := dossier.New(u.Circle).Restore(lib.self.cert.Root, stored) // merge sees to the rest.
		lib.mu.Lock()
		defer lib.mu.Unlock()
		lib.dossiers[u.Circle] = cmp.Or(lib.dossiers[u.Circle], d)
		return
	}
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
		next, _, _ := old.Merge(lib.self.cert.Root, u.AsOf(time.Now()))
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
	views, partial, err := lib.collect(ctx, user, everyHub)
	return views, partial, lookup{err: err}.failure()
}

// submit enters a record in the ledger, sends its log to its keepers, and returns
// how many have made it durable. Once it is in the ledger it will be delivered,
// so only a refusal is an error. Some hubs are known to have had all the rest of the log.
func (lib *library) submit(ctx context.Context, log *circle.Log, id circle.RecordID, haveRest ...string) (hubs int, err error) {
	lib.submits <- struct{}{}
	defer func() { <-lib.submits }()
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	if err := lib.self.ledger.add(log, id); err != nil {
		return 0, fmt.Errorf("write the ledger: %w", err)
	}
	u := dossier.Update{Circle: log.ID(), Records: log.Since(nil)}
	record := log.Records()[slices.IndexFunc(log.Records(), func(r *circle.Record) bool { return r.ID == id })]
	alone := dossier.Update{Circle: log.ID(), Records: [][]byte{record.Marshal()}} // A hub that has lost its parents refuses it.
	replies, err := insist(ctx, lib.pool, quorum(lib.lists.Hubs()), func() ([]reply[wire.Done], []error) {
		return lib.pool.deliver(ctx, log.ID(), func(ctx context.Context, addr string, hub *wire.Caller) (*wire.Done, error) {
			send := func(u dossier.Update) (*wire.Done, error) {
				done, err := wire.Call[wire.Done](ctx, hub, &wire.Submit{Updates: []dossier.Update{u}})
				if wire.Refused(err, wire.Refilling) {
					lib.pool.deferred.Add(1)
				}
				return done, err
			}
			if slices.Contains(haveRest, addr) {
				if done, err := send(alone); !wire.Refused(err, wire.Denied) {
					return done, err
				}
			}
			if err := lib.self.ledger.showReceipts(ctx, hub, u.Records); err != nil {
				return nil, err
			}
			return send(u)
		}, func(addr string) bool { return lib.lists.accepts(log.ID(), addr) })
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
