package files

import (
	"context"
	"maps"
	"syscall"

	"lockbox/internal/rules/content"
)

// Retie says that the write-ahead log at a path is for db. It does nothing unless that has the content log, and is tied to another.
func (f *Folder) Retie(ctx context.Context, at string, log, db content.Ref) (Result, error) {
	e, _ := f.Stat(ctx, at) // With none, there is no tie.
	if tied, ok := tiedTo(&e); !ok || tied == db.Sum || e.Content.Sum != log.Sum {
		return Result{}, nil
	}
	xattrs := map[string][]byte{}
	maps.Copy(xattrs, e.Xattrs())
	xattrs[TieAttr] = Tie(log, db)
	return f.If(at, func(still *Entry) error {
		if still == nil || still.Dot != e.Dot {
			return syscall.EAGAIN
		}
		return nil
	}).SetAttrs(ctx, at, Attrs{Xattrs: xattrs})
}
