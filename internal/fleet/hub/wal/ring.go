package wal

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"

	"lockbox/internal/base/disk"
)

const (
	// ringSegments is how many full segments a ring holds. A read costs one of them.
	ringSegments = 256
	// A segment counts as at least a full one over this, which bounds the files that restarts leave.
	leastShare = 16
)

// A Ring is a log that is read while it grows, and drops its oldest entries to keep to a size.
// It is safe for concurrent use.
type Ring struct {
	fsys  disk.FS
	limit int64

	writing chan struct{} // full while tail is in use
	tail    *segment      // nil after a failed write

	mu      sync.Mutex
	pending []byte
	spans   []span // oldest first, and never empty
	spoiled uint64 // the newest segment in which a reader has met damage
	end     Place  // that of the newest entry, if a reader has been there since it was written
}

// A span is the durable part of a segment.
type span struct {
	number uint64
	size   int64
}

// A Place is just after an entry. The zero Place is before the first that the ring ever had.
type Place struct {
	_       struct{} `cbor:",toarray"`
	Segment uint64
	Count   int
	Sum     uint32 // of the segment's entries so far, since a disk that is emptied or restored uses numbers again
}

// An Item is an entry, or else stands for some that are damaged or dropped.
type Item struct {
	Entry []byte
	Place Place
}

// ErrNoPlace means that a ring does not have the entry that a reader last had.
var ErrNoPlace = errors.New("no such place in the ring")

// OpenRing reads no entry. It also reports whether the ring is new.
func OpenRing(fsys disk.FS, limit int64) (r *Ring, fresh bool, err error) {
	numbers, err := listSegments(fsys)
	if err != nil {
		return nil, false, err
	}
	r, fresh = &Ring{fsys: fsys, limit: limit, writing: make(chan struct{}, 1)}, true
	for _, n := range numbers {
		f, err := fsys.Open(segmentName(n))
		if err != nil {
			return nil, false, err
		}
		size, err := f.Size()
		if err = errors.Join(err, f.Close()); err != nil {
			return nil, false, err
		}
		r.spans, fresh = append(r.spans, span{n, size}), fresh && size <= entryHeader
	}
	return r, fresh, r.rotate()
}

// Append queues an entry for the next Sync. It does not block.
func (r *Ring) Append(entry []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pending = appendEntry(r.pending, entry)
}

// Sync returns once every entry appended so far is durable. Callers that wait share an fsync.
// After a failure the next call writes the same entries again, so some may be read twice.
func (r *Ring) Sync() error {
	r.writing <- struct{}{}
	defer func() { <-r.writing }()
	r.mu.Lock()
	data, spoiled := r.pending, r.spoiled
	r.mu.Unlock()
	for full := r.limit / ringSegments; len(data) > 0; {
		if r.tail == nil || r.tail.size >= full || r.tail.number == spoiled {
			if err := r.rotate(); err != nil && (r.tail == nil || !noDescriptors(err)) {
				return err
			}
		}
		n := wholeEntries(data, int(full))
		_, err := r.tail.Write(data[:n])
		if err = errors.Join(err, r.fsys.Sync(r.tail.file)); err != nil {
			return errors.Join(err, r.closeTail())
		}
		r.mu.Lock()
		data, r.pending, r.spans[len(r.spans)-1].size, r.end = data[n:], r.pending[n:], r.tail.size, Place{}
		if len(r.pending) == 0 {
			r.pending = nil
		}
		r.mu.Unlock()
	}
	return nil
}

// Close writes what is queued.
func (r *Ring) Close() error {
	err := r.Sync()
	r.writing <- struct{}{}
	defer func() { <-r.writing }()
	return errors.Join(err, r.closeTail())
}

func (r *Ring) closeTail() (err error) {
	if r.tail != nil {
		err, r.tail = r.tail.file.Close(), nil
	}
	return err
}

// rotate starts a segment, and drops those that no longer fit.
func (r *Ring) rotate() error {
	next := uint64(1)
	if len(r.spans) > 0 {
		next += r.spans[len(r.spans)-1].number
	}
	tail, err := createSegment(r.fsys, next)
	if err != nil {
		return err
	}
	err = r.closeTail()
	first := len(r.spans)
	for size := int64(0); first > 0 && size < r.limit; first-- {
		size += max(r.spans[first-1].size, r.limit/ringSegments/leastShare)
	}
	dropped := r.spans[:first]
	r.mu.Lock()
	r.tail, r.spans = tail, append(r.spans[first:], span{next, tail.size})
	r.mu.Unlock()
	for _, s := range dropped {
		_ = r.fsys.Remove(segmentName(s.number)) // The next start tries again.
	}
	return err
}

// Read returns up to limit durable items from after a place.
func (r *Ring) Read(after Place, limit int) (items []Item, err error) {
	r.mu.Lock()
	spans, end := slices.Clone(r.spans), r.end
	r.mu.Unlock()
	newest := spans[len(spans)-1]
	if after != (Place{}) {
		i := slices.IndexFunc(spans, func(s span) bool { return s.number == after.Segment })
		if after == end {
			return nil, nil
		} else if i < 0 {
			return nil, ErrNoPlace
		} else if items, err = r.items(spans[i], false); err != nil {
			return nil, err
		}
		last := slices.IndexFunc(items, func(item Item) bool { return item.Place == after })
		if last < 0 && after.Count != 0 {
			return nil, ErrNoPlace
		}
		items, spans = items[last+1:], spans[i+1:]
	}
	for previous := after.Segment; len(spans) > 0 && len(items) < limit; previous, spans = spans[0].number, spans[1:] {
		more, err := r.items(spans[0], spans[0].number != previous+1)
		if err != nil {
			return nil, err
		}
		items = append(items, more...)
	}
	if len(items) >= limit {
		return items[:limit], nil
	} else if len(items) > 0 {
		after = items[len(items)-1].Place
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spans[len(r.spans)-1] == newest {
		r.end = after
	}
	return items, nil
}

// items reads a segment up to any damage. What follows that may be bytes that a device chose.
func (r *Ring) items(s span, afterHole bool) (items []Item, err error) {
	data, err := disk.Salvage(r.fsys, segmentName(s.number))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	at := Place{Segment: s.number}
	if afterHole {
		items = append(items, Item{Place: at})
	}
	good, err := readEntries(io.LimitReader(bytes.NewReader(data), s.size), s.size, func(entry []byte) error {
		at.Count, at.Sum = at.Count+1, crc32.Update(at.Sum, castagnoli, entry)
		items = append(items, Item{bytes.Clone(entry), at})
		return nil
	})
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("read %s: %w", segmentName(s.number), err)
	}
	if at.Count++; good < s.size {
		items = append(items, Item{Place: at})
		r.mu.Lock()
		defer r.mu.Unlock()
		r.spoiled = max(r.spoiled, s.number)
	}
	return items, nil
}
