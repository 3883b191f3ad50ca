package replica

import (
	"encoding/binary"
	"math"
	"slices"

	"lockbox/internal/compact"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/protocol"
	"lockbox/internal/store"
)

// A mark is written after a commit, for each version that it made durable. It
// lets the next run tell damage, which must be named, from a write that a crash
// cut short, which was promised to nobody.
type mark struct {
	key      protocol.Key
	shownAt  uint32
	place    folder.Place
	replaces []folder.Place
}

func (e *entry) mark() mark { return mark{e.key(), e.shownAt, e.Place, e.Replaces} }

// writeMarks appends the marks that are owed. Those that the disk refuses wait
// for a later commit.
func (r *Replica) writeMarks() {
	j := &r.journal
	if len(j.owed) == 0 || j.active == nil && (r.cfg.Salvage || r.usable() != nil || r.isFull()) {
		return
	}
	w, err := j.wrapperFor(r.log, r.cfg.Sign)
	if err == nil {
		_, _, err = j.append(w, appendMarks(nil, j.owed))
	}
	if err == nil {
		j.owed = nil
	} else if store.IsFull(err) {
		r.noteFull()
	}
}

func appendMarks(b []byte, marks []mark) []byte {
	return store.AppendRecord(b, store.KindMark, func(b []byte) []byte {
		for _, m := range marks {
			b = binary.AppendUvarint(append(b, m.key[:]...), uint64(m.shownAt))
			b = envelope.AppendPlaces(envelope.AppendPlace(b, m.place), m.replaces)
		}
		return b
	})
}

func parseMarks(marks []mark, payload []byte) []mark {
	for r := compact.NewReader(payload); r.More(); {
		m := mark{protocol.Key(r.Fixed(len(protocol.Key{}))), uint32(r.UpTo(math.MaxUint32)), envelope.ReadPlace(r), envelope.ReadPlaces(r)}
		if r.OK() {
			marks = append(marks, m)
		}
	}
	return marks
}

// applyMarks notes when the segment's own entries were shown, and returns the
// other marks. Marks nearly always stand in their entries' order.
func (s *segment) applyMarks(marks []mark) []mark {
	rest := s.entries
	return slices.Clone(slices.DeleteFunc(marks, func(m mark) bool {
		near := rest[:min(len(rest), 16)]
		i := slices.IndexFunc(near, func(e *entry) bool { return e.key() == m.key })
		if i >= 0 {
			rest[i].shownAt, rest[i].shown = m.shownAt, true
			rest = rest[i+1:]
		}
		return i >= 0
	}))
}
