package store

import (
	"errors"
	"path"
	"slices"
	"strings"

	"lockbox/internal/disk"
	"lockbox/internal/lane"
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

func (x *Index) open(dir string) error {
	x.tail.series = &x.series
	if err := x.series.open(x.store.fs, dir, segmentSuffix); err != nil {
		return err
	}
	for _, f := range x.series.sorted() {
		if err := x.series.adopt(f, true, x.store.unclean); err != nil {
			return err
		}
	}
	return nil
}

// Segments returns the numbers of the segments, oldest first.
func (x *Index) Segments() []uint32 { return x.series.numbers() }

// ReadSegment returns the bytes of a segment, reusing buf.
func (x *Index) ReadSegment(num uint32, buf []byte) ([]byte, error) {
	return x.series.readAll(num, buf)
}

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

// Write makes a whole segment, and returns its number and a function that
// makes it durable. The caller must call that.
func (x *Index) Write(records []byte) (num uint32, sync func() error, err error) {
	f, err := x.series.create()
	if err != nil {
		return 0, nil, err
	}
	if _, err := x.series.append(f, records); err != nil {
		x.series.release(f)
		return 0, nil, errors.Join(err, x.series.remove(f.num))
	}
	return f.num, func() error { return x.store.flush([]flush{{&x.series, f, f.size, false}}) }, nil
}

// Remove durably deletes finished segments. It commits first, so whatever made
// them needless is durable before they go.
func (x *Index) Remove(nums ...uint32) error {
	if err := x.store.Commit(lane.Bulk); err != nil {
		return err
	}
	return x.series.remove(nums...)
}

// EachSegment reads the segments in an index directory, oldest first, and
// changes nothing.
func EachSegment(fsys disk.FS, dir string, visit func(name string, data []byte) error) error {
	names, err := fsys.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		name = path.Join(dir, name)
		data, err := disk.ReadFile(fsys, name)
		if err == nil {
			err = visit(name, data)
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
