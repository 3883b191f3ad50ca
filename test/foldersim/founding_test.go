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
	"lockbox/internal/rules/unit"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

// eachFounding runs a test on three devices that have the plain directory m.
func eachFounding(t *testing.T, test func(s *unitSchedule, maker, other *device)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newWorldOf(t, seed, 3, func(_ int, cfg *replica.Config) {
					if seed&1 != 0 {
						cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None}
					}
					if seed&2 != 0 {
						cfg.CheckpointAfter = 8
					}
				})
				s := &unitSchedule{schedule: &schedule{world: w, ctx: t.Context()}}
				defer s.end()
				s.settle()
				for _, name := range plainFiles {
					s.put(s.devices[s.IntN(3)], name, name, true)
					s.settle()
				}
				test(s, s.devices[0], s.devices[1])
			})
		})
	}
}

var plainFiles = []string{"m/a", "m/b", "m/c", "m/d/e", "m/d/f", "m/.git/HEAD"}

// alter makes one change in m, which is sure to show, and waits until it is saved.
func (s *unitSchedule) alter(d *device) {
	for before := s.states(d)["m"]; s.states(d)["m"] == before; {
		name, dice := plainFiles[s.IntN(len(plainFiles))], s.IntN(6)
		fresh, body := fmt.Sprintf("%x", s.noise(4)), s.body()
		err := s.call(func() (err error) {
			var res files.Result
			switch dice {
			case 0:
				res, err = d.files.Remove(s.ctx, name, false)
			case 1:
				res, err = d.files.Remove(s.ctx, "m/d", true)
			case 2:
				res, err = d.files.Rename(s.ctx, name, name+fresh, files.RenameOptions{})
			case 3:
				res, err = d.files.Put(s.ctx, "m/"+fresh+"/new", body, files.PutOptions{})
			default:
				res, err = d.files.Put(s.ctx, name, body, files.PutOptions{})
			}
			if err == nil {
				_, err = d.files.Wait(s.ctx, res, replica.Saved, 0)
			}
			return err
		}, s.step)
		if s.note("%s makes change %d to %s: %v", d.name, dice, name, err); dice > 2 {
			s.check(err)
		}
	}
}

func (s *unitSchedule) found(d *device) (state string) {
	s.put(d, "m/"+unit.MarkerName, "", true)
	for range s.IntN(4) {
		s.alter(d)
	}
	return s.states(d)["m"]
}

// stir connects and cuts off devices, and cuts their power. It calls each after every step.
func (s *unitSchedule) stir(each func()) {
	for range 6 {
		s.connectAll()
		if d := s.devices[s.IntN(3)]; s.IntN(4) > 0 {
			s.note("%s is cut off", d.name)
			s.isolate(d)
		} else {
			s.cutPower(d)
			s.start(d)
		}
		for range s.IntN(150) {
			s.step()
			each()
		}
	}
	for range 3 {
		s.connectAll()
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
			s.step()
		}
	}
	s.judge(s.devices...)
}

func TestAPlainChangeStaysOutOfAUnitThatWasMadeApart(t *testing.T) {
	eachFounding(t, func(s *unitSchedule, maker, other *device) {
		s.isolate(maker)
		s.isolate(other)
		made := s.found(maker)
		for range 1 + s.IntN(3) {
			s.alter(other)
		}
		sides := map[*device]string{maker: made, other: s.states(other)["m"]}
		want := func(d *device, side string) {
			if states := s.states(d); !slices.Contains(slices.Collect(maps.Values(states)), side) {
				s.fail("%s has %q, and not the side%s", d.name, states, side)
			}
		}
		s.stir(func() {
			want(maker, sides[maker])
			want(other, sides[other])
		})
		want(maker, sides[other])
		if states := s.states(other); states["m"] != made {
			s.fail("the unit does not have its name: %q", states)
		}
	})
}

// The third device gets the changes from before the founding in any order.
func TestBeingBehindAtAFoundingMakesNoConflict(t *testing.T) {
	eachFounding(t, func(s *unitSchedule, maker, other *device) {
		for i := range 6 {
			if s.alter(other); i == 1 {
				s.isolate(s.devices[2])
			}
		}
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
			s.step()
		}
		made := s.found(maker)
		s.stir(func() {})
		if states := s.states(maker); len(states) != 1 || states["m"] != made {
			s.fail("there is %q", states)
		}
	})
}

// The author of the plain change is lost as soon as that has arrived.
func TestThePlainChangeOfALostDeviceGetsAWholeCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &unitSchedule{schedule: &schedule{world: newWorldOf(t, 1, 2, func(int, *replica.Config) {}), ctx: t.Context()}}
		defer s.end()
		maker, other := s.devices[0], s.devices[1]
		s.settle()
		for _, name := range plainFiles {
			s.put(maker, name, name, true)
		}
		s.settle()
		s.isolate(maker)
		for range 4 {
			s.alter(other)
		}
		want := []string{s.found(maker), s.states(other)["m"]}
		s.meetAndLose(other)
		for end := time.Now().Add(time.Minute); time.Now().Before(end); {
			s.step()
		}
		if slices.Sort(want); !slices.Equal(slices.Sorted(maps.Values(s.states(maker))), want) {
			s.fail("there is %q, and not %q", s.states(maker), want)
		}
		s.judge(maker)
	})
}

func TestANewDirectoryStaysOutOfAUnitOfItsName(t *testing.T) {
	eachFounding(t, func(s *unitSchedule, maker, other *device) {
		s.isolate(maker)
		s.isolate(other)
		for _, dir := range []string{"n/", "p/n/"} {
			for _, name := range []string{"a", "d/e", unit.MarkerName, "b"} {
				s.put(maker, dir+name, "unit", true)
			}
			for _, name := range []string{"a", "d/f", ".git/HEAD"} {
				s.put(other, dir+name, "plain", true)
			}
		}
		made, plain := s.states(maker)["n"], s.states(other)["n"]
		s.stir(func() {
			if states := s.states(maker); states["n"] != made || !strings.Contains(states["p"], "("+made+")") {
				s.fail("the maker has %q", states)
			}
		})
		s.cutPower(other)
		s.start(other)
		s.settle()
		states := s.states(other)
		if !slices.Contains(slices.Collect(maps.Values(states)), plain) || !strings.Contains(states["p"], "("+plain+")") {
			s.fail("the plain side is not whole: %q", states)
		}
	})
}

func TestAUnitThatIsMadeOfMergedDirectoriesKeepsBoth(t *testing.T) {
	eachFounding(t, func(s *unitSchedule, maker, other *device) {
		s.isolate(maker)
		s.put(maker, "n/a", "a", true)
		s.put(other, "n/b", "b", true)
		s.settle()
		s.put(maker, "n/"+unit.MarkerName, "", true)
		want := s.states(maker)
		s.stir(func() {})
		if got := s.states(other); len(got) != 2 || !maps.Equal(got, want) {
			s.fail("there is %q", got)
		}
	})
}
