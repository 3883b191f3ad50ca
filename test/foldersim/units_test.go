package foldersim

import (
	"context"
	"errors"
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

// TestUnits changes one unit and its conflict copies on several devices, among partitions, power cuts,
// checkpoints and programs that hold it. Each directory must only ever be in a state that a call has left
// on some device, and no state that was on a disk may be lost.
func TestUnits(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+2**seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := newUnitSchedule(t, seed, 2+int(seed%3), func(i int, cfg *replica.Config) {
					if seed&1 != 0 {
						cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None}
					}
					if seed&2 != 0 {
						cfg.CheckpointAfter = 8
					}
					if seed&4 != 0 && i == 2 {
						cfg.CacheSize = 1 << 20
					}
				})
				defer s.end()
				s.play()
			})
		})
	}
}

const unitName = "store.app"

type unitSchedule struct {
	*schedule
	// next has each state that a call has left, with those that calls have made of it. owed has the durable ones.
	next  map[string][]string
	owed  []string
	holds map[*device]*heldUnit
}

type heldUnit struct {
	name, state string
	letGo       func()
}

func newUnitSchedule(t *testing.T, seed uint64, devices int, configure func(int, *replica.Config)) *unitSchedule {
	s := &unitSchedule{
		schedule: &schedule{world: newWorldOf(t, seed, devices, configure), ctx: t.Context()},
		next:     map[string][]string{}, holds: map[*device]*heldUnit{},
	}
	s.settle()
	s.change(s.devices[0], unitName, true, func() (files.Result, error) { return s.putWhole(s.devices[0], unitName) })
	s.settle()
	return s
}

func (s *unitSchedule) play() {
	for range 60 {
		switch d, dice := s.devices[s.IntN(len(s.devices))], s.IntN(100); {
		case dice < 12:
			s.note("%s is cut off", d.name)
			s.isolate(d)
		case dice < 16:
			delete(s.holds, d)
			s.cutPower(d)
			s.start(d)
		case dice < 26:
			s.note("all connect")
			s.connectAll()
		case dice < 30:
			s.note("time passes")
			s.rest(20 * time.Second)
		case dice < 40:
			s.holdOrLetGo(d)
		default:
			s.work(d)
		}
		for range s.IntN(3) * s.IntN(30) {
			s.step()
			s.inspect()
		}
	}
	for _, d := range s.devices {
		if s.holds[d] != nil {
			s.holdOrLetGo(d)
		}
	}
	for range 3 {
		s.connectAll()
		s.rest(20 * time.Second)
	}
	s.judge(s.devices...)
}

func (s *unitSchedule) rest(long time.Duration) {
	for end := time.Now().Add(long); time.Now().Before(end); {
		before := time.Now()
		if s.step(); time.Now().Equal(before) {
			s.inspect()
		}
	}
}

func describeDir(w folder.View) (text string) {
	entries, _ := w.List("")
	for _, e := range entries {
		if text += fmt.Sprintf(" %s:%x", e.Name, e.Content.Sum[:4]); e.IsDir() {
			text += "(" + describeDir(w.At(e.Dir)) + ")"
		}
	}
	return text
}

// states describes each directory in a device's root.
func (s *unitSchedule) states(d *device) map[string]string {
	states := map[string]string{}
	s.check(d.shared.View(func(t *folder.Tree) {
		tops, _ := t.List("")
		for _, top := range tops {
			states[top.Name] = describeDir(t.At(top.Dir))
		}
	}))
	return states
}

func (s *unitSchedule) inspect() {
	for _, d := range s.devices {
		states := s.states(d)
		for name, state := range states {
			if _, had := s.next[state]; !had {
				s.fail("on %s, %s is in a state that no device has had:%s", d.name, name, state)
			}
		}
		if len(states) == 0 {
			s.fail("%s has no unit", d.name)
		}
		if h := s.holds[d]; h != nil && states[h.name] != h.state {
			s.fail("on %s, %s has changed under its program: %q", d.name, h.name, states)
		}
	}
}

