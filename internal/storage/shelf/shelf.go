// Package shelf owns a device's stored envelopes, and so all its wraps.
//
// They lie in numbered segments, in the order that they were admitted. All the
// wraps of a segment are under the table at its start, so the work left after an
// eviction is simply the segments of other epochs. A rewrite puts a new segment
// in the place of one or of several neighbours, under the lowest of their numbers.
// So an envelope that was stored in segment n is always in the highest segment
// that is not above n, and nothing else need be told that it has moved.
//
// Invariants:
//
//   - Every stored wrap was made by this device, for the members of one epoch.
//   - A rewrite that is cut short leaves the old segments, or those and the new.
package shelf

import (
	"crypto/ed25519"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/store"
)

// Config is whose envelopes a Shelf holds.
type Config struct {
	Index  *store.Index
	Circle circle.ID
	Sign   ed25519.PrivateKey
	KEM    hpke.PrivateKey
	// Standbys get no wraps. A segment in which 0.3.1 has made some for one is stale, whatever its epoch.
	Standbys []circle.Device
}

// Shelf is not safe for concurrent use.
type Shelf struct {
	cfg      Config
	segments []*segment // by number
	active   *segment   // takes appends; nil until the next one
	leaving  []*segment // replaced by a rewrite, and perhaps still on the disk
	wrapper  *envelope.Wrapper
	ahead    readAhead // belongs to the rewrites

	// atlases guards every atlas, and located.
	atlases sync.Mutex
	// located has the few finished segments that have an atlas, newest last.
	located []*segment
}

type segment struct {
	num uint32
	// epoch is zero if its table is unreadable, or names a standby.
	epoch circle.Epoch
	// tried is the last epoch in which it has been through a Blanking, and blanked the last in which that
	// has left no wrap for a removed device.
	tried, blanked circle.Epoch
	// count and dead are its envelopes, and about how many are no longer needed.
	count, dead int
	size        int64

	// file is held for reading while its atlas is made or used.
	file  sync.RWMutex
	atlas *atlas // once it has been needed
}

// usualRecord is about the size of a stored envelope.
const usualRecord = 700

// Open reads the start of each segment.
func Open(cfg Config) (*Shelf, error) {
	s := &Shelf{cfg: cfg}
	for _, num := range cfg.Index.Segments() {
		g := &segment{num: num, size: cfg.Index.Size(num)}
		g.count = int(g.size / usualRecord)
		data, err := cfg.Index.ReadStart(num, 8<<10)
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
		table, ok := peekTable(data)
		if !ok {
			if data, err = cfg.Index.ReadSegment(num, nil); err != nil {
				return nil, err
			}
			table, ok = peekTable(data)
		}
		if ok && (table.Sender != circle.IDOf(cfg.Sign) || table.Circle != cfg.Circle) {
			return nil, fmt.Errorf("segment %d belongs to another device: move store/ away, and this device refills from its peers", num)
		}
		if !slices.ContainsFunc(cfg.Standbys, func(d circle.Device) bool { return slices.Contains(table.Recipients, d.ID) }) {
			g.epoch = table.Epoch
		}
		s.segments = append(s.segments, g)
	}
	return s, nil
}

// Save appends what the next run cannot learn from the segments' starts.
func (s *Shelf) Save(b []byte) []byte {
	return compact.AppendList(b, s.segments, func(b []byte, g *segment) []byte {
		for _, n := range [...]int64{int64(g.num), int64(g.count), int64(g.dead), g.size} {
			b = binary.AppendUvarint(b, uint64(n))
		}
		return b
	})
}

// Load takes in what Save appended. It reports whether every segment that was
// there is there still, and no shorter.
func (s *Shelf) Load(r *compact.Reader) (intact bool) {
	return !slices.Contains(compact.ReadList(r, func(r *compact.Reader) bool {
		num, count, dead, size := uint32(r.Uvarint()), int(r.Uvarint()), int(r.Uvarint()), int64(r.Uvarint())
		g := s.find(num)
		if g != nil && g.num == num && g.size == size {
			g.count, g.dead = count, dead
		}
		return g != nil && g.num == num && g.size >= size
	}), false)
}

// find returns the segment that has what was stored under a number.
func (s *Shelf) find(num uint32) *segment {
	i, exact := slices.BinarySearchFunc(s.segments, num, func(g *segment, num uint32) int { return int(g.num) - int(num) })
	if exact {
		return s.segments[i]
	} else if i > 0 {
		return s.segments[i-1]
	}
	return nil
}

// Position returns the lowest number that an envelope may yet be appended under.
func (s *Shelf) Position() uint32 {
	if s.active != nil {
		return s.active.num
	}
	return s.cfg.Index.Last() + 1
}

// Size returns the bytes of all segments.
func (s *Shelf) Size() (n int64) {
	for _, g := range s.segments {
		n += g.size
	}
	return n
}

