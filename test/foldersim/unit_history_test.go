package foldersim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/unit"
	"lockbox/internal/shell/files"
)

// A past runs restores and undos on a unit. Only programs add to the states that devices may show.
type past struct{ *unitSchedule }

func pastScene(t *testing.T, seeds uint64, configure func(int, *replica.Config), fn func(s past, a, b, c *device)) {
	unitScene(t, seeds, configure, func(s *unitSchedule, a, b, c *device) { fn(past{s}, a, b, c) })
}

// watch is a step, after which each unit must be in a state that a program has left.
func (s past) watch() {
	before := time.Now()
	if s.step(); !time.Now().Equal(before) {
		return
	}
	for _, d := range s.devices {
		for name, state := range s.states(d) {
			if _, had := s.next[state]; !had {
				s.fail("on %s, %s is in a state that no program has left:%s", d.name, name, state)
			}
		}
	}
}

func (s past) meet() {
	s.connectAll()
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
		s.watch()
	}
}

// moment returns a time at which all devices are level, and their units.
func (s past) moment() (time.Time, map[string]string) {
	s.meet()
	defer time.Sleep(time.Second) // of the bubble's clock
	s.note("a moment: %q", s.states(s.devices[0]))
	return time.Now(), s.states(s.devices[0])
}

func (s past) program(d *device, call func(*files.Folder) (files.Result, error)) {
	s.check(s.call(func() error {
		_, err := call(d.files)
		return err
	}, func() { s.doJob(d) }))
	s.note("%s leaves %q", d.name, s.states(d))
	for _, state := range s.states(d) {
		s.next[state] = nil
	}
}

func (s past) save(d *device, name string) {
	s.program(d, func(f *files.Folder) (files.Result, error) {
		return f.Put(s.ctx, name, strings.NewReader(string(s.noise(8))), files.PutOptions{})
	})
}

func (s past) remove(d *device, name string) {
	s.program(d, func(f *files.Folder) (files.Result, error) { return f.Remove(s.ctx, name, true) })
}

// replace puts the unit in a new directory, since a file takes the place of a directory or the reverse.
func (s past) replace(d *device) {
	name := unitName + "/x"
	if !strings.Contains(s.states(d)[unitName], " x:00000000(") {
		name += "/y"
	}
	s.program(d, func(f *files.Folder) (files.Result, error) {
		return f.Import(s.ctx, func(yield func(files.Item, error) bool) {
			_ = yield(files.Item{Path: unitName, Kind: folder.Dir, Unit: &files.WholeUnit{Kind: unit.Named(unitName)}}, nil) &&
				yield(files.Item{Path: name, Kind: folder.File, Body: strings.NewReader(string(s.noise(8)))}, nil)
		})
	})
}

// putMany puts so many empty files in the unit's place that they get a new directory.
func (s past) putMany(d *device, choice files.Choice) {
	whole := &files.WholeUnit{Kind: unit.Named(unitName), Choose: func(_, _ map[string]*files.Entry) files.Choice { return choice }}
	s.program(d, func(f *files.Folder) (files.Result, error) {
		return f.Import(s.ctx, func(yield func(files.Item, error) bool) {
			more := yield(files.Item{Path: unitName, Kind: folder.Dir, Unit: whole}, nil)
			for i := 0; i < 260 && more; i++ {
				more = yield(files.Item{Path: fmt.Sprint(unitName, "/", i), Kind: folder.File}, nil)
			}
		})
	})
	s.connectAll()
	s.pass(20 * time.Second)
}

func (s past) busyWith(d *device) {
	for range 1 + s.IntN(3) {
		switch name := unitName + "/" + unitFiles[s.IntN(3)]; {
		case s.IntN(4) == 0:
			s.replace(d)
		case s.IntN(3) == 0 && lists(d, name) && strings.Count(s.states(d)[unitName], ":") > 1:
			s.remove(d, name)
		default:
			s.save(d, name)
		}
	}
}

func (s past) conflict(first, second *device) {
	s.isolate(first)
	s.save(first, unitName+"/a")
	time.Sleep(time.Second)
	s.save(second, unitName+"/b")
	s.meet()
}

// goBack makes a change that must do what it has listed, and returns why it is incomplete, if it is.
func (s past) goBack(plan func() ([]folder.Undone, error), act func() (files.Result, error)) (obstacle folder.Action) {
	var listed []folder.Undone
	var res files.Result
	s.check(s.call(func() (err error) {
		if listed, err = plan(); err == nil {
			res, err = act()
		}
		return err
	}, s.watch))
	s.note("going back does %v", res.Undone)
	if s.meet(); !slices.Equal(listed, res.Undone) {
		s.fail("it listed %v", listed)
	}
	for _, step := range listed {
		if step.Action != folder.Restored && step.Action != folder.Removed {
			obstacle = step.Action
		}
	}
	return obstacle
}

