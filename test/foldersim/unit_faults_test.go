package foldersim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

// unitScene runs fn with three devices on some seeds, which decide the order of frames and what a power cut leaves.
func unitScene(t *testing.T, seeds uint64, configure func(int, *replica.Config), fn func(s *unitSchedule, a, b, c *device)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := newUnitSchedule(t, seed, 3, configure)
				defer s.end()
				fn(s, s.devices[0], s.devices[1], s.devices[2])
			})
		})
	}
}

func withHistory(int, *replica.Config) {}

func noHistory(_ int, cfg *replica.Config) {
	cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None}
}

func earlyCheckpoints(i int, cfg *replica.Config) {
	noHistory(i, cfg)
	cfg.CheckpointAfter = 4
}

// edit saves files of the unit, each too large to come along with its header, and waits for none.
func (s *unitSchedule) edit(d *device, names ...string) {
	for _, name := range names {
		s.change(d, unitName, false, func() (files.Result, error) {
			return d.files.ForPrograms().By(1).Put(s.ctx, unitName+"/"+name, strings.NewReader(string(s.noise(300<<10))), files.PutOptions{})
		})
	}
}

func (s *unitSchedule) unlink(d *device, name string, wait bool) {
	s.change(d, unitName, wait, func() (files.Result, error) {
		return d.files.ForPrograms().By(1).Remove(s.ctx, unitName+"/"+name, false)
	})
}

func (s *unitSchedule) move(d *device, from, to string) {
	s.change(d, unitName, false, func() (files.Result, error) {
		return d.files.ForPrograms().By(1).Rename(s.ctx, unitName+"/"+from, unitName+"/"+to, files.RenameOptions{})
	})
}

// stepWithout takes steps in which a device puts off some of its jobs, and inspects each.
func (s *unitSchedule) stepWithout(steps int, d *device, jobs ...replica.Job) {
	setDue := func(due bool) {
		d.shared.mu.Lock()
		defer d.shared.mu.Unlock()
		for _, job := range jobs {
			d.shared.due[job], d.shared.again[job] = due, time.Time{}
		}
	}
	for range steps {
		setDue(false)
		s.step()
		s.inspect()
	}
	setDue(true)
}

func (s *unitSchedule) meetWithout(d *device) {
	s.connectAll()
	s.isolate(d)
	s.rest(20 * time.Second)
}

func (s *unitSchedule) reboot(d *device) {
	s.cutPower(d)
	s.start(d)
	s.inspect()
}

func (s *unitSchedule) meetAndJudge() {
	for range 2 {
		s.connectAll()
		s.rest(20 * time.Second)
	}
	s.judge(s.devices...)
}

func TestAChangeToAUnitIsSavedOnlyWithThePutBeforeIt(t *testing.T) {
	unitScene(t, 12, withHistory, func(s *unitSchedule, a, _, _ *device) {
		s.isolate(a)
		s.change(a, unitName, false, func() (files.Result, error) { return s.putWhole(a, unitName) })
		s.unlink(a, "a", true)
		s.reboot(a)
		s.meetAndJudge()
	})
}

func TestNoPeerGetsAStateThatAPowerCutCouldTakeFromItsAuthor(t *testing.T) {
	unitScene(t, 1, noHistory, func(s *unitSchedule, a, b, _ *device) {
		before := s.states(b)
		s.edit(a, "a")
		if s.stepWithout(100, a, replica.CommitUrgent, replica.CommitBulk); !maps.Equal(s.states(b), before) {
			s.fail("the change has left before it was durable")
		}
		s.meetAndJudge()
	})
}

func TestAChangeWaitsForTheFilesThatAPowerCutTookFromUnderIt(t *testing.T) {
	unitScene(t, 48, withHistory, func(s *unitSchedule, a, b, _ *device) {
		s.edit(a, "b")
		s.stepWithout(40, b, replica.CommitUrgent, replica.CommitBulk, replica.Snapshot)
		s.unlink(b, "a", false)
		s.reboot(b)
		s.meetAndJudge()
	})
}

func TestAReplayKeepsWorkInAUnitThatOthersHaveEnded(t *testing.T) {
	unitScene(t, 2, noHistory, func(s *unitSchedule, a, b, c *device) {
		s.holdOrLetGo(c)
		s.edit(a, "a")
		s.edit(b, "b")
		s.rest(20 * time.Second)
		s.isolate(c)
		s.edit(c, "c")
		want := s.states(c)[unitName]
		s.stepWithout(30, c, replica.Reconcile)
		delete(s.holds, c)
		if s.reboot(c); !slices.Contains(slices.Collect(maps.Values(s.states(c))), want) {
			s.fail("its own state has gone")
		}
		s.meetAndJudge()
	})
}