// Stale counts envelopes of other epochs. It is zero only when no file holds a
// wrap of one.
func (s *Shelf) Stale(epoch circle.Epoch) int {
	return s.count(func(g *segment) bool { return g.epoch != epoch })
}

// Exposed counts those of them that may still have a wrap for a removed device.
func (s *Shelf) Exposed(epoch circle.Epoch) int {
	return s.count(func(g *segment) bool { return g.epoch != epoch && g.blanked != epoch })
}

func (s *Shelf) count(in func(*segment) bool) (n int) {
	for _, g := range slices.Concat(s.segments, s.leaving) {
		if in(g) {
			n += max(1, g.count)
		}
	}
	return n
}

// Discard notes that an envelope, or its body, is no longer needed.
func (s *Shelf) Discard(num uint32) {
	if g := s.find(num); g != nil {
		g.dead++
	}
}

// Wrapper returns this run's wrapper for log's epoch, which must be the one given
// to the last call since EndEpoch.
func (s *Shelf) Wrapper(log *circle.Log) (_ *envelope.Wrapper, err error) {
	if s.wrapper == nil && !log.Live(circle.IDOf(s.cfg.Sign)) { // No member is to read what a removed device writes.
		s.wrapper, err = envelope.NewOwnWrapper(log.ID(), s.cfg.Sign, s.cfg.KEM.PublicKey())
	} else if s.wrapper == nil {
		s.wrapper, err = envelope.NewStoreWrapper(log, s.cfg.Sign, s.cfg.KEM.PublicKey())
	}
	return s.wrapper, err
}

// EndEpoch drops the wrapping keys, and ends the segment that they were used in.
func (s *Shelf) EndEpoch() {
	s.Finish()
	s.wrapper = nil
}

// Finish ends the segment that takes appends, so that it can be rewritten.
func (s *Shelf) Finish() {
	if s.active != nil {
		s.cfg.Index.Finish()
		s.keepAtlas(s.active, nil)
		s.active = nil
	}
}

// Append stores items, whose envelopes are wrapped under w, and returns the number
// to find them by.
func (s *Shelf) Append(w *envelope.Wrapper, items []Item) (uint32, error) {
	records := make([]byte, 0, len(items)*(len(items[0].Envelope.Wraps)+usualRecord))
	ends := make([]uint32, len(items))
	for i := range items {
		records = items[i].append(records)
		ends[i] = uint32(len(records))
	}
	base, err := s.append(w, records)
	if err != nil {
		return 0, err
	}
	g, start := s.active, uint32(0)
	s.atlases.Lock()
	defer s.atlases.Unlock()
	for i := range items {
		g.atlas.places[items[i].Header.Dot] = store.Loc{File: g.num, Off: base + start, Len: ends[i] - start}
		start = ends[i]
	}
	g.count += len(items)
	return g.num, nil
}

// Mark records that some versions are durable here, and that some are firm. The first lets
// the next run tell damage, which must be named, from a write that a crash cut short, which
// was promised to nobody.
func (s *Shelf) Mark(w *envelope.Wrapper, durable, firm causal.Set) error {
	_, err := s.append(w, appendSet(appendSet(nil, store.KindMark, durable), store.KindFirm, firm))
	return err
}

// Taking reports whether a segment is open for appends.
func (s *Shelf) Taking() bool { return s.active != nil }

func (s *Shelf) append(w *envelope.Wrapper, records []byte) (offset uint32, err error) {
	if s.active != nil && s.active.size >= store.SegmentSize {
		s.Finish()
	}
	if s.active == nil {
		num, err := s.cfg.Index.Start()
		if err != nil {
			return 0, err
		}
		s.active = &segment{num: num, epoch: w.Epoch, atlas: &atlas{&w.Table, w.Own, map[causal.Dot]store.Loc{}}}
		s.segments = append(s.segments, s.active)
	}
	g, length := s.active, len(records)
	if g.size == 0 {
		records = append(AppendTable(nil, w), records...)
	}
	if _, err := s.cfg.Index.Append(records); err != nil {
		return 0, err
	}
	g.size += int64(len(records))
	return uint32(g.size) - uint32(length), nil
}

// Numbers returns the numbers of the segments that have what was stored from a
// position on.
func (s *Shelf) Numbers(from uint32) (nums []uint32) {
	for _, g := range s.segments {
		if g.num >= from {
			nums = append(nums, g.num)
		}
	}
	return nums
}

// Uncache has the next read of a segment come from the medium.
func (s *Shelf) Uncache(num uint32) { s.cfg.Index.Uncache(num) }

// Contents reads a whole segment, with the keys of its envelopes. It may be called
// alongside any method but a rewrite's Replace.
func (s *Shelf) Contents(num uint32) (*Contents, error) {
	c, err := s.cfg.read(num)
	if err == nil {
		c.Unwrap()
	}
	return c, err
}

func (cfg *Config) read(num uint32) (*Contents, error) {
	data, err := cfg.Index.ReadSegment(num, nil)
	if err != nil {
		return nil, err
	}
	return Parse(num, data, cfg.KEM)
}
