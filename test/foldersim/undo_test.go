package foldersim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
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

// Each device is asked in turn, so most of what it restores was written and deleted by others.
func TestRestoreGivesAStateThatExistedAndDoesWhatItListed(t *testing.T) {
	for seed := range uint64(8) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorldOf(t, seed, 3, func(int, *replica.Config) {})
			s := &marking{schedule: &schedule{world: w, ctx: t.Context()}}
			defer s.end()
			s.settle()
			rng := rand.New(rand.NewPCG(seed, 0))
			do := func(change func() (files.Result, error)) (res files.Result) {
				s.check(s.call(func() (err error) {
					res, err = change()
					return err
				}, s.step))
				s.rest()
				return res
			}
			state := func() (all []string) {
				entries, err := s.list(w.devices[rng.IntN(3)])
				s.check(err)
				for _, e := range entries {
					all = append(all, fmt.Sprintf("%s %x", e.Path, e.Content.Sum))
				}
				return slices.Sorted(slices.Values(all))
			}
			var times []time.Time
			var states [][]string
			for round := range 6 {
				d, path := w.devices[rng.IntN(3)], fmt.Sprintf("d/%d/%d", rng.IntN(2), rng.IntN(2))
				s.put(d, path, fmt.Sprint(round), true)
				s.put(d, "d/lock", "held", true)
				do(func() (files.Result, error) { return d.files.Remove(s.ctx, "d/lock", false) })
				if rng.IntN(2) == 0 {
					do(func() (files.Result, error) { return d.files.Rename(s.ctx, path, "d/moved", files.RenameOptions{}) })
				}
				time.Sleep(time.Second) // of the bubble's clock
				times, states = append(times, time.Now()), append(states, state())
				time.Sleep(time.Second)
			}
			do(func() (files.Result, error) { return w.devices[0].files.Remove(s.ctx, "d", true) })
			times[5] = time.Time{} // as it last was
			for _, i := range append([]int{5}, rng.Perm(5)...) {
				history := w.devices[i%3].files.History()
				var listed []folder.Undone
				res := do(func() (_ files.Result, err error) {
					if listed, err = history.PlanRestore(s.ctx, "d", "", times[i]); err != nil {
						return files.Result{}, err
					} else if times[i].IsZero() {
						return history.Restore(s.ctx, "d", "")
					}
					return history.RestoreAt(s.ctx, "d", times[i])
				})
				if got := state(); !slices.Equal(got, states[i]) || !slices.Equal(listed, res.Undone) {
					t.Fatalf("seed %d, state %d: it listed %v, did %v, and gave %q, want %q", seed, i, listed, res.Undone, got, states[i])
				}
			}
		})
	}
}

// Ransomware writes a new file, and then deletes the old one. That deletion waits while the new one is half sent.
func TestUndoCoversADeletionThatItLetsTakeEffect(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorldOf(t, 1, 2, func(int, *replica.Config) {})
		s := &marking{schedule: &schedule{world: w, ctx: t.Context()}}
		defer s.end()
		owner, thief := w.devices[0], w.devices[1]
		s.settle()
		s.put(owner, "film", "mine", true)
		s.rest()
		undo := files.Undo{Device: thief.shared.Self(), Since: time.Now()}
		w.isolate(thief)
		program, locked := thief.files.ForPrograms().By(1), bytes.NewReader(s.noise(8<<20))
		s.do(func() (files.Result, error) { return program.Put(s.ctx, "locked", locked, files.PutOptions{}) })
		s.do(func() (files.Result, error) { return program.Remove(s.ctx, "film", false) })
		s.pass(time.Minute)
		w.connectAll()
		for steps := 0; len(owner.shared.WaitingFrom(undo.Device)) == 0 || !lists(owner, "locked"); steps++ {
			if s.step(); steps > 10000 {
				t.Fatal("the deletion never waits behind a listed file")
			}
		}

		var res files.Result
		s.check(s.call(func() (err error) {
			res, err = owner.files.History().Undo(s.ctx, undo)
			return err
		}, func() { s.doJob(owner) }))
		s.rest()
		want := []folder.Undone{{Path: "film", Action: folder.Restored}, {Path: "locked", Action: folder.Removed}}
		if !slices.Equal(res.Undone, want) || !lists(owner, "film") || lists(owner, "locked") {
			t.Errorf("it lists %v, and the file is back: %v", res.Undone, lists(owner, "film"))
		}
	})
}

func lists(d *device, path string) (found bool) {
	_ = d.shared.View(func(t *folder.Tree) { // One that has stopped lists nothing.
		_, err := t.Lookup(path)
		found = err == nil
	})
	return found
}

func TestARestoreOrAnUndoThatIsTriedAgainWaitsForTheFirstTry(t *testing.T) {
	for _, undoes := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s := &marking{schedule: &schedule{world: newWorldOf(t, 1, 2, withHistory), ctx: t.Context()}}
			defer s.end()
			owner, thief := s.devices[0], s.devices[1]
			s.settle()
			s.put(owner, "d/f", "good", true)
			s.rest()
			since := time.Now()
			s.rest()
			s.put(thief, "d/f", "spoilt", true)
			s.rest()
			s.isolate(owner)
			for try := range 2 {
				err := s.call(func() error {
					act := func() (files.Result, error) { return owner.files.History().RestoreAt(s.ctx, "d", since) }
					if undoes {
						act = func() (files.Result, error) {
							return owner.files.History().Undo(s.ctx, files.Undo{Device: thief.shared.Self(), Since: since})
						}
					}
					res, err := act()
					if err == nil {
						_, err = owner.files.Wait(s.ctx, res, replica.Synced, 5*time.Second)
					}
					return err
				}, s.step)
				if err == nil {
					t.Errorf("try %d is called synced on a device that is alone; an undo: %v", try, undoes)
				}
			}
		})
	}
}
