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
	// A scrub takes about scrubTime, unless that is under leastScrubRate bytes a second. At most one begins in
	// scrubEvery. It reads the store, which may charge for that, only once in scrubTime.
	scrubTime      = 7 * 24 * time.Hour
	leastScrubRate = 1 << 20
	scrubEvery     = 24 * time.Hour
	// scrubFile has the id of the last circle that an unfinished scrub has read.
	scrubFile = "scrubbed"
	// storeScrubFile has the time at which the last scrub of the store began, once that has ended.
	storeScrubFile = "store-scrubbed"
)

// keepScrubbing reads all that is held, slowly, so that damage is found while another keeper can mend it.
func (d *Depot) keepScrubbing(ctx context.Context) {
	for pause := choreEvery; pace.Sleep(ctx, pause); {
		began, all := time.Now(), d.storeIsDue()
		whole := d.scrub(ctx, all)
		if pause = scrubEvery - time.Since(began); !whole {
			pause = roundEvery
		} else if all && d.options.Store != nil {
			_ = disk.WriteFile(d.fsys, storeScrubFile, []byte(began.UTC().Format(time.RFC3339))) // Without it, the store is read again.
		}
	}
}

func (d *Depot) storeIsDue() bool {
	text, _ := disk.ReadFile(d.fsys, storeScrubFile) // What cannot be read counts as long ago.
	last, _ := time.Parse(time.RFC3339, string(text))
	return d.options.Store == nil || time.Since(last).Abs() >= scrubTime
}

// scrub reads all, going on from where an earlier run stopped, or else only the home. It reports whether nothing has failed.
func (d *Depot) scrub(ctx context.Context, all bool) (whole bool) {
	var after []byte
	if all {
		after, _ = disk.ReadFile(d.fsys, scrubFile) // Without it, some circles are read again.
	}
	accounts := slices.DeleteFunc(d.accounts(), func(a *account) bool { return !a.laden.Load() || bytes.Compare(a.id[:], after) <= 0 })
	slices.SortFunc(accounts, func(x, y *account) int { return circle.Compare(x.id, y.id) })
	whole, noted := true, time.Now()
	for _, a := range accounts {
		rate := max(float64(d.packs.Usage().Live)/scrubTime.Seconds(), leastScrubRate)
		if err := a.seekAt(ctx, rate, func(p rules.Place) bool { return all || d.packs.AtHome(p) }, map[uint64]bool{}); ctx.Err() != nil {
			return false
		} else if err != nil {
			d.complain("check its packs", err)
			whole = false
			pace.Sleep(ctx, failurePause)
		} else if all && time.Since(noted) >= choreEvery {
			after, noted = a.id[:], time.Now()
			_ = disk.WriteFile(d.fsys, scrubFile, after) // A full disk must not stop it.
		}
	}
	return (after == nil || disk.Discard(d.fsys, scrubFile) == nil) && whole
}
