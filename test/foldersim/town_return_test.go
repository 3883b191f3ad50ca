package foldersim

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/unit"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

func TestADeletedUnitComesBackAllAtOnce(t *testing.T) {
	restore := func(s *townSchedule, then snapshot) { s.restoreTo(s.devices[0], then) }
	undelete := func(s *townSchedule, then snapshot) {
		s.goBack(s.devices[0], then.sides, func(ctx context.Context) (files.Result, error) {
			return s.devices[0].files.History().RestoreAt(ctx, "one.app", time.Time{})
		})
	}
	for name, c := range map[string]struct {
		deleters int
		back     func(*townSchedule, snapshot)
	}{
		"restore":                      {1, restore},
		"undelete":                     {1, undelete},
		"undo":                         {1, func(s *townSchedule, then snapshot) { s.undoSince(s.devices[0], s.devices[1], then) }},
		"restore after two deletions":  {2, restore},
		"undelete after two deletions": {2, undelete},
	} {
		t.Run(name, func(t *testing.T) {
			townScene(t, climate{history: "full", size: 3}, func(s *townSchedule, a, _ *device) {
				s.use(a, true, func(u *user) { u.write("one.app/large", bytesOf(300_000)) })
				then := s.snapshot()
				for _, d := range s.devices[1 : 1+c.deleters] {
					s.use(d, true, func(u *user) { u.remove("one.app") })
				}
				s.level()
				delete(s.next, "") // The oracle allows an empty unit after any deletion.
				c.back(s, then)
			})
		})
	}
}

func TestAnUndoKeepsAnEmptyBundleThatAnotherHasPutBack(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) { u.remove("one.app/a") })
		for _, theft := range []func(*user){func(u *user) { u.remove("one.app") }, func(u *user) { u.save("one.app/b") }} {
			then := s.snapshot()
			s.use(b, true, theft)
			s.level()
			s.undoSince(a, b, then)
		}
	})
}

// The file that makes them equal is dropped with the copy before its bytes have been sent.
func TestACopyThatIsEditedToEqualItsUnitGoes(t *testing.T) {
	townScene(t, climate{history: "full", size: 4}, func(s *townSchedule, a, b *device) {
		s.use(b, true, func(u *user) { u.write("one.app/c", bytesOf(300_000)) })
		s.level()
		s.use(a, true, func(u *user) { u.remove("one.app/c") })
		s.use(a, true, func(u *user) { u.save("one.app/b") })
		time.Sleep(time.Second)
		s.use(b, true, func(u *user) { u.write("one.app/c", bytesOf(300_001)) })
		s.level()
		alias := s.list(a).sides().paths()[0]
		s.use(b, true, func(u *user) {
			u.write(alias+"/c", bytesOf(300_001))
			u.remove(alias + "/b")
		})
		s.run(time.Second)
		s.connect(a, b) // The others may then hear first of how A has ended it.
		s.run(5 * time.Second)
		s.level()
		if left := s.list(a).sides(); len(left) != 2 {
			s.fail("the copy stays: %q", left)
		}
	})
}

func TestAnUndoTakesBackASideThatWasPlainWhenItParted(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) { u.mkdir("marked") })
		s.level()
		s.use(b, true, func(u *user) {
			u.write("marked/"+unit.MarkerName, nil)
			u.save("marked/a")
		})
		time.Sleep(time.Second)
		s.use(a, true, func(u *user) { u.save("marked/b") })
		s.meet()
		then := s.snapshot()
		s.use(b, true, func(u *user) {
			for _, top := range then.sides.paths() {
				u.save(top + "/c")
				u.save(top + "/d")
			}
		})
		s.level()
		s.undoSince(a, b, then)
	})
}

// A device that has been away may get the directory's return with nothing of what came before.
func TestANewcomerGetsAUnitThatHasComeBack(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := &schedule{world: newWorldOf(t, seed, 3, func(_ int, cfg *replica.Config) {
					if seed%2 == 0 {
						cfg.Retention.Age, cfg.CheckpointAfter = 10*time.Minute, 1
					}
				}), ctx: t.Context()}
				defer s.end()
				all := s.devices
				s.devices = all[:2]
				s.script(all[0], "put n.app/f 0; put n.app/d/g 1; put empty.app/f 2; rm empty.app/f")
				then, want := s.snapshot()
				s.script(all[1], "rm n.app; rm empty.app")
				s.agree()
				s.restoreTo(all[0], then, want)
				s.idle(2 * time.Hour)
				s.devices = all
				if got := s.agree(); !maps.Equal(got, want) {
					s.fail("%q has become %q", want, got)
				}
			})
		})
	}
}

// A move into the trash deletes the unit's directory. Another device has meanwhile copied the state before that.
func TestAUnitIsNotDroppedForACopyThatIsToGoAsDeleted(t *testing.T) {
	townScene(t, plainly, func(s *townSchedule, a, b *device) {
		s.use(a, true, func(u *user) {
			u.write("marked/"+unit.MarkerName, nil)
			u.save("marked/a")
		})
		s.level()
		s.use(a, true, func(u *user) { u.save("marked/b") })
		s.turn(a)
		s.use(b, true, func(u *user) { u.save("marked/c") })
		s.use(a, true, func(u *user) {
			u.move("marked", ".Trash-1000/files/marked")
			u.move(".Trash-1000/files/marked", "marked")
		})
		s.turn(b)
		s.turn(a)
	}, 3, 4, 5, 6, 7, 8) // The order of two random ids decides.
}

func TestARefillByAThirdDeviceBringsBackOneIndex(t *testing.T) {
	townScene(t, climate{history: "full", size: 4}, func(s *townSchedule, looker, mover *device) {
		third, deleter := s.devices[2], s.devices[3]
		s.use(deleter, true, func(u *user) { u.removeEach("p/.git") })
		s.use(looker, true, func(u *user) { u.look("p/.git") })
		s.use(mover, true, func(u *user) { u.move("p/.git", ".git") })
		for _, d := range []*device{looker, third, deleter} {
			s.visit(d)
		}
		s.connect(mover, third)
		s.run(10 * time.Second)
		s.visit(third)
	})
}
