package circle

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrMissingParent means that a record cites one that is neither in the log
// nor offered with it.
var ErrMissingParent = errors.New("a membership record cites one that is not here")

// Merge returns the log with every valid record added, in whatever order they
// are given. The result is never nil, and is l itself if nothing was new. The
// error describes the first record refused; the others are taken all the same.
func (l *Log) Merge(records [][]byte) (*Log, error) { return l.merge(records, (*Record).verify) }

// Restore is Merge without the signature checks, for records that this machine
// verified before it stored them.
func (l *Log) Restore(records [][]byte) (*Log, error) { return l.merge(records, trust) }

func trust(*Record) error { return nil }

func (l *Log) merge(records [][]byte, verify func(*Record) error) (*Log, error) {
	g, err := l.union(records, verify)
	if g == nil {
		return l, err
	}
	return g.log(), err
}

// union returns the graph of l and the valid records, or nil if they add nothing.
func (l *Log) union(records [][]byte, verify func(*Record) error) (*graph, error) {
	if len(records) == 0 {
		return nil, nil
	}
	g := l.graph()
	var first error
	waiting := map[RecordID][]*Record{} // by a parent that has not come yet
	for _, data := range records {
		r, err := decodeRecord(bytes.Clone(data))
		if err != nil {
			first = cmp.Or(first, err)
			continue
		}
		for ready := []*Record{r}; len(ready) > 0; ready = ready[1:] {
			r := ready[0]
			if g.holds(r.ID) {
				continue
			}
			if i := slices.IndexFunc(r.Parents, func(p RecordID) bool { return !g.holds(p) }); i >= 0 {
				waiting[r.Parents[i]] = append(waiting[r.Parents[i]], r)
			} else if err := g.admit(r, verify); err != nil {
				first = cmp.Or(first, fmt.Errorf("%v record %.8s refused: %w", r.Kind, r.ID, err))
			} else {
				ready = append(ready, waiting[r.ID]...)
				delete(waiting, r.ID)
			}
		}
	}
	if len(waiting) > 0 {
		first = cmp.Or(first, ErrMissingParent)
	}
	if len(g.nodes) == l.Len() {
		return nil, first
	}
	return g, first
}

func (g *graph) holds(id RecordID) bool {
	_, ok := g.position[id]
	return ok
}

func (g *graph) admit(r *Record, verify func(*Record) error) error {
	if r.CircleID() != g.id {
		return errors.New("it belongs to another circle")
	}
	if err := verify(r); err != nil {
		return err
	}
	return g.add(r)
}

// CircleID returns the circle that the record belongs to, or founds.
func (r *Record) CircleID() ID {
	if r.Kind == Found {
		return ID(r.ID)
	}
	return r.Circle
}
