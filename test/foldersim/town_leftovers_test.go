package foldersim

import (
	"fmt"
	"testing"
	"time"
)

// These scenes are about what deleted and ended units leave behind. See town_scenes_test.go.

func (s *townSchedule) markedUnit(d *device) {
	s.use(d, true, func(u *user) {
		u.write("marked/.lockboxunit", nil)
		u.save("marked/a")
		u.save("marked/d/e")
	})
	s.level()
}

func TestAMovedUnitIsRefilledAllAtOnce(t *testing.T) {
	townScene(t, climate{size: 4, history: "full"}, func(s *townSchedule, a, b *device) {
		s.markedUnit(a)
		s.use(a, true, func(u *user) { u.move("marked", "q/marked") })
		s.use(b, true, func(u *user) { u.removeEach("marked") })
	})
}

func TestAMovedUnitOutlivesTwoDeletions(t *testing.T) {
	townScene(t, climate{size: 3, history: "full"}, func(s *townSchedule, a, b *device) {
		s.markedUnit(a)
		want := s.list(a).sides()["marked"]
		s.use(a, true, func(u *user) { u.removeEach("marked") })
		s.use(b, true, func(u *user) { u.remove("marked") })
		s.use(s.devices[2], true, func(u *user) { u.move("marked", "q/marked") })
		s.level()
		if got := s.list(a).sides(); len(got) != 3 || got["q/marked"] != want {
			s.fail("there is %q", got)
		}
	})
}

func TestASaveInAMovedUnitStaysApartFromItsRefill(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.markedUnit(a)
		s.use(a, true, func(u *user) { u.move("marked", "q/marked") })
		s.turn(a)
		s.use(b, true, func(u *user) { u.remove("marked") })
		s.turn(b)
		s.use(b, true, func(u *user) { u.save("q/marked/b") })
	})
}

func TestALookGivesARenamedCopyNoCopy(t *testing.T) {
	townScene(t, climate{size: 5, history: "full"}, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) { u.commit("p/.git") })
		time.Sleep(time.Second)
		s.use(b, true, func(u *user) { u.commit("p/.git") })
		s.turn(a)
		s.turn(b)
		s.use(a, true, func(u *user) { u.look("p/.git") })
		s.use(b, true, func(u *user) { u.move("p/.git", "q/.git") })
	})
}

func TestAFileFromBeforeAFoundingGetsNoCopyOfItsOwn(t *testing.T) {
	townScene(t, climate{history: "thin"}, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) { u.found(5) })
		s.level()
		s.use(a, true, func(u *user) { u.move("two.app/a", "two.app/g/h") })
		s.use(b, true, func(u *user) { u.remove("two.app/a") })
	})
}

func TestAParkedDeletionGivesTheFirstFilesOfAUnitNoCopy(t *testing.T) {
	t.Parallel()
	playTown(t, 16001827, 16105776)
}

func TestNoSideIsRebuiltUnderANameThatItHasLost(t *testing.T) {
	t.Parallel()
	playTown(t, 16110365, 16715741)
}

func TestAnUndoOfANewRepositoryBringsBackNoLookOfTheOld(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) {
			u.look("p/.git")
			u.removeEach("p/.git")
		})
		s.use(b, true, func(u *user) { u.removeEach("p/.git") })
		then := s.snapshot()
		s.use(b, true, func(u *user) { u.commit("p/.git") })
		s.level()
		s.undoSince(a, b, then)
	})
}

func TestARestoreGoesBackPastAConflictInASideThatARestoreHasMade(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		first := s.snapshot()
		s.fork(a, b)
		both := s.snapshot()
		s.restoreTo(a, first)
		one := s.snapshot()
		s.restoreTo(a, both)
		spare := s.list(a).sides().paths()[0]
		for _, d := range s.devices {
			s.use(d, true, func(u *user) { u.save(spare + "/d") })
		}
		s.level()
		s.restoreTo(a, one)
	})
}

func TestARestoreGivesNoSideTheNameOfOneThatHasLeftHistory(t *testing.T) {
	townScene(t, climate{size: 3, history: "thin"}, func(s *townSchedule, a, b *device) {
		s.fork(b, a)
		then := s.snapshot()
		s.fork(s.devices[2], a)
		s.restoreTo(a, then)
		s.switchOff(a)
		s.switchOn(a)
		s.snapshot()
		s.restoreTo(a, then)
	})
}

func TestMovingAUnitIntoItsConflictCopyDoesNotCountAsDeletingThat(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		spare := s.fork(a, b)
		s.use(a, true, func(u *user) { u.move("one.app", spare+"/one.app") })
		then := s.snapshot()
		s.use(b, true, func(u *user) { u.save(spare + "/d") })
		s.level()
		s.undoSince(a, b, then)
	})
}

func TestARefillKeepsNoLookAtALaterState(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) { u.move("p/.git", "q/.git") })
		s.use(b, true, func(u *user) { u.commit("p/.git") })
		s.turn(b)
		s.use(b, true, func(u *user) { u.remove("p/.git") })
		s.turn(a)
		s.use(a, true, func(u *user) { u.look("q/.git") })
	})
}

func TestARefillBringsBackNoLookThatHadLost(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) { u.commit("p/.git") })
		s.use(b, true, func(u *user) { u.look("p/.git") })
		s.level()
		s.use(a, true, func(u *user) { u.move("p/.git", "q/.git") })
		s.use(b, true, func(u *user) { u.remove("p/.git") })
	})
}

func TestARefillBringsBackNoLookThatAChoreHasDropped(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) { u.commit("p/.git") })
		s.turn(a)
		s.use(b, true, func(u *user) { u.look("p/.git") })
		s.use(a, true, func(u *user) { u.remove("p/.git") })
		s.turn(b)
		s.use(b, true, func(u *user) { u.move("p/.git", "q/.git") })
		s.turn(a)
	})
}

func TestAnUndoGivesNoSideAnEarlierNameOfItsRival(t *testing.T) {
	t.Parallel()
	playTown(t, 14002529, 16771075)
}

// The power goes at any step of the commit that would have saved the files and the founding.
func TestAPowerCutLeavesNoNewUnitWithoutItsFirstFiles(t *testing.T) {
	for _, way := range []int{4, 5} {
		t.Run(fmt.Sprint(way), func(t *testing.T) {
			townScene(t, plainly, func(s *townSchedule, a, _ *device) {
				for range 12 {
					s.use(a, true, func(u *user) { u.remove("two.app") })
					s.use(a, false, func(u *user) { u.found(way) })
					for range s.IntN(3) {
						s.advance()
					}
					s.switchOff(a)
					s.switchOn(a)
				}
			}, 8)
		})
	}
}