func TestAReplayMeetsNoStubsOfAUnitsStates(t *testing.T) {
	unitScene(t, 8, noHistory, func(s *unitSchedule, a, b, _ *device) {
		s.rest(20 * time.Second)
		s.change(a, unitName, true, func() (files.Result, error) { return s.putWhole(a, unitName) })
		s.stepWithout(100, a, replica.Snapshot)
		s.reboot(a) // That ends a segment, which the next put leaves mostly dead.
		s.settle()
		s.change(a, unitName, true, func() (files.Result, error) { return s.putWhole(a, unitName) })
		s.edit(a, "x")
		s.edit(b, "y")
		s.connectAll()
		s.stepWithout(200, a, replica.Snapshot, replica.Reconcile)
		s.reboot(a)
		s.meetAndJudge()
	})
}

func TestARebuiltSideHasTheMoveThatItWentOnFrom(t *testing.T) {
	unitScene(t, 4, withHistory, func(s *unitSchedule, a, b, c *device) {
		s.move(a, "a", "moved")
		s.edit(b, "b")
		s.meetWithout(b)
		s.edit(c, "c")
		s.meetWithout(c)
		s.connectAll()
		s.isolate(a)
		s.stepWithout(400, c, replica.Reconcile)
		s.isolate(c)
		want := s.states(c)
		s.rest(time.Minute)
		for _, state := range want {
			if !slices.Contains(slices.Collect(maps.Values(s.states(b))), state) {
				s.fail("B has not rebuilt%s", state)
			}
		}
		s.meetAndJudge()
	})
}

func TestAStateThatBranchesOffASkippedOneDoesNotShow(t *testing.T) {
	t.Run("one run", func(t *testing.T) { branchOffASkippedState(t, func(*unitSchedule, *device) {}) })
	t.Run("three runs", func(t *testing.T) {
		branchOffASkippedState(t, func(s *unitSchedule, d *device) {
			s.rest(time.Second)
			s.reboot(d)
		})
	})
}

func branchOffASkippedState(t *testing.T, between func(*unitSchedule, *device)) {
	unitScene(t, 8, noHistory, func(s *unitSchedule, a, b, c *device) {
		s.holdOrLetGo(c)
		s.edit(a, "x", "y")
		s.meetWithout(c)
		s.isolate(b)
		between(s, a)
		s.unlink(a, "a", false)
		between(s, a)
		s.unlink(a, "x", false)
		s.edit(b, "b")
		s.rest(20 * time.Second)
		s.meetWithout(b)
		s.connectAll()
		s.isolate(a)
		s.stepWithout(200, b, replica.Reconcile)
		s.holdOrLetGo(c)
		s.inspect()
		s.meetAndJudge()
	})
}

func TestAChangeWaitsForTheCheckpointThatItFollows(t *testing.T) {
	unitScene(t, 24, earlyCheckpoints, func(s *unitSchedule, a, b, c *device) {
		s.isolate(c)
		s.edit(a, "x", "x", "x", "x", "x", "x")
		s.meetWithout(c)
		s.connectAll()
		s.unlink(b, "a", false)
		s.meetAndJudge()
	})
}

func TestASideOutlivesTheOthersCheckpointAndAPowerCut(t *testing.T) {
	unitScene(t, 24, earlyCheckpoints, func(s *unitSchedule, a, _, c *device) {
		s.isolate(c)
		s.edit(c, "c")
		s.edit(a, "a", "a", "a", "a", "a", "a")
		s.stepWithout(300, c, replica.Snapshot)
		s.connectAll()
		s.stepWithout(s.IntN(150), c, replica.Snapshot)
		s.reboot(c)
		s.meetAndJudge()
	})
}

// Both sides have the same files, so one copy is spare. A program may hold that, while another device rebuilds its state.
func TestCopiesDoNotBreedBesideASpareOneThatIsHeld(t *testing.T) {
	unitScene(t, 32, withHistory, func(s *unitSchedule, a, b, c *device) {
		s.holdOrLetGo(a)
		s.unlink(a, "a", false)
		s.unlink(b, "a", false)
		s.edit(c, "c")
		s.isolate(b)
		s.stepWithout(100, a, replica.Reconcile)
		s.isolate(c)
		s.rest(20 * time.Second)
		s.meetWithout(c)
		s.connectAll()
		began := time.Now()
		if s.stepWithout(1000, a); time.Since(began) < time.Second {
			s.fail("the devices never come to rest")
		}
		s.holdOrLetGo(a)
		s.meetAndJudge()
	})
}
