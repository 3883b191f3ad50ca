package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// The answers to whether a device's disk opens nothing once it is removed. A device in
// an organisation that has never had the hub policy has none.
const (
	Sealed = "yes"
	// Unsealed is a device that does not follow the policy, or has yet to renew its keys.
	Unsealed = "no"
	// Allowed is one that has taken an offline allowance, and has not renewed its keys since.
	Allowed = "allowance"
	// NotYetSealed is a removed one whose keepers can still give back its share.
	NotYetSealed = "share-held"
	// MaybeSealed is one of which too few keepers have word.
	MaybeSealed = "unknown"
)

// A Sealing says what a device's removal does to the files on its disk.
type Sealing struct {
	Seal         string    `json:"sealed_by_eviction,omitempty"`
	OfflineUntil time.Time `json:"offline_until,omitzero"`
	// SealedFrom is when it last got new keys, if it held files before that.
	SealedFrom time.Time `json:"sealed_from,omitzero"`
}

// A sealTally adds up the hubs' word on one home's seal.
type sealTally struct {
	seal              share.Seal
	voices, pieces    int
	vouchers          int        // the voices that have the device's word that it was sealed
	heard             bool       // some hub has an account
	released, offline share.Time // of the last release
	running           share.Time // the end of an allowance that some keeper takes to last: the last release may have been to a copy, by another
}

// add counts only a present keeper's voice. A former one is told of no later allowance.
func (t *sealTally) add(told wire.HomeSeal, keeper bool) {
	t.heard = true
	if keeper && told.Seal != (share.Seal{}) {
		t.voices++
	}
	if keeper && told.Seal.Closed != 0 {
		t.vouchers++
	}
	if told.Holds {
		t.pieces++
	}
	if t.seal = t.seal.Merge(told.Seal); told.Released > t.released {
		t.released, t.offline = told.Released, told.Offline
	}
	if keeper && told.Offline > share.At(time.Now()) {
		t.running = max(t.running, told.Offline)
	}
}

// sealing calls a home sealed only if any hubs that could have given it an allowance
// include one that has been heard. If hubs have gone since the device last ran, the rest may have no word that still counts,
// and if enough have gone for an unlock, no word at all.
func (t sealTally) sealing(list *org.HubList, unknowing, hubsGone int, removed bool) Sealing {
	enough := min(len(list.Hubs), keepers.Count) - share.Needed(list) + 1
	switch {
	case t.seal.Intact() && removed && t.pieces >= share.Needed(list):
		return Sealing{Seal: NotYetSealed}
	case t.seal.Intact() && t.vouchers >= enough:
		return Sealing{Seal: Sealed, SealedFrom: t.seal.Closed.Began().Time()}
	case t.seal.Intact() || t.voices == 0 && unknowing >= share.Needed(list):
		return Sealing{Seal: MaybeSealed}
	case t.offline != 0 || t.running != 0:
		return Sealing{Seal: Allowed, OfflineUntil: cmp.Or(t.offline, t.running).Time()}
	case t.heard && t.seal.Closed == 0 && hubsGone > 0, !t.heard && hubsGone >= share.Needed(list):
		return Sealing{Seal: MaybeSealed}
	}
	return Sealing{Seal: Unsealed}
}

// seals is what the hubs know of some homes' seals. Nil stands for no policy, ever.
type seals struct {
	list    *org.HubList
	silent  int              // hubs that did not answer
	partial *Partial         // which names them
	lost    map[string]int64 // when each hub last lost its records, if that was under a policy
	retired []int64          // when each hub was removed, if that was under a policy
	homes   map[share.Home]sealTally
}

func (s *seals) of(id circle.ID, device circle.DeviceID, state circle.State, contact int64) Sealing {
	if s == nil {
		return Sealing{}
	}
	unknowing := s.silent
	if len(s.lost) > 0 {
		for _, hub := range keepers.Of(s.list, id) {
			if s.lost[hub.Addr] > contact { // The device has not run since, to tell it again.
				unknowing++
			}
		}
	}
	gone := 0
	for _, at := range s.retired {
		if at >= contact {
			gone++
		}
	}
	return s.homes[share.HomeOf(id, device)].sealing(s.list, unknowing, gone, state == circle.Evicted || state == circle.Left)
}

// narrow returns what an answer lacks once it has these seals, which may be nil.
func (s *seals) narrow(partial *Partial) *Partial {
	if s == nil {
		return partial
	}
	return partial.orWorse(s.partial)
}