func (s *unitSchedule) judge(devices ...*device) {
	want := s.states(devices[0])
	for _, d := range devices {
		if got := s.states(d); !maps.Equal(got, want) {
			s.fail("%s has %q, and %s has %q", d.name, got, devices[0].name, want)
		}
		var err error
		s.check(d.shared.View(func(t *folder.Tree) {
			if err = folder.Check(t); len(t.Kept)+len(t.Parked()) > 0 {
				err = fmt.Errorf("%s still keeps %v, and has parked %v", d.name, t.Kept, t.Parked())
			}
		}))
		s.check(err)
		s.check(s.call(func() error { return s.readAll(d) }, s.step))
	}
	left := slices.Collect(maps.Values(want))
	for _, state := range s.owed {
		later := []string{state}
		for i := 0; i < len(later); i++ {
			for _, next := range s.next[later[i]] {
				if !slices.Contains(later, next) {
					later = append(later, next)
				}
			}
		}
		if !slices.ContainsFunc(later, func(state string) bool { return slices.Contains(left, state) }) {
			s.fail("nothing has come of the state%s; there is %q", state, want)
		}
	}
}

func (s *unitSchedule) readAll(d *device) error {
	return d.files.Walk(s.ctx, "", true, func(e files.Entry, _ files.Presence) error {
		if e.IsDir() {
			return nil
		}
		f, err := d.files.Open(s.ctx, e.Path)
		if err != nil {
			return err
		}
		_, err = f.ReadAt(make([]byte, f.Size()), 0)
		return errors.Join(err, f.Close())
	})
}

func (s *unitSchedule) pick(d *device) (name, state string) {
	states := s.states(d)
	if len(states) == 0 {
		s.fail("%s has no unit", d.name)
	}
	name = slices.Sorted(maps.Keys(states))[s.IntN(len(states))]
	return name, states[name]
}

func (s *unitSchedule) holdOrLetGo(d *device) {
	if h := s.holds[d]; h != nil {
		s.note("%s lets go", d.name)
		h.letGo()
		delete(s.holds, d)
		return
	}
	name, state := s.pick(d)
	s.note("%s holds %s", d.name, name)
	var top folder.Entry
	s.check(d.shared.View(func(t *folder.Tree) { top, _ = t.Lookup(name) }))
	s.holds[d] = &heldUnit{name, state, d.files.In(top.Dir).HoldUnit().LetGo}
}

var unitFiles = []string{"a", "b", "c", "d/e", "d/f", "g/h"}

func (s *unitSchedule) body() *strings.Reader {
	return strings.NewReader(string(s.noise(8 + s.IntN(2)*s.IntN(100<<10))))
}

func (s *unitSchedule) work(d *device) {
	f, dice := d.files.ForPrograms().By(1), s.IntN(10)
	if dice == 3 { // An import waits for that.
		s.check(s.call(func() error { return d.shared.Ready(s.ctx) }, s.step))
	}
	name, _ := s.pick(d)
	one, other := name+"/"+unitFiles[s.IntN(len(unitFiles))], name+"/"+unitFiles[s.IntN(len(unitFiles))]
	s.change(d, name, s.IntN(2) == 0, func() (files.Result, error) {
		switch dice {
		case 0:
			return f.Remove(s.ctx, one, false)
		case 1:
			return f.Remove(s.ctx, name+"/d", true)
		case 2:
			ctx, cancel := context.WithTimeout(s.ctx, time.Minute) // It may need content, and no frame moves during a call.
			defer cancel()
			return f.Rename(ctx, one, other, files.RenameOptions{})
		case 3:
			return s.putWhole(d, name)
		}
		if strings.Count(one, "/") > 1 { // A program makes a directory with a call of its own.
			if _, err := f.Stat(s.ctx, one[:len(one)-2]); err != nil {
				return f.Mkdir(s.ctx, one[:len(one)-2], files.Attrs{}, false)
			}
		}
		return f.Put(s.ctx, one, s.body(), files.PutOptions{})
	})
}

func (s *unitSchedule) putWhole(d *device, name string) (files.Result, error) {
	return d.files.Import(s.ctx, func(yield func(files.Item, error) bool) {
		more := yield(files.Item{Path: name, Kind: folder.Dir, Unit: &files.WholeUnit{Kind: unit.Named(unitName)}}, nil)
		for i := 0; i < len(unitFiles) && more; i += 1 + s.IntN(2) {
			more = yield(files.Item{Path: name + "/" + unitFiles[i], Kind: folder.File, Body: s.body()}, nil)
		}
	})
}

// change makes a call, during which nothing else happens, and notes the state that it leaves.
func (s *unitSchedule) change(d *device, name string, wait bool, call func() (files.Result, error)) {
	var res files.Result
	var top folder.Entry
	var after string
	before := s.states(d)[name]
	s.check(d.shared.View(func(t *folder.Tree) { top, _ = t.Lookup(name) }))
	err := s.call(func() (err error) {
		res, err = call()
		return err
	}, func() { time.Sleep(tick) })
	s.check(d.shared.View(func(t *folder.Tree) {
		if !top.IsDir() {
			top, _ = t.Lookup(name)
		}
		after = describeDir(t.At(top.Dir))
	}))
	s.note("%s changes %s to%s: %v", d.name, name, after, err)
	s.next[before] = append(s.next[before], after)
	s.next[after] = append(s.next[after], after)
	if h := s.holds[d]; h != nil && h.name == name {
		h.state = after
	}
	if wait && err == nil {
		s.check(s.call(func() error {
			_, err := d.files.Wait(s.ctx, res, replica.Saved, 0)
			return err
		}, s.step))
		s.owed = append(s.owed, after)
	}
}

