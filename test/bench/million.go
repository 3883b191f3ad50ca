package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

func (s *session) millionTree() tree {
	const files, size = 1_000_000, 200
	return s.newTree("folder", files, func() int { return size })
}

// millionFiles follows a folder of a million tiny files on three devices, from its
// import to its removal, restoring and purging.
func millionFiles(s *session) error {
	t := s.millionTree()
	source, err := os.MkdirTemp(s.MemoryDir, "lb-bench-")
	if err != nil {
		return err
	}
	s.atEnd(func() { _ = os.RemoveAll(source) })
	c, err := s.newCircle(3, nil)
	if err != nil {
		return err
	}
	m := &million{s: s, c: c, folder: t}
	return inOrder(
		func() error { return t.each(func(f file) error { return f.write(source) }) },
		func() error { return m.saves("an empty folder") },
		func() error {
			return m.time("import to all", c, func() error { return c[0].put(source, t.root(), "all") })
		},
		func() error { return os.RemoveAll(source) },
		m.rest,
		func() error { return m.saves("the full folder") },
		m.restart,
		func() error { return m.join("a new device, to all its content") },
		m.evict, m.remove,
		func() error { return m.saves("the emptied folder") },
		func() error { return m.c.holds(m.saved) },
		func() error { return m.whileSaving("restore", "restore", t.root(), "--timeout", "60s") },
		m.joinAgain,
		func() error {
			return m.whileSaving("restore --device --dry-run", "restore", "--device", m.c[0].name, "--since", "2000-01-01T00:00:00Z", "--dry-run")
		},
		func() error { return m.whileSaving("history --purge", "history", "--purge", "--yes", "/") },
	)
}

type million struct {
	s             *session
	c             circle
	folder, saved tree
}

// time records a step's wait, its processor time and the most memory that a device held.
func (m *million) time(name string, c circle, step func() error) error {
	m.s.phase = name
	for _, d := range c {
		d.forgetPeak()
	}
	u, err := c.measure(step)
	m.s.record(name, "s", u.wall.Seconds())
	m.s.record(name+", CPU", "s", u.cpu.Seconds())
	m.s.record(name+", peak memory", "MiB", mebibytes(u.peak))
	return err
}

func (m *million) save(d *device) (time.Duration, error) {
	f := m.s.newFile(fmt.Sprint("saves/f", len(m.saved)), smallSize)
	m.saved = append(m.saved, f)
	return timed(func() error { return d.save(f, "synced") })
}

// saves times small saves, one after another, and then the device's status.
func (m *million) saves(folder string) error {
	const count = 2000
	m.s.phase = "saves in " + folder
	var saves, statuses waits
	u, err := m.c.measure(func() error {
		for range count {
			wait, err := m.save(m.c[0])
			if saves = append(saves, wait); err != nil {
				return err
			}
		}
		return nil
	})
	for i := 0; i < 100 && err == nil; i++ {
		var wait time.Duration
		wait, err = timed(func() error { _, err := m.c[0].status(); return err })
		statuses = append(statuses, wait)
	}
	m.s.record("a save in "+folder+", p50", "ms", saves.percentile(50))
	m.s.record("a save in "+folder+", CPU on all devices", "ms", millis(u.cpu)/count)
	m.s.record("status of "+folder+", p50", "ms", statuses.percentile(50))
	return err
}

// rest leaves the devices alone, and records the most that one then holds.
func (m *million) rest() error {
	if err := m.s.pause(time.Duration(m.s.scaled(int(30 * time.Second)))); err != nil {
		return err
	}
	var memory, disk int64
	for _, d := range m.c {
		used, err := treeSize(d.home)
		if err != nil {
			return err
		}
		memory, disk = max(memory, d.memory("VmRSS")), max(disk, used)
	}
	m.s.record("idle memory", "MiB", mebibytes(memory)).atMost(64)
	m.s.record("disk for each file beyond its content", "bytes", float64(disk-m.folder.bytes()-m.saved.bytes())/float64(len(m.folder))).atMost(700)
	return nil
}

func treeSize(dir string) (size int64, err error) {
	err = filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err == nil {
			var info fs.FileInfo
			if info, err = e.Info(); err == nil {
				size += info.Size()
			}
		}
		return err
	})
	return size, err
}

func (m *million) restart() error {
	d := m.c[0]
	_ = d.down()
	wait, err := timed(func() error {
		return inOrder(func() error { return d.up() }, func() error { _, err := m.save(d); return err })
	})
	m.s.record("start to the first synced save", "s", wait.Seconds()).atMost(0.5)
	return errors.Join(err, m.c.settle())
}

// whileSaving times a long command, and the saves that are made meanwhile.
func (m *million) whileSaving(name string, command ...string) error {
	const gap = 20 * time.Millisecond
	var saves waits
	err := m.time(name, m.c, func() error {
		done := make(chan error, 1)
		go func() { done <- m.c[0].run(command...) }()
		for len(done) == 0 {
			f := m.s.newFile(fmt.Sprint("saves/f", len(m.saved)), smallSize)
			wait, err := timed(func() error { return m.c[0].save(f, "saved") })
			if m.saved, saves = append(m.saved, f), append(saves, wait); err != nil || m.s.pause(gap) != nil {
				return errors.Join(err, <-done)
			}
		}
		return <-done
	})
	m.s.record(name+", 4 KiB to saved meanwhile, p99", "ms", saves.percentile(99)).atMost(20)
	m.s.record(name+", the worst save meanwhile", "ms", saves.percentile(100))
	return errors.Join(err, m.c.settle())
}

// joinAgain replaces the newest device, whose disk is then free for the next.
func (m *million) joinAgain() error {
	last := m.c[len(m.c)-1:]
	m.c = m.c[:len(m.c)-1]
	err := inOrder(last.discard, func() error { return m.c[0].run("evict", last[0].name, "--yes", "--wait") },
		func() error { return m.join("a new device, after that") })
	m.s.figures[len(m.s.figures)-3].atMost(40)
	return err
}

// join adds a device, and checks every byte on it.
func (m *million) join(name string) error {
	d, err := m.c[0].admit(loopback)
	if err != nil {
		return err
	}
	all := slices.Concat(m.folder, m.saved)
	return inOrder(m.c.settle, func() error { return d.up() }, func() error {
		m.c = append(m.c, d)
		return m.time(name, m.c, func() error {
			return inOrder(func() error { return d.awaitFiles(len(all)) }, func() error { return d.sync("all") })
		})
	}, func() error { return d.holds(all) }, m.c.settle)
}

func (m *million) evict() error {
	lost := m.c[1]
	m.c = slices.Delete(m.c, 1, 2)
	if err := (circle{lost}).discard(); err != nil {
		return err
	}
	err := m.time("eviction to rewrapped", m.c, func() error { return m.c[0].run("evict", lost.name, "--yes", "--wait") })
	m.s.figures[len(m.s.figures)-3].atMost(4)
	return errors.Join(err, m.c.settle())
}

func (m *million) remove() error {
	err := m.time("rm -r", m.c, func() error {
		return inOrder(func() error { return m.c[0].run("rm", "-r", m.folder.root(), "--timeout", "60s") }, m.c.settle)
	})
	m.s.figures[len(m.s.figures)-1].atMost(peakGoalMiB)
	return err
}
