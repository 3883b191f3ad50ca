package replica

import (
	"errors"

	"lockbox/internal/content"
	"lockbox/internal/lane"
	"lockbox/internal/store"
)

// walker visits the stored chunks of content trees. It opens each list once,
// however many trees share it, and however often a hostile one repeats it.
type walker struct {
	r     *Replica
	visit func(content.Ref)
	lists map[content.Ref]bool
	// commit is the lane that makes all the visited chunks durable.
	commit lane.Lane
	// err is a failure to read, after which the walk proves nothing.
	err error
}

// newWalker returns a walker that calls visit, if it is not nil, on each chunk
// that is here. It does not need the lock.
func (r *Replica) newWalker(visit func(content.Ref)) *walker { return &walker{r: r, visit: visit} }

// whole reports whether every chunk under ref is on this disk.
func (w *walker) whole(ref content.Ref) bool {
	if !ref.Stored() {
		return true
	}
	if ref.Level > 0 {
		if whole, seen := w.lists[ref]; seen {
			return whole
		}
	}
	commit, whole := w.r.store.Chunks.Has(ref.ID)
	if !whole {
		return false
	}
	w.commit = max(w.commit, commit)
	if w.visit != nil {
		w.visit(ref)
	}
	if ref.Level == 0 {
		return true
	}
	children, err := w.r.children(ref)
	if err != nil && !errors.Is(err, errBadList) && !errors.Is(err, ErrDamaged) {
		w.err = err
	}
	whole = err == nil
	for _, child := range children {
		whole = w.whole(child) && whole
	}
	if w.lists == nil {
		w.lists = map[content.Ref]bool{}
	}
	w.lists[ref] = whole
	return whole
}

var errBadList = errors.New("a list of chunks does not open")

func (r *Replica) children(list content.Ref) ([]content.Ref, error) {
	sealed, err := r.appendChunk(nil, list.ID)
	if err != nil {
		return nil, err
	}
	children, err := content.Children(list, sealed)
	if err != nil {
		return nil, errors.Join(errBadList, err)
	}
	return children, nil
}

// appendChunk reads a chunk, and has any damage repaired. It does not need the
// lock.
func (r *Replica) appendChunk(buf []byte, id content.ChunkID) ([]byte, error) {
	buf, err := r.store.Chunks.Append(buf, id)
	if errors.Is(err, store.ErrDamaged) {
		r.noteDamage()
	} else if !errors.Is(err, store.ErrAbsent) {
		return buf, err
	}
	return buf, ErrDamaged
}
