package foldersim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/replica"
	"lockbox/test/bubble"
)

// A third device works in a directory that one device has moved and another, which it has not met, has deleted.
func TestARefillLeavesWhatOthersHaveDeleted(t *testing.T) {
	for name, c := range map[string]struct{ onC, want string }{
		"a file":           {"rm p/1", "2=2 d/3=3"},
		"an edited file":   {"put p/1 c; rm p/1", "2=2 d/3=3"},
		"a renamed file":   {"mv p/1 p/4; rm p/4", "2=2 d/3=3"},
		"a subdirectory":   {"rm p/d", "1=1 2=2"},
		"a file made anew": {"rm p/1; put p/1 c", "1=c 2=2 d/3=3"},
	} {
		t.Run(name, func(t *testing.T) {
			apartScene(t, "put o/p/1 1; put o/p/2 2; put o/p/d/3 3", "mv o/p p", "rm o", func(s *schedule, a, _, third *device) {
				s.settleOnly(a, third)
				s.script(third, c.onC)
				s.settleOnly(a, third)
				s.wantSides(s.agree(), "p", c.want)
			})
		})
		t.Run(name+", heard of after the refill", func(t *testing.T) {
			apartScene(t, "put o/p/1 1; put o/p/2 2; put o/p/d/3 3", "mv o/p p", "rm o", func(s *schedule, a, b, third *device) {
				s.settleOnly(a, third)
				s.isolate(third)
				s.script(third, c.onC)
				s.settleOnly(a, b)
				s.wantSides(s.agree(), "p", c.want)
			})
		})
	}
}

func TestARefillDropsBothSidesOfAConflictThatAnotherHasDeleted(t *testing.T) {
	apartScene(t, "put o/p/1 1; put o/p/2 2", "put o/p/1 a", "put o/p/1 b", func(s *schedule, a, b, c *device) {
		sides := slices.DeleteFunc(slices.Sorted(maps.Keys(s.agree())), func(name string) bool { return !strings.HasPrefix(name, "o/p/1") })
		s.isolate(a)
		s.isolate(b)
		s.script(a, "mv o/p p")
		s.script(b, "rm o")
		for _, side := range slices.Backward(sides) {
			s.check(s.command(c, "rm", side))
		}
		s.settleOnly(a, b)
		s.wantSides(s.agree(), "p", "2=2")
	})
}

func TestARefillTakesBackWhatTheDeleterHadFromOthers(t *testing.T) {
	for onC, want := range map[string]string{"put o/p/1 c": "1=1 2=2", "rm o/p/1; put o/p/1 c": "1=1 2=2", "rm o/p/1": "2=2"} {
		t.Run(onC, func(t *testing.T) {
			apartScene(t, "put o/p/1 1; put o/p/2 2", "mv o/p p", "put other", func(s *schedule, _, b, c *device) {
				s.script(c, onC)
				s.settleOnly(b, c)
				s.script(b, "rm o")
				s.wantSides(s.agree(), "p", want)
			})
		})
	}
}

func TestARefillLeavesADeletedFileOutThoughTheDeleterHadSavedAnother(t *testing.T) {
	apartScene(t, "put o/p/1 1; put o/p/2 2", "mv o/p p", "put o/p/new b", func(s *schedule, a, b, c *device) {
		s.script(c, "rm o/p/1")
		s.script(b, "rm o")
		s.settleOnly(a, c)
		s.wantSides(s.agree(), "p", "2=2")
	})
}

func TestARefillLeavesADeletedFileOutThoughItsDeleterHadMadeADirectory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &schedule{world: newWorldOf(t, *firstSeed, 3, withHistory), ctx: t.Context()}
		defer s.end()
		mover, deleter, tidier := s.devices[0], s.devices[1], s.devices[2]
		s.settle()
		s.script(mover, "put o/p/1 1; put o/p/2 2")
		s.settle()
		s.isolate(mover)
		s.script(mover, "mv o/p p")
		s.script(tidier, "put o/p/sub/3 3; rm o/p/1")
		s.settleOnly(deleter, tidier)
		s.script(deleter, "rm o")
		s.settleOnly(mover, deleter)
		s.wantSides(s.agree(), "p", "2=2")
	})
}

func TestARefillLeavesADeletedFileOutThoughAnotherHadEditedIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &schedule{world: newWorldOf(t, *firstSeed, 4, withHistory), ctx: t.Context()}
		defer s.end()
		mover, deleter, editor, tidier := s.devices[0], s.devices[1], s.devices[2], s.devices[3]
		s.settle()
		s.script(mover, "put o/p/1 1; put o/p/2 2")
		s.settle()
		s.isolate(mover)
		s.isolate(tidier)
		s.script(mover, "mv o/p p")
		s.script(editor, "put o/p/1 edited")
		s.settleOnly(deleter, editor)
		s.script(deleter, "rm o")
		s.script(tidier, "rm o/p/1")
		s.settleOnly(mover, deleter)
		s.wantSides(s.agree(), "p", "2=2")
	})
}

func TestARefillTakesBackNoDeletionThatKnewOfTheMove(t *testing.T) {
	apartScene(t, "put o/p/1 1; put o/p/2 2", "mv o/p p", "rm o", func(s *schedule, a, _, c *device) {
		s.settleOnly(a, c)
		s.script(c, "rm p")
		s.script(a, "put p/new a")
		s.settleOnly(a, c)
		s.wantSides(s.agree(), "p", "new=a")
	})
}

