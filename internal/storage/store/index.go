package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
)

const (
	segmentSuffix = ".seg"
	// SegmentSize is the size at which a segment is finished. Rewrapping works
	// a segment at a time, so this is also about the space that it needs.
	SegmentSize = 1 << 20
)

// Index is the series of segments, which hold a tenure's envelopes.
type Index struct {
	store  *Store
	series series
	tail   tail
}

func (x *Index) open() error {
	x.tail.series = &x.series
	const together = 16 // A million files have a thousand segments, and a slow disk takes long over each.
	for files := range slices.Chunk(x.series.sorted(), together) {
		if err := x.series.adopt(true, x.store.unclean, files...); err != nil {
			return err
		}
	}
	return nil
}

// Segments returns the numbers of the segments, oldest first.
func (x *Index) Segments() []uint32 { return x.series.numbers() }

// ReadSegment returns the bytes of a segment, reusing buf.
func (x *Index) ReadSegment(num uint32, buf []byte) ([]byte, error) {
	data, unread, err := x.series.readFrom(num, 0, math.MaxInt64, buf)
	return data, cmp.Or(err, outage(x.store.fs, x.store.home, x.series.name(num, segmentSuffix), len(data), unread))
}

// outage fails if none of the blocks of a segment could be read. That is more like a disk that is
// away than like a bad sector, and a segment that is taken for damaged is soon replaced.
// One block is all that a small segment has. That is damage if it fails again just after the
// medium has given another segment.
func outage(fsys, home disk.FS, name string, size, unread int) error {
	if unread < size || size == 0 || size <= disk.BlockSize && answers(home) && !startsSoundly(fsys, name) {
		return nil
	}
	return fmt.Errorf("no part of %s can be read: check the disk, and if that file alone stays so, move it out of the home: %w", name, syscall.EIO)
}

// answers reports whether the medium gives the start of some segment of a home.
func answers(home disk.FS) bool {
	dirs, _ := IndexDirs(home) // What cannot be listed proves nothing.
	return slices.ContainsFunc(dirs, func(dir string) bool {
		names, _ := home.List(dir) // as above
		return slices.ContainsFunc(names, func(name string) bool {
			return strings.HasSuffix(name, segmentSuffix) && startsSoundly(home, path.Join(dir, name))
		})
	})
}

func startsSoundly(fsys disk.FS, name string) bool {
	file, err := fsys.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	file.DropCache()
	_, err = file.ReadAt(make([]byte, 1), 0)
	return err == nil
}

// HasSegments reports whether any tenure has stored an envelope.
func HasSegments(fsys disk.FS) (bool, error) {
	dirs, err := IndexDirs(fsys)
	for _, dir := range dirs {
		names, err := fsys.List(dir)
		if err != nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) }) {
			return err == nil, err
		}
	}
	return false, err
}

// Uncache has the next read of a segment come from the medium.
func (x *Index) Uncache(num uint32) { x.series.uncache(num) }

// Read returns the payload of the record at loc.
func (x *Index) Read(loc Loc) ([]byte, error) {
	_, r, err := x.series.read(loc, nil)
	return r.Payload, err
}

// SkipPast keeps new segments from taking num or any number below it. Open knows
// only of the numbers whose files are still there.
func (x *Index) SkipPast(num uint32) {
	x.series.mu.Lock()
	defer x.series.mu.Unlock()
	x.series.last = max(x.series.last, num)
}

// Start begins the segment that Append writes to, and returns its number.
func (x *Index) Start() (uint32, error) {
	x.tail.mu.Lock()
	defer x.tail.mu.Unlock()
	if err := x.tail.start(); err != nil {
		return 0, err
	}
	return x.tail.active.num, nil
}

// Append adds records to the started segment, and returns their offset.
func (x *Index) Append(records []byte) (uint32, error) {
	x.tail.mu.Lock()
	defer x.tail.mu.Unlock()
	return x.series.append(x.tail.active, records)
}

// Finish ends the started segment, if there is one.
func (x *Index) Finish() { x.tail.finish() }

// Size returns the length of a segment.
func (x *Index) Size(num uint32) int64 {
	x.series.mu.Lock()
	defer x.series.mu.Unlock()
	if f := x.series.files[num]; f != nil {
		return f.size
	}
	return 0
}

