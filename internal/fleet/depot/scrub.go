package depot

import (
	"bytes"
	"context"
	"slices"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	rules "lockbox/internal/rules/depot"
)

const (
	// A scrub takes about scrubTime, unless that is under leastScrubRate bytes a second. At most one begins in scrubEvery.
	scrubTime      = 7 * 24 * time.Hour
	leastScrubRate = 1 << 20
	scrubEvery     = 24 * time.Hour
	// scrubFile has the id of the last circle that an unfinished scrub has read.
	scrubFile = "scrubbed"
)

// keepScrubbing reads all that is held, slowly, so that damage is found while another keeper can mend it.
func (d *Depot) keepScrubbing(ctx context.Context) {
	for pause := choreEvery; pace.Sleep(ctx, pause); {
		began := time.Now()
		whole := d.scrub(ctx)
		if pause = scrubEvery - time.Since(began); !whole {
			pause = roundEvery
		}
	}
}

// scrub goes on from where an earlier run stopped, and reports whether the store let it read everything.
func (d *Depot) scrub(ctx context.Context) (whole bool) {
	after, _ := disk.ReadFile(d.fsys, scrubFile) // Without it, some circles are read again.
	accounts := slices.DeleteFunc(d.accounts(), func(a *account) bool { return !a.laden.Load() || bytes.Compare(a.id[:], after) <= 0 })
	slices.SortFunc(accounts, func(x, y *account) int { return circle.Compare(x.id, y.id) })
	whole, noted := true, time.Now()
	for _, a := range accounts {
		if err := a.scrub(ctx); ctx.Err() != nil {
			return false
		} else if err != nil {
			d.complain("check its packs", err)
			whole = false
			pace.Sleep(ctx, failurePause)
		} else if time.Since(noted) >= choreEvery {
			after, noted = a.id[:], time.Now()
			_ = disk.WriteFile(d.fsys, scrubFile, after) // A full disk must not stop it.
		}
	}
	return (after == nil || disk.Discard(d.fsys, scrubFile) == nil) && whole
}

func (a *account) scrub(ctx context.Context) error {
	places, err := a.places(func(rules.Place) bool { return true })
	rate := max(float64(a.depot.packs.Usage().Live)/scrubTime.Seconds(), leastScrubRate)
	var s scratch
	absent := map[uint64]bool{}
	for step := range slices.Chunk(places, readsAtOnce) {
		if err != nil || ctx.Err() != nil {
			break
		}
		outs, end := make([]rules.Output, len(step)), time.Now()
		for i, place := range step {
			outs[i].Place, end = place, end.Add(time.Duration(float64(place.Size)/rate*float64(time.Second)))
		}
		err = a.fill(ctx, outs, &s, absent)
		pace.Sleep(ctx, time.Until(end))
	}
	return err
}
