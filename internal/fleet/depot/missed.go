package depot

// Only a read says that bytes are missing, and a later read takes that back. The book keeps their place
// meanwhile, and their pack stays, so no answer of a disk or a bucket can destroy what that still has.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"lockbox/internal/fleet/depot/blob"
	rules "lockbox/internal/rules/depot"
)

var errDamaged = errors.New("the bytes are not those that were stored")

// fill reads the frames' bytes, and tells the book of those that are missing or are back.
// It does not ask for the packs that are absent, and adds to those.
func (a *account) fill(ctx context.Context, outs []rules.Output, s *scratch, absent map[uint64]bool) error {
	changed, gone := map[rules.Place]bool{}, map[uint64]bool{}
	for i, err := range a.depot.read(ctx, outs, s, absent) {
		place := outs[i].Place
		if errors.Is(err, blob.ErrLost) {
			absent[place.Pack], gone[place.Pack] = true, true
		} else if err != nil && !errors.Is(err, errDamaged) {
			return err
		}
		if place.Missed != (err != nil) {
			changed[place] = true
		}
	}
	if len(changed) == 0 {
		return nil
	} else if len(gone) > 0 {
		a.depot.losses.Store(true)
	}
	return a.mark(func(p rules.Place) bool { return gone[p.Pack] || p.Missed != changed[p] })
}

// read returns an error or nil for each frame. Bytes in the store come side by side, since each may cost a round trip.
func (d *Depot) read(ctx context.Context, outs []rules.Output, s *scratch, absent map[uint64]bool) []error {
	errs := make([]error, len(outs))
	read := func(i int, data []byte) {
		if errs[i] = d.packs.Read(ctx, outs[i].Place, data); errs[i] == nil && !outs[i].Fill(data) {
			errs[i] = errDamaged
		}
	}
	var reads sync.WaitGroup
	s.data = s.data[:0]
	for i, o := range outs {
		switch data := s.take(int(o.Place.Size)); {
		case o.Place == rules.Place{}:
		case absent[o.Place.Pack]:
			errs[i] = blob.ErrLost
		case d.packs.AtHome(o.Place):
			read(i, data)
		default:
			reads.Go(func() { read(i, data) })
		}
	}
	reads.Wait()
	return errs
}

// mark tells the book which bytes are missing, and asks the other keepers for them.
func (a *account) mark(missing func(rules.Place) bool) error {
	_, err := a.use(secondHand, func(b *rules.Book) {
		var lost, found bool
		b.Move(func(p rules.Place) rules.Place {
			now := missing(p)
			lost, found, p.Missed = lost || now && !p.Missed, found || !now && p.Missed, now
			return p
		})
		if lost {
			a.depot.log.Warn("the depot has lost some of what it held: unless its disk or bucket gives that back, keepers and members must send it again", "circle", a.id.String())
			a.lose()
		} else if found && !b.Damaged() {
			a.depot.log.Info("the depot has found all that it missed", "circle", a.id.String())
		}
	})
	return err
}

// seek reads some of the circle's places, as fill does.
func (a *account) seek(ctx context.Context, wanted func(rules.Place) bool, absent map[uint64]bool) error {
	places, err := a.places(wanted)
	if err != nil {
		return err
	}
	var s scratch
	for step := range slices.Chunk(places, framesAtOnce) {
		outs := make([]rules.Output, len(step))
		for i, place := range step {
			outs[i].Place = place
		}
		if err := errors.Join(a.fill(ctx, outs, &s, absent), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// lookAgain reads all that has been missed, and notes the circles for which the store has answered.
func (t *tidier) lookAgain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, choreEvery)
	defer cancel()
	t.sought = map[*account]bool{}
	absent := map[uint64]bool{}
	for _, a := range t.accounts() {
		if !a.damaged.Load() {
			continue
		} else if err := a.seek(ctx, func(p rules.Place) bool { return p.Missed }, absent); err != nil {
			return err
		}
		t.sought[a] = true
	}
	return nil
}
