package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A timedSave saves a file in some system, and returns the wait for its second copy.
type timedSave func(file) (time.Duration, error)

// singleSave times small saves on an otherwise idle pair of devices.
func singleSave(s *session) error {
	// Syncthing announces changes at most four times a second. Saves that are
	// further apart than that show it at its best.
	const apart, steady = 300 * time.Millisecond, 5 * time.Millisecond
	c, err := s.newCircle(2, nil)
	if err != nil {
		return err
	}
	floor, err := s.floorSaver()
	if err != nil {
		return err
	}
	ours := func(f file) (time.Duration, error) { return timed(func() error { return c[0].save(f, "synced") }) }
	spaced, stream := s.smallTree("spaced", 200), s.smallTree("steady", 1000)
	var w [3]waits
	if s.Syncthing == "" {
		w, err = s.inTurn(spaced, apart, ours, floor)
	} else {
		err = s.withSyncthing(s.Syncthing, 2, func(st syncthings) (err error) {
			w, err = s.inTurn(spaced, apart, ours, floor, st.save)
			return errors.Join(err, spaced.compareDir(st[1].Folder))
		})
	}
	if err != nil {
		return err
	}
	figure := func(gap time.Duration, p float64) *Figure {
		name := fmt.Sprintf("4 KiB to synced, %v apart, p%g", gap, p)
		return s.record(name, "ms", w[0].percentile(p)).beside(w[2].percentile(p), w[1].percentile(p))
	}
	figure(apart, 50).timesBetter(5)
	figure(apart, 99).timesBetter(10)
	stop := c.profile()
	w, err = s.inTurn(stream, steady, ours, floor)
	stop()
	figure(steady, 50)
	figure(steady, 99)
	return errors.Join(err, c.holds(slices.Concat(spaced, stream)))
}

// inTurn saves each file in each system, so that they all meet the same noise.
func (s *session) inTurn(t tree, gap time.Duration, systems ...timedSave) (w [3]waits, err error) {
	for _, f := range t {
		for i, save := range systems {
			wait, err := save(f)
			if err = errors.Join(err, s.pause(gap/time.Duration(len(systems)))); err != nil {
				return w, err
			}
			w[i] = append(w[i], wait)
		}
	}
	return w, nil
}

// stressRounds is how often a brief disturbance is repeated, so that enough
// saves fall inside it for a p99.
const stressRounds = 3

// A saver times small saves on one device while something else is going on.
type saver struct {
	d     *device
	files tree
	waits waits
}

// during starts a save every few milliseconds until disturb returns. A save
// never waits for the one before, so a stall counts against all that it delays.
func (v *saver) during(disturb func() error) error {
	const gap, maxWaiting = 4 * time.Millisecond, 2500
	defer circle{v.d}.profile()()
	disturbed := make(chan error, 1)
	go func() { disturbed <- disturb() }()
	tick := time.NewTicker(gap)
	defer tick.Stop()
	var wg sync.WaitGroup
	var mu sync.Mutex
	var failure error
	var waiting atomic.Int32
	for {
		if waiting.Add(1) > maxWaiting {
			v.d.s.cancel()
			wg.Wait()
			return errors.Join(fmt.Errorf("the device stalled with %d saves waiting", maxWaiting), <-disturbed)
		}
		f := v.d.s.newFile(fmt.Sprint("saves/f", len(v.files)), smallSize)
		v.files = append(v.files, f)
		wg.Go(func() {
			wait, err := timed(func() error { return v.d.save(f, "synced") })
			waiting.Add(-1)
			mu.Lock()
			defer mu.Unlock()
			v.waits, failure = append(v.waits, wait), cmp.Or(failure, err)
		})
		select {
		case <-tick.C:
		case err := <-disturbed:
			wg.Wait()
			return cmp.Or(err, failure)
		}
	}
}

// finish records the waits, if the circle holds the saves and the other files.
func (v *saver) finish(c circle, others tree) error {
	s := v.d.s
	s.record("4 KiB to synced, p50", "ms", v.waits.percentile(50))
	s.record("4 KiB to synced, p99", "ms", v.waits.percentile(99)).atMost(8)
	s.record("4 KiB to synced, the worst", "ms", v.waits.percentile(100))
	return c.holds(slices.Concat(v.files, others))
}

func saveDuringImport(s *session) error {
	trees := make([]tree, stressRounds)
	for i := range trees {
		trees[i] = s.smallTree(fmt.Sprint("import", i), usualFolder)
	}
	return saveDuringPuts(s, 3, trees...)
}

func saveDuringTransfer(s *session) error { return saveDuringPuts(s, 2, s.largeTree("large")) }

func saveDuringPuts(s *session, devices int, trees ...tree) error {
	source, all := s.path("source"), slices.Concat(trees...)
	if err := s.stage(all, source); err != nil {
		return err
	}
	c, err := s.newCircle(devices, nil)
	if err != nil {
		return err
	}
	v := saver{d: c[0]}
	for _, t := range trees {
		if err := v.during(func() error { return c[0].put(source, t.root(), "all") }); err != nil {
			return err
		}
	}
	return v.finish(c, all)
}

func saveDuringRewrap(s *session) error {
	t := s.smallTree("folder", usualFolder)
	c, err := s.newCircle(3+stressRounds, t)
	if err != nil {
		return err
	}
	v := saver{d: c[0]}
	for range stressRounds {
		lost := c[len(c)-1]
		c = c[:len(c)-1]
		if err := v.during(func() error { return c[1].run("evict", lost.name, "--yes", "--wait") }); err != nil {
			return err
		}
	}
	return v.finish(c, t)
}

func saveDuringJoin(s *session) error {
	t := s.smallTree("folder", usualFolder)
	c, err := s.newCircle(2, t)
	if err != nil {
		return err
	}
	v := saver{d: c[0]}
	for range stressRounds {
		err := v.during(func() error {
			d, err := c[0].admit(loopback)
			if err != nil {
				return err
			}
			c = append(c, d)
			return inOrder(func() error { return d.up() }, func() error { return d.awaitFiles(len(t)) })
		})
		if err != nil {
			return err
		}
	}
	return v.finish(c, t)
}

// saveWithFrozenPeer stops each of two peers in turn, for long enough that its
// socket buffers fill.
func saveWithFrozenPeer(s *session) error {
	return saveAsPeersFail(s, 10*time.Second, (*device).freeze, (*device).thaw)
}

// saveAsPeerDies kills each of two peers in turn, and so the faster one too.
func saveAsPeerDies(s *session) error {
	kill := func(d *device) error { d.stop(syscall.SIGKILL); return nil }
	return saveAsPeersFail(s, 200*time.Millisecond, kill, func(d *device) error { return d.up() })
}

func saveAsPeersFail(s *session, length time.Duration, fail, mend func(*device) error) error {
	c, err := s.newCircle(3, nil)
	if err != nil {
		return err
	}
	v := saver{d: c[0]}
	for _, peer := range c[1:] {
		failure := func() error {
			return inOrder(
				func() error { return s.pause(100 * time.Millisecond) },
				func() error { return fail(peer) },
				func() error { return s.pause(time.Duration(s.scaled(int(length)))) },
			)
		}
		if err := inOrder(func() error { return v.during(failure) }, func() error { return mend(peer) }, c.settle); err != nil {
			return err
		}
	}
	return v.finish(c, nil)
}
