package bench

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// peakGoalMiB is the most memory that a device should need in any transfer.
const peakGoalMiB = 256

func smallFiles(s *session) error {
	_, err := s.transfer(s.smallTree("folder", usualFolder), 2, s.Syncthing, 30)
	return err
}

func smallFilesOnFour(s *session) error {
	_, err := s.transfer(s.smallTree("folder", usualFolder), 4, s.Syncthing, 10)
	return err
}

func mixedFiles(s *session) error {
	_, err := s.transfer(s.logNormalTree("folder", usualFolder, 100e3), 2, s.Syncthing, 7)
	return err
}

func largeFiles(s *session) error {
	if err := s.workIn(s.MemoryDir); err != nil {
		return err
	}
	cpu, err := s.transfer(s.largeTree("folder"), 2, s.SyncthingLarge, 2.5)
	if err == nil {
		cpu.timesBetter(2)
	}
	return err
}

// transfer times a tree from `put` until it is on all of that many devices,
// with the goal of being so many times faster than the rival program. It
// returns the figure for processor time.
func (s *session) transfer(t tree, devices int, rival string, times float64) (*Figure, error) {
	source := s.path("source")
	var c circle
	var ours, theirs usage
	var floor time.Duration
	err := inOrder(
		func() error { return s.stage(t, source) },
		func() (err error) { c, err = s.newCircle(devices, nil); return err },
		func() (err error) {
			ours, err = c.measure(func() error { return c[0].put(source, t.root(), "all") })
			return err
		},
		func() error { return c.holds(t) },
		func() error { return c.discard() },
		func() (err error) { floor, err = s.floorCopy(source); return err },
		func() error { return os.RemoveAll(source) },
		func() error {
			return s.withSyncthing(rival, devices, func(st syncthings) (err error) { theirs, err = st.transfer(t); return err })
		},
	)
	name := fmt.Sprintf("%d files, %.0f MB, on %d devices", len(t), float64(t.bytes())/1e6, devices)
	s.record(name, "s", ours.wall.Seconds()).beside(theirs.wall.Seconds(), floor.Seconds()).timesBetter(times)
	cpu := s.record("CPU of all processes", "s", ours.cpu.Seconds()).beside(theirs.cpu.Seconds(), 0)
	s.record("peak memory of a device", "MiB", mebibytes(ours.peak)).beside(mebibytes(theirs.peak), 0).atMost(peakGoalMiB)
	return cpu, err
}

// unchangedPuts times a second `put` of trees that have not changed. Its floor is a second rsync.
func unchangedPuts(s *session) error {
	c, err := s.newCircle(2, nil)
	if err != nil {
		return err
	}
	for _, t := range []tree{s.smallTree("small", usualFolder), s.logNormalTree("mixed", usualFolder, 100e3)} {
		source, mirror := s.path("source"), s.path("mirror")
		put := func() error { return c[0].put(source, t.root(), "all") }
		rsync := func() error { return s.finish(s.command(nil, "rsync", "-a", source+"/", mirror)) }
		var ours, floor time.Duration
		err := inOrder(
			func() error { return s.stage(t, source) }, rsync, put, s.flush,
			func() (err error) { ours, err = timed(put); return err },
			func() (err error) { floor, err = timed(rsync); return err },
			func() error { return c.holds(t) },
			func() error {
				return errors.Join(os.RemoveAll(source), os.RemoveAll(mirror), c[0].run("rm", "-r", t.root(), "--wait", "all"))
			},
		)
		if err != nil {
			return err
		}
		s.record(fmt.Sprintf("%d files, %.0f MB", len(t), float64(t.bytes())/1e6), "s", ours.Seconds()).beside(0, floor.Seconds()).timesFloor(2)
	}
	return nil
}

// discard frees the machine for the next system's turn.
func (c circle) discard() error {
	for _, d := range c {
		if err := inOrder(d.down, func() error { return os.RemoveAll(d.home) }); err != nil {
			return err
		}
	}
	return c[0].s.flush()
}

const fullParts = 10

