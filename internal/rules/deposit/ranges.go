package deposit

import (
	"encoding/binary"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
)

// The most versions of which a note has ranges, and the most ranges of each. Saying less costs only bytes.
const MaxUnfinished, MaxRanges = 64, 64

// An Unfinished is a version of which a member has some ranges durably. It is no copy.
type Unfinished struct {
	causal.Dot
	Ranges content.Ranges
}

// RangesOf returns what the member has said that it has of a version.
func (a *Asks) RangesOf(d causal.Dot) content.Ranges {
	if i := slices.IndexFunc(a.Ranges, func(u Unfinished) bool { return u.Dot == d }); i >= 0 {
		return a.Ranges[i].Ranges
	}
	return nil
}

func appendUnfinished(b []byte, u Unfinished) []byte {
	b, end := binary.AppendUvarint(causal.AppendDot(b, u.Dot), uint64(len(u.Ranges))), int64(0)
	for _, r := range u.Ranges {
		b, end = binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.From-end)), uint64(r.To-r.From)), r.To
	}
	return b
}

func readUnfinished(r *compact.Reader) Unfinished {
	u, end := Unfinished{Dot: causal.ReadDot(r)}, int64(0)
	for n := r.UpTo(MaxRanges); n > 0 && r.OK(); n-- {
		from := end + int64(r.UpTo(uint64(content.MaxSize-end)))
		to := from + int64(r.UpTo(uint64(content.MaxSize-from)))
		if from == to || from == end && u.Ranges != nil {
			r.Fail()
		}
		u.Ranges, end = append(u.Ranges, content.Range{From: from, To: to}), to
	}
	return u
}
