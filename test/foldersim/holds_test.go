package foldersim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

// The other schedules have too few files for any command to hold the lock for long. Here one
// that took a single hold would pass the limit, which every world enforces.
func TestLongCommandsTakeShortSteps(t *testing.T) {
	t.Parallel()
	const count = replica.MaxHoldRows + 100
	bubble.Test(t, func(t *testing.T) {
		w := newWorldOf(t, 1, 2, func(_ int, cfg *replica.Config) { cfg.CheckpointAfter = count })
		s := &schedule{world: w, ctx: t.Context()}
		defer s.end()
		s.settle()
		a, b := s.devices[0], s.devices[1]
		// The other device takes in each command's versions, and must then list so many files.
		do := func(what string, want int, command func() (files.Result, error)) {
			s.note("%s", what)
			s.check(s.call(func() error { _, err := command(); return err }, s.step))
			s.settle()
			s.check(s.call(func() error {
				entries, err := b.files.List(s.ctx, "")
				if len(entries) > 0 {
					entries, err = b.files.List(s.ctx, "tree")
				}
				if err == nil && len(entries) != want {
					err = fmt.Errorf("%d files are listed, and not %d", len(entries), want)
				}
				return err
			}, s.step))
		}
		do("import", count, func() (files.Result, error) {
			return a.files.Import(s.ctx, func(yield func(files.Item, error) bool) {
				for i := 0; i < count && yield(files.Item{Path: fmt.Sprint("tree/", i), Kind: folder.File, Body: strings.NewReader("")}, nil); i++ {
				}
			})
		})
		do("rm -r", 0, func() (files.Result, error) { return a.files.Remove(s.ctx, "tree", true) })
		do("restore", count, func() (files.Result, error) { return a.files.History().Restore(s.ctx, "tree", "") })
		do("rm -r elsewhere", 0, func() (files.Result, error) { return b.files.Remove(s.ctx, "tree", true) })
		do("undo", count, func() (files.Result, error) {
			return a.files.History().Undo(s.ctx, files.Undo{Device: b.shared.Self(), Since: time.Time{}})
		})
		do("purge", count, func() (files.Result, error) {
			_, err := a.files.History().Purge(s.ctx, "tree")
			return files.Result{}, err
		})
		s.note("history expires")
		time.Sleep(2 * folder.DefaultAge)
		s.settle()
	})
}
