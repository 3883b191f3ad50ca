package bench

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// This file has one row for each hard case of a depot's room.

// mostSittings is how many a device is given to get something. One more stands for never.
const mostSittings = 8

// turnsUntil has two devices take turns, until done holds for the second. It returns how many sittings that one has had.
func (h *household) turnsUntil(giver, taker *device, done func(missing map[string]bool) (bool, error)) (int, error) {
	for n := 1; n <= mostSittings; n++ {
		if err := h.sit(taker); err != nil {
			return 0, err
		}
		missing, err := h.missing()
		if err != nil {
			return 0, err
		} else if ok, err := done(missing); ok || err != nil {
			return n, err
		} else if err := h.sit(giver); err != nil {
			return 0, err
		}
	}
	return mostSittings + 1, nil
}

func nothingMissing(missing map[string]bool) (bool, error) { return len(missing) == 0, nil }

// fill saves so many files, of so many bytes in all.
func (h *household) fill(files, bytes int) error {
	for i := range files {
		if err := h.write(h.newFile(fmt.Sprint("import/f", i), bytes/files)); err != nil {
			return err
		}
	}
	return nil
}

// threeQuotas saves that much in so many files.
func threeQuotas(files int) func(*session) error {
	return func(s *session) error {
		h, err := s.newHousehold(2, 1, s.quota())
		if err != nil {
			return err
		} else if err := inOrder(func() error { return h.sit(h.users[0]) }, func() error { return h.fill(files, 3*h.quota) }); err != nil {
			return err
		}
		sittings, err := h.turnsUntil(h.users[0], h.users[1], nothingMissing)
		if err != nil {
			return err
		}
		s.record("sittings until it has come; 9 is never", "sittings", float64(sittings)).beside(0, 3).atMost(4)
		err = h.rise()
		h.recordOverhead("bytes sent over new bytes")
		return err
	}
}

// taggedPhotos adds a few bytes to each of 15 photos that both devices have, by renaming.
func taggedPhotos(s *session) error {
	const photos, size = 15, 3 << 20
	h, err := s.newHousehold(2, 0, tightQuota) // For a spare, the depot would still have the old chunks.
	if err != nil {
		return err
	} else if err := inOrder(func() error { return h.sit(h.users[0]) }, func() error { return h.fill(photos, photos*size) }); err != nil {
		return err
	} else if _, err := h.level(2); err != nil {
		return err
	} else if err := h.sit(h.users[0]); err != nil {
		return err
	}
	h.sent = 0
	for i := range photos {
		if err := h.replace(h.tagged(h.latest(fmt.Sprint("import/f", i))), tagSize); err != nil {
			return err
		}
	}
	if sittings, err := h.turnsUntil(h.users[0], h.users[1], nothingMissing); err != nil {
		return err
	} else if sittings > 1 {
		return fmt.Errorf("the tagged photos took %d sittings", sittings)
	}
	s.record("sent for 300 bytes in a photo of 3 MiB", "kB", kilobytes(h.sent)/photos).atMost(250)
	return nil
}

// longAway deposits 20,000 small saves of 300 files one by one, while the spare stays off.
func longAway(s *session) error {
	const quota, turns, notes = 10e9, 10, 300
	if err := s.workIn(s.MemoryDir); err != nil {
		return err
	}
	h, err := s.newHousehold(2, 1, quota)
	for turn, n := 0, 0; turn < min(turns, s.scaled(turns)) && err == nil; turn++ {
		err = h.sit(h.users[0])
		for i := 0; i < s.scaled(20_000/turns) && err == nil; i++ {
			f := s.newFile(fmt.Sprint("notes/f", n%notes), 500)
			h.versions[f.path], n = []file{f}, n+1
			err = h.on.save(f, "deposited")
		}
		if err == nil {
			_, err = h.turnsUntil(h.users[0], h.users[1], nothingMissing)
		}
	}
	if err != nil {
		return err
	}
	for range 2 { // The first hears that all is synced.
		if err := h.sit(h.users[0]); err != nil {
			return err
		}
	}
	st, err := h.on.status()
	if err != nil {
		return err
	} else if err := h.rise(); err != nil {
		return err
	}
	s.record("a start's download", "kB", kilobytes(st.BytesReceived)).atMost(100)
	h.hub.stop(syscall.SIGTERM)
	books := filepath.Join(h.hub.home, "depot", "books")
	untidy, err := sizeBelow(books)
	if err != nil {
		return err
	}
	// A hub remembers for ten minutes what has gone. It tidies its books once an hour, and as it starts.
	if err := s.pause(10 * time.Minute); err != nil {
		return err
	}
	if h.hub.process, err = s.start(h.hub.command("hub", "--config", h.hub.home+".config")); err != nil {
		return err
	} else if err := s.pause(10 * time.Second); err != nil {
		return err
	}
	h.hub.stop(syscall.SIGTERM)
	book, err := sizeBelow(books)
	s.record("the hub's book", "kB", kilobytes(book)).atMost(200)
	s.record("the same, before the hub has tidied it", "kB", kilobytes(untidy))
	return err
}

func sizeBelow(dir string) (size int64, err error) {
	err = filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		info, err := e.Info()
		if err == nil {
			size += info.Size()
		}
		return err
	})
	return size, err
}

// thirdDevice joins one to a folder of three quotas that two others have. It is never on with them.
func thirdDevice(s *session) error {
	const files = 60
	h, err := s.newHousehold(2, 1, s.quota())
	if err != nil {
		return err
	}
	laptop, desktop := h.users[0], h.users[1]
	var third *device
	if err := inOrder(
		func() error { return h.sit(laptop) }, func() error { return desktop.up() }, func() error { return h.fill(files, 3*h.quota) },
		circle{laptop, desktop}.settle, desktop.down,
		func() (err error) { third, err = laptop.admit(loopback); return err },
	); err != nil {
		return err
	}
	var pinned, read []string
	const never = mostSittings + 1
	sittings, listedAt, pinsTook, readsTook := 0, never, never, never
	wholeAt, err := h.turnsUntil(laptop, third, func(missing map[string]bool) (bool, error) {
		sittings++
		if sittings > listedAt {
			lacks := func(path string) bool { return missing[path] }
			if !slices.ContainsFunc(pinned, lacks) {
				pinsTook = min(pinsTook, sittings-listedAt)
			}
			if !slices.ContainsFunc(read, lacks) {
				readsTook = min(readsTook, sittings-listedAt)
			}
			return len(missing) == 0, nil
		}
		all, err := h.list()
		if len(all) == len(h.versions) {
			listedAt = sittings
			pinned, read = h.askFor(slices.Sorted(maps.Keys(missing)))
		}
		return len(missing) == 0, err
	})
	s.record("sittings until it lists everything; 9 is never", "sittings", float64(listedAt)).beside(0, 1).atMost(1)
	s.record("more until the files that it then pins are here", "sittings", float64(pinsTook)).beside(0, 1).atMost(1)
	s.record("more until those that it failed to read are", "sittings", float64(readsTook)).beside(0, 1).atMost(1)
	s.record("sittings until it has everything", "sittings", float64(wholeAt)).beside(0, 3)
	return err
}

// askFor pins a few of some files that are not here, and tries to read a few. Both fail, with no holder in reach.
func (h *household) askFor(paths []string) (pinned, read []string) {
	for i, path := range paths {
		switch i % 12 {
		case 3:
			pinned = append(pinned, path)
			_ = h.on.run("pin", path)
		case 9:
			read = append(read, path)
			_, _ = os.ReadFile(filepath.Join(h.on.mountPoint(), path))
		}
	}
	return pinned, read
}