func TestASecondRefillLeavesWhatWasDeletedAfterTheFirst(t *testing.T) {
	apartScene(t, "put o/p/1 1; put o/p/2 2", "mv o/p p", "rm o", func(s *schedule, a, b, c *device) {
		s.script(c, "rm o")
		s.settleOnly(a, b)
		s.script(a, "rm p/1")
		s.wantSides(s.agree(), "p", "2=2")
	})
}

func TestTwoDeletionsEmptyNoMovedDirectory(t *testing.T) {
	apartScene(t, "put o/p/1 1; put o/p/2 2", "mv o/p p", "rm o", func(s *schedule, _, _, c *device) {
		s.script(c, "rm o/p/1; rm o")
		s.wantSides(s.agree(), "p", "1=1 2=2")
	})
}

func TestALateDeletionThatProvesPartOfTheDirectorysIsTakenBack(t *testing.T) {
	apartScene(t, "put o/p/1 1; put o/p/2 2", "mv o/p p", "rm o", func(s *schedule, a, b, c *device) {
		s.script(c, "rm o/p/1; rm o/p/2; rm o")
		s.settleOnly(a, b)
		s.wantSides(s.agree(), "p", "1=1 2=2")
	})
}

func TestARefillLeavesNothingOutOfAUnit(t *testing.T) {
	apartScene(t, "put o/p/u/1 1; put o/p/u/2 2; put o/p/u/.lockboxunit", "mv o/p p", "put other", func(s *schedule, _, b, c *device) {
		s.script(c, "put o/p/u/d/1 1; rm o/p/u/1")
		s.settleOnly(b, c)
		s.script(b, "rm o")
		s.wantSides(s.agree(), "p", "u/.lockboxunit= u/1=1 u/2=2")
	})
}

// settleOnly connects no device but these.
func (s *schedule) settleOnly(some ...*device) {
	all := s.devices
	s.devices = some
	s.connectAll()
	s.devices = all
	s.idle(15 * time.Second)
}

// The mover hands its move to a third device, and goes out of reach.
func TestAMovedDirectoryIsRefilledWithoutItsMover(t *testing.T) {
	const project = "put o/p/old; rm o/p/old; put o/p/1 1; put o/p/d/2 2; put o/p/.git/HEAD 3; put o/p/.git/refs/main 4"
	const want = ".git/HEAD=3 .git/refs/main=4 1=1 d/2=2"
	for name, onB := range map[string]string{"at once": "rm o", "file by file": "rm o/p/.git/HEAD; rm o/p/1; rm o/p/.git; rm o/p/d; rm o/p; rm o"} {
		t.Run("by the deleter, "+name, func(t *testing.T) {
			apartScene(t, project, "mv o/p p", onB, func(s *schedule, a, b, c *device) {
				s.settleOnly(a, c)
				s.isolate(a)
				s.settleOnly(b, c)
				s.wantSides(s.texts(b), "p", want)
				s.wantSides(s.texts(c), "p", want)
				s.script(b, "rm p/1")
				s.wantSides(s.agree(), "p", ".git/HEAD=3 .git/refs/main=4 d/2=2")
			})
		})
		t.Run("by a third device, "+name, func(t *testing.T) {
			apartScene(t, project, "mv o/p p", onB, func(s *schedule, a, b, c *device) {
				s.settleOnly(b, c)
				s.isolate(b)
				s.carryOnly(a, c)
				s.idle(15 * time.Second)
				s.wantSides(s.texts(c), "p", want)
				s.wantSides(s.agree(), "p", want)
			})
		})
	}
}

// carryOnly connects two devices until the second has the first one's move, and then cuts off the first. That does no chores meanwhile.
func (s *schedule) carryOnly(mover, to *device) {
	all := s.devices
	s.devices = []*device{mover, to}
	s.connectAll()
	for has := false; !has; s.step() {
		_, has = s.look(to)["p"]
		synctest.Wait()
		mover.shared.mu.Lock()
		mover.shared.due[replica.Reconcile], mover.shared.again[replica.Reconcile] = false, time.Time{}
		mover.shared.mu.Unlock()
	}
	s.devices = all
	s.isolate(mover)
	mover.shared.cfg.Wake(replica.Reconcile)
}

// The other devices take the first deletions for a part of the directory's.
func TestTheMoverDeletesAgainWhatItHadSeenDeleted(t *testing.T) {
	apartScene(t, "put o/tmp 1; mv o/tmp o/1; put o/2 2; put o/d/3 3; put o/4 4", "put other a", "rm o/1; rm o/d; rm o/4", func(s *schedule, a, b, c *device) {
		s.connectAll()
		for has := true; has; s.step() {
			_, has = s.look(a)["o/4"]
		}
		s.isolate(a)
		s.isolate(b)
		s.script(a, "mv o p")
		s.script(b, "rm o/2; rm o")
		s.carryOnly(a, c)
		s.settleOnly(b, c)
		s.wantSides(s.texts(c), "p", "1=1 2=2 4=4 d/3=3")
		s.script(c, "put p/4 edited")
		all := s.agree()
		if s.wantSides(all, "p", "2=2 4=edited"); all["p/d"] != "" {
			s.fail("there is %q", all)
		}
	})
}
