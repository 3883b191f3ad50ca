package depot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/depot/packs"
	rules "lockbox/internal/rules/depot"
)

const (
	// packAge is how long a pack that is not full takes more, in the hub's home.
	packAge = 10 * time.Minute
	// roundEvery is how often every book is read, unless there is cause to do it sooner.
	roundEvery = time.Hour
	// Bytes leave a sparse pack in steps of movesInStep.
	movesInStep = 4096
)

// A tidier frees the space of what has gone, and finds what has been lost.
type tidier struct {
	*Depot
	sought    map[*account]bool // by the last lookAgain
	lastRound time.Time
	took      time.Duration
}

func (t *tidier) tidy(ctx context.Context) error {
	defer t.retell()
	tight, age := !t.room(true), packAge
	cramped := slices.ContainsFunc(t.accounts(), func(a *account) bool { return a.cramped.Load() })
	if tight || cramped {
		age = 0
	}
	t.urgent.Retire(age)
	t.bulk.Retire(age)
	if err := errors.Join(t.bulk.Sync(), t.countPacks(ctx)); err != nil {
		return err
	}
	err := errors.Join(t.sweep(ctx), t.lookAgain(ctx))
	_, waste := t.packs.Sparse(t.spokenFor())
	cause := t.losses.Load() || tight || cramped || waste > t.packs.Usage().Live/4
	if since := time.Since(t.lastRound); since >= roundEvery || cause && since >= 4*t.took {
		began := time.Now()
		err = errors.Join(err, t.round(ctx, tight))
		t.lastRound, t.took = time.Now(), time.Since(began)
	}
	return err
}

func (d *Depot) countPacks(ctx context.Context) error {
	if d.counted.Load() {
		return nil
	}
	for _, a := range d.accounts() {
		if _, err := a.use(secondHand, func(*rules.Book) {}); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	d.counted.Store(true)
	pace.Poke(d.packs.Sealed)
	return nil
}

func (t *tidier) sweep(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := t.books.Flush(ctx); err != nil {
		return err
	}
	return t.packs.Sweep(ctx, t.hub.IsListed())
}

// round goes through every book, one at a time.
func (t *tidier) round(ctx context.Context, tight bool) error {
	t.losses.Store(false)
	listing, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	unlisted, err := t.packs.Audit(listing)
	absent := map[uint64]bool{}
	sparse, _ := t.packs.Sparse(t.spokenFor())
	for _, a := range t.accounts() {
		if ctx.Err() != nil {
			break
		} else if a.empty.Load() {
			continue
		}
		_, tendErr := a.use(secondHand, func(b *rules.Book) {
			if !b.Damaged() || t.sought[a] { // It gives up what has long been missing.
				b.Tend()
			}
			if (tight || a.cramped.Load()) && !t.packs.Drains() { // Otherwise a file that is larger than the home passes in several tries.
				b.Squeeze()
			}
		})
		if err == nil && len(unlisted) > 0 {
			err = a.seek(ctx, func(p rules.Place) bool { return unlisted[p.Pack] && !p.Missed }, absent)
		}
		if err == nil && len(sparse) > 0 { // A store that fails is not tried for each circle.
			err = a.vacate(ctx, sparse)
		}
		if tendErr = errors.Join(tendErr, a.shrink(ctx)); tendErr != nil && ctx.Err() == nil {
			t.complain("tidy a book", tendErr)
		}
	}
	return err
}

// places returns some of those that the circle uses, in the order in which they lie.
func (a *account) places(wanted func(rules.Place) bool) (places []rules.Place, err error) {
	_, err = a.use(secondHand, func(b *rules.Book) {
		places = slices.DeleteFunc(slices.Collect(b.Places), func(p rules.Place) bool { return !wanted(p) })
	})
	slices.SortFunc(places, rules.Place.Compare)
	return places, err
}

// vacate copies what the circle has in some packs to new ones, where it lies together.
func (a *account) vacate(ctx context.Context, packs map[uint64]bool) error {
	places, err := a.places(func(p rules.Place) bool { return packs[p.Pack] && !p.Missed })
	for step := range slices.Chunk(places, movesInStep) {
		if err == nil {
			err = a.move(ctx, step)
		}
	}
	return err
}

func (a *account) move(ctx context.Context, places []rules.Place) error {
	d := a.depot
	copies, err := d.copyPlaces(ctx, places)
	err = errors.Join(err, d.bulk.Sync())
	to, used := map[rules.Place]rules.Place{}, map[rules.Place]bool{{}: true}
	for i, place := range places {
		to[place] = copies[i]
	}
	if err == nil {
		_, err = a.use(secondHand, func(b *rules.Book) {
			b.Move(func(p rules.Place) rules.Place {
				used[to[p]] = true
				return cmp.Or(to[p], p)
			})
		})
	}
	d.packs.Free(slices.DeleteFunc(copies, func(p rules.Place) bool { return used[p] })...)
	return err
}

// copyPlaces returns the Place of each copy. It is zero for what reads wrongly, which stays where it is, since it may read rightly later.
func (d *Depot) copyPlaces(ctx context.Context, places []rules.Place) ([]rules.Place, error) {
	copies := make([]rules.Place, len(places))
	var r packs.Reader
	var s scratch
	for at := 0; at < len(places); at += framesAtOnce {
		var reads []*packs.Read
		s.data = s.data[:0]
		for _, place := range places[at:min(at+framesAtOnce, len(places))] {
			reads = append(reads, &packs.Read{Place: place, Data: s.take(int(place.Size))})
		}
		r.Read(ctx, d.packs, reads)
		for i, read := range reads {
			if errors.Is(read.Err, packs.ErrDamaged) {
				continue
			} else if read.Err != nil {
				return copies, read.Err
			} else if !d.packs.AtHome(read.Place) && !d.room(true) { // Deposits have taken it meanwhile.
				return copies, nil
			}
			place, err := d.bulk.Put(read.Data)
			if err != nil {
				return copies, err
			}
			copies[at+i] = place
			d.bulk.Pace(place)
		}
	}
	return copies, nil
}
