package drafts

import (
	"context"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// A mount saves what an unfinished file has so far beside its name. The file that the draft makes takes the place of that half.

// halfOf returns the half of the file at a site, if nobody has changed it and the draft has all that it has.
// It may be what an earlier start has made of the draft.
func (d *leftover) halfOf(ctx context.Context, at site) (half site, ok bool) {
	half = site{dir: at.dir, name: files.MarkedName(at.name, "unfinished", time.Unix(d.state.Begun, 0), false)}
	half.now, _ = half.dir.Stat(ctx, half.name) // It may have none.
	e := &half.now
	// A device that has joined again, or has begun a new circle, saved it under an id that is no member's now.
	own := d.folder.WroteHere(e) || !d.folder.Replica().Log().Live(e.Author)
	return half, !d.pastDamage && e.Kind == folder.File && (e.IsPart() || e.MTime == d.state.MTime && e.Size() == d.state.Size) && !e.Ignored && e.MTime <= d.state.MTime && own
}

// dropHalf is for a file that was saved just before the device stopped.
func (d *leftover) dropHalf(ctx context.Context, at site) {
	if half, ok := d.halfOf(ctx, at); ok {
		_, _ = half.dir.Unlink(ctx, half.name, func() {}) // Otherwise it is a spare file.
	}
}