// askSeals reads from the hubs that have just answered, so a slow one holds up no eviction.
func (lib *library) askSeals(ctx context.Context, partial *Partial, read func(context.Context, *wire.Caller) (*wire.Seals, error)) *seals {
	if lib.self.register.Policy() == nil {
		return nil
	}
	s := &seals{list: lib.lists.Hubs(), lost: map[string]int64{}, homes: map[share.Home]sealTally{}}
	for _, change := range lib.self.register.Changes() {
		if change.Time >= lib.self.register.RuledSince() {
			s.retired = append(s.retired, slices.Repeat([]int64{change.Time}, len(change.Retired))...)
		}
	}
	type answer struct {
		seals  *wire.Seals
		memory *wire.Memory
	}
	// A hub that fails counts as silent.
	replies, _ := round(ctx, lib.pool.present(partial), everyHub, 1, func(ctx context.Context, hub *wire.Caller) (*answer, error) {
		var a answer
		var calls errgroup.Group
		calls.Go(func() (err error) { a.seals, err = read(ctx, hub); return err })
		calls.Go(func() (err error) { a.memory, err = askMemory(ctx, hub); return err })
		return &a, calls.Wait()
	})
	for _, r := range replies {
		if m := r.value.memory; m != nil && m.Since >= lib.self.register.RuledSince() {
			s.lost[r.addr] = m.Since
		}
		for _, told := range r.value.seals.Homes {
			t := s.homes[told.Home]
			t.add(told, lib.lists.keeps(told.Home.Circle, r.addr))
			s.homes[told.Home] = t
		}
	}
	s.silent, s.partial = len(s.list.Hubs)-len(replies), absent(s.list, replies)
	return s
}

// addSeals has some views' devices say whether they are sealed. It returns what they then lack.
func (lib *library) addSeals(ctx context.Context, partial *Partial, views ...*view) *Partial {
	var homes []share.Home
	for _, v := range views {
		for _, d := range v.Log.Machines() {
			homes = append(homes, share.HomeOf(v.Log.ID(), d.ID))
		}
	}
	s := lib.sealsOf(ctx, partial, homes)
	for _, v := range views {
		v.seals = s
	}
	return s.narrow(partial)
}

func (lib *library) sealsOf(ctx context.Context, partial *Partial, homes []share.Home) *seals {
	if len(homes) == 0 || lib.self.register.Policy() == nil {
		return nil
	}
	s, err := lib.seals.ask(ctx, partial.key(), homes, func(ctx context.Context, homes [][]share.Home) *seals {
		distinct := map[share.Home]bool{}
		for _, home := range slices.Concat(homes...) {
			distinct[home] = true
		}
		return lib.readSeals(ctx, partial, slices.Collect(maps.Keys(distinct)))
	})
	if err != nil { // No hub answers an ended context either.
		return lib.readSeals(ctx, partial, homes)
	}
	return s
}

func (lib *library) readSeals(ctx context.Context, partial *Partial, homes []share.Home) *seals {
	return lib.askSeals(ctx, partial, func(ctx context.Context, hub *wire.Caller) (*wire.Seals, error) {
		page, err := listAccounts(homes)(ctx, hub)
		if err != nil {
			return nil, err
		}
		told := &wire.Seals{}
		for _, held := range page.Held {
			if account, err := held.Account.Peek(); err == nil { // The connection proves whose word it is.
				told.Homes = append(told.Homes, wire.SealOf(account))
			}
		}
		return told, nil
	})
}

// allSeals returns the seals of the whole fleet.
func (lib *library) allSeals(ctx context.Context, partial *Partial) *seals {
	return lib.askSeals(ctx, partial, func(ctx context.Context, hub *wire.Caller) (*wire.Seals, error) {
		var pages [vault.Shelves][]wire.HomeSeal
		shelves, ctx := errgroup.WithContext(ctx)
		shelves.SetLimit(shelvesAtOnce)
		for shelf := range vault.Shelves {
			shelves.Go(func() error {
				page, err := wire.Call[wire.Seals](ctx, hub, &wire.ListSeals{Shelf: uint8(shelf)})
				if err == nil {
					pages[shelf] = page.Homes
				}
				return err
			})
		}
		err := shelves.Wait()
		return &wire.Seals{Homes: slices.Concat(pages[:]...)}, err
	})
}