func (s past) restore(d *device, at time.Time) folder.Action {
	h := d.files.History()
	return s.goBack(func() ([]folder.Undone, error) { return h.PlanRestore(s.ctx, "", "", at) },
		func() (files.Result, error) { return h.RestoreAt(s.ctx, "", at) })
}

func (s past) undo(d, thief *device, since time.Time) folder.Action {
	h, u := d.files.History(), files.Undo{Device: thief.shared.Self(), Since: since}
	return s.goBack(func() ([]folder.Undone, error) {
		listed, removes, err := h.PlanUndo(s.ctx, u)
		u.Approved = &removes
		return listed, err
	}, func() (files.Result, error) { return h.Undo(s.ctx, u) })
}

// want lets conflict copies have other names.
func (s past) want(want map[string]string) {
	s.t.Helper()
	for _, d := range s.devices {
		got := s.states(d)
		if got[unitName] != want[unitName] || !slices.Equal(slices.Sorted(maps.Values(got)), slices.Sorted(maps.Values(want))) {
			s.fail("%s has %q, want %q", d.name, got, want)
		}
	}
}

func (s past) wantOutcome(got, want folder.Action) {
	if s.t.Helper(); got != want {
		s.fail("it ends with %q, want %q", got, want)
	}
}

func TestRestoreGivesAUnitTheSidesThatItHadOrLeavesItAlone(t *testing.T) {
	for name, configure := range map[string]func(int, *replica.Config){
		"history":     withHistory,
		"little room": func(_ int, cfg *replica.Config) { cfg.Retention.Bytes = 4 << 10 },
		"checkpoints": func(_ int, cfg *replica.Config) { cfg.Retention.Bytes, cfg.CheckpointAfter = 4<<10, 4 },
	} {
		t.Run(name, func(t *testing.T) {
			pastScene(t, *seeds/4, configure, func(s past, a, b, c *device) {
				var times []time.Time
				var states []map[string]string
				for range 10 {
					at, now := s.moment()
					times, states = append(times, at), append(states, now)
					d := s.Perm(3)
					switch dice, i := s.IntN(8), s.IntN(len(times)); {
					case dice < 3:
						s.busyWith(s.devices[d[0]])
					case dice == 3:
						s.conflict(s.devices[d[0]], s.devices[d[1]])
					case dice == 4 && len(now) > 1:
						s.remove(s.devices[d[0]], slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(now)), func(n string) bool { return n == unitName })))
					case s.restore(s.devices[d[0]], times[i]) == "":
						s.want(states[i])
					case name == "history":
						s.fail("it cannot go back to moment %d", i)
					default:
						s.want(now)
					}
				}
			})
		})
	}
}

// Nothing is left of the file under any name, so only what deleted it tells that it is missing.
func TestRestoreLeavesAUnitAloneIfADeletedFileHasLeftHistory(t *testing.T) {
	pastScene(t, 1, withHistory, func(s past, a, _, _ *device) {
		s.save(a, unitName+"/pack")
		then, _ := s.moment()
		s.save(a, unitName+"/new")
		s.remove(a, unitName+"/pack")
		s.program(a, func(f *files.Folder) (files.Result, error) {
			return f.Rename(s.ctx, unitName, "moved.app", files.RenameOptions{})
		})
		_, now := s.moment()
		s.check(s.call(func() error {
			_, err := a.files.History().Purge(s.ctx, "moved.app/pack")
			return err
		}, s.step))
		s.wantOutcome(s.restore(a, then), folder.Beyond)
		s.want(now)
	})
}

func TestUndoTakesAUnitBackWhole(t *testing.T) {
	pastScene(t, *seeds/2, withHistory, func(s past, owner, thief, other *device) {
		s.busyWith(s.devices[s.IntN(3)])
		if s.meet(); s.IntN(2) == 0 {
			s.conflict(owner, other)
		}
		since, want := s.moment()
		apart := s.IntN(3)
		if apart > 0 {
			s.isolate(thief)
		}
		for turn := range 3 {
			if time.Sleep(time.Second); apart > 0 && turn == 2*(apart-1) {
				s.save(owner, unitName+"/own")
				want = s.states(owner)
			} else if turn == 1 {
				s.busyWith(thief)
			}
		}
		if apart == 0 && s.IntN(2) == 0 {
			s.remove(thief, unitName)
		}
		s.meet()
		for _, d := range []*device{owner, other} {
			s.wantOutcome(s.undo(d, thief, since), "")
			s.want(want)
			s.save(owner, unitName+"/later")
			_, want = s.moment()
		}
	})
}

