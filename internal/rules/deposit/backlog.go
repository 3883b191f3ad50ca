package deposit

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A Backlog is the work that is neither synced nor deposited. The zero Backlog has none.
type Backlog struct {
	// Bytes is the size of all that has waited since nothing did. Done is the part of it that has left this device.
	Bytes, Done int64
	// Since is when the oldest change that still waits was saved.
	Since time.Time
}

// A Tally follows a Backlog from one look to the next. The zero Tally is ready for use.
type Tally struct {
	// dots has the versions that waited at the last look. It knows the sizes of those in read.
	dots, read causal.Set
	sizes      map[causal.Dot]int64
	// sum is of those sizes, and done of the versions that have got away.
	sum, done int64
}

// Look takes the versions that wait now. It reads the sizes of some, and takes the rest to be like those.
func (t *Tally) Look(tree *folder.Tree, waiting causal.Set) (b Backlog) {
	const mostRead = 16 * folder.StepRows
	if len(waiting) == 0 {
		*t = Tally{}
		return b
	} else if t.sizes == nil {
		t.sizes = map[causal.Dot]int64{}
	}
	away := t.dots.Minus(waiting).Intersect(tree.Shown) // The others have only been replaced.
	t.done += t.guess(away.Minus(t.read))
	for d := range t.read.Minus(waiting).All() {
		if away.Has(d) {
			t.done += t.sizes[d]
		}
		t.sum -= t.sizes[d]
		delete(t.sizes, d)
	}
	fresh := causal.SetOf(waiting.Minus(t.read).Take(min(folder.StepRows, mostRead-len(t.sizes)))...)
	for v := range tree.Each(fresh) {
		var size int64
		if v.Role == folder.Edit {
			size = v.Content.Size
		}
		t.sizes[v.Dot], t.sum = size, t.sum+size
	}
	t.dots, t.read = slices.Clone(waiting), t.read.Intersect(waiting).Union(fresh)
	b.Bytes, b.Done = t.done+t.sum+t.guess(waiting.Minus(t.read)), t.done
	for i := range waiting[:min(len(waiting), folder.StepRows)] {
		if v := tree.Get(waiting[i].First()); v != nil && v.Time != 0 && (b.Since.IsZero() || v.Time < b.Since.UnixNano()) {
			b.Since = time.Unix(0, v.Time)
		}
	}
	return b
}

func (t *Tally) guess(unread causal.Set) int64 {
	return t.sum / int64(max(1, len(t.sizes))) * int64(unread.Len())
}
