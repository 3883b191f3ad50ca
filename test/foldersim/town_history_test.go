package foldersim

import (
	"context"
	"path"
	"slices"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// A snapshot is what all devices had at a time.
type snapshot struct {
	at    time.Time
	sides sides
}

func (s *townSchedule) snapshot() snapshot {
	s.level()
	s.run(time.Second)
	defer s.run(time.Second)
	now := snapshot{time.Now(), s.list(s.devices[0]).sides()}
	s.note("at %s all have %q", now.at.Format(time.TimeOnly), now.sides)
	return now
}

// restore takes a snapshot, and goes back to an earlier one.
func (s *townSchedule) restore(d *device) {
	now := s.snapshot()
	if s.snapshots != nil {
		s.restoreTo(d, pick(s.schedule, s.snapshots...))
	}
	s.snapshots = append(s.snapshots, now)
}

func (s *townSchedule) restoreTo(d *device, then snapshot) {
	s.note("%s restores to %s", d.name, then.at.Format(time.TimeOnly))
	s.goBack(d, then.sides, func(ctx context.Context) (files.Result, error) { return d.files.History().RestoreAt(ctx, "", then.at) })
}

// undo has a thief work, and another device take that back.
func (s *townSchedule) undo(thief *device) {
	then := s.snapshot()
	for range 1 + s.IntN(3) {
		s.work(thief)
	}
	s.level()
	s.undoSince(s.devices[(slices.Index(s.devices, thief)+1)%len(s.devices)], thief, then)
}

func (s *townSchedule) undoSince(d, thief *device, then snapshot) {
	s.note("%s undoes %s", d.name, thief.name)
	s.goBack(d, then.sides, func(ctx context.Context) (files.Result, error) {
		return d.files.History().Undo(ctx, files.Undo{Device: thief.shared.Self(), Since: then.at})
	})
}

// goBack makes a call that must leave the sides wanted, unless it says otherwise. It adds no state to the oracle.
func (s *townSchedule) goBack(d *device, want sides, call func(context.Context) (files.Result, error)) {
	var res files.Result
	before := s.list(d).sides()
	err := s.await(func(ctx context.Context) (err error) {
		if res, err = call(ctx); err == nil {
			_, err = d.files.Wait(ctx, res, replica.Saved, 0)
		}
		return err
	})
	s.note("that does %v: %v", res.Undone, err)
	clear(s.saved)
	s.deposited = nil
	s.level()
	got := s.list(d).sides()
	if err == nil && !slices.ContainsFunc(res.Undone, func(step folder.Undone) bool {
		return step.Action != folder.Restored && step.Action != folder.Removed
	}) {
		if !slices.Equal(got.placed(), want.placed()) {
			s.fail("astray: %s has %q, want %q", d.name, got, want)
		}
	} else if s.history == "full" && !s.cache && !s.checkpoints {
		s.fail("refused: %v %v", res.Undone, err)
	}
	for top, state := range got {
		if !slices.Contains(want.states(), state) && !slices.Contains(before.states(), state) {
			s.fail("halfway: %s is neither as it was nor as it is wanted:%s", top, state)
		}
	}
	s.saved[d] = got.states()
}

// placed describes each side with its path, whatever a conflict copy is called. Two alike count as one.
func (s sides) placed() (all []string) {
	for top, state := range s {
		named := path.Join(path.Dir(top), plainName(path.Base(top)))
		if rival, ok := s[named]; !ok || rival != state {
			named += " (a copy)"
		}
		all = append(all, named+state)
	}
	slices.Sort(all)
	return slices.Compact(all)
}
