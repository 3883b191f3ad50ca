package foldersim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

// These scenes are the hearts of schedules of TestUnitsWithADepot that have failed. All its checks apply.

// townScene plays a scene with the usual seeds, and with some at which it has failed.
func townScene(t *testing.T, c climate, fn func(s *townSchedule, a, b *device), failedAt ...uint64) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		failedAt = append(failedAt, seed)
	}
	for _, seed := range failedAt {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c.size, c.meetings = max(c.size, 2), seed%2 == 0
				s := &townSchedule{town: newTown(t, seed, c.size, c.configure), climate: c}
				defer s.end()
				s.use(s.devices[0], true, func(u *user) {
					u.commit("p/.git")
					u.save("one.app/a")
				})
				s.level()
				fn(s, s.devices[0], s.devices[1])
				s.level()
			})
		})
	}
}

var plainly = climate{history: "full"}

// fork makes a conflict in one.app, and returns the name of the copy. The second device's side is later.
func (s *townSchedule) fork(first, second *device) string {
	s.use(first, false, func(u *user) { u.save("one.app/b") })
	time.Sleep(time.Second)
	s.use(second, false, func(u *user) { u.save("one.app/c") })
	s.level()
	return s.list(first).sides().paths()[0]
}

func TestADirectoryThatIsMovedIntoAUnitShowsAllAtOnce(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, _ *device) {
		s.use(a, true, func(u *user) { u.move("p/.git", "one.app/.git") })
	})
}

func TestALookThatHasLostGoesWithTheIndex(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) { u.commit("p/.git") })
		s.use(b, true, func(u *user) { u.look("p/.git") })
		s.level()
		s.use(a, true, func(u *user) { u.remove("p/.git/index") })
	})
}

func TestALookAtADeletedRepositoryStaysOutOfTheNextOne(t *testing.T) {
	for name, then := range map[string]func(s *townSchedule, a, b *device){
		"in a conflict": func(s *townSchedule, a, b *device) {
			s.use(a, true, func(u *user) { u.save("p/.git/main") })
			s.use(b, true, func(u *user) { u.save("p/.git/main") })
		},
		"in a restore": func(s *townSchedule, a, b *device) {
			then := s.snapshot()
			s.use(b, true, func(u *user) { u.commit("p/.git") })
			s.level()
			s.restoreTo(a, then)
		},
	} {
		t.Run(name, func(t *testing.T) {
			townScene(t, plainly, func(s *townSchedule, a, b *device) {
				s.use(b, true, func(u *user) { u.look("p/.git") })
				s.use(a, true, func(u *user) {
					u.remove("p/.git")
					u.commit("p/.git")
				})
				s.level()
				then(s, a, b)
			})
		})
	}
}

func TestAnUndoGivesTheNameBackToTheSideThatAThiefDropped(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, owner, thief *device) {
		spare := s.fork(owner, thief)
		then := s.snapshot()
		s.use(thief, true, func(u *user) {
			u.remove("one.app")
			u.move(spare, "one.app")
		})
		s.level()
		s.undoSince(owner, thief, then)
		if got := s.list(owner).sides().paths(); !slices.Equal(got, then.sides.paths()) {
			s.fail("the sides are called %q", got)
		}
	})
}

func TestARestoreKeepsTheOrderOfSidesFromOneInstant(t *testing.T) {
	townScene(t, climate{size: 4}, func(s *townSchedule, a, _ *device) {
		for _, d := range s.devices {
			s.check(s.await(d.shared.Ready))
		}
		for i, d := range s.devices {
			for range 1 + i {
				(&user{town: s.town, on: d}).save("one.app/b")
			}
		}
		s.restoreTo(a, s.snapshot())
	})
}

func TestARestoreRemovesAConflictThatHasMoved(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		then := s.snapshot()
		s.use(b, true, func(u *user) { u.save("one.app/b") })
		s.use(a, true, func(u *user) { u.save("one.app/c") })
		for _, d := range s.devices {
			s.use(d, true, func(u *user) { u.move("one.app", "two.app") })
		}
		s.level()
		s.restoreTo(a, then)
	})
}

func TestARestoreDeletesNoUnitWhoseOldDirectoryHasLeftHistory(t *testing.T) {
	townScene(t, climate{history: "thin"}, func(s *townSchedule, a, b *device) {
		then := s.snapshot()
		s.fork(a, b)
		s.restoreTo(a, then)
		s.run(2 * time.Hour) // History is thinned each hour.
		for _, d := range s.devices {
			s.restoreTo(d, then)
		}
	})
}