// fullPart is a tenth of a usual folder at its real size. Nine files in ten are
// 16 KiB, and the tenth holds the bulk.
func (s *session) fullPart(i int) tree {
	const mean = 1_500_000
	n := 0
	return s.newTree(fmt.Sprint("part", i), usualFolder/fullParts, func() int {
		if n++; n%10 > 0 {
			return 16 << 10
		}
		return 10*mean - 9*16<<10
	})
}

// fullFolder syncs a usual folder at its real size, 30 GB. It goes in as ten
// parts, so that the disk need not hold a third copy.
func fullFolder(s *session) error {
	c, err := s.newCircle(2, nil)
	if err != nil {
		return err
	}
	var all tree
	var total usage
	for i := range fullParts {
		t := s.fullPart(i)
		source := s.path("source")
		if err := s.stage(t, source); err != nil {
			return err
		}
		u, err := c.measure(func() error { return c[0].put(source, t.root(), "synced") })
		if err = errors.Join(err, os.RemoveAll(source)); err != nil {
			return err
		}
		all, total = append(all, t...), usage{total.wall + u.wall, total.cpu + u.cpu, u.peak}
	}
	s.record(fmt.Sprintf("%d files, %.1f GB, to synced", len(all), float64(all.bytes())/1e9), "s", total.wall.Seconds())
	s.record("CPU of all processes", "s", total.cpu.Seconds())
	s.record("peak memory of a device", "MiB", mebibytes(total.peak)).atMost(peakGoalMiB)
	restart, err := timed(func() error { return inOrder(c[1].down, func() error { return c[1].up() }) })
	if err != nil {
		return err
	}
	s.record("restart", "s", restart.Seconds())
	return c.holds(all)
}

// oneByteEdit counts what is sent when a large file is saved again with one
// byte changed, and then with one inserted. Where the edit falls among the
// chunks matters, so each is tried in several places and the worst is shown.
func oneByteEdit(s *session) error {
	const places = 3
	original := s.newFile("folder/large", s.scaled(256<<20))
	edits := func(save func(file) (int64, error)) (changed, inserted int64, err error) {
		f := original
		if _, err := save(f); err != nil {
			return 0, 0, err
		}
		for i := range int64(places) {
			at := int(f.size * (2*i + 1) / (2 * places))
			f = f.edited(func(b []byte) []byte { b[at]++; return b })
			a, errA := save(f)
			f = f.edited(func(b []byte) []byte { return slices.Insert(b, at+at/7, 0) })
			b, errB := save(f)
			if err := errors.Join(errA, errB); err != nil {
				return 0, 0, err
			}
			changed, inserted = max(changed, a), max(inserted, b)
		}
		return changed, inserted, nil
	}
	c, err := s.newCircle(2, nil)
	if err != nil {
		return err
	}
	changed, inserted, err := edits(func(f file) (int64, error) {
		before, errBefore := c[0].status()
		err := inOrder(func() error { return c[0].save(f, "synced") }, func() error { return c.holds(tree{f}) })
		after, errAfter := c[0].status()
		return after.BytesSent - before.BytesSent, errors.Join(errBefore, err, errAfter)
	})
	if err != nil {
		return err
	}
	var theirChanged, theirInserted int64
	err = s.withSyncthing(s.SyncthingLarge, 2, func(st syncthings) (err error) {
		theirChanged, theirInserted, err = edits(func(f file) (int64, error) {
			before, errBefore := st[0].connections()
			_, err := st.save(f)
			after, errAfter := st[0].connections()
			return after.Total.OutBytesTotal - before.Total.OutBytesTotal, errors.Join(errBefore, err, errAfter, tree{f}.compareDir(st[1].Folder))
		})
		return err
	})
	s.record("sent for one byte changed", "kB", kilobytes(changed)).beside(kilobytes(theirChanged), 0).atMost(150)
	s.record("sent for one byte inserted", "kB", kilobytes(inserted)).beside(kilobytes(theirInserted), 0).atMost(150)
	return err
}
