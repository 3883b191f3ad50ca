package transfer

import (
	"context"
	"io"

	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// loadAlone is load for a file that is given without those beside it. So a database has its old log folded in.
func (s Source) loadAlone(ctx context.Context, e files.Entry) (*Item, error) {
	if !sqlite.MayBeDatabase(e.Size()) {
		return s.load(ctx, e, "."), nil
	}
	whole, err := s.Folder.OpenUnfolded(ctx, e.Path, e.Size())
	if err != nil {
		return nil, err
	} else if whole == nil {
		if e, err = s.Folder.Stat(ctx, e.Path); err != nil { // Its log may just have been folded.
			return nil, err
		}
		return s.load(ctx, e, "."), nil
	}
	defer whole.Close()
	it := s.describe(e, ".")
	it.Size, it.Version = whole.Size(), whole.ID()
	it.WriteData = func(w io.Writer) (int64, error) {
		whole, err := s.Folder.ReopenUnfolded(ctx, e.Path, it.Version)
		if err != nil {
			return 0, err
		}
		defer whole.Close()
		return io.Copy(w, whole)
	}
	return it, nil
}

// checkOldLog fails if a file is a database whose old log cannot be given beside it.
func (s Source) checkOldLog(ctx context.Context, e files.Entry) error {
	whole, err := s.Folder.OpenUnfolded(ctx, e.Path, e.Size())
	if whole == nil {
		return err
	}
	return whole.Close()
}
