package inventory

import (
	"encoding/binary"
	"slices"
	"time"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/parcel"
)

const (
	// Afresh is how long an inventory is added to before another is begun.
	Afresh = 7 * 24 * time.Hour
	// A change is added within Delay, or at first within LoneDelay if no other member is in reach.
	Delay, LoneDelay = 5 * time.Minute, 10 * time.Second
)

// A Series is what a device knows of one of its own inventories.
type Series struct {
	// These are as the depot lists them, unless the device has added to it since.
	parcel.Series
	// Tip is the parcel that the next builds on, and Spares has those beside the line to it, the oldest first.
	Tip    parcel.ID
	Spares []Spare
	// Begun and Ended are the times of its first parcel and of its last End.
	Begun, Ended int64
	// These are the sums of its labels. Open says that the last was no End.
	Checkpoints               []causal.ID
	Headers, Bare, Firm, Kept causal.Set
	Bytes                     int64
	Complete, Fetching, Open  bool
	// Additions counts those since it was complete that have brought names.
	Additions uint64
	// Abandoned says that the device cannot go on with it, and Purged that its user wants some of it gone.
	Abandoned, Purged bool
	// Judged has the contents that have been kept or passed over, under Quota. Short has those that should have been kept, and found no room.
	Judged, Short causal.Set
	Quota         int64
	// Crowded has the judged contents that others have kept out, and Passed the units that were wanted and are not kept.
	Crowded causal.Set
	Passed  []Passed

	listed bool // in this session
}

// A Spare is a parcel whose content gives way once it has been replaced or deleted.
type Spare struct {
	ID   parcel.ID
	Kept causal.Set
	Room int64
}

// Passed has the contents that a series lacks of one unit. Partial says that the device lacked some too.
type Passed struct {
	Dots    causal.Set
	Partial bool
}

// Add is called when the depot holds the next parcel.
func (s *Series) Add(id parcel.ID, l *Label) {
	if s.Parcels == 0 {
		s.First, s.Begun = id, l.Time
	}
	s.Last, s.Parcels = id, s.Parcels+1
	s.Kept.AddAll(l.Kept)
	s.Judged.AddAll(l.Kept)
	s.Short.RemoveAll(l.Kept)
	s.Bytes += l.Bytes
	if l.Spare > 0 {
		s.Spares = append(s.Spares, Spare{id, l.Kept, l.Spare})
		return
	}
	s.Tip = id
	if l.Checkpoint != (causal.ID{}) {
		s.Checkpoints = append(s.Checkpoints, l.Checkpoint)
	}
	s.Headers.AddAll(l.Dots)
	s.Firm.AddAll(l.Firm)
	s.Bare = s.Bare.Minus(l.Dots).Union(l.Bare)
	if l.End {
		s.Ended = l.Time
	}
	if s.Complete && l.End && (s.Open || len(l.Dots)+len(l.Firm) > 0) {
		s.Additions++
	}
	s.Complete, s.Fetching, s.Open = s.Complete || l.Complete, l.Fetching, !l.End
}

// IsSpare reports whether a content is in one of the Spares, so that no other may rest on its chunks.
func (s *Series) IsSpare(d causal.Dot) bool {
	return slices.ContainsFunc(s.Spares, func(spare Spare) bool { return spare.Kept.Has(d) })
}

// Stale returns the room of the Spares that keep nothing current.
func (m Memory) Stale(current causal.Set) (bytes int64) {
	for _, s := range m {
		for _, spare := range s.Spares {
			if spare.isStale(current) {
				bytes += spare.Room
			}
		}
	}
	return bytes
}

func (spare Spare) isStale(current causal.Set) bool { return len(spare.Kept.Intersect(current)) == 0 }

// GiveWay takes out the oldest of those, as few as free so many bytes, and returns them.
// The count of parcels stays, so the next session reads from the depot which of them have gone.
func (m Memory) GiveWay(bytes int64, current causal.Set) (gone []Spare) {
	for _, s := range m {
		s.Spares = slices.DeleteFunc(s.Spares, func(spare Spare) bool {
			goes := bytes > 0 && spare.isStale(current)
			if goes {
				gone, bytes = append(gone, spare), bytes-spare.Room
				s.Kept.RemoveAll(spare.Kept)
			}
			return goes
		})
	}
	return gone
}

// Outworn reports whether it is time to begin another.
func (s *Series) Outworn(now time.Time) bool {
	return s.Additions > 0 && now.Sub(time.Unix(0, s.Begun)).Abs() >= Afresh
}

// Memory has a device's inventories, the oldest first. To lose it costs only a reading of their labels.
type Memory []*Series

// Hear takes the depot's list, while no parcel is on its way. It reports false if that has parcels
// which the device does not remember, as after a restore. first says that the session has added none.
func (m *Memory) Hear(listed []parcel.Series, first bool) bool {
	find := func(id parcel.ID) int {
		return slices.IndexFunc(listed, func(l parcel.Series) bool { return l.First == id })
	}
	*m = slices.DeleteFunc(*m, func(s *Series) bool { return (first || s.listed) && find(s.First) < 0 })
	known := 0
	for _, s := range *m {
		if at := find(s.First); at >= 0 {
			l := listed[at]
			if l.Parcels > s.Parcels || first && (l.Parcels != s.Parcels || l.Last != s.Last) {
				return false
			}
			s.Usable, s.listed, known = l.Usable, true, known+1
		}
	}
	return known == len(listed)
}