func TestWorkAfterChangesThatCancelOutRestsOnNone(t *testing.T) {
	for _, undoesFirst := range []bool{true, false} {
		pastScene(t, 1, withHistory, func(s past, owner, thief, _ *device) {
			since, _ := s.moment()
			s.save(thief, unitName+"/new")
			s.remove(thief, unitName+"/new")
			if s.meet(); undoesFirst {
				s.wantOutcome(s.undo(owner, thief, since), "")
			}
			s.save(owner, unitName+"/later")
			_, want := s.moment()
			s.wantOutcome(s.undo(owner, thief, since), "")
			s.want(want)
			s.save(thief, unitName+"/later")
			s.meet()
			s.wantOutcome(s.undo(owner, thief, since), "")
			s.want(want)
		})
	}
}

func TestUndoKeepsWhatAnotherDeviceHasBuiltOnBesideTheUnit(t *testing.T) {
	for name, then := range map[string]func(s past, thief *device){
		"that is the last change": func(past, *device) {},
		"the thief goes on":       func(s past, thief *device) { s.save(thief, unitName+"/ransom") },
		"the thief deletes it":    func(s past, thief *device) { s.remove(thief, unitName) },
	} {
		t.Run(name, func(t *testing.T) {
			pastScene(t, 1, withHistory, func(s past, owner, thief, second *device) {
				since, want := s.moment()
				s.save(thief, unitName+"/object")
				s.meet()
				s.save(second, unitName+"/branch")
				_, both := s.moment()
				then(s, thief)
				s.meet()
				want["the copy"] = both[unitName]
				for _, d := range []*device{owner, second} { // The second finds nothing to do.
					s.wantOutcome(s.undo(d, thief, since), "")
					s.want(want)
				}
				s.save(second, unitName+"/later")
				_, want = s.moment()
				s.wantOutcome(s.undo(owner, thief, since), "")
				s.want(want)
			})
		})
	}
}

// An undo repeats by itself, with nothing approved.
func TestUndoSetsAsideNoWorkThatItHasNotListed(t *testing.T) {
	pastScene(t, 1, withHistory, func(s past, owner, thief, second *device) {
		since, first := s.moment()
		s.save(thief, unitName+"/a")
		s.meet()
		s.save(second, unitName+"/a")
		_, both := s.moment()
		h, u := owner.files.History(), files.Undo{Device: thief.shared.Self(), Since: since, Approved: new(causal.Set)}
		s.goBack(func() ([]folder.Undone, error) { return []folder.Undone{{Path: unitName, Action: folder.BuiltOn}}, nil },
			func() (files.Result, error) { return h.Undo(s.ctx, u) })
		s.want(both)
		s.remove(thief, unitName)
		s.meet()
		s.do(func() (files.Result, error) { return h.Undo(s.ctx, u) })
		s.meet()
		s.want(both)
		s.wantOutcome(s.undo(owner, second, since), "")
		s.want(first)
	})
}

func TestUndoDeletesNothingFromAUnitUnlessAllIsApproved(t *testing.T) {
	pastScene(t, 1, withHistory, func(s past, owner, thief, _ *device) {
		since, _ := s.moment()
		s.save(thief, unitName+"/a")
		s.save(thief, unitName+"/new")
		_, now := s.moment()
		h, u := owner.files.History(), files.Undo{Device: thief.shared.Self(), Since: since, Approved: new(causal.Set)}
		s.goBack(func() ([]folder.Undone, error) {
			return []folder.Undone{{Path: unitName, Action: folder.Unapproved}}, nil
		},
			func() (files.Result, error) { return h.Undo(s.ctx, u) })
		s.want(now)
	})
}

func TestUndoBringsBackAUnitThatWasKnownByItsMarker(t *testing.T) {
	pastScene(t, 2, withHistory, func(s past, owner, thief, _ *device) {
		s.next[""] = nil
		names := []string{unit.MarkerName, "1", "2", "3"}
		for _, name := range names {
			s.save(owner, "thesis/"+name)
		}
		since, want := s.moment()
		for _, i := range s.Perm(len(names)) {
			s.remove(thief, fmt.Sprint("thesis/", names[i]))
		}
		s.remove(thief, "thesis")
		s.meet()
		s.wantOutcome(s.undo(owner, thief, since), "")
		s.want(want)
	})
}

func TestASideThatWasDroppedComesBackAsACopy(t *testing.T) {
	pastScene(t, 2, withHistory, func(s past, a, b, _ *device) {
		s.conflict(a, b)
		_, want := s.moment()
		for name := range want {
			if name != unitName {
				s.remove(a, name)
			}
		}
		s.meet()
		s.wantOutcome(s.restore(a, time.Time{}), "")
		s.want(want)
	})
}