func TestARestoreLeavesAUnitAloneWhileAProgramIsAtWork(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, _ *device) {
		then := s.snapshot()
		s.use(a, true, func(u *user) { u.save("one.app/b") })
		s.hold(a, "one.app")
		var res files.Result
		s.check(s.await(func(ctx context.Context) (err error) {
			res, err = a.files.History().RestoreAt(ctx, "", then.at)
			return err
		}))
		if !slices.Equal(res.Undone, []folder.Undone{{Path: "one.app", Action: folder.Busy}}) {
			s.fail("the restore does %v", res.Undone)
		}
		s.level()
		s.restoreTo(a, then)
	})
}

func TestAFileWithTheNameOfAUnitsCopyLeavesDevicesAlike(t *testing.T) {
	townScene(t, climate{size: 3}, func(s *townSchedule, a, b *device) {
		all := s.devices
		s.devices = all[:2]
		spare := s.fork(a, b)
		s.devices = all
		s.use(all[2], true, func(u *user) { u.save(spare) })
	})
}

func TestRecoverGivesUpNoChangeThatIsStillComing(t *testing.T) {
	for _, history := range []string{"full", "none"} {
		t.Run(history, func(t *testing.T) {
			townScene(t, climate{size: 3, history: history}, func(s *townSchedule, lost, _ *device) {
				s.slow = true
				for _, name := range []string{"one.app", "two.app", "two.app", "three.app", "one.app"} {
					s.use(lost, true, func(u *user) { u.putWhole(name) })
				}
				s.turn(lost)
				s.evict(lost)
			})
		})
	}
}

func TestAnUndoOfALookBringsBackNoneThatHadLost(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, owner, thief *device) {
		s.use(owner, true, func(u *user) { u.commit("p/.git") })
		s.use(thief, true, func(u *user) { u.look("p/.git") })
		then := s.snapshot()
		s.use(thief, true, func(u *user) { u.look("p/.git") })
		s.level()
		s.undoSince(owner, thief, then)
	})
}

func TestADamagedLookIsNoRivalOfTheNextIndex(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, _ *device) {
		s.use(a, true, func(u *user) {
			u.write("p/.git/index", gitIndex(400_000, 0))
			u.look("p/.git")
		})
		s.damageDisk(a, 30)
		s.use(a, false, func(u *user) { u.commit("p/.git") })
	})
}

func TestAUnitWithNoMarkerIsStillOneInTheTrash(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, _ *device) {
		s.use(a, true, func(u *user) {
			u.write("marked/.lockboxunit", nil)
			u.save("marked/a")
			u.save("marked/d/e")
			u.remove("marked/.lockboxunit")
			u.move("marked", ".Trash-1000/files/marked")
		})
	})
}

func TestAUnitWithNoMarkerIsStillOneAfterAnUndo(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, owner, thief *device) {
		s.use(owner, true, func(u *user) {
			u.write("marked/.lockboxunit", nil)
			u.save("marked/a")
			u.remove("marked/.lockboxunit")
		})
		then := s.snapshot()
		s.use(thief, true, func(u *user) { u.remove("marked") })
		s.level()
		s.undoSince(owner, thief, then)
		for _, d := range s.devices {
			s.use(d, true, func(u *user) { u.save("marked/a") })
		}
	})
}

func TestARestoreKeepsASideThatHadOutlivedTheOther(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.fork(a, b)
		both := s.snapshot()
		s.use(a, true, func(u *user) { u.remove("one.app") })
		one := s.snapshot()
		s.restoreTo(b, both)
		s.restoreTo(b, one)
	})
}

func TestALookKeepsNoMovedRepositoryFromBeingRefilled(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) {
			u.move("p/.git", "q/.git")
			u.look("q/.git")
		})
		s.use(b, true, func(u *user) { u.remove("p/.git") })
	})
}

func TestARefillShowsOnlyWithTheLookThatHasKeptItsIndex(t *testing.T) {
	townScene(t, climate{size: 3, history: "full"}, func(s *townSchedule, a, b *device) {
		s.slow = true
		s.use(a, true, func(u *user) { u.remove("p/.git") })
		s.use(b, false, func(u *user) {
			u.move("p/.git", ".git")
			u.look(".git")
		})
		s.turn(a)
		s.turn(b)
		s.turn(s.devices[2])
	}, 84, 95, 101)
}

func TestASideThatOnlyDeletedTheLatestFileIsKept(t *testing.T) {
	for name, before := range map[string]func(s *townSchedule, a *device){
		"a new file": func(*townSchedule, *device) {},
		"a restored file": func(s *townSchedule, a *device) {
			then := s.snapshot()
			s.use(a, true, func(u *user) { u.remove("one.app/b") })
			s.level()
			s.restoreTo(a, then)
		},
	} {
		t.Run(name, func(t *testing.T) {
			townScene(t, plainly, func(s *townSchedule, a, b *device) {
				s.use(a, true, func(u *user) { u.save("one.app/b") })
				s.level()
				before(s, a)
				s.use(a, true, func(u *user) { u.save("one.app/c") })
				s.use(b, true, func(u *user) { u.remove("one.app/b") })
				s.level()
				if got := s.list(a).sides(); len(got) != 3 {
					s.fail("the deletion has left no side: %q", got)
				}
			})
		})
	}
}