// Last returns the highest number that a segment has had.
func (x *Index) Last() uint32 {
	x.series.mu.Lock()
	defer x.series.mu.Unlock()
	return x.series.last
}

// ReadStart returns up to n bytes from the start of a segment.
func (x *Index) ReadStart(num uint32, n int) ([]byte, error) {
	f, err := x.series.acquire(num)
	if err != nil {
		return nil, err
	}
	defer x.series.release(f)
	data := make([]byte, n)
	n, _ = f.handle.ReadAt(data, 0) // a short or failed read passes for damage
	return data[:n], nil
}

// A Successor is a segment on its way to replacing a finished one. There is only
// one at a time.
type Successor struct {
	index *Index
	file  disk.File
	size  int64
}

// SuccessorName is where a segment of an index directory is written before it replaces another.
func SuccessorName(dir string) string { return path.Join(dir, "next"+disk.TempSuffix) }

func (x *Index) successorName() string { return SuccessorName(x.series.dir) }

// WriteSuccessor writes a whole segment. The caller must call Sync next.
func (x *Index) WriteSuccessor(records []byte) (*Successor, error) {
	f, err := x.store.fs.Create(x.successorName())
	if err != nil {
		return nil, err
	}
	f.KeepInPlace() // for Blank
	if _, err := f.WriteAt(records, 0); err != nil {
		return nil, errors.Join(err, f.Close(), disk.Discard(x.store.fs, x.successorName()))
	}
	return &Successor{x, f, int64(len(records))}, nil
}

// Sync makes s durable, and commits, so that whatever made the old segment's other
// records needless is durable before they go.
func (s *Successor) Sync() error {
	return errors.Join(s.index.store.fs.Sync(s.file), s.file.Close(), s.index.store.Commit(lane.Bulk))
}

// Replace puts s in the place of a segment. That is durable after the next Remove.
func (s *Successor) Replace(num uint32) error {
	series := &s.index.series
	f := series.withdraw(num)
	err := series.fs.Rename(s.index.successorName(), series.name(num, segmentSuffix))
	if err == nil || f == nil {
		f = &file{num: num, size: s.size, synced: s.size, named: true}
	}
	series.mu.Lock()
	defer series.mu.Unlock()
	f.removed, series.files[num] = false, f
	return err
}

// Remove durably deletes finished segments. It commits first, so whatever made
// them needless is durable before they go.
func (x *Index) Remove(nums ...uint32) error {
	if err := x.store.Commit(lane.Bulk); err != nil {
		return err
	}
	if err := x.store.fs.SyncDir(x.series.dir); err != nil || len(nums) == 0 {
		return err
	}
	return x.series.remove(nums...)
}

// EachSegment reads the segments in an index directory, oldest first, and
// changes nothing.
func EachSegment(fsys disk.FS, dir string, visit func(name string, data []byte) error) error {
	return SalvageSegments(fsys, dir, func(name string, data []byte, _ int) error { return visit(name, data) })
}

// SalvageSegments is EachSegment, and also counts the bytes of each that could not be read.
func SalvageSegments(fsys disk.FS, dir string, visit func(name string, data []byte, unread int) error) error {
	names, err := fsys.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		name = path.Join(dir, name)
		data, unread, err := disk.SalvageCounting(fsys, name)
		if err = cmp.Or(err, outage(fsys, fsys, name, len(data), unread)); err == nil {
			err = visit(name, data, unread)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removingName is an empty file that stands in an index directory for as long
// as only some of its segments do.
const removingName = "removing" + disk.TempSuffix

// PartlyRemoved reports whether a RemoveIndex of dir was cut short.
func PartlyRemoved(fsys disk.FS, dir string) (bool, error) {
	names, err := fsys.List(dir)
	return slices.Contains(names, removingName), err
}

// RemoveIndex durably deletes the index directory of an earlier tenure.
func RemoveIndex(fsys disk.FS, dir string) error {
	removing := path.Join(dir, removingName)
	if err := Touch(fsys, removing); err != nil {
		return err
	}
	names, err := fsys.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name == removingName {
			continue
		}
		if err := fsys.Remove(path.Join(dir, name)); err != nil {
			return err
		}
	}
	if err := fsys.SyncDir(dir); err != nil {
		return err
	}
	for _, name := range []string{removing, dir} {
		if err := fsys.Remove(name); err != nil {
			return err
		}
	}
	return fsys.SyncDir(root)
}