func TestPutNamesAndOrdersTheSidesOfAUnit(t *testing.T) {
	for choice, label := range map[files.Choice]string{files.Replace: "conflict", files.KeepBoth: "conflict from B"} {
		pastScene(t, 1, withHistory, func(s past, a, b, _ *device) {
			s.isolate(a)
			s.save(b, unitName+"/b")
			theirs := s.states(b)[unitName]
			if time.Sleep(time.Second); choice == files.KeepBoth {
				s.meet()
			}
			s.putMany(a, choice)
			for name, state := range s.states(a) {
				if (state == theirs) != strings.Contains(name, label) {
					s.t.Errorf("%s has%.40s", name, state)
				}
			}
		})
	}
}

func TestRestoreGoesByTheSealPastWhatACheckpointHasForgotten(t *testing.T) {
	pastScene(t, 2, func(_ int, cfg *replica.Config) { cfg.CheckpointAfter = 4 }, func(s past, a, _, _ *device) {
		then, want := s.moment()
		s.save(a, unitName+"/a")
		for range 20 {
			s.save(a, unitName+"/temp")
			s.remove(a, unitName+"/temp")
		}
		s.meet()
		s.check(s.call(func() error {
			_, err := a.files.History().Purge(s.ctx, unitName+"/temp")
			return err
		}, s.step))
		s.pass(10 * time.Minute)
		s.wantOutcome(s.restore(a, then), "")
		s.want(want)
	})
}

func TestAPutAnswersForJustTheFilesThatItChangesInAUnit(t *testing.T) {
	pastScene(t, 2, withHistory, func(s past, a, b, _ *device) {
		s.program(a, func(f *files.Folder) (files.Result, error) {
			return f.Put(s.ctx, unitName+"/0", strings.NewReader(""), files.PutOptions{})
		})
		s.meet()
		var had causal.Set
		s.check(a.shared.View(func(t *folder.Tree) { had = slices.Clone(t.Files) }))
		s.putMany(b, files.Replace)
		s.check(a.shared.View(func(t *folder.Tree) {
			for v := range t.Each(had) {
				if change, ok := t.Ending(v.Dot); ok != (v.Name != "0") || ok && change.By != b.shared.Self() {
					s.t.Errorf("%s is said to be changed: %v, by %v", v.Name, ok, change.By)
				}
			}
		}))
	})
}

func TestUndoOfAUnitOnACacheFetchesWhatItLacks(t *testing.T) {
	pastScene(t, 2, func(i int, cfg *replica.Config) { cfg.CacheSize = int64(i / 2) }, func(s past, owner, thief, cache *device) {
		s.program(owner, func(f *files.Folder) (files.Result, error) {
			return f.Put(s.ctx, unitName+"/large", strings.NewReader(string(s.noise(markedSize))), files.PutOptions{})
		})
		since, want := s.moment()
		s.save(thief, unitName+"/large")
		s.save(thief, unitName+"/ransom")
		s.meet()
		for range 2 { // No frame moves meanwhile, so the content cannot come.
			s.check(s.call(func() error {
				_, err := cache.files.History().Undo(s.ctx, files.Undo{Device: thief.shared.Self(), Since: since})
				return err
			}, func() { s.doJob(cache) }))
		}
		s.meet()
		s.want(want)
		s.check(s.call(func() error { return s.readAll(owner) }, s.step))
	})
}

func TestAUnitThatWasRestoredCanGoBackThereAfterManyDeletions(t *testing.T) {
	pastScene(t, 1, withHistory, func(s past, a, _, _ *device) {
		first, _ := s.moment()
		s.save(a, unitName+"/new")
		s.wantOutcome(s.restore(a, first), "")
		then, want := s.moment()
		for range 40 {
			s.save(a, unitName+"/temp")
			s.remove(a, unitName+"/temp")
		}
		s.save(a, unitName+"/a")
		s.pass(2 * time.Hour)
		s.wantOutcome(s.restore(a, then), "")
		s.want(want)
	})
}

func TestUndoTakesBackAUnitThatAFileLeftWhileItWasPlain(t *testing.T) {
	pastScene(t, 2, withHistory, func(s past, owner, thief, _ *device) {
		s.next[""] = nil
		s.save(owner, "thesis/draft")
		s.save(owner, "thesis/text")
		s.program(owner, func(f *files.Folder) (files.Result, error) {
			return f.Rename(s.ctx, "thesis/draft", "draft", files.RenameOptions{})
		})
		s.save(owner, "thesis/"+unit.MarkerName)
		s.save(owner, "thesis/text")
		since, want := s.moment()
		s.save(thief, "thesis/text")
		s.meet()
		s.wantOutcome(s.undo(owner, thief, since), "")
		s.want(want)
	})
}