func TestASaveStaysOutOfAnEmptyUnitOfTheSameName(t *testing.T) {
	for name, first := range map[string]int{"one is empty": 0, "the other is empty": 1} {
		t.Run(name, func(t *testing.T) {
			townScene(t, plainly, func(s *townSchedule, _, _ *device) {
				a, b := s.devices[first], s.devices[1-first]
				for _, d := range s.devices {
					s.use(d, true, func(u *user) { u.mkdir("two.app") })
				}
				s.turn(a)
				s.use(a, true, func(u *user) { u.save("two.app/a") })
				s.use(b, true, func(u *user) { u.save("two.app/b") })
				s.turn(b)
				s.use(b, true, func(u *user) { u.save("two.app/c") })
			})
		})
	}
}

func TestAMoveIntoANewUnitFollowsItsFounding(t *testing.T) {
	townScene(t, climate{size: 3}, func(s *townSchedule, a, b *device) {
		for i := range 4 {
			top := fmt.Sprint("new", i)
			s.use(a, true, func(u *user) {
				u.save(top + "/a")
				u.save(top + "/d/e")
				u.write(top+"/.lockboxunit", nil)
			})
			s.turn(a)
			s.turn(b)
			s.use(b, true, func(u *user) {
				u.save("plain/f")
				u.move("plain", top+"/plain")
			})
			s.turn(b)
			s.level()
			a, b = b, a
		}
	})
}

func TestARenameThatMakesAUnitShowsWithAllItsFiles(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, _ *device) {
		for i := range 6 {
			s.use(a, true, func(u *user) {
				plain, top := fmt.Sprint("new", i), fmt.Sprint("made", i, ".app")
				u.save(plain + "/a")
				u.save(plain + "/d/e")
				u.move(plain, top)
				u.save(top + "/d/e")
				u.putWhole(top)
			})
			s.level()
		}
	})
}

func TestAUnitWithTheNameOfACopyDoesNotMergeWithIt(t *testing.T) {
	t.Parallel()
	playTown(t, 7000352, 16435020)
}

func TestASideThatMatchesItsSumIsWholeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	playTown(t, 23000789, 0)
}

func TestARestoreMissesAUnitThatWasMovedBeforeHistoryDroppedIt(t *testing.T) {
	t.Parallel()
	playTown(t, 73209473, 0)
}

func TestALookGivesADeletedSideNoCopy(t *testing.T) {
	t.Parallel()
	playTown(t, 7003271, 14931007)
}

func TestAUnitThatHasLostItsMarkerIsRestoredAsOne(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) {
			u.mkdir("marked")
			u.write("marked/.lockboxunit", nil)
			u.save("marked/a")
			u.remove("marked/.lockboxunit")
		})
		then := s.snapshot()
		s.use(a, true, func(u *user) { u.move("marked", "p/marked") })
		s.level()
		s.restoreTo(a, then)
		s.use(a, true, func(u *user) { u.save("marked/b") })
		s.use(b, true, func(u *user) { u.save("marked/c") })
	})
}

// Of two equal sides b drops one, and its user deletes the other. Random ids decide which, so there are several units.
func TestADeletedUnitDoesNotComeBackByItsEqualSide(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		each := func(d *device, do func(u *user, top string)) {
			s.use(d, true, func(u *user) {
				for i := range 6 {
					do(u, fmt.Sprint("equal/", i, ".app"))
				}
			})
		}
		each(a, func(u *user, top string) {
			u.save(top + "/f")
			u.save(top + "/g")
		})
		s.level()
		for _, d := range []*device{a, b} {
			each(d, func(u *user, top string) { u.remove(top + "/g") })
			s.turn(d)
		}
		each(b, (*user).remove)
		s.turn(b)
		if s.level(); len(s.list(a).sides()) != 2 {
			s.fail("some have come back: %q", s.list(a).sides())
		}
	})
}

func TestARestoreBringsBackBothSidesOfACopysOwnConflict(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		copied := s.fork(a, b)
		first := s.snapshot()
		s.use(a, true, func(u *user) {
			u.remove("one.app")
			u.commit("q/.git") // To put it back ends a step, so the sides show before one.app goes.
		})
		s.level()
		s.use(a, false, func(u *user) { u.save(copied + "/d") })
		time.Sleep(time.Second)
		s.use(b, false, func(u *user) { u.save(copied + "/e") })
		second := s.snapshot()
		s.restoreTo(a, first)
		s.restoreTo(a, second)
	})
}
