package foldersim

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

func TestUndoThatIsRepeatedOnACacheWritesEachFileOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorldOf(t, 1, 3, func(i int, cfg *replica.Config) {
			if i == 2 {
				cfg.CacheSize = 1
			}
		})
		s := &marking{schedule: &schedule{world: w, ctx: t.Context()}}
		defer s.end()
		owner, thief, cache := w.devices[0], w.devices[1], w.devices[2]
		s.settle()
		s.put(owner, "f", string(s.noise(markedSize)), true)
		s.rest()
		since := time.Now()
		s.put(thief, "f", "ransom", true)
		s.rest()

		var res files.Result
		for range 3 { // No frame moves meanwhile, so the content cannot come.
			s.check(s.call(func() (err error) {
				res, err = cache.files.History().Undo(s.ctx, files.Undo{Device: thief.shared.Self(), Since: since})
				return err
			}, func() { s.doJob(cache) }))
			if !slices.Equal(res.Undone, []folder.Undone{{Path: "f", Action: folder.Restored}}) {
				t.Fatalf("the undo reports %v", res.Undone)
			}
		}
		if n := cache.shared.WaitingFrom(cache.shared.Self()).Len(); n != 1 {
			t.Errorf("the undos have written %d versions", n)
		}
		s.check(s.call(func() error {
			_, err := cache.files.Wait(s.ctx, res, replica.Synced, 0)
			return err
		}, s.step))
		if entries, err := s.list(cache); err != nil || len(entries) != 1 || entries[0].Size() != markedSize {
			t.Errorf("the last undo is called synced, and the folder has %v, %v", entries, err)
		}
	})
}
