package mount_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

var seeds = flag.Uint64("seeds", 4, "how many seeds TestRandomOperations runs")

// A side is a directory, with some of its files open.
type side struct {
	root string
	open [4]*os.File
	// emptied has the inodes that may have been emptied, or made in place of a file that has gone, since the last sync.
	emptied []uint64
}

func inodeOf(fd int) uint64 {
	var st unix.Stat_t
	_ = unix.Fstat(fd, &st) // A closed slot has none.
	return st.Ino
}

// endRewrites says that the open files which have been emptied are whole. A sync saves only the others under their names.
func (s *side) endRewrites(t *testing.T) {
	for _, f := range s.open {
		if f != nil && slices.Contains(s.emptied, inodeOf(int(f.Fd()))) {
			must(t, f.Sync())
		}
	}
	s.emptied = nil
}

func (s *side) closeAll() {
	for _, f := range s.open {
		f.Close()
	}
}

// step makes one operation drawn from rng, and describes all that it observed.
func (s *side) step(rng *rand.Rand) (op, outcome string) {
	name := func() string {
		parts := []string{"a", "b", "c", "d", "d/a", "d/b", "d/e", "d/e/a", "e", "e/a"}
		return parts[rng.IntN(len(parts))]
	}
	from, to, slot := name(), name(), rng.IntN(len(s.open))
	path, other, f := filepath.Join(s.root, from), filepath.Join(s.root, to), s.open[slot]
	off, data := rng.Int64N(1<<rng.IntN(20)), make([]byte, 1+rng.IntN(1<<rng.IntN(18)))
	_, _ = rand.NewChaCha8([32]byte{byte(rng.Uint32())}).Read(data)
	fd, mode := int(f.Fd()), 0o700|rng.Uint32N(0o100)
	flags := []int{unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR, unix.O_RDWR}[rng.IntN(4)] |
		[]int{0, unix.O_CREAT, unix.O_CREAT | unix.O_EXCL, unix.O_CREAT | unix.O_TRUNC, unix.O_CREAT | unix.O_APPEND}[rng.IntN(5)]
	count := func(n int, err error) any { return fmt.Sprint(n, err) }
	stat := func(get func(*unix.Stat_t) error) any {
		var st unix.Stat_t
		err := get(&st)
		if st.Mode&unix.S_IFMT == unix.S_IFDIR {
			return st.Mode
		}
		return fmt.Sprint(st.Mode, st.Size, st.Nlink, err)
	}
	open := func() any {
		var st unix.Stat_t
		found := unix.Lstat(path, &st) == nil
		if found && st.Mode&unix.S_IFMT == unix.S_IFDIR {
			return nil
		}
		fd, err := unix.Open(path, flags|unix.O_CLOEXEC|unix.O_NOFOLLOW, mode)
		if err == nil {
			f.Close()
			s.open[slot] = os.NewFile(uintptr(fd), from)
			if flags&unix.O_TRUNC != 0 || !found && flags&unix.O_APPEND == 0 {
				s.emptied = append(s.emptied, inodeOf(fd))
			}
		}
		return err
	}
	ops := []struct {
		name   string
		weight int
		do     func() any
	}{
		{"open", 8, open},
		{"close", 1, func() any { s.open[slot] = nil; return f.Close() }},
		{"write", 4, func() any { return count(unix.Write(fd, data)) }},
		{"pwrite", 4, func() any { return count(unix.Pwrite(fd, data, off)) }},
		{"pread", 6, func() any { return fmt.Sprint(count(unix.Pread(fd, data, off)), sha256.Sum256(data)) }},
		{"ftruncate", 1, func() any {
			if off == 0 && f != nil {
				s.emptied = append(s.emptied, inodeOf(fd))
			}
			return unix.Ftruncate(fd, off)
		}},
		{"punch", 1, func() any {
			return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, int64(len(data)))
		}},
		{"fchmod", 1, func() any { return unix.Fchmod(fd, mode) }},
		{"fsync", 1, func() any { return unix.Fsync(fd) }},
		{"fstat", 2, func() any { return stat(func(st *unix.Stat_t) error { return unix.Fstat(fd, st) }) }},
		{"lstat", 2, func() any { return stat(func(st *unix.Stat_t) error { return unix.Lstat(path, st) }) }},
		{"truncate", 1, func() any { return unix.Truncate(path, off) }},
		{"chmod", 1, func() any { return unix.Chmod(path, mode) }},
		{"mkdir", 2, func() any { return unix.Mkdir(path, mode) }},
		{"rmdir", 2, func() any { return unix.Rmdir(path) }},
		{"unlink", 2, func() any { return unix.Unlink(path) }},
		{"rename", 4, func() any { return unix.Rename(path, other) }},
		{"link", 3, func() any { return unix.Link(path, other) }},
		{"same file", 2, func() any {
			var first, second unix.Stat_t
			return unix.Lstat(path, &first) == nil && unix.Lstat(other, &second) == nil && first.Ino == second.Ino
		}},
		{"forget", 1, func() any { forgetAll(s.root); return nil }},
		{"symlink", 1, func() any { return unix.Symlink(filepath.Base(to), path) }},
		{"list", 2, func() any {
			entries, err := os.ReadDir(filepath.Dir(path))
			return fmt.Sprint(entries, err == nil)
		}},
	}
	for {
		if op := ops[rng.IntN(len(ops))]; rng.IntN(8) < op.weight {
			return fmt.Sprintf("%s %s %s slot %d flags %#x at %d length %d", op.name, from, to, slot, flags, off, len(data)), fmt.Sprint(op.do())
		}
	}
}

// TestRandomOperations does the same things to the mount and to a plain
// directory, and compares every result, and then both devices' trees.
func TestRandomOperations(t *testing.T) {
	need(t)
	t.Parallel()
	compareRandomOperations(t)
}

// The mount takes this process for one that copies some of the names from beside a rule, and holds
// those. It would do so for any other test, so none runs meanwhile.
func TestRandomOperationsAmongHeldFiles(t *testing.T) {
	need(t)
	source := t.TempDir()
	must(t, os.WriteFile(filepath.Join(source, ".lockboxignore"), []byte("*\n"), 0o600))
	for _, name := range []string{"a", "b", "e"} {
		f, err := os.Create(filepath.Join(source, name))
		must(t, err)
		t.Cleanup(func() { f.Close() })
	}
	compareRandomOperations(t)
}

func compareRandomOperations(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			a, b := pair(t)
			mounted, plain := &side{root: a.dir}, &side{root: t.TempDir()}
			defer mounted.closeAll()
			defer plain.closeAll()
			for i := range uint64(4000) {
				op, got := mounted.step(rand.New(rand.NewPCG(seed, i)))
				if _, want := plain.step(rand.New(rand.NewPCG(seed, i))); got != want {
					t.Fatalf("step %d, %s, gave %s, not %s", i, op, got, want)
				}
				if i%500 == 499 {
					mounted.endRewrites(t)
					sync(a, b)
					expectSameTree(t, b.dir, plain.root, false)
					expectSameTree(t, a.dir, plain.root, false)
				}
			}
			mounted.closeAll()
			a.Stop()
			a.up()
			expectSameTree(t, a.dir, plain.root, false)
		})
	}
}