// meetAndLose connects all, and cuts a device off before it has done any chore.
func (s *unitSchedule) meetAndLose(d *device) {
	s.connectAll()
	for range 2000 {
		d.shared.mu.Lock()
		d.shared.due[replica.Reconcile], d.shared.again[replica.Reconcile] = false, time.Time{}
		d.shared.mu.Unlock()
		s.step()
	}
	s.isolate(d)
}

// The device that has made one side is lost as soon as that has arrived, and before it has copied it.
func TestTheUnitOfALostDeviceIsCopied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newUnitSchedule(t, 1, 2, func(int, *replica.Config) {})
		defer s.end()
		a, b := s.devices[0], s.devices[1]
		s.isolate(a)
		for _, d := range []*device{a, b, a, b} {
			s.change(d, unitName, true, func() (files.Result, error) {
				return d.files.Put(s.ctx, unitName+"/"+strings.ToLower(d.name), s.body(), files.PutOptions{})
			})
		}
		s.meetAndLose(b)
		s.rest(time.Minute)
		s.judge(a)
	})
}

// The world fails any long hold of a lock.
func TestALargeUnitIsSavedAndCopiedInSteps(t *testing.T) {
	const size = 2500
	bubble.Test(t, func(t *testing.T) {
		s := &schedule{world: newWorldOf(t, 1, 2, func(int, *replica.Config) {}), ctx: t.Context()}
		defer s.end()
		a, b := s.devices[0], s.devices[1]
		s.settle()
		items := func(yield func(files.Item, error) bool) {
			more := yield(files.Item{Path: unitName, Kind: folder.Dir, Unit: &files.WholeUnit{Kind: unit.Named(unitName)}}, nil)
			for i := 0; i < size && more; i++ {
				more = yield(files.Item{Path: fmt.Sprintf("%s/%d/%d", unitName, i%50, i), Kind: folder.File}, nil)
			}
		}
		s.check(s.call(func() error {
			_, err := a.files.Import(s.ctx, items)
			return err
		}, s.step))
		s.settle()
		s.isolate(a)
		s.put(a, unitName+"/a", "a", true)
		s.put(b, unitName+"/b", "b", true)
		s.settle()
		s.check(b.shared.View(func(tree *folder.Tree) {
			if n, copies := tree.Count(); n != 2*(size+1) || copies != 1 {
				t.Errorf("there are %d files and %d conflict copies", n, copies)
			}
		}))
	})
}

func TestAnEditMadeBeforeADirectoryWasAUnitOutlivesItsConflict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &schedule{world: newWorldOf(t, 1, 3, func(int, *replica.Config) {}), ctx: t.Context()}
		defer s.end()
		a, b, c := s.devices[0], s.devices[1], s.devices[2]
		s.settle()
		s.put(a, "m/f", "old", true)
		s.settle()
		s.isolate(b)
		s.put(b, "m/f", "edited", true)
		withoutB := func() {
			s.connectAll()
			s.isolate(b)
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
				s.step()
			}
		}
		s.put(a, "m/"+unit.MarkerName, "", true)
		withoutB()
		s.isolate(a)
		s.put(a, "m/a", "a", true)
		s.put(c, "m/c", "c", true)
		withoutB()
		sides := (&unitSchedule{schedule: s}).states(a)
		for side := range sides {
			s.put(a, side+"/later", "later", true)
		}
		s.settle()
		(&unitSchedule{schedule: s}).judge(s.devices...)
		for _, d := range s.devices {
			s.check(d.shared.View(func(tree *folder.Tree) {
				tops, _ := tree.List("")
				if len(sides) != 2 || len(tops) != 3 || !slices.ContainsFunc(tops, func(top folder.Entry) bool {
					e, _ := tree.Lookup(top.Name + "/f")
					return e.Size() == int64(len("edited")) && !strings.HasSuffix(top.Name, " 2)")
				}) {
					t.Errorf("%s has %d directories, and not two sides and the edit", d.name, len(tops))
				}
			}))
		}
	})
}