// Accept is called after Recall, with the list from before. It abandons the series of which the depot has not told all.
func (m *Memory) Accept(listed []parcel.Series) {
	for _, l := range listed {
		at := slices.IndexFunc(*m, func(s *Series) bool { return s.First == l.First })
		if at < 0 {
			*m = append(*m, &Series{Series: l, Abandoned: true})
		} else if s := (*m)[at]; s.Parcels < l.Parcels {
			s.Series, s.Abandoned = l, true
		}
	}
}

// Current returns the inventory that a rescue would take, and the one that is to replace it. Either may be nil.
func (m Memory) Current() (sound, fresh *Series) {
	for _, s := range m {
		switch {
		case !s.Usable || s.Abandoned:
		case s.Complete:
			sound, fresh = s, nil
		default:
			fresh = s
		}
	}
	return sound, fresh
}

// Kept returns what the latest complete one keeps, though that may be damaged or for another standby.
func (m Memory) Kept() causal.Set {
	for _, s := range slices.Backward(m) {
		if s.Complete {
			return s.Kept
		}
	}
	return nil
}

// Outworn reports whether it is time to replace the one that a rescue would take. After a purge it is, unless several already wait to go.
func (m Memory) Outworn(now time.Time) bool {
	const most = 3
	sound, _ := m.Current()
	return sound != nil && (sound.Outworn(now) || sound.Purged && len(m) < most)
}

// HasKept reports whether any of them keeps all of some contents, whose chunks the depot then has.
func (m Memory) HasKept(dots causal.Set) bool {
	return slices.ContainsFunc(m, func(s *Series) bool { return s.Kept.Includes(dots) })
}

// Delay returns how long a change may wait to be added. It grows with the additions, which each take room in a hub's memory.
func (m Memory) Delay(alone bool) time.Duration {
	sound, _ := m.Current()
	if sound == nil {
		return LoneDelay
	} else if !alone {
		return Delay
	}
	return min(Delay, max(LoneDelay, time.Duration(sound.Additions)*time.Second/2))
}

func (s *Series) sets() []*causal.Set {
	return []*causal.Set{&s.Headers, &s.Bare, &s.Firm, &s.Kept, &s.Judged, &s.Short, &s.Crowded}
}

// Append encodes m.
func (m Memory) Append(b []byte) []byte {
	return compact.AppendList(b, m, func(b []byte, s *Series) []byte {
		b = binary.AppendUvarint(binary.AppendUvarint(appendID(appendID(b, s.First), s.Last), s.Parcels), s.Additions)
		for _, n := range [...]int64{s.Begun, s.Ended, s.Bytes, s.Quota} {
			b = binary.AppendVarint(b, n)
		}
		b = compact.AppendFlags(b, s.Usable, s.Complete, s.Fetching, s.Open, s.Abandoned, s.Purged)
		b = compact.AppendList(appendID(b, s.Tip), s.Spares, func(b []byte, spare Spare) []byte {
			return binary.AppendVarint(causal.AppendSet(appendID(b, spare.ID), spare.Kept), spare.Room)
		})
		b = compact.AppendList(b, s.Passed, func(b []byte, p Passed) []byte { return compact.AppendFlags(causal.AppendSet(b, p.Dots), p.Partial) })
		return appendSets(compact.AppendList(b, s.Checkpoints, appendID), s.sets())
	})
}

// LoadMemory decodes what Append wrote. Any other bytes give the zero Memory.
func LoadMemory(b []byte) Memory {
	r := compact.NewReader(b)
	m := compact.ReadList(r, func(r *compact.Reader) *Series {
		s := new(Series)
		s.First, s.Last, s.Parcels, s.Additions = readID[parcel.ID](r), readID[parcel.ID](r), r.Uvarint(), r.Uvarint()
		s.Begun, s.Ended, s.Bytes, s.Quota = r.Varint(), r.Varint(), r.Varint(), r.Varint()
		r.Flags(&s.Usable, &s.Complete, &s.Fetching, &s.Open, &s.Abandoned, &s.Purged)
		s.Tip = readID[parcel.ID](r)
		s.Spares = compact.ReadList(r, func(r *compact.Reader) Spare { return Spare{readID[parcel.ID](r), causal.ReadSet(r), r.Varint()} })
		s.Passed = compact.ReadList(r, func(r *compact.Reader) Passed {
			p := Passed{Dots: causal.ReadSet(r)}
			r.Flags(&p.Partial)
			return p
		})
		s.Checkpoints = compact.ReadList(r, readID[causal.ID])
		readSets(r, s.sets())
		return s
	})
	if r.Finish() != nil {
		return nil
	}
	return m
}
