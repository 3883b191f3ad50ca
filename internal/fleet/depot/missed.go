package depot

// Only a read says that bytes are missing, and a later read takes that back. The book keeps their place
// meanwhile, and their pack stays, so no answer of a disk or a bucket can destroy what that still has.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/internal/fleet/depot/packs"
	rules "lockbox/internal/rules/depot"
)

var errUnread = errors.New("read a pack")

// fill reads the frames' bytes, and tells the book of those that are missing or are back.
// It does not ask for the packs that are absent, and adds to those. After an errUnread, the other frames are filled.
func (a *account) fill(ctx context.Context, outs []rules.Output, r *packs.Reader, s *scratch, absent map[uint64]bool) error {
	reads := make([]packs.Read, len(outs))
	var due []*packs.Read
	s.data = s.data[:0]
	for i, o := range outs {
		reads[i] = packs.Read{Place: o.Place, Data: s.take(int(o.Place.Size))}
		if absent[o.Place.Pack] {
			reads[i].Err = blob.ErrLost
		} else if o.Place != (rules.Place{}) {
			due = append(due, &reads[i])
		}
	}
	r.Read(ctx, a.depot.packs, due)
	changed, gone := map[rules.Place]bool{}, map[uint64]bool{}
	var failure error
	for i, read := range reads {
		switch {
		case read.Place == rules.Place{}:
		case read.Err == nil:
			outs[i].Fill(read.Data)
		case errors.Is(read.Err, blob.ErrLost):
			absent[read.Place.Pack], gone[read.Place.Pack] = true, true
		case !errors.Is(read.Err, packs.ErrDamaged):
			failure = fmt.Errorf("%w: %w", errUnread, read.Err)
			continue
		}
		if read.Place.Missed != (read.Err != nil) {
			changed[read.Place] = true
		}
	}
	if len(changed) == 0 {
		return failure
	} else if len(gone) > 0 {
		a.depot.losses.Store(true)
	}
	return cmp.Or(a.mark(func(p rules.Place) bool { return gone[p.Pack] || p.Missed != changed[p] }), failure)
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
	return a.seekAt(ctx, math.Inf(1), wanted, absent)
}

// seekAt is seek at so many bytes a second.
func (a *account) seekAt(ctx context.Context, rate float64, wanted func(rules.Place) bool, absent map[uint64]bool) error {
	places, err := a.places(wanted)
	if err != nil {
		return err
	}
	var s scratch
	var r packs.Reader
	for step := range slices.Chunk(places, framesAtOnce) {
		outs, end := make([]rules.Output, len(step)), time.Now()
		for i, place := range step {
			outs[i].Place, end = place, end.Add(time.Duration(float64(place.Size)/rate*float64(time.Second)))
		}
		if err := a.fill(ctx, outs, &r, &s, absent); err != nil || !pace.Sleep(ctx, time.Until(end)) {
			return errors.Join(err, ctx.Err())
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
