package ignored

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A new file that is renamed to an ignored one leaves its versions in history, where nothing says what they became.
// They are spent, and are recalled at once, however long they would have waited. In case the run ends first, the ignored
// file says what it was made from.

// wasAttr has the asSource of the shared file that a private one was made from.
const wasAttr = "lockbox.was"

// asSource names a file with certain bytes.
func asSource(m *folder.Meta) string { return string(m.File[:]) + string(m.Content.Sum[:]) }

// NoteSource has the attributes of a private file say that it is made by moving e.
func NoteSource(attrs *folder.Attrs, e *Entry) { attrs.Xattrs[wasAttr] = []byte(asSource(&e.Meta)) }

// sourcesIn returns the files that the ignored ones in a directory have been made from.
func (s *Store) sourcesIn(dir string) (ids map[string]bool, err error) {
	ids = map[string]bool{}
	err = s.sides.view(func(t trees) error {
		if t.private != nil {
			entries, _ := t.private.List(dir) // Nothing is ignored there.
			for i := range entries {
				ids[string(entries[i].Xattrs()[wasAttr])] = true
			}
		}
		return nil
	})
	return ids, err
}

// spentEarlier returns those of an earlier run's files that it moved to an ignored one in any directory, or over one that is
// only now found covered. All that shows the second is that the file has gone, and the covered one has had its bytes.
func (s *Store) spentEarlier(files, covered []*Newcomer) ([]*Newcomer, error) {
	if len(files) == 0 {
		return nil, nil
	}
	sources, err := s.allSources()
	taken := map[[16]byte]bool{}
	for _, n := range covered {
		for _, sum := range n.sums {
			taken[sum] = true
		}
	}
	return slices.DeleteFunc(files, func(n *Newcomer) bool {
		return !sources[asSource(&n.last.Meta)] && (n.shows || !taken[n.last.Content.Sum])
	}), err
}

// allSources is sourcesIn for the whole folder.
func (s *Store) allSources() (map[string]bool, error) {
	ids, r := map[string]bool{}, s.Private()
	if r == nil {
		return ids, nil
	}
	var rest causal.Set
	err := r.View(func(t *folder.Tree) { rest = slices.Clone(t.Shown) })
	for err == nil && len(rest) > 0 {
		some := causal.SetOf(rest.Take(namesPerLock)...)
		rest.RemoveAll(some)
		err = r.ViewFor(lane.Bulk, func(t *folder.Tree) {
			for v := range t.Each(some) {
				ids[string(v.Xattrs()[wasAttr])] = true
			}
		})
	}
	return ids, err
}

// becomesIgnored reports whether a move to a side makes a shared file an ignored one, now or when the rules next judge.
func (s *Store) becomesIgnored(src, dst *spot, to Side) bool {
	return to == Private || src.path != dst.path && exists(&dst.shared) && !dst.shared.IsDir() &&
		!s.sides.keeps(&dst.shared) && s.covered(dst.path, false)
}

// youngVersions returns those of a file of which nothing has left the device.
func (s *sides) youngVersions(e *Entry) (dots causal.Set) {
	_ = s.shared.View(func(t *folder.Tree) { // The write reports a failure.
		if v := t.Get(e.Dot); s.isYoung(t, v) {
			for old := range s.withheldUnder(t, []*folder.Version{v}) {
				if old.Object() == v.Object() {
					dots.Add(old.Dot)
				}
			}
		}
	})
	return dots
}

func (m *minder) spend(dots causal.Set) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spent.AddAll(dots)
	m.Wake()
}

func (m *minder) isSpent(d causal.Dot) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.spent.Has(d)
}

// recallSpent needs the turn.
func (j *Judge) recallSpent() error {
	m, r := j.store.minder, j.store.sides.shared
	m.mu.Lock()
	spent := slices.Clone(m.spent)
	m.mu.Unlock()
	if len(spent) == 0 {
		return nil
	}
	all, err := newcomers(r, m, spent)
	if err != nil {
		return err
	}
	var gone causal.Set
	for _, n := range all {
		if !n.shows && !m.keeps(n.last) {
			gone.AddAll(n.Dots)
		}
	}
	if err := r.Recall(gone); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spent.RemoveAll(spent)
	return nil
}
